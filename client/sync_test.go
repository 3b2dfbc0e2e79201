package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, s *apitest.Site, dir string, o client.Options) *client.Laptop {
	o.Servers, o.Token = s.URLs, s.Admin
	l := apitest.Must(client.Open(dir, o))
	t.Cleanup(func() { l.Close() })
	return l
}

func ledger(t *testing.T, m *client.Manuscript) (l *manuscriptlog.Ledger) {
	check(t, inside.Do(m, func(c *replica.Manuscript) error { l = c.Ledger().Clone(); return nil }))
	return l
}

func TestEveryManuscriptOnTheDiskIsSynced(t *testing.T) {
	s, dir := apitest.New(t, 1).Start(server.Config{}), t.TempDir()
	l := open(t, s, dir, client.Options{Offline: true})
	check(t, apitest.Must(l.Manuscript("a")).Insert(0, "made offline"), l.Close())
	open(t, s, dir, client.Options{}) // and nobody asks for the manuscript
	other := s.Synced(s.Laptop(client.Options{}), "a")
	s.Eventually("it arrives", func() bool { return other.Text() == "made offline" })
}

func TestRestoredBackupFallsBackOnceAndKeepsACopy(t *testing.T) {
	s, dir, backup := apitest.New(t, 1).Start(server.Config{}), t.TempDir(), t.TempDir()
	l := open(t, s, dir, client.Options{})
	check(t, s.Synced(l, "doc").Insert(0, "One.\nTwo.\n"), l.Close(), os.CopyFS(backup, os.DirFS(dir)))
	l = open(t, s, dir, client.Options{})
	m := s.Synced(l, "doc")
	check(t, m.Insert(0, "Zero. "), m.WaitSaved(s.Ctx), l.Close())

	var notices atomic.Value
	o := client.Options{Offline: true, Hooks: func(string) client.Hooks {
		return client.Hooks{Notice: func(n client.Notice) { notices.Store(fmt.Sprint(notices.Load(), " ", n.Kind)) }}
	}}
	l = open(t, s, backup, o)
	check(t, apitest.Must(l.Manuscript("doc")).Insert(10, "Three."))
	l.SetOffline(false)
	s.Synced(l, "doc")
	check(t, l.Close())
	o.Offline = false
	l = open(t, s, backup, o)
	copies := apitest.Must(l.Copies())
	if got := s.Synced(l, "doc").Text(); got != "Zero. One.\nTwo.\nThree." || notices.Load() != "<nil> fallback" || len(copies) != 1 || copies[0].Delta.Text() != "One.\nTwo.\nThree." {
		t.Fatalf("it shows %q, with notices %d and copies %v", got, notices.Load(), copies)
	}
	if check(t, l.DeleteCopy(copies[0].ID)); len(apitest.Must(l.Copies())) != 0 {
		t.Fatal("the copy is still there")
	}
}

func TestDiskShrinksAfterACutAndAfterLeaving(t *testing.T) {
	t.Parallel()
	s, dir := apitest.New(t, 1).Start(server.Config{}), t.TempDir()
	file := func() []byte { return apitest.Must(os.ReadFile(filepath.Join(dir, "stet.db"))) }
	l := open(t, s, dir, client.Options{Offline: true})
	draft := "A secret sentence. " + book.Prose(1, 500_000)
	check(t, apitest.Must(l.Manuscript("doc")).Insert(0, draft+strings.Repeat("!", 10)), l.Close())
	if !bytes.Contains(file(), []byte("A secret")) {
		t.Fatal("the search does not find what is there")
	}

	l = open(t, s, dir, client.Options{})
	m := s.Synced(l, "doc")
	// On a busy machine the laptop does this by itself. It must not then wait as if its next snapshot were as large.
	check(t, inside.Do(m, func(c *replica.Manuscript) error { c.Resnapshot(); return nil }))
	check(t, m.Delete(0, m.Len()-10), m.WaitSynced(s.Ctx))
	s.Do(200, s.Admin, "POST", "manuscripts/doc/cut", "")
	s.Eventually("the laptop has tidied up", func() (tidy bool) {
		check(t, inside.Do(m, func(c *replica.Manuscript) error { tidy = c.Doc().Cut() > 0 && !c.NeedsResnapshot(); return nil }))
		return tidy
	})
	if check(t, l.Close()); len(file()) > 20_000 || bytes.Contains(file(), []byte("A secret")) {
		t.Fatalf("the database has %d bytes, or the deleted sentence", len(file()))
	}

	l = open(t, s, dir, client.Options{})
	m = s.Synced(l, "doc")
	check(t, m.Insert(0, "last words"), m.Leave(s.Ctx), l.Close())
	reader := s.Synced(s.Laptop(client.Options{ReadOnly: func(string) bool { return true }}), "doc")
	if held := open(t, s, dir, client.Options{}).Manuscripts(); len(held) > 0 || len(ledger(t, reader).Held()) > 0 || reader.Text() != "last words!!!!!!!!!!" {
		t.Fatalf("the laptop holds %v, the pins are %v, and the text is %q", held, ledger(t, reader).Held(), reader.Text())
	}
}

func TestPresence(t *testing.T) {
	s := apitest.New(t, 2).Start(server.Config{})
	var heard atomic.Value
	heard.Store("")
	s.Synced(s.Laptop(client.Options{Hooks: func(string) client.Hooks {
		return client.Hooks{Presence: func(p client.Presence) { heard.Store(p.Name + ":" + string(p.Data)) }}
	}}), "doc")
	ann := s.Laptop(client.Options{Name: "Chief Editor", Token: s.Token("ann", map[string]auth.Level{"doc": auth.Read}), ReadOnly: func(string) bool { return true }})
	check(t, s.Synced(ann, "doc").Announce([]byte("here")))
	s.Eventually("it is heard, under the token's name", func() bool { return heard.Load() == "ann:here" })
	ann.SetOffline(true)
	s.Eventually("she has gone", func() bool { return strings.HasSuffix(heard.Load().(string), ":") })
}

func TestUpdateReadsAndEditsInOneUndoableStep(t *testing.T) {
	l, err := client.Open(t.TempDir(), client.Options{})
	check(t, err)
	defer l.Close()
	m, err := l.Manuscript("doc")
	check(t, err)
	for _, word := range []string{"Let it", " stand"} {
		check(t, m.Update(func(current delta.Delta) delta.Delta {
			return new(delta.Builder).Retain(current.Len(), nil).Insert(word, nil).Delta()
		}))
	}
	if got := m.Text(); got != "Let it stand" {
		t.Errorf("it reads %q", got)
	}
	if undone, err := m.Undo(); !undone || err != nil || m.Text() == "Let it stand" {
		t.Errorf("undo gave %v, %v and %q", undone, err, m.Text())
	}
}

func TestALaptopThatHasGoneOfflineIsNotSettledThoughATaskIsDue(t *testing.T) {
	_, ann := writtenNovel(t)
	defer ann.DelayTask()()
	if ann.goOffline(); ann.Status().Settled || ann.Status().Following {
		t.Errorf("offline, its status is %+v", ann.Status())
	}
}
