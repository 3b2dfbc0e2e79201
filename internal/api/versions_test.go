package api_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

// A novel is a manuscript with one writer, on a service that keeps automatic versions.
type novel struct {
	*apitest.Site
	t      *testing.T
	laptop *client.Laptop
	doc    *client.Manuscript
}

func newNovel(t *testing.T, st store.Store, lifetime time.Duration) *novel {
	t.Parallel()
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1, KeepVersions: lifetime})
	n := &novel{Site: s, t: t, laptop: s.Laptop(client.Options{Name: "ann"})}
	n.doc = s.Synced(n.laptop, "novel")
	return n
}

func chapters(from, to int) (d delta.Delta) {
	var b delta.Builder
	for i := from; i < to; i++ {
		b.Insert(fmt.Sprintf("Chapter %d", i), delta.Attributes{{Type: "bold", Value: "true"}})
		b.Insert(fmt.Sprintf(" is about whale number %d, %s\n", i, strings.Repeat("and about the sea ", 5)), nil)
	}
	return b.Delta()
}

// edit makes one action, and waits until it is saved.
func (n *novel) edit(patch ...delta.Op) {
	n.t.Helper()
	n.apply(n.doc, patch)
	n.sync()
}

func (n *novel) apply(doc *client.Manuscript, patch delta.Delta) {
	n.t.Helper()
	if err := doc.Edit(patch); err != nil {
		n.t.Fatal(err)
	}
}

func (n *novel) sync() {
	n.t.Helper()
	if err := n.doc.WaitSynced(n.Ctx); err != nil {
		n.t.Fatal(err)
	}
}

func (n *novel) call(want int, method, path, body string) string {
	n.t.Helper()
	return n.Do(want, n.Admin, method, "manuscripts/novel"+path, body)
}

func (n *novel) versions() []api.Version {
	n.t.Helper()
	return apitest.JSON[api.Versions](n.call(200, "GET", "/versions", "")).Versions
}

func (n *novel) read(path string) delta.Delta {
	n.t.Helper()
	return apitest.JSON[delta.Delta](n.call(200, "GET", path+"/content?format=delta", ""))
}

// expect checks all the versions, oldest first.
func (n *novel) expect(readings ...delta.Delta) {
	n.t.Helper()
	list := n.versions()
	if len(list) != len(readings) {
		n.t.Fatalf("want %d versions, got %+v", len(readings), list)
	}
	for i, want := range readings {
		id := list[len(list)-1-i].ID
		if got := n.read(fmt.Sprint("/versions/", id)); !got.Equal(want) {
			n.t.Fatalf("version %d reads\n%.300s\nnot\n%.300s", id, got, want)
		}
	}
}

func TestABookSurvivesSelectAllAndOneKey(t *testing.T) {
	for _, cuts := range []string{"no cut", "a cut before", "a cut after", "both"} {
		t.Run(cuts, func(t *testing.T) {
			n, book := newNovel(t, new(store.Memory), time.Hour), chapters(0, 100)
			n.edit(book...)
			if cuts == "a cut before" || cuts == "both" {
				n.call(200, "POST", "/cut", "")
			}
			n.edit(delta.Op{Insert: "x"}, delta.Op{Delete: book.Len()})
			if cuts == "a cut after" || cuts == "both" {
				n.call(200, "POST", "/cut", "")
			}
			n.expect(book)
			if v := n.versions()[0]; v.Reason != versions.Deletion || !strings.HasSuffix(v.Author, "ann") {
				t.Errorf("the version is %+v", v)
			}

			restored := apitest.JSON[api.Restored](n.call(200, "POST", "/versions/1/restore", "{}"))
			n.Eventually("the laptop has the book again", func() bool { return n.doc.Delta().Equal(book) })
			n.call(200, "POST", "/cut", "")
			n.expect(book, delta.Delta{{Insert: "x"}})
			if restored.Before != 2 || len(pins(n.Site, "novel")) != 1 {
				t.Errorf("restoring said %+v, and left the pins %v", restored, pins(n.Site, "novel"))
			}
		})
	}
}

