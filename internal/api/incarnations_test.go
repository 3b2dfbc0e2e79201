package api_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

// twoIncarnations makes a book with comments, deletes it, and makes it again. It returns the ledgers of the first, and of its deletion.
func twoIncarnations(t *testing.T) (s *apitest.Site, first, deleted *manuscriptlog.Ledger) {
	s = apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour})
	ledger := func() *manuscriptlog.Ledger {
		return apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Stat, 0)).Ledger
	}
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The first.")
	s.Do(201, s.Admin, "PUT", "manuscripts/book%2Fcomments", "")
	first = ledger()
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	deleted = ledger()
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The second.")
	return s, first, deleted
}

func TestTheNextManuscriptOfANameCanHaveComments(t *testing.T) {
	s, _, _ := twoIncarnations(t)
	s.Do(200, s.Admin, "GET", "manuscripts/book%2Fcomments", "")
	m := s.Synced(s.Laptop(client.Options{}), "book/comments")
	if err := errors.Join(m.Insert(0, "Source?"), m.WaitSaved(s.Ctx)); err != nil {
		t.Fatal(err)
	}
}

func TestCommentsCanBeMadeAgainAfterTheirManuscript(t *testing.T) {
	s, _, _ := twoIncarnations(t)
	s.Do(201, s.Admin, "PUT", "manuscripts/book%2Fcomments", "")
	s.Do(200, s.Admin, "PUT", "manuscripts/book%2Fcomments/content?format=delta", `[{"insert":"Source?"}]`)
	s.Do(409, s.Admin, "PUT", "manuscripts/book%2Fcomments", "")
}

func TestALateCallDoesNothingToALaterIncarnation(t *testing.T) {
	s, first, deleted := twoIncarnations(t)
	if !apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Erase, first.Incarnation())).Done {
		t.Error("a repeated deletion is not told that it is done")
	}
	if apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Discard, first.Incarnation())).Done {
		t.Error("a late discard is told that it is done")
	}
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != "The second.\n" {
		t.Errorf("the book reads %q", got)
	}
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Create, deleted.Incarnation()))
	s.Do(404, s.Admin, "GET", "manuscripts/book", "")
}

func TestAVersionThatIsSavedLateIsNotTheNextManuscripts(t *testing.T) {
	s, first, _ := twoIncarnations(t)
	err := s.Servers[0].VersionsOf("book", first).Update(s.Ctx, func(set *versions.Set) error {
		_, err := set.Add(versions.Version{Reason: versions.Named, Name: "Late"}, delta.Delta{{Insert: "The first."}})
		return err
	})
	kept := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")).Versions
	if !errors.Is(err, catalog.ErrErased) || len(kept) > 0 {
		t.Errorf("saving it gave %v, and the versions are %+v", err, kept)
	}
}

// An owner that was paused in the middle of a deletion goes on with it.
func TestALateClearingSparesTheNextManuscript(t *testing.T) {
	s, _, deleted := twoIncarnations(t)
	const picture = "GIF89a\x01\x00\x01\x00\x00\x00\x00"
	path := "manuscripts/book/images/" + blocks.ImageSource([]byte(picture))[len(blocks.ImagePrefix):]
	s.Do(204, s.Admin, "PUT", path, picture)
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name": "Final"}`)

	if err := s.Servers[0].ClearAttached(s.Ctx, "book", deleted); err != nil {
		t.Fatal(err)
	}
	s.Do(200, s.Admin, "GET", path, "")
	s.Do(200, s.Admin, "GET", "manuscripts/book/versions/1/content", "")
}

// A watchedStore can call a function before each append, which fails if that does, and another afterwards.
type watchedStore struct {
	store.Store
	before atomic.Pointer[func(store.Log) error]
	after  atomic.Pointer[func(store.Log, []byte)]
}

func (s *watchedStore) afterwards(after func(store.Log, []byte)) { s.after.Store(&after) }

func (s *watchedStore) watch(before func(store.Log) error) { s.before.Store(&before) }

func (s *watchedStore) unwatch() { s.before.Store(nil) }

func (s *watchedStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if before := s.before.Load(); before != nil {
		if err := (*before)(log); err != nil {
			return store.Pos{}, err
		}
	}
	end, err := s.Store.Append(ctx, log, after, data)
	if after := s.after.Load(); after != nil {
		(*after)(log, data)
	}
	return end, err
}

