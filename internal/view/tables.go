package view

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// tablesBefore returns the text's tables, if a step moves, removes or brings back a block of one.
func tablesBefore(doc *text.Doc, s step) []*blocks.StoredTable {
	inTable := func(op delta.Op) bool { return strings.Contains(op.Attributes.Get("in", ""), "table:") }
	reshapes := func(a action) bool {
		return slices.ContainsFunc(a.text, inTable) || a.kind != format && slices.ContainsFunc(stretches(doc, a.ids), func(s stretch) bool {
			return slices.ContainsFunc(doc.Range(s.at, s.n), inTable)
		})
	}
	if !doc.MayHaveMark("end") || !slices.ContainsFunc(s, reshapes) {
		return nil
	}
	return blocks.StoredTables(doc.Delta())
}

// mendTables puts cells back in their rows and columns after a step that was planned for an earlier text, as an undo is.
// That knows nothing of the cells that co-editors have added or moved since.
func (w *Writer) mendTables(before []*blocks.StoredTable, d *doing) {
	if len(before) == 0 || d.err != nil {
		return
	}
	for _, table := range blocks.StoredTables(w.doc.Delta()) {
		table.MoveCellsHome(before, func(at, n, to int) {
			mend := w.do(step{{kind: move, ids: w.doc.IDs(at, n), after: w.doc.IDBefore(to), newest: w.doc.NewestID(), shifts: true}}, false)
			d.edits, d.back = append(d.edits, mend.edits...), append(d.back, mend.back...)
		})
	}
	w.ends = d.ends
}
