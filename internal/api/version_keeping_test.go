package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

// pageOfText is a page of text, which is enough for its deletion to be a large one.
func pageOfText(word string) string { return strings.Repeat(word+" ", 2400/(len(word)+1)) }

// A versionedNovel is cut only when a test says so.
type versionedNovel struct {
	*apitest.Site
	t   *testing.T
	doc *client.Manuscript
}

func newVersionedNovel(t *testing.T, text string) *versionedNovel {
	t.Parallel()
	s := apitest.New(t, 1).Start(server.Config{Store: new(store.Memory), Partitions: 1, KeepVersions: time.Hour, CutMin: 1 << 30})
	n := &versionedNovel{s, t, s.Synced(s.Laptop(client.Options{}), "book")}
	n.saved(n.doc.Insert(0, text))
	n.cut()
	return n
}

func (n *versionedNovel) saved(err error) {
	n.t.Helper()
	if err == nil {
		err = n.doc.WaitSynced(n.Ctx)
	}
	if err != nil {
		n.t.Fatal(err)
	}
}

// sendTogether brings the laptop back once its edits are on its disk. It sends only those that are, so they would
// otherwise be split between entries at random, and count as several actions.
func (n *versionedNovel) sendTogether(laptop *client.Laptop, err error) {
	n.t.Helper()
	err = errors.Join(err, n.doc.WaitAcknowledged(n.Ctx))
	laptop.SetOffline(false)
	n.saved(err)
}

func (n *versionedNovel) remove(words string) {
	n.t.Helper()
	n.saved(n.doc.Delete(strings.Index(n.doc.Text(), words), len(words)))
}

func (n *versionedNovel) cut() {
	n.Do(200, n.Admin, "POST", "manuscripts/book/cut", "")
	n.saved(nil)
}

// versionsWith returns the versions in which some words can be read.
func (n *versionedNovel) versionsWith(words string) (ids []int) {
	for _, v := range apitest.JSON[api.Versions](n.Do(200, n.Admin, "GET", "manuscripts/book/versions", "")).Versions {
		if strings.Contains(n.Do(200, n.Admin, "GET", fmt.Sprintf("manuscripts/book/versions/%d/content?format=delta", v.ID), ""), words) {
			ids = append(ids, v.ID)
		}
	}
	return ids
}

const suggestionMark = `{"author":"Ann"}`

// suggest puts a suggestion on some words, or with the value "" takes it off.
func (n *versionedNovel) suggest(kind, words, value string) {
	n.t.Helper()
	n.saved(n.doc.Mark(strings.Index(n.doc.Text(), words), len(words), delta.Attribute{Type: kind, Name: suggestionMark, Value: value}))
}

// drop accepts a suggested deletion, or rejects a suggested insertion, as docs/blocks.md says.
func (n *versionedNovel) drop(kind, words string) {
	n.t.Helper()
	n.saved(inside.Do(n.doc, func(m *replica.Manuscript) error { m.LeaveOldVerdicts(); return nil }))
	a, b := uint32(0x811c9dc5), uint32(0x1b873593)
	for _, r := range "\x00" + kind + suggestionMark + "\x00" + words {
		a, b = (a^uint32(r))*0x01000193, (b^uint32(r))*0x01000193
	}
	verdict := "v:" + strconv.FormatUint(uint64(a), 36) + strconv.FormatUint(uint64(b), 36)
	before, _ := blocks.WithoutDropped(n.doc.Delta())
	n.saved(n.doc.Mark(strings.Index(n.doc.Text(), words), len(words), delta.Attribute{Type: blocks.Dropped, Name: verdict, Value: "true"}))
	if shown, _ := blocks.WithoutDropped(n.doc.Delta()); shown.Len() != before.Len()-len(words) {
		n.t.Fatal("the test is out of date: the verdict does not hide the text")
	}
}

