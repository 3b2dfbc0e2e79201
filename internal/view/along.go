package view

// What a co-editor has done to a paragraph goes along when its words are pasted, or their move is undone. Most of it is within
// them. This file brings the rest: the words at its start, its style, and its new notes.

import (
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/text"
)

// leadIn returns where a part of a move starts, given the position of its first letter.
func (d *doing) leadIn(a action, pos int) int {
	if !a.opensBlock {
		return pos
	}
	return d.doc.LeadIn(pos)
}

// Restyle returns what gives a co-editor's style to the block that has a letter, if words that were moved from there on are all that it has.
func Restyle(doc *text.Doc, pos int, r blocks.Restyling) []blocks.MarkerChange {
	start, end := BlockAround(doc, pos)
	if doc.LeadIn(pos) != start+1 || !doc.WereMovedTogether(start+1, end-1) {
		return nil
	}
	if set := r.For(doc.Range(start, 1)[0].Attributes); len(set) > 0 {
		return []blocks.MarkerChange{{At: start, Set: set}}
	}
	return nil
}

// RestyleAsNoted is Restyle for the style that a letter has got while it was on a clipboard.
func RestyleAsNoted(doc *text.Doc, letter text.ID) []blocks.MarkerChange {
	if value, pos := doc.NotedStyle(letter); value != "" {
		return Restyle(doc, pos, blocks.ParseRestyling(value))
	}
	return nil
}

// lookAtStyle is called before a paste.
func (w *Writer) lookAtStyle(s step) (mend func(*doing)) {
	return func(d *doing) {
		if i := slices.IndexFunc(s, func(a action) bool { return a.kind == move && a.hider != 0 }); i >= 0 {
			if shown := stretches(w.doc, s[i].ids); len(shown) > 0 {
				w.setMarkers(RestyleAsNoted(w.doc, shown[0].ids[0].First), d)
			}
		}
	}
}

// lookAtNotes is called before an undo, a redo or a paste. It returns what then brings home the notes that co-editors have added since.
func (w *Writer) lookAtNotes(s step) (mend func(*doing)) {
	newest := w.doc.NewestID()
	for _, a := range s {
		if a.kind == move {
			newest = min(newest, a.newest)
		}
	}
	wasHome := map[string]bool{}
	if newest < w.doc.NewestID() && w.doc.MayHaveMark("atom") {
		for _, n := range blocks.PlacedNotes(w.doc.Delta()) {
			if n.IsHome && idAt(w.doc, n.At) > newest {
				wasHome[n.ID] = true
			}
		}
	}
	return func(d *doing) {
		if len(wasHome) > 0 && d.err == nil {
			blocks.BringNotesHome(blocks.PlacedNotes(w.doc.Delta()), wasHome, func(at, n, to int) { w.shift(d, at, n, to) })
		}
	}
}
