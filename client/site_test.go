package client_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// syncPatience is how long a laptop is given to sync before it counts as stuck. Syncing takes milliseconds.
const syncPatience = 20 * time.Second

// sevenParagraphs has seven paragraphs, so that changes can be kept apart by one that nobody touches.
const sevenParagraphs = "\nOne apple.\nTwo pears.\nThree plums.\nFour figs.\nFive limes.\nSix dates.\nSeven nuts."

// A novelSite is a real server with one manuscript, "novel", which can be backed up, lost and restored.
type novelSite struct {
	*apitest.Site
	t     *testing.T
	store store.Store // after a restore

	keepVersions time.Duration // for restartOn
}

func startNovelSite(t *testing.T) *novelSite {
	return &novelSite{Site: apitest.New(t, 1).Start(server.Config{}), t: t}
}

// backUp makes a backup with pins, and confirms it.
func (s *novelSite) backUp() []byte {
	s.t.Helper()
	b := []byte(s.Do(200, s.Admin, "POST", "backups", ""))
	summary, _, err := backup.Check(s.Ctx, bytes.NewReader(b), true, func(int, int) {})
	check(s.t, err)
	s.Do(204, s.Admin, "POST", "backups/"+summary.ID+"/confirm", "")
	return b
}

// restore loses the cluster, and starts a new one from a backup, with a recovery of an hour.
func (s *novelSite) restore(b []byte) { s.restoreOn(new(store.Memory), b) }

func (s *novelSite) restoreOn(empty store.Store, b []byte) {
	s.t.Helper()
	s.Stop()
	s.store = empty
	_, err := backup.Restore(s.Ctx, bytes.NewReader(b), backup.Target{Store: s.store, Partitions: 1, Recovery: time.Hour}, func(int, int) {})
	check(s.t, err)
	s.Start(server.Config{Store: s.store, Partitions: 1})
}

func (s *novelSite) endRecovery() { s.Do(200, s.Admin, "DELETE", "manuscripts/novel/recovery", "") }

// cut takes a cut, which the given laptops confirm.
func (s *novelSite) cut(online ...*novelLaptop) {
	s.t.Helper()
	s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
	for _, l := range online {
		l.sync()
	}
}

// retire releases a laptop's pin, as an operator or the pin's expiry does.
func (s *novelSite) retire(l *novelLaptop) {
	var id uint64
	check(s.t, inside.Do(l.Manuscript, func(c *replica.Manuscript) error { id = c.ID(); return nil }))
	s.Do(200, s.Admin, "DELETE", fmt.Sprintf("manuscripts/novel/laptops/%x", id), "")
}

// read returns what a new reader gets.
func (s *novelSite) read() delta.Delta {
	l := s.Laptop(client.Options{ReadOnly: func(string) bool { return true }})
	defer l.Close()
	return s.Synced(l, "novel").Delta()
}

func (s *novelSite) token(subject string, level auth.Level) string {
	return s.Token(subject, map[string]auth.Level{"*": level})
}

// A novelLaptop is a laptop with the novel open. It notes what its user is told.
type novelLaptop struct {
	*client.Manuscript
	laptop *client.Laptop
	site   *novelSite
	dir    string
	token  string

	mu      sync.Mutex
	notices []client.Notice
}

// join starts a new laptop with a writer's token, and syncs it.
func (s *novelSite) join(name string) *novelLaptop {
	s.t.Helper()
	l := s.open(s.t.TempDir(), client.Options{Token: s.token(name, auth.Write)})
	l.sync()
	return l
}

// open starts a laptop from a directory. It is offline until it syncs.
func (s *novelSite) open(dir string, o client.Options) *novelLaptop {
	l := &novelLaptop{site: s, dir: dir, token: o.Token}
	o.Servers, o.Offline = s.URLs, true
	o.Hooks = func(string) client.Hooks {
		return client.Hooks{Notice: func(n client.Notice) {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.notices = append(l.notices, n)
		}}
	}
	l.laptop = apitest.Must(client.Open(dir, o))
	s.t.Cleanup(func() { l.laptop.Close() })
	l.Manuscript = apitest.Must(l.laptop.Manuscript("novel"))
	return l
}

// told returns the reasons of the notices of one kind.
func (l *novelLaptop) told(kind client.NoticeKind) (reasons []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range l.notices {
		if n.Kind == kind {
			reasons = append(reasons, n.Reason)
		}
	}
	return reasons
}

// trySync connects afresh, so that the laptop has all that is saved once it is synced.
func (l *novelLaptop) trySync() error {
	l.laptop.SetOffline(true)
	l.laptop.SetOffline(false)
	ctx, cancel := context.WithTimeout(l.site.Ctx, syncPatience)
	defer cancel()
	for {
		// A refusal from an earlier connection stays in the status until the laptop has caught up.
		if err := l.WaitSynced(ctx); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (l *novelLaptop) sync() {
	l.site.t.Helper()
	check(l.site.t, l.trySync())
}

// visit connects until the laptop has synced or has been told to wait.
func (l *novelLaptop) visit() {
	l.laptop.SetOffline(false)
	l.site.Eventually("the laptop has an answer", func() bool {
		status := l.Status()
		return status.Settled || status.Left || status.Refusal != nil
	})
}

func (l *novelLaptop) goOffline() { l.laptop.SetOffline(true) }

// find returns where some words are in the laptop's text.
func (l *novelLaptop) find(words string) (at, n int) {
	l.site.t.Helper()
	before, _, found := strings.Cut(l.Text(), words)
	if !found {
		l.site.t.Fatalf("%q is not in %.200q", words, l.Text())
	}
	return utf8.RuneCountInString(before), utf8.RuneCountInString(words)
}

func (l *novelLaptop) typeAfter(words, more string) {
	l.site.t.Helper()
	at, n := l.find(words)
	check(l.site.t, l.Insert(at+n, more), l.WaitAcknowledged(l.site.Ctx))
}

func (l *novelLaptop) remove(words string) {
	l.site.t.Helper()
	at, n := l.find(words)
	check(l.site.t, l.Delete(at, n), l.WaitAcknowledged(l.site.Ctx))
}

func (l *novelLaptop) mark(words string, a delta.Attribute) {
	l.site.t.Helper()
	at, n := l.find(words)
	check(l.site.t, l.Mark(at, n, a), l.WaitAcknowledged(l.site.Ctx))
}

// markedText returns the text that has an attribute.
func markedText(doc delta.Delta, a delta.Attribute) (words string) {
	for _, op := range doc {
		if slices.Contains(op.Attributes, a) {
			words += op.Insert
		}
	}
	return words
}

// paragraphsWith returns sevenParagraphs with pairs of old and new words replaced.
func paragraphsWith(pairs ...string) string {
	return strings.NewReplacer(pairs...).Replace(sevenParagraphs)
}

// writtenNovel starts a site whose novel Ann has written.
func writtenNovel(t *testing.T) (s *novelSite, ann *novelLaptop) {
	s = startNovelSite(t)
	ann = s.join("ann")
	check(t, ann.Insert(0, sevenParagraphs))
	ann.sync()
	return s, ann
}

func (s *novelSite) expectText(want string) {
	s.t.Helper()
	if got := s.read().Text(); got != want {
		s.t.Errorf("the novel reads\n     %q\nand not %q", got, want)
	}
}
