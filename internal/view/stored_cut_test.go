package view

import (
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestAStoredCutIsMovedOnlyByAPasteOfItsOwnWords(t *testing.T) {
	t.Parallel()
	for i, pasted := range []delta.Op{{Insert: "two"}, {Insert: "too"}, {Insert: "two", Attributes: someMarks[:1]}} {
		ann, ben := twoTabs(t, "\ntwo one ")
		l, cut := ann.laptop, idAt(ann.laptop.doc, 1)
		ann.edit(Change{Patch: at(1, delta.Op{Delete: 3})}, Manner{Cut: true})
		ann.settle()
		ann.page.Close()
		ben.page.Close()
		l.generations.RestoreCut(l.doc, l.generations.StoreCut(l.doc))

		next := l.open()
		next.edit(Change{Patch: at(6, pasted)}, Manner{Paste: true})
		want := next.shown
		next.settle()
		if isMoved := idAt(l.doc, 6) == cut; !l.doc.Delta().Equal(want) || isMoved != (i == 0) {
			t.Errorf("pasting %v gives %v, and is a move: %v", pasted, l.doc.Delta(), isMoved)
		}
	}
}