func watchedSite(t *testing.T) (*apitest.Site, *watchedStore, server.Config) {
	st := &watchedStore{Store: new(store.Memory)}
	cfg := server.Config{Store: st, Partitions: 2, KeepVersions: time.Hour}
	return apitest.New(t, 1).Start(cfg), st, cfg
}

var versionsOfBook = store.Log{Kind: store.Version, Name: "book"}

// stallClearing keeps a deletion of the book from changing its versions. The channel is closed when it has tried.
func (s *watchedStore) stallClearing() <-chan struct{} {
	stalled := make(chan struct{})
	report := sync.OnceFunc(func() { close(stalled) })
	s.watch(func(log store.Log) error {
		if log != versionsOfBook {
			return nil
		}
		report()
		return context.DeadlineExceeded
	})
	return stalled
}

// inBackground makes a request, and gives its status, or 0 if it has no answer.
func inBackground(s *apitest.Site, method, path, body string) <-chan int {
	status := make(chan int, 1)
	request := apitest.Must(http.NewRequestWithContext(s.Ctx, method, s.URLs[0]+"/v1/"+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+s.Admin)
	go func() {
		defer close(status)
		if answer, err := http.DefaultClient.Do(request); err == nil {
			answer.Body.Close()
			status <- answer.StatusCode
		}
	}()
	return status
}

func ledgerOf(s *apitest.Site, name string) *manuscriptlog.Ledger {
	return apitest.Must(s.Servers[0].Call(s.Ctx, name, link.Stat, 0)).Ledger
}

func TestTheNextOwnerFinishesADeletionThatHasReachedTheFile(t *testing.T) {
	t.Parallel()
	s, st, cfg := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Confidential.")
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name": "Final"}`)
	stalled := st.stallClearing()
	inBackground(s, "DELETE", "manuscripts/book", "")
	<-stalled
	s.Stop()
	st.unwatch()
	s.Start(cfg)
	s.Eventually("the versions are gone, though nobody asks", func() bool {
		return apitest.Must(s.Servers[0].Versions("book").Summary(s.Ctx)).Count == 0
	})
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
}

// A client repeats a deletion while the name is being made again. That has revived its comments, and has one step left.
func TestARepeatedDeletionSparesTheNextManuscriptsComments(t *testing.T) {
	t.Parallel()
	s, _, _ := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The first.")
	s.Do(201, s.Admin, "PUT", "manuscripts/book%2Fcomments", "")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	create := func(name string) {
		apitest.Must(s.Servers[0].Call(s.Ctx, name, link.Create, ledgerOf(s, name).Incarnation()))
	}

	create("book/comments")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	create("book")
	s.Do(200, s.Admin, "GET", "manuscripts/book%2Fcomments", "")
}

func TestTheFirstCommentOnADeletedManuscriptIsNotKept(t *testing.T) {
	t.Parallel()
	s, _, _ := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Confidential.")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")

	laptop := s.Laptop(client.Options{}) // as one that was offline meanwhile
	m := apitest.Must(laptop.Manuscript("book/comments"))
	if m.Insert(0, "Why is this confidential?") == nil && m.WaitSaved(s.Ctx) == nil {
		t.Error("the deleted manuscript has got a comment")
	}
	laptop.Close()
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book%2Fcomments/content", ""); strings.TrimSpace(got) != "" {
		t.Errorf("the next manuscript has the comments %q", got)
	}
}

func TestAnImportGivesNoCommentsToTheNextManuscript(t *testing.T) {
	t.Parallel()
	for _, madeAgain := range []bool{true, false} {
		s, st, _ := watchedSite(t)
		s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "It costs nine hundred pounds.")
		file := commentInWord(t, exportAs(s, "docx"), "nine hundred pounds", "Ann", "Confidential.")

		// The import is held up once it has noted its attempt, which is its last step before the comments.
		var held atomic.Bool
		st.afterwards(func(log store.Log, data []byte) {
			if log == versionsOfBook && !bytes.Contains(data, []byte(versions.Import)) && !held.Swap(true) {
				<-inBackground(s, "DELETE", "manuscripts/book", "")
				if madeAgain {
					<-inBackground(s, "PUT", "manuscripts/book", "")
				}
			}
		})
		if status := <-inBackground(s, "PUT", bookContent+"docx", file); status == 200 || !held.Load() {
			t.Fatalf("the import got %d", status)
		}
		s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The second.")
		if got := s.Do(200, s.Admin, "GET", "manuscripts/book%2Fcomments/content", ""); strings.TrimSpace(got) != "" {
			t.Errorf("the next manuscript has the comments %q", got)
		}
	}
}

