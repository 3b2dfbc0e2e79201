package view

// A suggested move is a real one that leaves a struck copy behind, and a Reject moves the words back to that copy. This file tells
// both from plain moves, for text.Doc.NoteSuggested.

import (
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