// One person rejects a suggestion while another accepts it, so it is kept. No editor is open to clear the lapsed verdict.
func TestRestoringAVersionDoesNotReviveALapsedVerdict(t *testing.T) {
	n := newVersionedNovel(t, "It was very dark.")
	n.suggest("insertion", "very ", "true")
	n.Do(201, n.Admin, "POST", "manuscripts/book/versions", `{"name":"With the suggestion"}`)
	n.drop("insertion", "very ")
	n.suggest("insertion", "very ", "")

	n.Do(200, n.Admin, "POST", "manuscripts/book/versions/1/restore", "{}")
	want := n.Do(200, n.Admin, "GET", "manuscripts/book/versions/1/content", "")
	if got := n.Do(200, n.Admin, "GET", "manuscripts/book/content", ""); got != want {
		t.Errorf("the version reads %q, but after restoring it the book reads %q", want, got)
	}
}

func TestAnImportDoesNotReviveALapsedVerdict(t *testing.T) {
	n := newVersionedNovel(t, "It was very dark.")
	n.suggest("deletion", "very ", "true")
	n.drop("deletion", "very ")
	n.saved(n.doc.Edit(delta.Delta{{Retain: len("It was ve")}, {Insert: "e", Attributes: n.doc.Delta()[1].Attributes}}))

	const path = "manuscripts/book/content?format=delta"
	file := strings.Replace(n.Do(200, n.Admin, "GET", path, ""), "veery", "very", 1)
	n.Do(200, n.Admin, "PUT", path+"&force=true", file)
	if got := n.Do(200, n.Admin, "GET", "manuscripts/book/content?format=html", ""); !strings.Contains(got, "very") {
		t.Errorf("after importing %s the book reads %s", file, got)
	}
}

// features.md: "Naming such a version keeps it for good."
func TestNamingAVersionDoesNotChangeWhatItReads(t *testing.T) {
	chapter := pageOfText("whale")
	n := newVersionedNovel(t, "Start. "+chapter+"End.")
	n.suggest("deletion", chapter, "true")
	n.drop("deletion", chapter)
	// An editor deletes the hidden text later.
	n.remove(chapter)
	n.cut()

	kept := n.versionsWith(chapter)
	if len(kept) != 1 {
		t.Fatalf("the versions %v have the chapter", kept)
	}
	n.Do(200, n.Admin, "PATCH", fmt.Sprint("manuscripts/book/versions/", kept[0]), `{"name":"With the whale chapter"}`)
	if len(n.versionsWith(chapter)) == 0 {
		t.Error("once the version has a name, the chapter cannot be read in it, nor in any other")
	}
}

// operating.md: "To be rid of some text, delete it, and then erase the versions that have it: stet versions erase novel --all".
func TestErasedTextDoesNotComeBackInALaterVersion(t *testing.T) {
	const secret = "The informant lives at 12 Larch Road."
	t.Run("the writer then deletes a page", func(t *testing.T) {
		n := newVersionedNovel(t, secret+pageOfText("one")+pageOfText("two")+pageOfText("three"))
		n.remove(secret)
		n.Do(204, n.Admin, "DELETE", "manuscripts/book/versions", "")
		n.remove(pageOfText("two"))
		n.cut()
		if ids := n.versionsWith(secret); len(ids) > 0 {
			t.Errorf("the versions %v have the erased text", ids)
		}
	})
	t.Run("there were over 16 large deletions since the last cut", func(t *testing.T) {
		text := secret
		for i := range 18 {
			text += pageOfText(fmt.Sprint("page", i))
		}
		n := newVersionedNovel(t, text)
		for i := range 18 {
			n.remove(pageOfText(fmt.Sprint("page", i)))
			n.saved(n.doc.Insert(n.doc.Len(), "o"))
			n.saved(n.doc.Insert(n.doc.Len(), "k"))
		}
		n.remove(secret)
		n.Do(204, n.Admin, "DELETE", "manuscripts/book/versions", "")
		n.cut()
		if ids := n.versionsWith(secret); len(ids) > 0 {
			t.Errorf("the versions %v have the erased text", ids)
		}
	})
}

