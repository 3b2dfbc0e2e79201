package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// serveFrom restarts the site on a store. Its short time for erasure keeps it from holding cuts after the start.
func (s *novelSite) serveFrom(from store.Store) {
	s.Stop()
	s.Start(server.Config{Store: from, Partitions: 1, EraseWithin: 200 * time.Millisecond})
}

// outliveTerms gives the novel so many owners that its ledger forgets the first ones' terms.
func (s *novelSite) outliveTerms(from store.Store, writer *novelLaptop) {
	for range 20 {
		writer.goOffline()
		s.serveFrom(from)
		writer.typeAfter("Seven", "!")
		writer.sync()
		s.cut(writer)
	}
}

// A server has used reinstalled founders, which are an empty store with another key, and is then given the real one.
func TestWhatLaptopsSavedInAnotherClusterComesBack(t *testing.T) {
	for _, story := range []string{"a new book", "an old book"} {
		t.Run(story, func(t *testing.T) {
			s, right := startNovelSite(t), new(store.Memory)
			s.serveFrom(right)
			ann := s.join("ann")
			check(t, ann.Insert(0, sevenParagraphs))
			ann.sync()
			if story == "an old book" {
				s.outliveTerms(right, ann)
			}
			ann.goOffline()

			s.serveFrom(new(store.Memory))
			ben := s.join("ben")
			check(t, ben.Insert(0, "\nBen's preface."))
			ben.sync()
			ben.goOffline()
			ann.sync()
			ann.typeAfter("Two", " ripe")
			ann.sync()
			ann.goOffline()

			s.serveFrom(right)
			for _, saved := range []struct {
				by    *novelLaptop
				words string
			}{{ben, "Ben's preface."}, {ann, "Two ripe"}} {
				saved.by.sync()
				if got := s.read().Text(); strings.Count(got, saved.words) != 1 || len(saved.by.told(client.FellBack)) == 0 {
					t.Errorf("%q is not once in %q, or its writer was not told", saved.words, got)
				}
			}
		})
	}
}

// Ben was retired so long ago that the ledger has forgotten his place and his stream too. But his state is this cluster's.
func TestALaptopWhosePlaceIsForgottenBringsNoDeletedTextBack(t *testing.T) {
	t.Parallel()
	s, right := startNovelSite(t), new(store.Memory)
	s.serveFrom(right)
	ann := s.join("ann")
	check(t, ann.Insert(0, sevenParagraphs))
	ann.sync()
	ben := s.join("ben")
	ben.typeAfter("Two", " ripe")
	ben.sync()
	ben.goOffline()
	s.retire(ben)
	for range 130 { // so many go after him that his row is dropped
		check(t, s.Synced(s.Laptop(client.Options{}), "novel").Leave(s.Ctx))
	}
	ann.sync()
	ann.remove("\nFour figs.")
	s.outliveTerms(right, ann)
	want := ann.Text()
	ben.sync()
	s.expectText(want)
	if told := ben.told(client.FellBack); len(told) > 0 {
		t.Errorf("Ben is told %q", told)
	}
}
