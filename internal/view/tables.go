package view

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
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
	tables := blocks.StoredTables(w.doc.Delta())
	if changes := blocks.RejoinTables(before, tables); len(changes) > 0 {
		w.setMarkers(changes, d)
		tables = blocks.StoredTables(w.doc.Delta())
	}
	for _, table := range tables {
		table.MoveCellsHome(before, func(at, n, to int) { w.shift(d, at, n, to) })
		w.setMarkers(table.RecountSpans(before), d)
	}
}

// mend makes a step as the last part of another.
func (w *Writer) mend(d *doing, s step) {
	mend := w.do(s, false)
	d.edits, d.back, w.ends = append(d.edits, mend.edits...), append(d.back, mend.back...), d.ends
}

// shift is mend for a move that the writer has not asked for.
func (w *Writer) shift(d *doing, at, n, to int) {
	w.mend(d, step{{kind: move, ids: w.doc.IDs(at, n), after: w.doc.IDBefore(to), newest: w.doc.NewestID(), shifts: true}})
}

func (w *Writer) setMarkers(changes []blocks.MarkerChange, d *doing) {
	var s step
	for _, c := range changes {
		s = append(s, action{kind: format, ids: w.doc.IDs(c.At, 1), set: c.Set})
		w.restyled = append(w.restyled, news{IDSpan: w.doc.IDs(c.At, 1)[0], marks: c.Set})
	}
	if len(s) > 0 && d.err == nil {
		w.mend(d, s)
	}
}

// lookAtBreaks is called before an undo, a redo or a paste, which knows nothing of the paragraphs that co-editors have added since. It returns
// what then puts those in the cell or note that the text before them has gone to, or in the body.
func (w *Writer) lookAtBreaks(s step, isPaste bool) (mend func(*doing)) {
	newest, rewraps := w.doc.NewestID(), func(mark delta.Attribute) bool { return mark.Type == "in" }
	var own []text.IDSpan
	for _, a := range s {
		if a.kind == move || slices.ContainsFunc(a.was, rewraps) {
			newest, own = min(newest, a.newest), appendAll(own, a.ids)
		}
	}
	if newest == w.doc.NewestID() || !w.doc.MayHaveMark("end") && !w.doc.MayHaveMark("atom") {
		return func(*doing) {}
	}
	follows, known := map[text.ID]text.ID{}, newView(own)
	for _, b := range blocks.Breaks(w.doc.Delta()) {
		if id := idAt(w.doc, b.At); b.Continues && id > newest {
			follows[id] = w.doc.IDBefore(b.At)
		}
	}
	isKnown := func(pos int) bool {
		_, ok := known.positionAfter(idAt(w.doc, pos))
		return ok && pos < w.doc.Len()
	}
	belongs := func(b blocks.Break) bool {
		previous, isNew := follows[idAt(w.doc, b.At)]
		at, _ := w.doc.PositionAfter(previous)
		isNext := at == b.At && (!b.FollowsNote || w.doc.IDBefore(at) == previous) // hidden text may lie past a note's unmarked end
		return isNew && !isKnown(b.At) && (isNext && !isPaste || isKnown(b.At-1) && isKnown(b.At+1))
	}
	return func(d *doing) {
		if len(follows) > 0 {
			w.setMarkers(blocks.RejoinBreaks(w.doc.Delta(), belongs), d)
		}
	}
}

// lookAtRejectedBreaks is called before a verdict. A break within words that it moves back is a co-editor's, and has been given the cell or
// note that those had gone to. It returns what then gives that the one that they are back in, or the body.
func (w *Writer) lookAtRejectedBreaks(s step) (mend func(*doing)) {
	within := map[text.ID]bool{}
	for _, a := range s {
		if a.kind != move {
			continue
		}
		ids := newView(a.ids)
		for i, letter := range []rune(a.text.Text()) {
			if i > 0 && string(letter) == blocks.Marker {
				within[idAt(ids, i)] = true
			}
		}
	}
	if len(within) == 0 {
		return func(*doing) {}
	}
	continued := map[text.ID]bool{}
	for _, b := range blocks.Breaks(w.doc.Delta()) {
		if id := idAt(w.doc, b.At); b.Continues && within[id] {
			continued[id] = true
		}
	}
	return func(d *doing) {
		w.setMarkers(blocks.RejoinBreaks(w.doc.Delta(), func(b blocks.Break) bool { return continued[idAt(w.doc, b.At)] }), d)
	}
}
