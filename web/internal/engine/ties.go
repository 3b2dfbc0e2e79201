package engine

// Ann types "ANN" at the end of "One" while Ben presses Enter there and types "BEN". Both insert after the same
// character, so their stamps decide, and the text may read "One¶BENANN". No choice of neighbour avoids that tie.
//
// Whichever of the two reaches the log later sees the other's text arrive beside its own unsent text, and knows from that
// that neither saw the other. It then moves its own, which gives "OneANN¶BEN". Only one laptop does so, and only with what
// it has typed itself, so nothing is doubled.

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

type ties struct {
	mendsTies bool  // an editor has asked for it; this is stored, since a closed manuscript merges too
	found     []tie // since mendTies was last called
}

// A tie is two passages, from from to middle and from there to to, that were inserted at one place.
type tie struct {
	from, middle, to int
	mineIsFirst      bool
}

func (t tie) mine() (from, to int) {
	if t.mineIsFirst {
		return t.from, t.middle
	}
	return t.middle, t.to
}

// after returns where a tie is after a patch. More of the co-editor's passage may arrive at its end.
func (t tie) after(patch delta.Delta) tie {
	t.from = delta.TransformPosition(patch, t.from, false)
	t.middle = delta.TransformPosition(patch, t.middle, t.mineIsFirst)
	t.to = delta.TransformPosition(patch, t.to, !t.mineIsFirst)
	return t
}

// followTies is called with each change as it is made, since this laptop's edits may be saved by the end of the batch.
func (m *manuscript) followTies(patch delta.Delta) {
	kept := m.found[:0]
	for _, t := range m.found {
		moved := t.after(patch)
		from, to := t.mine()
		if a, b := moved.mine(); b-a == to-from && moved.from < moved.middle && moved.middle < moved.to {
			kept = append(kept, moved)
		}
	}
	m.found = kept
	m.findTies(patch)
}

// findTies notes where a patch that has just been made has put a co-editor's text beside this laptop's unsent text.
func (m *manuscript) findTies(patch delta.Delta) {
	doc := m.laptop.Doc()
	if !m.mendsTies || doc.Unsent() == 0 {
		return
	}
	at := 0
	for i := 0; i < len(patch); i++ {
		from := at
		for ; i < len(patch) && patch[i].Insert != ""; i++ {
			at += patch[i].Len()
		}
		if at > from {
			before, after := doc.UnsentBeside(from, at)
			m.noteTie(tie{from - before, from, at, true})
			m.noteTie(tie{from, at, at + after, false})
		}
		if i < len(patch) {
			at += patch[i].Retain
		}
	}
}

func (m *manuscript) noteTie(t tie) {
	overlaps := func(other tie) bool { return t.from < other.to && other.from < t.to }
	if t.from < t.middle && t.middle < t.to && !slices.ContainsFunc(m.found, overlaps) {
		m.found = append(m.found, t)
	}
}

// mendTies puts words that were typed at the end of a block before the blocks that were added there.
func (m *manuscript) mendTies() {
	for len(m.found) > 0 {
		t := m.found[0]
		m.found = m.found[1:]
		doc := m.laptop.Doc()
		ownBlock, _, addsBlock := strings.Cut(doc.Slice(t.from, t.middle).Text(), blocks.Marker)
		isWords := doc.Range(t.middle, 1).Text() != blocks.Marker
		isAtEnd := t.to == doc.Len() || doc.Range(t.to, 1).Text() == blocks.Marker
		if addsBlock && isWords && isAtEnd {
			t.from += utf8.RuneCountInString(ownBlock)
			m.swap(t)
		}
	}
}

// swap moves this laptop's passage past the other. Pages are told that it is the other that has moved, which gives the
// same text, and leaves their cursors and their steps to undo with their own words.
func (m *manuscript) swap(t tie) {
	doc := m.laptop.Doc()
	exact := doc.Exact()
	patch := moving(t, exact, t.mineIsFirst)
	if exact.GaveUp() {
		return
	}
	m.publish(nil)
	forPages := moving(t, doc, !t.mineIsFirst)
	swapped := delta.Compose(doc.Slice(t.from, t.middle), doc.Slice(t.middle, t.to)) // the second inserts at the start
	if m.edit(patch) == nil && doc.Slice(t.from, t.to).Equal(swapped) {
		m.changes = []delta.Delta{forPages}
	}
	m.publish(nil)
}

// moving returns the patch that swaps a tie's passages by moving the first of them, or else the second.
func moving(t tie, text delta.Source, first bool) delta.Delta {
	patch := new(delta.Builder).Retain(t.from, nil)
	if first {
		patch.Delete(t.middle-t.from).Retain(t.to-t.middle, nil)
		for _, op := range text.Slice(t.from, t.middle) {
			patch.Push(op)
		}
		return patch.Delta()
	}
	for _, op := range text.Slice(t.middle, t.to) {
		patch.Push(op)
	}
	return patch.Retain(t.middle-t.from, nil).Delete(t.to - t.middle).Delta()
}
