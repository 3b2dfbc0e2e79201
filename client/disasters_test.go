package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/server"
)

// These stories have more than one restore.

var recoveredMark = delta.Attribute{Type: "recovered", Value: "true"}

// replaceNovel deletes the novel, and gives its name to another book.
func (s *novelSite) replaceNovel(text string) {
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	s.importText(text)
}

func (s *novelSite) expectWords(words string, times int) {
	s.t.Helper()
	if got := s.read().Text(); strings.Count(got, words) != times {
		s.t.Errorf("the novel should have %q %d times, and reads %q", words, times, got)
	}
}

// writeAfterRestore restores a backup of the novel, in which Ann then saves a word.
func (s *novelSite) writeAfterRestore(backup []byte, ann *novelLaptop) {
	s.restore(backup)
	ann.sync()
	ann.typeAfter("Two", " ripe")
	ann.sync()
	ann.goOffline()
}

// A restore undoes a deletion, and Ann writes on. After a second restore, Ben's state brings the deletion back.
func TestADeletionThatWasUndoneLeavesLaterWordsInACopy(t *testing.T) {
	for name, c := range map[string]struct{ nameWasUsed, deletedAgain bool }{
		"under a new name":                  {},
		"under a name that was used before": {nameWasUsed: true},
		"unless it is repeated":             {deletedAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startNovelSite(t)
			if s.importText(sevenParagraphs); c.nameWasUsed {
				s.replaceNovel(sevenParagraphs)
			}
			ann := s.join("ann")
			ann.goOffline()
			monday := s.backUp()
			s.replaceNovel("\nThe next book.")
			ben := s.join("ben")
			ben.goOffline()
			s.writeAfterRestore(monday, ann)

			s.restore(monday)
			times := 1
			if c.deletedAgain {
				s.replaceNovel("")
				times = 0
			}
			ben.sync()
			ann.sync()
			s.expectWords("The next book.", times) // if a third book has the name, Ben's is not merged into it
			ann.expectOnlyInACopy("Two ripe pears.")
		})
	}
}

// A restore brings a deleted book back, and its recovery ends before Ben returns with the next book of that name.
func TestALateLaptopDoesNotAddTheNextBookToARestoredOne(t *testing.T) {
	t.Parallel()
	s, ann := writtenNovel(t)
	ann.goOffline()
	monday := s.backUp()
	s.replaceNovel("\nThe next book.")
	ben := s.join("ben")
	ben.goOffline()
	ben.typeAfter("book", ", unsent")

	s.restore(monday)
	s.endRecovery()
	ben.sync()
	s.expectText(sevenParagraphs)
	ben.expectOnlyInACopy("The next book, unsent.")
}

// expectOnlyInACopy checks that the manuscript lacks some words, and that the laptop has told its user of a copy with them.
func (l *novelLaptop) expectOnlyInACopy(words string) {
	t := l.site.t
	t.Helper()
	l.site.expectWords(words, 0)
	copies, err := l.laptop.Copies()
	check(t, err)
	if len(l.told(client.FellBack)) != 1 || len(copies) != 1 || !strings.Contains(copies[0].Delta.Text(), words) {
		t.Errorf("it was told %q, and has the copies %v", l.told(client.FellBack), copies)
	}
}

func TestAnAdoptedDeletionHoldsForTheLogThatMadeIt(t *testing.T) {
	s, ann := writtenNovel(t)
	monday := s.backUp()
	ann.typeAfter("Two", " ripe")
	ann.sync()
	ann.goOffline()
	s.replaceNovel("\nThe next book.")
	ben := s.join("ben")
	ben.goOffline()

	s.restore(monday)
	ben.sync()
	ann.sync()
	s.expectText("\nThe next book.")
}

// Ann writes in a restored book. A second restore is from a backup in which that book has been deleted.
func writeInABookThatABackupHasDeleted(t *testing.T) (*novelSite, *novelLaptop) {
	s, ann := writtenNovel(t)
	ann.goOffline()
	monday := s.backUp()
	s.replaceNovel("\nThe next book.")
	tuesday := s.backUp()
	s.writeAfterRestore(monday, ann)
	s.restore(tuesday)
	ann.sync()
	return s, ann
}

func TestAWriterKeepsACopyOfABookThatABackupHasDeleted(t *testing.T) {
	_, ann := writeInABookThatABackupHasDeleted(t)
	ann.expectOnlyInACopy("Two ripe")
}