func TestALargeDeletionIsNoticedHoweverItIsMade(t *testing.T) {
	book := chapters(0, 100)
	for name, remove := range map[string]func(n *novel){
		"a key held down": func(n *novel) {
			for at := 2500; at > 0; at-- {
				n.apply(n.doc, delta.Delta{{Retain: at}, {Delete: 1}})
			}
		},
		"a script that rewrites word by word": func(n *novel) {
			for at := 0; at < 5000; at += 10 {
				n.apply(n.doc, delta.Delta{{Retain: at}, {Insert: "xxxxxx"}, {Delete: 6}})
			}
		},
		"a formatted paste over everything": func(n *novel) {
			n.edit(append(chapters(500, 520), delta.Op{Delete: book.Len()})...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNovel(t, new(store.Memory), time.Hour)
			n.edit(book...)
			remove(n)
			n.sync()
			n.expect(book)
		})
	}
}

func TestWhatWasWrittenAndDestroyedOfflineIsInTheVersion(t *testing.T) {
	n := newNovel(t, new(store.Memory), time.Hour)
	n.edit(chapters(0, 50)...)
	n.laptop.SetOffline(true)
	for _, key := range "A new ending." {
		n.apply(n.doc, delta.Delta{{Retain: n.doc.Len()}, {Insert: string(key)}})
	}
	before := n.doc.Delta()
	n.apply(n.doc, delta.Delta{{Insert: "x"}, {Delete: before.Len()}})
	n.laptop.SetOffline(false)
	n.sync()
	n.expect(before)
}

func TestACoEditorsWorkSinceASmallDeletionIsInTheVersion(t *testing.T) {
	n := newNovel(t, new(store.Memory), time.Hour)
	n.edit(chapters(0, 50)...)
	n.edit(delta.Op{Delete: 1})
	ben := n.Synced(n.Laptop(client.Options{}), "novel")
	n.apply(ben, chapters(50, 51))
	n.Eventually("Ann has Ben's chapter", func() bool { return n.doc.Len() == ben.Len() })
	before := n.doc.Delta()
	n.edit(delta.Op{Delete: before.Len()})
	n.expect(before)
}

func TestAShortTextIsKeptTooButOrdinaryRevisingIsNot(t *testing.T) {
	n := newNovel(t, new(store.Memory), time.Hour)
	poem := chapters(0, 5)
	n.edit(poem...)
	n.call(200, "POST", "/cut", "")
	for range 100 { // 3,000 characters in all
		n.apply(n.doc, delta.Delta{{Retain: 20}, {Delete: 30}})
		for range 30 {
			n.apply(n.doc, delta.Delta{{Retain: 20}, {Insert: "a"}})
		}
	}
	n.sync()
	n.expect()
	n.call(200, "POST", "/cut", "")
	poem = n.doc.Delta()
	n.edit(delta.Op{Insert: "x"}, delta.Op{Delete: poem.Len()})
	n.expect(poem)
}

func TestAShortTextIsKeptWhenALongerOneIsPastedOverIt(t *testing.T) {
	n, poem := newNovel(t, new(store.Memory), time.Hour), chapters(0, 5)
	n.edit(poem...)
	n.edit(append(chapters(500, 520), delta.Op{Delete: poem.Len()})...)
	n.expect(poem)
}

func TestTwoPastesOverEverythingLeaveTwoVersions(t *testing.T) {
	n, book, second := newNovel(t, new(store.Memory), time.Hour), chapters(0, 100), chapters(500, 600)
	n.edit(book...)
	n.edit(append(chapters(500, 600), delta.Op{Delete: book.Len()})...)
	n.edit(delta.Op{Insert: "x"}, delta.Op{Delete: second.Len()})
	n.edit(delta.Op{Delete: 1})
	n.expect(book, second)
}