// features.md: the service keeps a version from just before each large deletion, and "a writer's deletions add up until that writer types".
func TestALargeDeletionAlwaysGetsAVersion(t *testing.T) {
	t.Run("after the version of an earlier one was erased", func(t *testing.T) {
		book := pageOfText("one") + pageOfText("two") + pageOfText("three")
		n := newVersionedNovel(t, pageOfText("libel")+book)
		n.remove(pageOfText("libel"))
		n.Do(204, n.Admin, "DELETE", "manuscripts/book/versions", "")
		n.remove(book) // select all, and a slip of the finger
		n.cut()
		if len(n.versionsWith(book)) == 0 {
			t.Error("the whole book was deleted, and no version has it")
		}
	})
	t.Run("with a cut in the middle of it", func(t *testing.T) {
		one, two := pageOfText("one")[:1900], pageOfText("two")[:1900]
		n := newVersionedNovel(t, one+two+strings.Repeat(pageOfText("three"), 5))
		n.remove(one)
		n.cut()
		n.remove(two)
		n.cut()
		if len(n.versionsWith(two)) == 0 {
			t.Error("3,800 characters were deleted with no typing between, and no version has any of them")
		}
	})
}

func TestDeletionsAddUpOverCutsOnlyUntilTheWriterTypes(t *testing.T) {
	for typed, want := range map[string]int{"": 1, "ok": 0} {
		t.Run("typed "+typed, func(t *testing.T) {
			n := newVersionedNovel(t, strings.Repeat(pageOfText("one"), 5))
			for step := range 3 {
				n.saved(n.doc.Delete(0, 700))
				n.cut()
				n.cut()
				for i := 0; step == 1 && i < len(typed); i++ {
					n.saved(n.doc.Insert(n.doc.Len(), typed[i:i+1]))
				}
			}
			if got := n.versionsWith("one"); len(got) != want {
				t.Errorf("the versions are %v", got)
			}
		})
	}
}

func TestDeletionsAddUpOverCutsHoweverSmallEachPart(t *testing.T) {
	for _, c := range []struct {
		pages int
		parts []int
	}{
		{5, []int{1, 1999}},
		{5, []int{1999, 1}},
		{5, []int{1000, 5, 5, 990}},
		{0, []int{150, 150, 150}}, // half of the text
	} {
		t.Run(fmt.Sprint(c.parts), func(t *testing.T) {
			n := newVersionedNovel(t, strings.Repeat(pageOfText("one"), c.pages)+strings.Repeat("one ", 220))
			for _, part := range c.parts {
				if got := n.versionsWith("one"); len(got) > 0 {
					t.Errorf("there are versions too soon: %v", got)
				}
				n.cut()
				n.saved(n.doc.Delete(0, part))
			}
			n.cut()
			if got := n.versionsWith("one"); len(got) != 1 {
				t.Errorf("the versions are %v", got)
			}
		})
	}
}

func TestALargeDeletionGetsAVersionAfterOneVersionWasErased(t *testing.T) {
	book := pageOfText("one") + pageOfText("two")
	n := newVersionedNovel(t, pageOfText("libel")+book)
	n.remove(pageOfText("libel"))
	n.Do(204, n.Admin, "DELETE", fmt.Sprint("manuscripts/book/versions/", n.versionsWith("libel")[0]), "")
	n.remove(book)
	n.cut()
	if with, libels := n.versionsWith(book), n.versionsWith("libel"); len(with) != 1 || len(libels) > 0 {
		t.Errorf("the versions %v have the book, and %v the libel", with, libels)
	}
}

func TestTheVersionBeforeADeletionHasTheLatestMarks(t *testing.T) {
	italic := delta.Attribute{Type: "italic", Value: "true"}
	for name, before := range map[string]func(m *client.Manuscript) error{
		"after a small deletion": func(m *client.Manuscript) error { return errors.Join(m.Delete(0, 4), m.Mark(0, 3, italic)) },
		"after typing": func(m *client.Manuscript) error {
			return errors.Join(m.Insert(0, "a"), m.Insert(1, "b"), m.Mark(9, 3, italic))
		},
		"on a paste": func(m *client.Manuscript) error {
			return errors.Join(m.Insert(0, pageOfText("two")), m.Mark(9, 3, italic))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newVersionedNovel(t, pageOfText("one"))
			laptop := n.Laptop(client.Options{})
			n.doc = n.Synced(laptop, "book")
			laptop.SetOffline(true)
			err := errors.Join(before(n.doc), n.doc.Delete(0, n.doc.Len()))
			n.sendTogether(laptop, err)
			if len(n.versionsWith("italic")) == 0 {
				t.Error("no version has the mark")
			}
		})
	}
}