// Release 1.0 can leave versions under a deleted name. So can a backup that is made while the name is used again.
func TestAManuscriptDoesNotInheritTheVersionsUnderADeletedName(t *testing.T) {
	t.Parallel()
	s, _, _ := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Confidential.")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	leave := func() {
		err := s.Servers[0].Versions("book").Update(s.Ctx, func(set *versions.Set) error {
			_, err := set.Add(versions.Version{Reason: versions.Named, Name: "Final"}, delta.Delta{{Insert: "Confidential."}})
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, request := range []struct {
		method string
		status int
	}{{"DELETE", 204}, {"PUT", 201}} {
		leave()
		s.Do(request.status, s.Admin, request.method, "manuscripts/book", "")
		if apitest.Must(s.Servers[0].Versions("book").Summary(s.Ctx)).Count > 0 {
			t.Errorf("the version is still there after a %s", request.method)
		}
	}
}

// A deletion erases the comments and then the text. This one stops in between, as if its server had been paused.
func TestAnImportInTheMiddleOfADeletionLeavesNoComments(t *testing.T) {
	t.Parallel()
	s, st, _ := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "It costs nine hundred pounds.")
	file := commentInWord(t, exportAs(s, "docx"), "nine hundred pounds", "Ann", "Confidential.")

	ctx, hangUp := context.WithCancel(s.Ctx)
	defer hangUp()
	gone := make(chan struct{})
	st.watch(func(log store.Log) error {
		if log == (store.Log{Kind: store.Version, Name: "book/comments"}) && apitest.Must(s.Servers[0].Read(s.Ctx, "book/comments")).Ledger.Erased {
			hangUp()
			<-gone
		}
		return nil
	})
	request := apitest.Must(http.NewRequestWithContext(ctx, "DELETE", "/v1/manuscripts/book", nil))
	request.Header.Set("Authorization", "Bearer "+s.Admin)
	s.Handler(0).ServeHTTP(httptest.NewRecorder(), request)
	close(gone)
	st.unwatch()
	s.Do(200, s.Admin, "GET", "manuscripts/book", "")

	<-inBackground(s, "PUT", bookContent+"docx", file)
	book := apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Stat, 0)).Ledger
	apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Erase, book.Incarnation()))

	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The second.")
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book%2Fcomments/content", ""); strings.TrimSpace(got) != "" {
		t.Errorf("the next manuscript has the comments %q", got)
	}
}

func TestAnImportMakesCommentsAgainThatWereDeletedByThemselves(t *testing.T) {
	t.Parallel()
	s, _, _ := twoIncarnations(t)
	s.Do(204, s.Admin, "DELETE", "manuscripts/book%2Fcomments", "")
	s.Do(200, s.Admin, "PUT", bookContent+"docx", commentInWord(t, exportAs(s, "docx"), "second", "Ann", "Source?"))
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book%2Fcomments/content", ""); !strings.Contains(got, "Source?") {
		t.Errorf("the comments are %q", got)
	}
}

// Release 1.0 erased a manuscript's comments only if it had any.
func TestANameThatRelease1DeletedGetsNoFirstComment(t *testing.T) {
	s, _, _ := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The first.")
	apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Erase, 0))
	laptop := s.Laptop(client.Options{})
	if m := apitest.Must(laptop.Manuscript("book/comments")); m.Insert(0, "Confidential.") == nil && m.WaitSaved(s.Ctx) == nil {
		t.Error("the deleted manuscript has got a comment")
	}
	laptop.Close()
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The second.")
	s.Do(404, s.Admin, "GET", "manuscripts/book%2Fcomments/content", "")

	for _, name := range []string{"book/comments", "unwritten/comments"} {
		m := apitest.Must(s.Laptop(client.Options{}).Manuscript(name))
		allSucceed(t, m.Insert(0, "Welcome."))
		allSucceed(t, m.WaitSaved(s.Ctx))
	}
}

// leaveAVersion stores what release 1.0 does if a version is saved while its manuscript is deleted.
func leaveAVersion(t *testing.T, s *apitest.Site) {
	allSucceed(t, s.Servers[0].Versions("book").Update(s.Ctx, func(set *versions.Set) error {
		_, err := set.Add(versions.Version{Reason: versions.Named, Name: "Left"}, delta.Delta{{Insert: "Confidential."}})
		return err
	}))
}

