package client_test

import (
	"fmt"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/store"
)

func TestAParagraphOfARepeatedImportIsThereInOneForm(t *testing.T) {
	knownbug.Open(t, "KN135", `should have "limes." 1 times`)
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
	cyd.typeAfter("One", " red")
	cyd.sync()
	s.importText(sevenParagraphs)
	ann.sync()
	s.expectWords("limes.", 1)
}

func TestACommenterGoesOnThroughoutARecovery(t *testing.T) {
	knownbug.Open(t, "KN138", "no more until its recovery ends")
	s, ann := writtenNovel(t)
	s.restore(s.backUp())
	ann.sync()
	cat := s.open(t.TempDir(), client.Options{Token: s.token("cat", auth.Comment)})
	cat.sync()
	for i := range 600 {
		comment := delta.Attribute{Type: "comment", Name: fmt.Sprint(i), Value: "true"}
		check(t, cat.Mark(1, 1, comment), cat.Mark(1, 1, delta.Attribute{Type: comment.Type, Name: comment.Name}))
	}
	s.Eventually("her comments are saved, or must wait", func() bool {
		status := cat.Status()
		if status.Refusal != nil {
			t.Fatal(status.Refusal)
		}
		return status.Unsaved == 0
	})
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