// Selecting all and typing leaves the first block, as a paragraph. That is part of the deletion, unlike a heading that
// is made and then deleted.
func TestTheVersionBeforeADeletionHasItsHeadings(t *testing.T) {
	heading, paragraph := delta.Attribute{Type: "block", Value: `"heading"`}, delta.Attribute{Type: "block"}
	for name, isReplaced := range map[string]bool{"replaced": true, "made and deleted": false} {
		t.Run(name, func(t *testing.T) {
			n := newVersionedNovel(t, "\n"+pageOfText("one"))
			laptop := n.Laptop(client.Options{})
			n.doc = n.Synced(laptop, "book")
			var err error
			if isReplaced {
				n.saved(n.doc.Mark(0, 1, heading))
				laptop.SetOffline(true)
				err = errors.Join(n.doc.Mark(0, 1, paragraph), n.doc.Insert(1, "x"), n.doc.Delete(2, n.doc.Len()-2))
			} else {
				laptop.SetOffline(true)
				err = errors.Join(n.doc.Mark(0, 1, heading), n.doc.Delete(0, n.doc.Len()))
			}
			n.sendTogether(laptop, err)
			if len(n.versionsWith("heading")) == 0 {
				t.Error("no version has the heading")
			}
		})
	}
}

// A heading that was made offline is no part of a later deletion, though another edit lies between them.
func TestTheVersionBeforeADeletionHasAHeadingMadeJustBefore(t *testing.T) {
	heading, paragraph := delta.Attribute{Type: "block", Value: `"heading"`}, delta.Attribute{Type: "block"}
	for name, remove := range map[string]func(m *client.Manuscript) error{
		"select all and type": func(m *client.Manuscript) error {
			return errors.Join(m.Mark(0, 1, paragraph), m.Insert(1, "x"), m.Delete(2, m.Len()-2))
		},
		"delete a letter and then all": func(m *client.Manuscript) error { return errors.Join(m.Delete(5, 1), m.Delete(0, m.Len())) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newVersionedNovel(t, "\n"+pageOfText("one"))
			laptop := n.Laptop(client.Options{})
			n.doc = n.Synced(laptop, "book")
			laptop.SetOffline(true)
			err := errors.Join(n.doc.Mark(0, 1, heading), remove(n.doc))
			n.sendTogether(laptop, err)
			if len(n.versionsWith("heading")) == 0 {
				t.Error("no version has the heading")
			}
		})
	}
}

// A versionlessStore fails to append to any manuscript's versions.
type versionlessStore struct {
	store.Store
	failure error
}

func (s versionlessStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if log.Kind == store.Version {
		return store.Pos{}, s.failure
	}
	return s.Store.Append(ctx, log, after, data)
}

func TestAnExportDoesNotSilentlyLackItsVersion(t *testing.T) {
	for failure, status := range map[error]int{context.DeadlineExceeded: 503, store.ErrDamaged: 200} {
		s := apitest.New(t, 1).Start(server.Config{Store: versionlessStore{new(store.Memory), failure}, Partitions: 1, KeepVersions: time.Hour})
		m := s.Synced(s.Laptop(client.Options{}), "book")
		if err := errors.Join(m.Insert(0, "Call me Ishmael."), m.WaitSaved(s.Ctx)); err != nil {
			t.Fatal(err)
		}
		request := apitest.Must(http.NewRequestWithContext(s.Ctx, "GET", s.URLs[0]+"/v1/manuscripts/book/content?with_version=true", nil))
		request.Header.Set("Authorization", "Bearer "+s.Admin)
		answer := apitest.Must(http.DefaultClient.Do(request))
		answer.Body.Close()
		if lost := answer.Header.Get(api.LostHeader); answer.StatusCode != status || status == 200 && !strings.Contains(lost, "version") {
			t.Errorf("with %q the export got %d, and lists %q", failure, answer.StatusCode, lost)
		}
		s.Do(200, s.Admin, "GET", "manuscripts/book/content", "")
	}
}

func TestADeletedBookGetsAVersionThoughManyLargerDeletionsFollow(t *testing.T) {
	book := pageOfText("book")
	n := newVersionedNovel(t, book)
	n.remove(book)
	for i := range 17 {
		noise := strings.Repeat(pageOfText(fmt.Sprint("noise", i)), 2)
		n.saved(n.doc.Insert(0, noise))
		n.remove(noise)
	}
	n.cut()
	if len(n.versionsWith(book)) == 0 {
		t.Error("no version has the book")
	}
}

