package view

// A suggested move is a real one that leaves a struck copy behind, and a Reject moves the words back to that copy. This file tells
// both from plain moves, for text.Doc.NoteSuggested.

import (
	"cmp"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// ofMarker stands for the suggestion of a marker's move, which has no mark of its own.
const ofMarker = blocks.Marker

// nameSuggestedMoves finds the moves of a step that it marks as suggested.
func (r *resolver) nameSuggestedMoves() {
	var moves []*action
	for i, a := range r.step {
		if a.kind == move {
			moves = append(moves, &r.step[i])
		}
		for _, mark := range a.set {
			if n := len(moves); n > 0 && mark.Value != "" && text.IsSuggestedMove(mark) && !slices.Contains(moves[n-1].suggests, mark.Name) {
				moves[n-1].suggests = append(moves[n-1].suggests, mark.Name)
			}
		}
	}
	if slices.ContainsFunc(moves, func(a *action) bool { return a.suggests != nil }) {
		for _, a := range moves {
			if strings.Contains(a.text.Text(), blocks.Marker) {
				a.suggests = append(a.suggests, ofMarker)
			}
		}
	}
}

// suggestionChanges returns the suggestions that some formats take off, and the suggested moves that they put on.
func (s step) suggestionChanges() (set delta.Attributes) {
	for _, a := range s {
		for _, mark := range a.set {
			if mark.Value == "" && (mark.Type == "insertion" || mark.Type == "deletion") || text.IsSuggestedMove(mark) {
				set = append(set, mark)
			}
		}
	}
	slices.SortFunc(set, func(a, b delta.Attribute) int {
		return cmp.Or(cmp.Compare(a.Type, b.Type), cmp.Compare(a.Name, b.Name))
	})
	return slices.CompactFunc(set, func(a, b delta.Attribute) bool { return a.Type == b.Type && a.Name == b.Name })
}

// markAlong gives those changes to what co-editors have typed in a moved passage, and the page had not seen.
func (d *doing) markAlong(a action, moved []text.IDSpan) {
	if len(a.along) == 0 {
		return
	}
	typed, seen := action{kind: format, set: a.along}, newView(a.ids)
	for _, span := range moved {
		for id := max(span.First, a.newest+1); id <= span.Last(); id++ {
			if _, ok := seen.positionAfter(id); !ok {
				typed.ids = text.AppendIDs(typed.ids, text.IDSpan{First: id, Len: 1})
			}
		}
	}
	if typed.ids != nil {
		d.do(typed)
	}
}

// suggestedMovesOn returns the names of those that have brought some characters to their place, or that have struck them.
func suggestedMovesOn(doc *text.Doc, ids []text.IDSpan, kind string) (names []string) {
	for _, s := range stretches(doc, ids) {
		for _, op := range doc.Range(s.at, s.n) {
			for _, mark := range op.Attributes {
				if mark.Type == kind && text.IsSuggestedMove(delta.Attribute{Type: "insertion", Name: mark.Name}) && !slices.Contains(names, mark.Name) {
					names = append(names, mark.Name)
				}
			}
		}
	}
	return names
}

// rejectedBy returns the suggestions that a verdict's move takes back, given those that have struck what it replaces.
func (r *resolver) rejectedBy(a action, struck []string) []string {
	names := slices.DeleteFunc(suggestedMovesOn(r.doc, a.ids, "insertion"), func(name string) bool { return !slices.Contains(struck, name) })
	if strings.Contains(a.text.Text(), blocks.Marker) {
		names = append(names, ofMarker)
	}
	return names
}
