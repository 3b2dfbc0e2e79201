package client_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func (s *novelSite) importText(text string) {
	s.t.Helper()
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?format=delta&force=true", fmt.Sprintf(`[{"insert":%q}]`, text))
}

// The backup lacks an import, so somebody makes it again. Then a laptop brings the first one back.
func TestAnImportThatIsRepeatedAfterARestoreIsThereOnce(t *testing.T) {
	for name, prepare := range map[string]func(*novelSite) (do func()){
		"of a new book": func(s *novelSite) func() { return func() { s.importText(sevenParagraphs) } },
		"of more paragraphs": func(s *novelSite) func() {
			s.importText("\nOne apple.\nTwo pears.")
			return func() { s.importText(sevenParagraphs) }
		},
		"of a version": func(s *novelSite) func() {
			s.importText(sevenParagraphs)
			v := apitest.JSON[api.Version](s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name":"whole"}`))
			s.importText("\nOne apple.\nTwo pears.")
			return func() { s.Do(200, s.Admin, "POST", fmt.Sprintf("manuscripts/novel/versions/%d/restore", v.ID), "{}") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startNovelSite(t)
			do := prepare(s)
			monday := s.backUp()
			do()
			ann := s.join("ann")
			ann.typeAfter("Seven nuts.", "\nEight quinces.")
			ann.typeAfter("Five", " sour")
			ann.remove("\nSix dates.")
			ann.sync()
			s.cut(ann)
			ann.goOffline()
			ann.typeAfter("Four", " dried")

			s.restore(monday)
			do()
			cyd := s.join("cyd")
			cyd.typeAfter("Three", " red")
			cyd.sync()
			ann.sync()
			s.expectText(paragraphsWith("Three", "Three red", "Four", "Four dried", "Five", "Five sour", "\nSix dates.", "") + "\nEight quinces.")
		})
	}
}

func TestAnotherImportAfterARestoreLeavesTheRecoveryExact(t *testing.T) {
	s := startNovelSite(t)
	s.importText(sevenParagraphs)
	monday := s.backUp()
	s.importText(paragraphsWith("Two", "Two ripe"))
	ann := s.join("ann")
	ann.goOffline()

	s.restore(monday)
	s.importText(paragraphsWith("pears", "pears and quinces"))
	ann.sync()
	s.expectText(paragraphsWith("Two pears", "Two ripe pears and quinces"))
	if state := s.Do(200, s.Admin, "GET", "manuscripts/novel/recovery", ""); !strings.Contains(state, `"adopted":1`) {
		t.Errorf("Ann's state was not adopted: %s", state)
	}
}

// Ann returns when the repeat has compared its file with the text, and has yet to send anything.
func TestARepeatedImportThatALaptopOvertakesIsThereOnce(t *testing.T) {
	s := startNovelSite(t)
	s.importText("\nOne apple.\nTwo pears.")
	monday := s.backUp()
	s.importText(sevenParagraphs)
	ann := s.join("ann")
	ann.goOffline()

	watched := s.restoreWatched(monday)
	annReturns := func() {
		if watched.appending.Swap(nil) != nil {
			ann.trySync()
		}
	}
	watched.appending.Store(&annReturns)
	s.importText(sevenParagraphs)
	if watched.appending.Load() != nil {
		t.Fatal("Ann has not overtaken it")
	}
	s.expectText(sevenParagraphs)
}

// A watchedStore can call a function before it lists the versions, or appends to them. It can also refuse to change files.
type watchedStore struct {
	store.Memory
	listing, appending atomic.Pointer[func()]
	refusesFiles       atomic.Bool
}

func (s *watchedStore) List(ctx context.Context, kind store.Kind) ([]string, error) {
	if f := s.listing.Load(); f != nil && kind == store.Version {
		(*f)()
	}
	return s.Memory.List(ctx, kind)
}

func (s *watchedStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if f := s.appending.Load(); f != nil && log.Kind == store.Version {
		(*f)()
	}
	if log.Kind == store.Manuscript && s.refusesFiles.Load() {
		return store.Pos{}, context.DeadlineExceeded
	}
	return s.Memory.Append(ctx, log, after, data)
}

// restoreWatched is restore, with versions.
func (s *novelSite) restoreWatched(b []byte) *watchedStore {
	s.Stop()
	to := new(watchedStore)
	apitest.Must(backup.Restore(s.Ctx, bytes.NewReader(b), backup.Target{Store: to, Partitions: 1, Recovery: time.Hour}, func(int, int) {}))
	s.Start(server.Config{Store: to, Partitions: 1, KeepVersions: time.Hour, EraseWithin: 2 * time.Second})
	return to
}

// Ann is merged while a backup is being made, which so has her base but not her edits. That backup is restored, and her
// laptop is lost. Ben has read the same edits.
func TestABaseThatIsAheadOfItsTextHidesNoEdits(t *testing.T) {
	s, ann := writtenNovel(t)
	ben := s.join("ben")
	monday := s.backUp()
	ann.typeAfter("Two", " ripe")
	ann.sync()
	ben.sync()
	ben.goOffline()
	ann.sync()
	ann.goOffline()

	watched := s.restoreWatched(monday)
	s.endRecovery()
	var lists atomic.Int32
	mergeAnn := func() {
		if lists.Add(1) == 2 { // the text has been copied
			ann.trySync()
			ann.goOffline()
			for bases := 0; bases == 0 && s.Ctx.Err() == nil; time.Sleep(time.Millisecond) {
				found, _ := s.Servers[0].Versions("novel").Bases(s.Ctx, time.Now())
				bases = len(found)
			}
		}
	}
	watched.listing.Store(&mergeAnn)
	tuesday := s.backUp()
	s.expectText(paragraphsWith("Two", "Two ripe"))

	s.restoreWatched(tuesday)
	s.endRecovery()
	s.expectText(sevenParagraphs)
	ben.sync()
	s.expectText(paragraphsWith("Two", "Two ripe"))
}

// The backup has the name as deleted. Ann wrote the next book of that name, and returns after the recovery.
func TestALateLaptopBringsBackABookWhoseNameWasFreeInTheBackup(t *testing.T) {
	for _, deletedSince := range []bool{false, true} {
		t.Run(fmt.Sprint("deleted since the restore: ", deletedSince), func(t *testing.T) {
			s := startNovelSite(t)
			s.importText("An earlier book.")
			s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
			monday := s.backUp()
			if deletedSince { // so that both logs count as many deletions
				s.importText("Another.")
				s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
			}
			s.importText(sevenParagraphs)
			ann := s.join("ann")
			ann.goOffline()

			s.restore(monday)
			s.Do(200, s.Admin, "DELETE", "recovery", "")
			s.Stop() // so that the owner has heard
			s.Start(server.Config{Store: s.store, Partitions: 1})
			if deletedSince {
				s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
			}
			ann.visit()
			if refusal := ann.Status().Refusal; (refusal != nil) != deletedSince {
				t.Fatalf("Ann's refusal is %v", refusal)
			} else if !deletedSince {
				s.expectText(sevenParagraphs)
			}
		})
	}
}

// The record that makes an import once is lost with the cluster. Ann brings the import back, less a word that she has deleted.
func TestAnImportThatALaptopHasBroughtBackIsNotMadeAgain(t *testing.T) {
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint("after the recovery: ", late), func(t *testing.T) {
			t.Parallel()
			const content = "manuscripts/novel/content?format=markdown"
			s := startNovelSite(t)
			s.importText(sevenParagraphs)
			file := strings.Replace(s.Do(200, s.Admin, "GET", content+"&with_version=true", ""), "Two", "Two rotten", 1)
			monday := s.backUp()
			s.Do(200, s.Admin, "PUT", content, file)
			ann := s.join("ann")
			ann.remove(" rotten")
			ann.sync()
			ann.goOffline()

			s.restoreWatched(monday)
			if late {
				s.endRecovery()
			}
			ann.sync()
			s.Eventually("Ann's state is adopted, or kept as a base", func() bool {
				return !late || len(apitest.Must(s.Servers[0].Versions("novel").Bases(s.Ctx, time.Now()))) > 0
			})
			for range 2 {
				s.Do(412, s.Admin, "PUT", content, file)
			}
			s.expectText(sevenParagraphs)

			fresh := strings.Replace(s.Do(200, s.Admin, "GET", content+"&with_version=true", ""), "Two", "Two rotten", 1)
			s.Do(200, s.Admin, "PUT", content, fresh)
			s.expectText(paragraphsWith("Two", "Two rotten"))
		})
	}
}