// Ann writes and deletes one draft after another.
func TestEachOfManyLargeDeletionsBetweenTwoCutsGetsAVersion(t *testing.T) {
	n := newVersionedNovel(t, "The opening.")
	const drafts = 40
	for i := range drafts {
		draft := pageOfText(fmt.Sprint("draft", i))
		n.saved(n.doc.Insert(0, draft))
		n.remove(draft)
	}
	n.cut()
	if kept := apitest.JSON[api.Versions](n.Do(200, n.Admin, "GET", "manuscripts/book/versions", "")).Versions; len(kept) != drafts {
		t.Errorf("%d drafts were deleted, and %d have a version", drafts, len(kept))
	}
}

// All these versions would take longer than deleted text may stay stored.
func TestACutSpendsNoMoreOnVersionsThanErasingInTimeAllows(t *testing.T) {
	t.Parallel()
	const drafts, fewest, most = 200, 16, 100
	s := apitest.New(t, 1).Start(server.Config{Store: new(store.Memory), Partitions: 1, KeepVersions: time.Hour, EraseWithin: 400 * time.Millisecond})
	n := &versionedNovel{s, t, s.Synced(s.Laptop(client.Options{}), "book")}
	n.saved(n.doc.Insert(0, "The opening."))
	apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.HoldCuts, 600))
	for i := range drafts {
		draft := pageOfText(fmt.Sprint("draft", i))
		allSucceed(t, errors.Join(n.doc.Insert(0, draft), n.doc.Delete(0, len(draft))))
	}
	n.saved(nil)
	n.cut()
	isStep := func(v versions.Version) bool { return strings.HasPrefix(v.Digest, ".") }
	all := apitest.Must(s.Servers[0].Versions("book").Load(s.Ctx)).List()
	if read := len(slices.DeleteFunc(all, isStep)); read < fewest || read > most || len(all) != drafts {
		t.Errorf("one cut has made %d versions, and read the whole text for %d", len(all), read)
	}
}

// A contestedStore lets every other write to the versions lose a race.
type contestedStore struct {
	store.Store
	commits atomic.Int64
}

func (s *contestedStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if isCommit := log.Kind == store.Version && data[1] == 1; isCommit && s.commits.Add(1)%2 == 1 {
		return store.Pos{}, store.ErrConflict
	}
	return s.Store.Append(ctx, log, after, data)
}

// The drafts come in a backlog, so their versions are read from within entries, and a lost race makes the replay go back.
func TestEachVersionOfABacklogReadsAsTheTextDidJustBeforeItsDeletion(t *testing.T) {
	t.Parallel()
	s := apitest.New(t, 1).Start(server.Config{Store: &contestedStore{Store: new(store.Memory)}, Partitions: 1, KeepVersions: time.Hour, CutMin: 1 << 30})
	laptop := s.Laptop(client.Options{})
	n := &versionedNovel{s, t, s.Synced(laptop, "book")}
	var want []string
	for round := range 5 {
		laptop.SetOffline(true)
		for i := range 10 {
			draft := pageOfText(fmt.Sprint("draft", round, i))
			allSucceed(t, errors.Join(n.doc.Insert(0, "a"), n.doc.Insert(0, "b"), n.doc.Insert(1, draft), n.doc.Mark(1, 5, delta.Attribute{Type: "bold", Value: "true"})))
			want = append(want, n.doc.Delta().Digest())
			allSucceed(t, n.doc.Delete(1, len(draft)))
		}
		n.sendTogether(laptop, nil)
	}
	n.cut()
	var got []string
	for _, v := range apitest.Must(s.Servers[0].Versions("book").Load(s.Ctx)).List() {
		got = append(got, v.Digest)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the versions are %v, and not %v", got, want)
	}
}