func TestAFallbackIsPrecededByAVersion(t *testing.T) {
	n, book := newNovel(t, new(store.Memory), time.Hour), chapters(0, 5)
	n.edit(book...)
	n.laptop.SetOffline(true)
	n.apply(n.doc, delta.Delta{{Insert: "Offline. "}})
	n.call(200, "DELETE", "/laptops/"+pins(n.Site, "novel")[0].Laptop, "")
	n.call(200, "POST", "/cut", "")
	n.laptop.SetOffline(false)
	n.sync()
	n.call(200, "POST", "/cut", "")
	if n.expect(book); n.versions()[0].Reason != versions.Fallback {
		t.Errorf("the version is %+v", n.versions()[0])
	}
}

func TestAnImportLeavesOneVersion(t *testing.T) {
	n, book := newNovel(t, new(store.Memory), time.Hour), chapters(0, 100)
	n.edit(book...)
	n.call(200, "PUT", "/content?format=delta&force=true", chapters(40, 60).String())
	n.call(200, "POST", "/cut", "")
	n.expect(book)
	if v := n.versions()[0]; v.Reason != versions.Import {
		t.Errorf("the version is %+v", v)
	}
}

func TestNamingComparingAndRestoringAPassage(t *testing.T) {
	n := newNovel(t, new(store.Memory), time.Hour)
	n.edit(delta.Op{Insert: "The cat sat.\nThe dog ran.\nThe end."})
	n.call(201, "POST", "/versions", `{"name":"Draft"}`)
	n.edit(delta.Op{Retain: 5}, delta.Op{Insert: "o"}, delta.Op{Delete: 1}, delta.Op{Retain: 27}, delta.Op{Insert: ", at last"})
	n.call(201, "POST", "/versions", `{"name":"Final"}`)

	want := `{"changes":[` +
		`{"id":"3aed054dccbce778","from":0,"to":12,"parts":[{"kind":"same","text":"The "},{"kind":"removed","text":"cat"},{"kind":"added","text":"cot"},{"kind":"same","text":" sat."}]},` +
		`{"id":"8420e6cb8103f7dc","from":26,"to":34,"parts":[{"kind":"same","text":"The end"},{"kind":"added","text":", at last"},{"kind":"same","text":"."}]}]}` + "\n"
	for _, query := range []string{"", "?with=2"} {
		if got := n.call(200, "GET", "/versions/1/changes"+query, ""); got != want {
			t.Errorf("got %s", got)
		}
	}
	n.call(200, "POST", "/versions/1/restore", `{"from":0,"to":12}`)
	if got := n.read("").Text(); got != "The cat sat.\nThe dog ran.\nThe end, at last." {
		t.Errorf("got %q", got)
	}
	n.call(409, "POST", "/versions/1/restore", `{"changes":["8420e6cb8103f7dc","3aed054dccbce778"]}`) // the second is no longer a change
	n.call(200, "POST", "/versions/1/restore", `{"changes":[]}`)
	if got := n.read("").Text(); !strings.HasSuffix(got, ", at last.") {
		t.Errorf("got %q", got)
	}
	n.call(200, "POST", "/versions/1/restore", `{"changes":[`+strings.Repeat(`"8420e6cb8103f7dc",`, 5000)+`"8420e6cb8103f7dc"]}`)
	if got := n.read("").Text(); got != "The cat sat.\nThe dog ran.\nThe end." {
		t.Errorf("got %q", got)
	}
	n.call(400, "POST", "/versions/1/restore", `{"from":0,"to":35}`)
	n.call(400, "POST", "/versions", `{"name":" "}`)
	n.call(404, "GET", "/versions/9/changes", "")

	reader := n.Token("ben", grants{"novel": auth.Read})
	n.Do(200, reader, "GET", "manuscripts/novel/versions", "")
	n.Do(403, reader, "POST", "manuscripts/novel/versions/1/restore", "{}")
	n.Do(403, n.Token("cho", grants{"novel": auth.Write}), "DELETE", "manuscripts/novel/versions", "")

	stat := apitest.JSON[api.Manuscript](n.call(200, "GET", "", ""))
	if stored := apitest.Must(n.Servers[0].Versions("novel").Summary(n.Ctx)).Bytes; stat.Versions < 3 || stat.VersionBytes != stored {
		t.Errorf("the versions take %d bytes, and stat says %+v", stored, stat)
	}
}

