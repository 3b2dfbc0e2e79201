package view

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// tablesBefore returns the text's tables, if a step adds, moves or removes cells. It notes those that are out of order. No undo
// will mend those, since taking the step back must give just that.
func (w *Writer) tablesBefore(s step) []*blocks.StoredTable {
	endsCell := func(op delta.Op) bool {
		return op.Attributes.Get("end", "") != "" && strings.Contains(op.Attributes.Get("in", ""), "table:")
	}
	reshapes := func(a action) bool {
		return slices.ContainsFunc(a.text, endsCell) || a.kind != insert && slices.ContainsFunc(stretches(w.doc, a.ids), func(s stretch) bool {
			return slices.ContainsFunc(w.doc.Range(s.at, s.n), endsCell)
		})
	}
	// A short passage is sooner read than all the text's kinds of marks.
	isLong := func(a action) bool { return count(a.ids) > 256 }
	if len(s) == 1 && len(s[0].text) > 0 && !strings.Contains(s[0].text.Text(), blocks.Marker) || // a key
		slices.ContainsFunc(s, isLong) && !w.doc.MayHaveMark("end") || !slices.ContainsFunc(s, reshapes) {
		return nil
	}
	tables := blocks.StoredTables(w.doc.Delta())
	for _, t := range tables {
		if !w.wasUnordered(t) && !t.FollowsIDs() {
			w.unordered = append(w.unordered, t.ID())
		}
	}
	return tables
}

func (w *Writer) wasUnordered(t *blocks.StoredTable) bool {
	return slices.Contains(w.unordered, t.ID())
}

// mendTables puts cells back in their rows and columns after a step that was planned for an earlier text, as an undo or a
// suggestion is. That knows nothing of the cells that co-editors have added or moved since.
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
