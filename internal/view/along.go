package view

// What a co-editor has done to a paragraph goes along when its words are pasted, or their move is undone. Most of it is within
// them. This file brings the rest: the words at its start, its style, and its new notes.

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// leadIn returns where a part of a move starts, given the position of its first letter. A co-editor may have replaced the letters before that.
func (d *doing) leadIn(a action, pos int) int {
	if !a.opensBlock {
		return pos
	}
	start := d.doc.LeadIn(idAt(d.doc, pos))
	if first := d.doc.Place(text.IDSpan{First: a.ids[0].First, Len: 1}); first.Hidden && first.At <= start && blockEnd(d.doc, first.At, start) == start {
		if own := stretches(d.doc, a.ids); !slices.ContainsFunc(own, func(s stretch) bool { return s.at < pos }) {
			return d.doc.LeadIn(first.First)
		}
	}
	return start
}

// A styledBlock is a marker whose style a step has changed, and the letters that it had then.
type styledBlock struct {
	marker text.ID
	words  []text.IDSpan
}

// styledBlocks returns the blocks that a change of style reaches in a stretch.
func (d *doing) styledBlocks(set delta.Attributes, at, n int) (all []styledBlock) {
	if slices.ContainsFunc(set, func(mark delta.Attribute) bool { return !isOwnStyle(mark) }) {
		return nil
	}
	for pos := blockEnd(d.doc, at, at+n); pos < at+n; {
		end := blockEnd(d.doc, pos+1, d.doc.Len())
		all, pos = append(all, styledBlock{idAt(d.doc, pos), d.doc.IDs(pos+1, end-pos-1)}), end
	}
	return all
}

// isOwnStyle leaves out suggestions, which are about the break, and the containers that hold other blocks too.
func isOwnStyle(mark delta.Attribute) bool {
	isShared := strings.HasPrefix(mark.Type, "in.") || strings.Contains(mark.Value, "table:") || strings.Contains(mark.Value, "footnote:")
	return blocks.IsStyle(mark.Type) && !blocks.IsSuggestion(mark) && mark.Type != "block.restyle" && !isShared
}

// heirsOf returns the markers that an undo of a style must reach too, since all of a block's words have been moved to them.
func (d *doing) heirsOf(a action) (markers []text.IDSpan) {
	for _, b := range a.styled {
		shown := stretches(d.doc, b.words)
		line, isKnown := d.doc.PositionAfter(b.marker)
		if len(shown) == 0 || !isKnown || shown[0].at == line {
			continue
		}
		lineEnd := blockEnd(d.doc, line, d.doc.Len())
		start, end := BlockAround(d.doc, shown[0].at)
		if !slices.ContainsFunc(shown, func(s stretch) bool { return line <= s.at && s.at < lineEnd }) && d.doc.WereMovedTogether(start+1, end-1) {
			markers = appendAll(markers, d.doc.IDs(start, 1))
		}
	}
	return markers
}

// Restyle returns what gives a co-editor's style to the block that has a letter, if words that were moved together are all that it has.
func Restyle(doc *text.Doc, pos int, r blocks.Restyling) []blocks.MarkerChange {
	start, end := BlockAround(doc, pos)
	if !doc.WereMovedTogether(start+1, end-1) {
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