// Between two cuts Mallory makes more large deletions than there is room for, and each is larger than Ann's.
func TestAFloodOfDeletionsLeavesRoomForAnotherWritersVersion(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes 1,000 versions")
	}
	n := newVersionedNovel(t, "The opening.")
	mallory := n.Synced(n.Laptop(client.Options{Token: n.Token("mallory", map[string]auth.Level{"book": auth.Write})}), "book")
	for i := range 1050 {
		noise := fmt.Sprint(i, strings.Repeat("x", 2500))
		allSucceed(t, errors.Join(mallory.Insert(0, noise), mallory.Delete(0, len(noise))))
	}
	n.saved(mallory.WaitSynced(n.Ctx))
	draft := pageOfText("draft")
	n.saved(n.doc.Insert(0, draft))
	before := n.doc.Delta().Digest()
	n.remove(draft)
	n.cut()
	if _, kept := apitest.Must(n.Servers[0].Versions("book").Load(n.Ctx)).Find(before); !kept {
		t.Error("Ann's draft has no version")
	}
}

// When each version took a replay and a comparison of all the words, cuts fell minutes behind a burst of deletions. The work
// is measured by what it allocates, which a busy machine does not change. So this test must not run beside others.
func TestACutDoesLittleWorkForEachLargeDeletion(t *testing.T) {
	const deletions, mostPerLetter = 48, 60 // bytes; it takes 20, and took over 160
	s := apitest.New(t, 1).Start(server.Config{Store: new(store.Memory), Partitions: 1, KeepVersions: time.Hour, CutMin: 1 << 30})
	n := &versionedNovel{s, t, s.Synced(s.Laptop(client.Options{}), "book")}
	var book strings.Builder
	for i := range 50_000 {
		fmt.Fprint(&book, i, " ")
	}
	n.saved(n.doc.Insert(0, book.String()))
	n.cut()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range deletions {
		draft, at := pageOfText(fmt.Sprint("draft", i)), i*100_003%book.Len()
		n.saved(n.doc.Insert(at, draft))
		n.saved(n.doc.Delete(at, len(draft)))
	}
	n.cut()
	runtime.ReadMemStats(&after)
	kept := len(apitest.Must(s.Servers[0].Versions("book").Load(s.Ctx)).List())
	if each := int(after.TotalAlloc-before.TotalAlloc) / deletions / book.Len(); kept != deletions || each > mostPerLetter {
		t.Errorf("there are %d versions, and each has allocated %d bytes for each letter of the book", kept, each)
	}
}

func TestRestoringARowLeavesTheCellsOfTheOthers(t *testing.T) {
	for _, passage := range []bool{false, true} {
		t.Run(fmt.Sprint("passage=", passage), func(t *testing.T) {
			n := newVersionedNovel(t, "Fees")
			const table = "| Author | Fee |\n| --- | --- |\n"
			n.Do(200, n.Admin, "PUT", "manuscripts/book/content?format=markdown&force=true", table+"| Anna | due |\n| Boris | due |\n")
			version := apitest.JSON[struct{ ID json.Number }](n.Do(201, n.Admin, "POST", "manuscripts/book/versions", `{"name":"Before"}`))
			n.Do(200, n.Admin, "PUT", "manuscripts/book/content?format=markdown&force=true", table+"| Boris | due |\n| Carl | due |\n")

			laptop := n.Laptop(client.Options{})
			doc := n.Synced(laptop, "book")
			laptop.SetOffline(true)
			apitest.Must(0, doc.Insert(strings.Index(doc.Text(), "due"), "over"))
			body := "{}"
			if passage {
				body = fmt.Sprintf(`{"from":0,"to":%d}`, doc.Len()-len("over"))
			}
			n.Do(200, n.Admin, "POST", "manuscripts/book/versions/"+version.ID.String()+"/restore", body)
			laptop.SetOffline(false)
			apitest.Must(0, doc.WaitSynced(n.Ctx))
			if got := n.Do(200, n.Admin, "GET", "manuscripts/book/content?format=markdown", ""); !strings.Contains(got, "| Anna | due |\n| Boris | overdue |\n") {
				t.Errorf("got\n%s", got)
			}
		})
	}
}

func TestASuggestionOfTheSameWordDoesNotStandForAnImports(t *testing.T) {
	n := newVersionedNovel(t, "He was guilty.")
	const path = "manuscripts/book/content?format=markdown"
	file := strings.Replace(n.Do(200, n.Admin, "GET", path+"&with_version=true", ""), "was", "was not", 1)
	n.saved(n.doc.Insert(len("He was "), "not "))
	n.suggest("insertion", "not ", "true")
	n.Do(412, n.Admin, "PUT", path, file) // or rejecting the suggestion would take the file's word away

	n.drop("insertion", "not ")
	n.Do(200, n.Admin, "PUT", path, file)
	if got := n.Do(200, n.Admin, "GET", path, ""); got != "He was not guilty.\n" {
		t.Errorf("got %q", got)
	}
}