// Release 1.0 would have erased it at its next sweep.
func TestTheVersionsThatRelease1LeftOfADeletedManuscriptAreSwept(t *testing.T) {
	t.Parallel()
	s, _, _ := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Confidential.")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	leaveAVersion(t, s)
	s.Servers[0].SweepVersions()
	if got := apitest.Must(s.Servers[0].Versions("book").Load(s.Ctx)).List(); len(got) != 0 {
		t.Errorf("the versions are %+v", got)
	}
}

func TestAVersionThatRelease1LeftIsNotTheNextManuscripts(t *testing.T) {
	t.Parallel()
	s, _, _ := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Confidential.")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	leaveAVersion(t, s)
	if got := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")).Versions; len(got) != 0 {
		t.Errorf("the versions are %+v", got)
	}
}

func TestTheSweepErasesOnlyWhatRelease1LeftOfAnEarlierManuscript(t *testing.T) {
	t.Parallel()
	s, _, _ := twoIncarnations(t)
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name": "Final"}`)
	leaveAVersion(t, s)
	s.Servers[0].SweepVersions()
	if got := apitest.Must(s.Servers[0].Versions("book").Load(s.Ctx)).List(); len(got) != 1 || got[0].Name != "Final" {
		t.Errorf("the versions are %+v", got)
	}
}

// The owner rebuilds the file from the partition's log, and its next snapshot is that of a later cut.
func TestVersionsOutliveAFileThatIsRebuiltPastADiscardAndACut(t *testing.T) {
	t.Parallel()
	st := &rewindingStore{Store: untrimmedPartitions{new(store.Memory)}, old: new(store.Memory)}
	cfg := server.Config{Store: st, Partitions: 1, EraseWithin: 8 * time.Second} // which shortens the wait after a start
	s := apitest.New(t, 1).Start(cfg)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "As it went to the publisher.")
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name": "Final"}`)
	st.frozen.Store(true)
	s.Do(200, s.Admin, "POST", "manuscripts/book/versions/1/restore", `{"discard": true}`)
	s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
	s.Stop()
	st.rewound.Store(true)
	s.Start(cfg)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content?force=true", "As it came back.")
	s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
	s.Servers[0].SweepVersions()
	s.Do(200, s.Admin, "GET", "manuscripts/book/versions/1/content", "")
}

type untrimmedPartitions struct{ store.Store }

func (s untrimmedPartitions) Trim(ctx context.Context, log store.Log, keep uint64, end store.Pos) error {
	if log.Kind == store.Partition {
		return nil
	}
	return s.Store.Trim(ctx, log, keep, end)
}

func TestAVersionThatOverlapsADiscardIsRefusedOrKept(t *testing.T) {
	t.Parallel()
	s, st, _ := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "A draft.")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book/versions", "")
	incarnation := ledgerOf(s, "book").Incarnation()
	st.watch(func(log store.Log) (err error) {
		if log == versionsOfBook { // the version has passed its check
			st.unwatch()
			_, err = s.Servers[0].Call(s.Ctx, "book", link.Discard, incarnation)
		}
		return err
	})
	status := <-inBackground(s, "POST", "manuscripts/book/versions", `{"name": "Final"}`)
	if ledgerOf(s, "book").Incarnation() == incarnation {
		t.Fatal("there was no discard")
	}
	s.Servers[0].SweepVersions()
	kept := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")).Versions
	if (status == 201) != (len(kept) == 1) {
		t.Errorf("saving it got %d, and the versions are %+v", status, kept)
	}
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name": "Final"}`)
}

// A partition's log and its manuscripts' files are in different groups of the store, so one can go back without the other.
func TestTheSweepSparesVersionsThatHaveGoneBackToBeforeADiscard(t *testing.T) {
	t.Parallel()
	st := &rewindingStore{Store: new(store.Memory), old: new(store.Memory)}
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1})
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "As it went to the publisher.")
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name": "Final"}`)
	st.frozen.Store(true)
	s.Do(200, s.Admin, "POST", "manuscripts/book/versions/1/restore", `{"discard": true}`)
	st.rewound.Store(true)
	s.Servers[0].SweepVersions()
	if got := apitest.Must(s.Servers[0].Versions("book").Load(s.Ctx)).List(); len(got) != 1 {
		t.Errorf("the versions are %+v", got)
	}
}

