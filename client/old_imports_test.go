package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/versions"
)

// These stories have imports of which the cluster has no record.

const novelInMarkdown = "manuscripts/novel/content?format=markdown"

// An importPipe is a server's end of an import's connection.
type importPipe chan []byte

func (p importPipe) Send(msg []byte) { p <- slices.Clone(msg) }
func (p importPipe) Close()          {}
func (p importPipe) Queued() int     { return 0 }

// importAsRelease1 makes an import as that release does: by a laptop without an errand, after a version, and with no record.
func (s *novelSite) importAsRelease1(text string) {
	s.t.Helper()
	laptop, pipe, born := replica.NewLaptop(1, s.Admin, rand.Uint64), make(importPipe, 1000), time.Now()
	m := apitest.Must(laptop.Open("novel", nil, replica.Options{Name: manuscriptlog.Importer}))
	relay := s.Servers[0].AcceptOwnLaptop(pipe)
	defer relay.Closed()
	until := func(done func(replica.Status) bool) {
		for laptop.Touch("novel"); s.Ctx.Err() == nil && !done(m.Status()); {
			ready := laptop.Poll(time.Since(born))
			for _, w := range ready.Writes {
				laptop.Durable(w.Name, w.Number)
			}
			if ready.Dial {
				laptop.Connected(time.Since(born))
			}
			for _, msg := range ready.Send {
				relay.Receive(msg)
			}
			select {
			case msg := <-pipe:
				laptop.Receive(msg, time.Since(born))
			case <-time.After(time.Millisecond):
			}
		}
	}
	until(func(s replica.Status) bool { return s.Settled })
	if before := m.Doc().Delta(); len(before) > 0 {
		check(s.t, s.Servers[0].Versions("novel").Update(s.Ctx, func(set *versions.Set) error {
			v, err := set.Add(versions.Version{Reason: versions.Import, Time: born, Expires: born.Add(time.Hour)}, before)
			set.Forget("recorded", v.ID)
			return err
		}))
	}
	apitest.Must(m.Edit(delta.Diff(m.Doc().Delta(), delta.Delta{{Insert: text}})))
	m.Leave()
	until(func(s replica.Status) bool { return s.Left })
	check(s.t, s.Ctx.Err())
}

// versionedNovel starts a site that keeps versions.
func versionedNovel(t *testing.T) *novelSite {
	s := startNovelSite(t)
	s.importText(sevenParagraphs)
	s.restoreWatched(s.backUp())
	s.endRecovery()
	return s
}

func (s *novelSite) exportWith(words, more string) string {
	return strings.Replace(s.Do(200, s.Admin, "GET", novelInMarkdown+"&with_version=true", ""), words, words+more, 1)
}

// removeAndLeave has Ann delete some words, and returns her offline.
func (s *novelSite) removeAndLeave(words string) *novelLaptop {
	ann := s.join("ann")
	ann.remove(words)
	ann.sync()
	ann.goOffline()
	return ann
}

func TestAnImportOfRelease1ThatIsRepeatedAfterARestoreIsThereOnce(t *testing.T) {
	for name, old := range map[string]struct{ first, repeat bool }{"the first": {true, false}, "the repeat": {false, true}, "both": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startNovelSite(t)
			importing := map[bool]func(string){true: s.importAsRelease1, false: s.importText}
			s.importText("\nOne apple.")
			monday := s.backUp()
			importing[old.first](sevenParagraphs)
			ann := s.join("ann")
			ann.typeAfter("Seven nuts.", "\nEight quinces.")
			ann.sync()
			ann.goOffline()

			s.restore(monday)
			importing[old.repeat](sevenParagraphs)
			ann.sync()
			s.expectText(sevenParagraphs + "\nEight quinces.")
		})
	}
}

// The two are as long as each other, and must not be taken for the same.
func TestAnotherImportBesideOneOfRelease1IsKept(t *testing.T) {
	t.Parallel()
	s := startNovelSite(t)
	s.importText(sevenParagraphs)
	monday := s.backUp()
	s.importAsRelease1(paragraphsWith("Two", "Two ripe"))
	ann := s.join("ann")
	ann.goOffline()

	s.restore(monday)
	s.importAsRelease1(paragraphsWith("Five", "Five sour"))
	ann.sync()
	s.expectText(paragraphsWith("Two", "Two ripe", "Five", "Five sour"))
}

