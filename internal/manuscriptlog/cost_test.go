package manuscriptlog

import (
	"testing"

	"github.com/stetsync/stet/text"
)

// Runs and marks take far more memory than bytes, so a manuscript holds far fewer of them.
func TestAManuscriptIsFullLongBeforeItHasThirteenMillionRuns(t *testing.T) {
	letter := text.Name{Number: 1}
	for name, c := range map[string]struct {
		edit text.Edit
		most int
	}{
		"runs":      {text.Edit{Text: "x"}, 2_100_000},
		"deletions": {text.Edit{Kind: text.Delete, Spans: []text.Span{{From: letter, Len: 1}}}, 2_100_000},
		"marks":     {text.Edit{Kind: text.Mark, At: letter, Key: text.Key{Type: "b"}}, 1_100_000},
	} {
		l, e := NewLedger(), Entry{Replica: 1}
		l.join(2)
		for range 10_000 {
			e.Edits = append(e.Edits, c.edit)
		}
		for !l.Full() && l.Window.Edits <= uint64(c.most) {
			if err := l.Apply(&e); err != nil {
				t.Fatal(err)
			}
		}
		if !l.Full() {
			t.Errorf("%d %s do not fill it", l.Window.Edits, name)
		}
	}
}