func TestAFilesFormatDoesNotLandOnWordsThatAVerdictHasHidden(t *testing.T) {
	const path = "manuscripts/book/content?format=markdown"
	for _, c := range []struct {
		at                        int
		typed, kind, hidden, want string
	}{
		{len("The storm came at night"), "At dawn the storm broke", "deletion", "The storm came at night", "At dawn the *storm* broke.\n"},
		{len("The "), "storm, ", "insertion", "storm, ", "The *storm* came at night.\n"},
	} {
		t.Run(c.kind, func(t *testing.T) {
			n := newVersionedNovel(t, "The storm came at night.")
			file := strings.Replace(n.Do(200, n.Admin, "GET", path+"&with_version=true", ""), "storm", "*storm*", 1)
			n.saved(n.doc.Insert(c.at, c.typed))
			n.suggest(c.kind, c.hidden, "true")
			n.drop(c.kind, c.hidden)
			n.Do(200, n.Admin, "PUT", path, file)
			if got := n.Do(200, n.Admin, "GET", path, ""); got != c.want {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestDeletingHiddenWordsIsNoChangeToAnImport(t *testing.T) {
	const path = "manuscripts/book/content?format=markdown"
	for _, c := range []struct{ text, hidden, from, to, want string }{
		{"It was very very cold.", "very ", "very ", "", "It was cold.\n"},
		{"She wore redgreen today.", "red", "green", "blue", "She wore blue today.\n"},
	} {
		t.Run(c.hidden, func(t *testing.T) {
			n := newVersionedNovel(t, c.text)
			n.suggest("deletion", c.hidden, "true")
			n.drop("deletion", c.hidden)
			file := replaceEach(t, n.Do(200, n.Admin, "GET", path+"&with_version=true", ""), c.from, c.to)
			n.saved(n.doc.Delete(strings.Index(c.text, c.hidden), len(c.hidden))) // as an editor does by itself
			n.Do(200, n.Admin, "PUT", path, file)
			if got := n.Do(200, n.Admin, "GET", path, ""); got != c.want {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestAnImportKeepsWordsThatShowAgainSinceItsExport(t *testing.T) {
	const path = "manuscripts/book/content?format=markdown"
	n := newVersionedNovel(t, "He was not guilty. They all went home.")
	n.suggest("deletion", "not ", "true")
	n.drop("deletion", "not ")
	file := replaceEach(t, n.Do(200, n.Admin, "GET", path+"&with_version=true", ""), "home", "away")
	n.suggest("deletion", "not ", "")
	n.Do(200, n.Admin, "PUT", path, file)
	if got := n.Do(200, n.Admin, "GET", path, ""); got != "He was not guilty. They all went away.\n" {
		t.Errorf("got %q", got)
	}
}

func TestAMergeDoesNotReviveALapsedVerdict(t *testing.T) {
	const path = "manuscripts/book/content?format=markdown"
	n := newVersionedNovel(t, "He was not at all guilty. They all went home.")
	n.suggest("deletion", "not at all ", "true")
	n.drop("deletion", "not at all ")
	n.saved(n.doc.Insert(len("He was not "), "really "))
	file := replaceEach(t, n.Do(200, n.Admin, "GET", path+"&with_version=true", ""), "really ", "")
	n.remove(" home")
	n.Do(200, n.Admin, "PUT", path, file)
	if shown, _ := blocks.WithoutDropped(readBook(n.Site)); shown.Text() != "He was not at all guilty. They all went." {
		t.Errorf("got %q", shown.Text())
	}
}

func TestADeltaFileThatIsImportedTwiceDoesNotReviveALapsedVerdict(t *testing.T) {
	const path = "manuscripts/book/content?format=delta"
	n := newVersionedNovel(t, "He was not at all guilty. They all went home.")
	n.suggest("deletion", "not at all ", "true")
	n.drop("deletion", "not at all ")
	n.saved(n.doc.Insert(len("He was not "), "really "))
	file := replaceEach(t, n.Do(200, n.Admin, "GET", path+"&with_version=true", ""), "really ", "")
	_, ops, _ := strings.Cut(file, `,"ops":`)
	n.remove(" home")
	for i := range 2 {
		var result api.Imported
		if err := json.Unmarshal([]byte(n.Do(200, n.Admin, "PUT", path, file)), &result); err != nil {
			t.Fatal(err)
		}
		file = fmt.Sprintf(`{"stetVersion":%q,"ops":%s`, result.Version, ops) // as the command stamps it
		if shown, _ := blocks.WithoutDropped(readBook(n.Site)); shown.Text() != "He was not at all guilty. They all went." {
			t.Errorf("import %d left %q", i+1, shown.Text())
		}
	}
}

// An overtakenStore calls a function, once it has been given one, before the next write to any manuscript's versions.
type overtakenStore struct {
	store.Store
	first atomic.Pointer[func()]
}

func (s *overtakenStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if log.Kind == store.Version {
		if first := s.first.Swap(nil); first != nil {
			(*first)()
		}
	}
	return s.Store.Append(ctx, log, after, data)
}

func TestAReadingFromBeforeAnErasureIsNotStoredAfterIt(t *testing.T) {
	const secret, rest = "The informant is Quill. ", "The minister spoke at length, and nobody listened."
	for name, c := range map[string]struct {
		method, path, body string
		status, versions   int
		reads              string
	}{
		"a named version": {"POST", "/versions", `{"name":"Draft"}`, 201, 1, rest},
		"an export":       {"GET", "/content?with_version=true", "", 200, 0, rest},
		"an import":       {"PUT", "/content?force=true&with_version=true", secret + rest + " Amen.", 200, 0, rest + " Amen."},
		"a restore":       {"POST", "/versions/1/restore", "{}", 200, 0, rest + " Hush."},
		"uncommenting":    {"POST", "/uncomment", "", 200, 0, rest},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			st := &overtakenStore{Store: new(store.Memory)}
			s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1, KeepVersions: time.Hour, CutMin: 1 << 30})
			n := &versionedNovel{s, t, s.Synced(s.Laptop(client.Options{}), "book")}
			n.saved(n.doc.Insert(0, "\n"+secret+rest+" Hush."))
			s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"First"}`)
			n.remove(" Hush.")
			n.saved(n.doc.Mark(n.doc.Len()-5, 4, delta.Attribute{Type: "comment", Name: "c1", Value: "true"}))

			overtake := func() {
				n.remove(secret)
				s.Do(204, s.Admin, "DELETE", "manuscripts/book/versions", "")
			}
			st.first.Store(&overtake)
			s.Do(c.status, s.Admin, c.method, "manuscripts/book"+c.path, c.body)
			if got := readBook(s).Text(); got != "\n"+c.reads {
				t.Errorf("it reads %q", got)
			}
			if secrets, all := n.versionsWith("Quill"), n.versionsWith("minister"); len(secrets) > 0 || len(all) != c.versions {
				t.Errorf("of the versions %v, %v have the erased text", all, secrets)
			}
			s.Do(200, s.Admin, "PUT", "manuscripts/book/content?force=true", rest+" Later.")
			if len(n.versionsWith("minister")) != c.versions+1 {
				t.Error("a later import has kept no version")
			}
		})
	}
}

// A secretSeeingStore notes whether the secret has ever been among any versions.
type secretSeeingStore struct {
	store.Store
	hadSecret atomic.Bool
}

func (s *secretSeeingStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if log.Kind == store.Version && strings.Contains(string(data), secret) {
		s.hadSecret.Store(true)
	}
	return s.Store.Append(ctx, log, after, data)
}

func TestAnExpiredVersionIsErasedAsSoonAsDeletedTextIs(t *testing.T) {
	t.Parallel()
	st := &secretSeeingStore{Store: new(store.Memory)}
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1, KeepVersions: time.Second, EraseWithin: 2 * time.Second})
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", secret)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?force=true", "Nothing.")
	if !st.hadSecret.Load() {
		t.Fatal("the import has kept no version")
	}
	s.Eventually("the text has left the store", func() bool { return !held(s.Ctx, st, secret) })
}