func TestADeletionInABackupTakesNoLaterWords(t *testing.T) {
	knownbug.Open(t, "HV5", `should have "Two ripe pears." 1 times`)
	s, _ := writeInABookThatABackupHasDeleted(t)
	s.expectWords("Two ripe pears.", 1)
}

func (s *novelSite) expectDeleted(l *novelLaptop) {
	s.t.Helper()
	l.laptop.SetOffline(false)
	s.Eventually("the laptop hears of the deletion", func() bool {
		refusal := l.Status().Refusal
		return refusal != nil && refusal.Code == client.Deleted
	})
	s.Do(404, s.Admin, "GET", "manuscripts/novel", "")
}

// The operator restores Monday's backup by mistake, and then Tuesday's. In between, laptops only catch up.
func TestADeletionInABackupHoldsIfNobodyHasWrittenSince(t *testing.T) {
	for _, next := range []string{"", "\nThe next book."} {
		t.Run(next, func(t *testing.T) {
			t.Parallel()
			s, ann := writtenNovel(t)
			ann.typeAfter("Two", " ripe")
			ann.sync()
			ann.goOffline()
			ben := s.join("ben")
			ben.typeAfter("ripe", " green")
			ben.sync()
			s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "") // which Ann will confirm after the restore
			monday := s.backUp()
			ben.typeAfter("green", " sweet")
			ben.sync()
			ben.goOffline()
			if s.Do(204, s.Admin, "DELETE", "manuscripts/novel", ""); next != "" {
				s.importText(next)
			}
			tuesday := s.backUp()
			s.restore(monday)
			ann.sync()
			ann.goOffline()
			if s.restore(tuesday); next == "" {
				s.expectDeleted(ann)
				return
			}
			ann.sync()
			s.expectText(next)
		})
	}
}

// Ann's words were lost before the deletion was made, so it is the later, also after another restore.
func TestADeletionInABackupHoldsForALogThatWasLostBeforeIt(t *testing.T) {
	t.Parallel()
	s, ann := writtenNovel(t)
	monday := s.backUp()
	ann.typeAfter("Two", " ripe")
	ann.sync()
	ann.goOffline()
	s.restore(monday)
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	s.restore(s.backUp())
	s.expectDeleted(ann)
}

// Ann's words are lost with a second restore. The book is deleted after that, so no later restore may bring it back.
func TestADeletionHoldsForALogThatItsClusterNeverKnew(t *testing.T) {
	for name, next := range map[string]string{"under a deleted name": "", "in the next book": "\nThe next book."} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, ann := writtenNovel(t)
			ann.goOffline()
			monday := s.backUp()
			s.writeAfterRestore(monday, ann)
			s.restore(monday)
			if s.Do(204, s.Admin, "DELETE", "manuscripts/novel", ""); next != "" {
				s.importText(next)
			}
			if s.restore(s.backUp()); next == "" {
				s.expectDeleted(ann)
				return
			}
			ann.sync()
			s.expectText(next)
		})
	}
}

// Ann's state has a paragraph by a merge. After a second restore, Ben's laptop brings the same one back by another merge.
func TestTwoMergesOfOneLostLogAddAParagraphOnce(t *testing.T) {
	s, ann := writtenNovel(t)
	monday := s.backUp()
	ann.typeAfter("Two pears.", "\nA quince.")
	ann.sync()
	ann.goOffline()
	ben := s.join("ben")
	ben.goOffline()

	s.restore(monday)
	s.endRecovery()
	tuesday := s.backUp()
	ann.sync()
	ann.goOffline()

	s.restore(tuesday)
	ben.sync()
	ann.sync()
	s.expectText(paragraphsWith("Two pears.", "Two pears.\nA quince."))
}

// Ann's paragraph comes back in one restored cluster, and Ben's copy of it in the next. Each then changes it.
func TestAParagraphThatComesBackByTwoLostLogsIsMarked(t *testing.T) {
	t.Parallel() // laptops wait a little after each start
	s, ann := writtenNovel(t)
	monday := s.backUp()
	ann.typeAfter("Two pears.", "\nA quince.")
	ann.sync()
	ann.goOffline()
	ben := s.join("ben")
	ben.goOffline()

	s.restore(monday)
	s.endRecovery()
	ann.sync()
	ann.typeAfter("Two pears", " too")
	ann.sync()
	ann.goOffline()

	s.restore(monday)
	s.endRecovery()
	ben.sync()
	ben.typeAfter("quince", " or two")
	ben.sync()
	ann.sync()
	if marked := markedText(s.read(), recoveredMark); !strings.Contains(marked, "A quince.") {
		t.Errorf("%q is marked in %q", marked, s.read().Text())
	}
}

