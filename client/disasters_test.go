package client_test

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/server"
)

// These stories have more than one restore.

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
func TestADeletionThatWasUndoneTakesNoLaterWords(t *testing.T) {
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
			s.expectWords("The next book.", 1)
			s.expectWords("Two ripe pears.", times)
		})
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
	copies, err := ann.laptop.Copies()
	check(t, err)
	if len(ann.told(client.FellBack)) != 1 || len(copies) != 1 || !strings.Contains(copies[0].Delta.Text(), "Two ripe") {
		t.Errorf("Ann was told %q, and has the copies %v", ann.told(client.FellBack), copies)
	}
}

func TestADeletionInABackupTakesNoLaterWords(t *testing.T) {
	knownbug.Open(t, "HV5")
	s, _ := writeInABookThatABackupHasDeleted(t)
	s.expectWords("Two ripe pears.", 1)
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
	ann.laptop.SetOffline(false)
	s.Eventually("Ann hears of the deletion", func() bool {
		refusal := ann.Status().Refusal
		return refusal != nil && refusal.Code == client.Deleted
	})
	s.Do(404, s.Admin, "GET", "manuscripts/novel", "")
}
