package view

import (
	"errors"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func TestAnUndoJoinsTheNoteThatATableHasParted(t *testing.T) {
	in := func(path string) delta.Op {
		return delta.Op{Insert: "\n", Attributes: delta.Attributes{{Type: "in", Value: delta.Quote(path)}}}
	}
	end := func(path string) delta.Op {
		return delta.Op{Insert: "\n", Attributes: delta.Attributes{{Type: "end", Value: "true"}, {Type: "in", Value: delta.Quote(path)}}}
	}
	const note, cell = "footnote:n", "footnote:n/table:t/tableRow:r/tableCell:c"
	w := NewWriter(loneLaptop{text.New(), 1})
	_, written := w.Edit(Change{Patch: delta.Delta{in(note), {Insert: "ab"}}}, Manner{}) // as an import leaves it, with no end marker
	want := w.doc.Delta()
	_, parted := w.Edit(Change{Patch: at(2, in(cell), end(cell), in(note), delta.Op{Retain: 1}, end(note))}, Manner{})
	if _, err := w.Undo(); errors.Join(written, parted, err) != nil || !w.doc.Delta().Equal(want) {
		t.Errorf("it reads %v: %v", w.doc.Delta(), errors.Join(written, parted, err))
	}
}
