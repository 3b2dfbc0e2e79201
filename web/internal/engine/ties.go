package engine

// Ann types "ANN" at the end of "One" while Ben presses Enter there and types "BEN". Both insert after the same
// character, so their stamps decide, and the text may read "One¶BENANN". No choice of neighbour avoids that tie.
//
// Whichever of the two reaches the log later sees the other's text arrive beside its own unsent text, and knows from that
// that neither saw the other. It then moves its own, which gives "OneANN¶BEN". Only one laptop does so, and only with what
// it has typed itself, so nothing is doubled.
//
// A move leaves behind whatever a co-editor does to the text before seeing the move. So it never waits in the outbox
// behind other work, and text that has been in the log while this laptop was away stays where it is.

import (
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// briefOutage is the longest that a laptop can be out of touch, and still move text that it had sent before.
const briefOutage = 15 * time.Second

type ties struct {
	mendsTies bool          // an editor has asked for it; this is stored, since a closed manuscript merges too
	found     []tie         // those that are yet to be mended
	backlog   uint64        // the action that must be saved first, or 0
	awayFrom  time.Duration // when it will have been out of touch for more than briefOutage
	editing   bool          // the change that is being made is this laptop's own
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

// after returns where a tie is after a patch. Each writer may type on at the end of their passage.
func (t tie) after(patch delta.Delta, isMine bool) tie {
	t.from = delta.TransformPosition(patch, t.from, false)
	t.middle = delta.TransformPosition(patch, t.middle, t.mineIsFirst && !isMine)
	t.to = delta.TransformPosition(patch, t.to, !t.mineIsFirst && !isMine)
	return t
}

// isSent reports whether the log has any of this laptop's passage.
func (t tie) isSent(doc *text.Doc) bool {
	if t.mineIsFirst {
		before, _ := doc.UnsentBeside(t.middle, t.to)
		return before < t.middle-t.from
	}
	_, after := doc.UnsentBeside(t.from, t.middle)
	return after < t.to-t.middle
}

// followTies is called with each change as it is made, since this laptop's edits may be saved by the end of the batch.
func (m *manuscript) followTies(patch delta.Delta) {
	kept := m.found[:0]
	for _, t := range m.found {
		moved := t.after(patch, m.editing)
		from, to := t.mine()
		if a, b := moved.mine(); (m.editing || b-a == to-from) && moved.from < moved.middle && moved.middle < moved.to {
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
	if !m.mendsTies {
		return
	}
	status := m.laptop.Status()
	if !status.Following {
		return
	}
	if !m.following { // it has just caught up
		wasAway := m.engine.now >= m.awayFrom
		m.found = slices.DeleteFunc(m.found, func(t tie) bool { return wasAway && t.isSent(m.laptop.Doc()) })
		m.backlog = max(status.Made, 1) // the edits of earlier runs come before action 1
	}
	m.awayFrom = m.engine.now + briefOutage
	if status.Unsaved > 0 && status.Saved < m.backlog {
		return
	}
	m.backlog = 0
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
func moving(t tie, doc delta.Source, first bool) delta.Delta {
	patch := new(delta.Builder).Retain(t.from, nil)
	if first {
		patch.Delete(t.middle-t.from).Retain(t.to-t.middle, nil)
		for _, op := range doc.Slice(t.from, t.middle) {
			patch.Push(op)
		}
		return patch.Delta()
	}
	for _, op := range doc.Slice(t.middle, t.to) {
		patch.Push(op)
	}
	return patch.Retain(t.middle-t.from, nil).Delete(t.to - t.middle).Delta()
}