// A rewindingStore can take the files and versions back to when it was frozen.
type rewindingStore struct {
	store.Store
	old             store.Store // never trimmed
	frozen, rewound atomic.Bool
}

func (s *rewindingStore) holding(log store.Log) store.Store {
	if s.rewound.Load() && (log.Kind == store.Manuscript || log.Kind == store.Version) {
		return s.old
	}
	return s.Store
}

func (s *rewindingStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if !s.frozen.Load() {
		_, _ = s.old.Append(ctx, log, after, data) // if it fails, so does the other
	}
	return s.holding(log).Append(ctx, log, after, data)
}

func (s *rewindingStore) Last(ctx context.Context, log store.Log) (store.Record, error) {
	return s.holding(log).Last(ctx, log)
}

func (s *rewindingStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	return s.holding(log).Read(ctx, log, from)
}

func (s *rewindingStore) Trim(ctx context.Context, log store.Log, keep uint64, end store.Pos) error {
	return s.holding(log).Trim(ctx, log, keep, end)
}

// leaveComments stores what release 1.0 does if a laptop sends the first comment after the manuscript has been deleted.
func leaveComments(t *testing.T) *apitest.Site {
	s, _, _ := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The first.")
	s.Do(200, s.Admin, "PUT", "manuscripts/book%2Fcomments/content?format=delta", `[{"insert":"Confidential."}]`)
	apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Erase, 0))
	return s
}

func TestCommentsUnderADeletedNameGoToTheNextManuscriptOnlyIfSomebodySaysSo(t *testing.T) {
	t.Parallel()
	for _, choice := range []struct {
		status             int
		method, path, want string
	}{{204, "DELETE", "manuscripts/book", ""}, {201, "PUT", "manuscripts/book%2Fcomments", "Confidential."}} {
		s := leaveComments(t)
		s.Do(409, s.Admin, "PUT", "manuscripts/book", "")
		s.Do(409, s.Admin, "PUT", "manuscripts/book/content", "The second.")
		s.Do(choice.status, s.Admin, choice.method, choice.path, "")
		s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The second.")
		if got := s.Do(200, s.Admin, "GET", "manuscripts/book%2Fcomments/content", ""); strings.TrimSpace(got) != choice.want {
			t.Errorf("after a %s the comments are %q", choice.method, got)
		}
	}
}

func TestCommentsCanBeStoredAheadOfTheNextManuscript(t *testing.T) {
	t.Parallel()
	s, _, _ := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The first.")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	s.Do(200, s.Admin, "PUT", "manuscripts/book%2Fcomments/content?format=delta", `[{"insert":"Source?"}]`)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The second.")
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book%2Fcomments/content", ""); strings.TrimSpace(got) != "Source?" {
		t.Errorf("the comments are %q", got)
	}
}

// A laptop's first comments can arrive ahead of its new manuscript.
func TestADeletionThatFindsNoManuscriptErasesNoComments(t *testing.T) {
	t.Parallel()
	s := apitest.New(t, 1).Start(server.Config{})
	s.Do(200, s.Admin, "PUT", "manuscripts/book%2Fcomments/content?format=delta", `[{"insert":"Source?"}]`)
	s.Do(404, s.Admin, "DELETE", "manuscripts/book", "")
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book%2Fcomments/content", ""); strings.TrimSpace(got) != "Source?" {
		t.Errorf("the comments are %q", got)
	}
	s.Do(204, s.Admin, "DELETE", "manuscripts/book%2Fcomments", "")
	s.Do(404, s.Admin, "GET", "manuscripts/book%2Fcomments/content", "")
}

func TestARestoredClusterDeletesTheCommentsOfAManuscriptThatItLacks(t *testing.T) {
	t.Parallel()
	cfg := server.Config{Store: new(store.Memory), Partitions: 1}
	s := apitest.New(t, 1).Start(cfg)
	s.Do(200, s.Admin, "PUT", "manuscripts/book%2Fcomments/content?format=delta", `[{"insert":"Source?"}]`)
	s.Stop()
	apitest.Must(recovery.Change(s.Ctx, cfg.Store, func(r *recovery.Setting) { r.ID = 1 }))
	s.Start(cfg)
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	s.Do(404, s.Admin, "GET", "manuscripts/book%2Fcomments/content", "")
}