// held reports whether the store has a word among the versions. Short texts are not compressed.
func held(ctx context.Context, st store.Store, word string) bool {
	for _, record := range apitest.Must(st.Read(ctx, store.Log{Kind: store.Version, Name: "novel"}, 0)) {
		if strings.Contains(string(record.Data), word) {
			return true
		}
	}
	return false
}

const secret = "My PIN: 4711, key b0x"

func TestErasedVersionsDoNotComeBackWithTheNextCut(t *testing.T) {
	for _, path := range []string{"/versions", "/versions/1"} {
		t.Run(path, func(t *testing.T) {
			st := new(store.Memory)
			n := newNovel(t, st, time.Hour)
			n.edit(delta.Op{Insert: secret})
			n.edit(delta.Op{Delete: len(secret)})
			n.call(204, "DELETE", path, "")
			n.call(200, "POST", "/cut", "")
			if n.expect(); held(n.Ctx, st, secret) {
				t.Error("the text is still stored")
			}
		})
	}
}

func TestDeletingAManuscriptDeletesItsVersions(t *testing.T) {
	st := new(store.Memory)
	n := newNovel(t, st, time.Hour)
	n.edit(delta.Op{Insert: secret})
	n.call(201, "POST", "/versions", `{"name":"Draft"}`)
	n.edit(delta.Op{Delete: len(secret)})
	if !held(n.Ctx, st, secret) {
		t.Fatal("this test cannot see what is stored")
	}
	n.call(204, "DELETE", "", "")
	if held(n.Ctx, st, secret) {
		t.Error("the text is still stored")
	}
	n.call(404, "GET", "/versions", "")
	n.call(201, "PUT", "", "")
	n.expect()
}

func TestAutomaticVersionsExpireThoughNobodyLooks(t *testing.T) {
	st := new(store.Memory)
	n := newNovel(t, st, time.Second)
	n.edit(delta.Op{Insert: secret})
	n.edit(delta.Op{Delete: len(secret)})
	n.call(200, "POST", "/cut", "")
	if !held(n.Ctx, st, secret) {
		t.Fatal("the cut kept no version")
	}
	n.Eventually("the version is gone", func() bool {
		n.Servers[0].SweepVersions()
		return !held(n.Ctx, st, secret)
	})
}

// A noVersions store cannot write versions for a time.
type noVersions struct {
	store.Memory
	refusals atomic.Int32 // left to make
}

func (s *noVersions) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if log.Kind == store.Version && s.refusals.Add(-1) >= 0 {
		return store.Pos{}, errors.New("the disk is on fire")
	}
	return s.Memory.Append(ctx, log, after, data)
}

func TestACutWaitsForItsVersionEvenAcrossACrash(t *testing.T) {
	st, book := new(noVersions), chapters(0, 1000) // so long that deleting it causes a cut
	st.refusals.Store(1000)
	n := newNovel(t, st, time.Hour)
	n.edit(book...)
	n.edit(delta.Op{Insert: "x"}, delta.Op{Delete: book.Len()})
	n.Eventually("the cut has failed twice", func() bool { return st.refusals.Load() < 999 })
	n.Stop()

	st.refusals.Store(0)
	n.Start(server.Config{Store: st, Partitions: 1, KeepVersions: time.Hour})
	n.call(200, "POST", "/cut", "")
	n.expect(book)
}

func TestACutIsAnsweredOnceItsSnapshotIsInTheStore(t *testing.T) {
	st := new(store.Memory)
	n := newNovel(t, st, time.Hour)
	for i := range 5 {
		n.edit(chapters(100*i, 100*i+100)...)
		cut := apitest.JSON[api.Manuscript](n.call(200, "POST", "/cut", "")).Cut
		file := apitest.Must(catalog.ReadFile(apitest.Must(st.Read(n.Ctx, store.Log{Kind: store.Manuscript, Name: "novel"}, 0))))
		if stored := apitest.Must(file.At(file.Base)).Doc; cut == 0 || stored.Cut() < cut || stored.Text() != n.doc.Text() {
			t.Fatalf("cut %d has been answered, and the store has a snapshot of cut %d", cut, stored.Cut())
		}
	}
}
