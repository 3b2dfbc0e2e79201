package client_test

import (
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/store"
)

func TestAParagraphOfARepeatedImportIsThereInOneForm(t *testing.T) {
	repeatImportAfter(t, "One")
}

func TestAParagraphOfAnImportThatIsRepeatedBesideNewWordsIsThereInOneForm(t *testing.T) {
	knownbug.Open(t, "KN135", `should have "limes." 1 times`)
	repeatImportAfter(t, "pears.")
}

// repeatImportAfter has a co-editor type after some words, between a restore and the repeat of a lost import.
func repeatImportAfter(t *testing.T, words string) {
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
	cyd.typeAfter(words, " red")
	cyd.sync()
	s.importText(sevenParagraphs)
	ann.sync()
	s.expectWords("limes.", 1)
}

func TestTakeoversLeaveNothingInTheLedger(t *testing.T) {
	knownbug.Open(t, "KN109", "twenty more takeovers have added")
	s, disk := startNovelSite(t), new(store.Memory)
	s.serveFrom(disk)
	ann := s.join("ann")
	check(t, ann.Insert(0, sevenParagraphs))
	ann.sync()
	var bytes [2]int
	for i := range bytes {
		s.outliveTerms(disk, ann)
		bytes[i] = len(apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Stat, 0)).Ledger.Encode())
	}
	if added := bytes[1] - bytes[0]; added > 60 { // its numbers may get longer
		t.Errorf("twenty more takeovers have added %d bytes to %d", added, bytes[0])
	}
}