func TestAWordImportThatIsRepeatedAfterARestoreHasEachCommentOnce(t *testing.T) {
	s := startNovelSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/draft/content?format=html", `The <span data-comment="c1">old man</span> slept.`)
	const remark = `{"thread":"c1","id":"a","at":1799141400000,"by":"Ann","text":"How old?"}`
	s.Do(200, s.Admin, "PUT", "manuscripts/draft%2Fcomments/content?format=delta", fmt.Sprintf(`[{"insert":%q}]`, remark))
	file := s.Do(200, s.Admin, "GET", "manuscripts/draft/content?format=docx", "")
	monday := s.backUp()
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?format=docx&force=true", file)
	ann := s.join("ann")
	notes := s.Synced(ann.laptop, "novel/comments")
	ann.goOffline()

	s.restore(monday)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?format=docx&force=true", file)
	ann.sync()
	s.Eventually("Ann's comments are back", func() bool { return notes.Status().Settled })
	s.expectText("\nThe old man slept.")
	stored := s.Synced(s.Laptop(client.Options{}), "novel/comments").Text()
	if threads := document.ReadThreads(stored); len(threads) != 1 || len(threads[0].Remarks) != 1 {
		t.Errorf("the threads are %+v", threads)
	}
}

// Cyd writes just where the repeat then adds, so the merge has no text with just the import. It then guesses nothing.
func TestAParagraphOfARepeatedImportIsMarkedIfItIsThereInBothForms(t *testing.T) {
	s := startNovelSite(t)
	s.importText("\nOne apple.\nTwo pears.")
	monday := s.backUp()
	s.importText(sevenParagraphs)
	ann := s.join("ann")
	ann.typeAfter("Five", " sour")
	ann.sync()
	ann.goOffline()

	s.restore(monday)
	cyd := s.join("cyd")
	cyd.typeAfter("pears.", " red")
	cyd.sync()
	s.importText(sevenParagraphs) // which replaces her word
	ann.sync()
	s.expectText(sevenParagraphs + "\nFive sour limes.")
	if marked := markedText(s.read(), recoveredMark); marked != "\nFive sour limes." || len(ann.told(client.FellBack)) != 1 {
		t.Errorf("%q is marked, and Ann was told %q", marked, ann.told(client.FellBack))
	}
}
