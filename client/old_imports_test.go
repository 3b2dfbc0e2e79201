package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/versions"
)

// These stories have imports of which the cluster has no record.

const novelInMarkdown = "manuscripts/novel/content?format=markdown"

// importAsRelease1 makes an import as that release does: after a version, and with no receipt or record.
func (s *novelSite) importAsRelease1(text string) {
	s.t.Helper()
	m, born := s.Importer("novel"), time.Now()
	defer m.HangUp()
	if before := m.Doc().Delta(); len(before) > 0 {
		check(s.t, s.Servers[0].Versions("novel").Update(s.Ctx, func(set *versions.Set) error {
			v, err := set.Add(versions.Version{Reason: versions.Import, Time: born, Expires: born.Add(time.Hour)}, before)
			set.Forget("recorded", v.ID)
			return err
		}))
	}
	apitest.Must(m.Edit(delta.Diff(m.Doc().Delta(), delta.Delta{{Insert: text}})))
	m.Leave()
	m.Until(func(s replica.Status) bool { return s.Left })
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

// oldExportWith is exportWith, with the stamp that release 1.0 gave.
func (s *novelSite) oldExportWith(words, more string) string {
	file := []byte(s.exportWith(words, more))
	digest, _, _ := strings.Cut(convert.Markdown.Version(file), ".")
	return string(apitest.Must(convert.Markdown.Restamp(file, digest, "")))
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
			file, other := s.oldExportWith("Two", " rotten"), s.oldExportWith("Five", " sour")
			monday := s.backUp()
			s.importAsRelease1(paragraphsWith("Two", "Two rotten"))
			ann := s.removeAndLeave(" rotten")
			if road != "upgraded" {
				if s.restoreWatched(monday); road == "merged" {
					s.endRecovery()
				}
				ann.sync()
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
	t.Parallel()
	s := versionedNovel(t)
	monday := s.backUp()
	file := s.oldExportWith("Two", " rotten")
	s.importAsRelease1(paragraphsWith("Two", "Two rotten"))
	ann := s.removeAndLeave(" rotten")
	s.restoreWatched(monday)
	ann.sync()
	s.Do(412, s.Admin, "PUT", novelInMarkdown, file)

	// A program that has just read the ETag is not doubted.
	body, etag := s.Export("novel")
	if status, answer := s.Import(0, "novel", "", strings.Replace(body, "Two", "Two rotten", 1), etag); status != 200 {
		t.Errorf("it gets %d: %s", status, answer)
	}
}

// With no versions there are no bases, and a ledger remembers only the last few laptops that have left.
func TestAnImportThatWasBroughtBackIsKnownAfterItsLedgerHasForgottenIt(t *testing.T) {
	t.Parallel()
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