func TestAnImportOfRelease1IsNotMadeAgain(t *testing.T) {
	for _, road := range []string{"upgraded", "adopted", "merged"} {
		t.Run(road, func(t *testing.T) {
			t.Parallel()
			s := versionedNovel(t)
			file, other := s.exportWith("Two", " rotten"), s.exportWith("Five", " sour")
			monday := s.backUp()
			s.importAsRelease1(paragraphsWith("Two", "Two rotten"))
			ann := s.removeAndLeave(" rotten")
			if road != "upgraded" {
				if s.restoreWatched(monday); road == "merged" {
					s.endRecovery()
				}
				ann.sync()
				s.Eventually("Ann's state is adopted, or kept as a base", func() bool {
					return road == "adopted" || apitest.Must(s.Servers[0].Versions("novel").Load(s.Ctx)).PrecedesUnknownImport(s.read().Digest())
				})
			}
			s.Do(412, s.Admin, "PUT", novelInMarkdown, file)
			s.expectText(sevenParagraphs)

			// Another file of that time gets through as the refusal says, and a fresh one at once.
			_, advice, _ := strings.Cut(s.Do(412, s.Admin, "PUT", novelInMarkdown, other), "--base ")
			stamp, _, _ := strings.Cut(advice, " ")
			digest, _, _ := strings.Cut(stamp, ".")
			s.Do(200, s.Admin, "PUT", novelInMarkdown, s.exportWith("One", " red"))
			s.Do(200, s.Admin, "PUT", novelInMarkdown, strings.Replace(other, digest, stamp, 1))
			s.expectText(paragraphsWith("One", "One red", "Five", "Five sour"))
		})
	}
}

func TestAnImportOfRelease1DoesNotRefillAnEmptiedBook(t *testing.T) {
	t.Parallel()
	s := startNovelSite(t)
	s.importAsRelease1("\nOne apple.")
	s.removeAndLeave("\nOne apple.")
	s.Do(428, s.Admin, "PUT", novelInMarkdown, "One apple.")
	s.Do(200, s.Admin, "PUT", novelInMarkdown+"&force=true", "One apple.")
}

// The export is lost with the cluster too. So the request is just that of somebody who has read the present text's ETag.
func TestAnImportOfRelease1IsNotMadeAgainIfItsVersionIsNotKept(t *testing.T) {
	knownbug.Open(t, "HV4", "200 OK, not 412")
	s := versionedNovel(t)
	monday := s.backUp()
	file := s.exportWith("Two", " rotten")
	s.importAsRelease1(paragraphsWith("Two", "Two rotten"))
	ann := s.removeAndLeave(" rotten")
	s.restoreWatched(monday)
	ann.sync()
	s.Do(412, s.Admin, "PUT", novelInMarkdown, file)
}

// With no versions there are no bases, and a ledger remembers only the last few laptops that have left.
func TestAnImportThatWasBroughtBackIsKnownAfterItsLedgerHasForgottenIt(t *testing.T) {
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint("after the recovery: ", late), func(t *testing.T) {
			t.Parallel()
			s := startNovelSite(t)
			s.importText(sevenParagraphs)
			file := s.exportWith("Two", " rotten")
			monday := s.backUp()
			s.Do(200, s.Admin, "PUT", novelInMarkdown, file)
			ledger := func() *manuscriptlog.Ledger {
				return apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Stat, 0)).Ledger
			}
			members := ledger().Members
			lost := members[len(members)-1].ID
			ann := s.removeAndLeave(" rotten")

			if s.restore(monday); late {
				s.endRecovery()
			}
			ann.sync()
			s.endRecovery()
			s.Eventually("the import is noted", func() bool {
				return apitest.Must(s.Servers[0].Versions("novel").Load(s.Ctx)).Noted(versions.FactKnown, lost)
			})
			s.backUp()
			for ledger().Find(lost) >= 0 {
				for range 130 {
					s.importText(sevenParagraphs)
				}
				s.cut(ann)
				s.backUp()
			}
			s.Do(412, s.Admin, "PUT", novelInMarkdown, file)
			s.Do(200, s.Admin, "PUT", novelInMarkdown, s.exportWith("Two", " rotten"))
		})
	}
}