// The name was free in the first backup, and is deleted again after the restore. Then that cluster is restored too.
func TestALateLaptopUndoesNoDeletionFromBetweenTwoRestores(t *testing.T) {
	s := startNovelSite(t)
	s.importText("An earlier book.")
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	monday := s.backUp()
	s.importText("Another.")
	s.replaceNovel(sevenParagraphs) // so that both logs count as many deletions
	ann := s.join("ann")
	ann.goOffline()

	s.restore(monday)
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	s.restore(s.backUp())
	s.Do(200, s.Admin, "DELETE", "recovery", "")
	s.Stop() // so that the owner has heard
	s.Start(server.Config{Store: s.store, Partitions: 1})
	s.expectDeleted(ann)
}

// A restore undoes a deletion, and so gives the book's versions back. A laptop's state does not say whether the text was
// deleted or only discarded, which keeps them. So they stay until somebody erases them.
func TestAnAdoptionErasesNoVersions(t *testing.T) {
	for name, replace := range map[string]func(*novelSite, int){
		"deleted": func(s *novelSite, _ int) { s.replaceNovel(sevenParagraphs) },
		"discarded": func(s *novelSite, version int) {
			s.Do(200, s.Admin, "POST", fmt.Sprintf("manuscripts/novel/versions/%d/restore", version), `{"discard":true}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startNovelSite(t)
			s.importText(sevenParagraphs)
			v := apitest.JSON[api.Version](s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name":"draft"}`))
			monday := s.backUp()
			replace(s, v.ID)
			ann := s.join("ann")
			ann.typeAfter("Two", " ripe")
			ann.sync()
			ann.goOffline()

			s.restoreWatched(monday)
			ann.sync()
			s.expectText(paragraphsWith("Two", "Two ripe"))
			draft := fmt.Sprint("manuscripts/novel/versions/", v.ID, "/content")
			s.Do(200, s.Admin, "GET", draft, "")
			s.Do(204, s.Admin, "DELETE", "manuscripts/novel/versions", "")
			s.Do(404, s.Admin, "GET", draft, "")
		})
	}
}

// Ben writes the name's second book, which no backup has. After the restore the name is deleted, and used again, so many times.
func deleteAfterLosingASecondBook(t *testing.T, secondIsDeleted bool, repeats int) (*novelSite, *novelLaptop) {
	s, ann := writtenNovel(t)
	ann.goOffline()
	monday := s.backUp()
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	s.importText("\nThe second book.")
	ben := s.join("ben")
	ben.typeAfter("second", " ripe")
	ben.sync()
	if ben.goOffline(); secondIsDeleted {
		s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	}
	s.restore(monday)
	for range repeats {
		s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
		s.importText("\nThe next book.")
	}
	ben.sync()
	return s, ben
}

// Nothing tells this from the next story but one, in which the second book must stay deleted. Ben's laptop keeps a copy of it.
func TestALostBookIsNotMergedIntoAnotherOfItsName(t *testing.T) {
	s, ben := deleteAfterLosingASecondBook(t, false, 1)
	s.expectText("\nThe next book.")
	copies, err := ben.laptop.Copies()
	check(t, err)
	if len(ben.told(client.FellBack)) != 1 || len(copies) != 1 || copies[0].Delta.Text() != "\nThe second ripe book." {
		t.Errorf("Ben was told %q, and has the copies %v", ben.told(client.FellBack), copies)
	}
}

func TestTwoLostDeletionsHoldIfBothAreRepeated(t *testing.T) {
	s, _ := deleteAfterLosingASecondBook(t, true, 2)
	s.expectText("\nThe next book.")
}

func TestOneDeletionAfterARestoreStandsForTwoThatWereLost(t *testing.T) {
	s, _ := deleteAfterLosingASecondBook(t, true, 1)
	s.expectText("\nThe next book.")
}
