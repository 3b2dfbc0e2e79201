package engine

// Ann types "ANN" at the end of "One" while Ben presses Enter there and types "BEN". Both insert after the same
// character, so their stamps decide, and the text may read "One¶BENANN". No choice of neighbour avoids that tie.
//
// The laptop that is later sees the other's text arrive beside its own unsent text, and knows from that that
// neither saw the other. Before it sends its own, it gives that another place, so that it reads "OneANN¶BEN". Text that a
// co-editor may have seen is never moved, since their comments and deletions would stay behind.
//
// If both send at the same moment, the owner drops the later push, so that laptop's text is unsent again; see protocol.Push.Guard.

import (
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A tie is two passages, from from to middle and from there to to, that were inserted at one place.
type tie struct {
	from, middle, to int
	mineIsFirst      bool
}

// findTies returns where a patch that has just been made has put a co-editor's text beside this laptop's unsent text.
func findTies(doc *text.Doc, patch delta.Delta) (found []tie) {
	at := 0
	for i := 0; i < len(patch); i++ {
		from := at
		for ; i < len(patch) && patch[i].Insert != ""; i++ {
			at += patch[i].Len()
		}
		if at > from {
			before, after := doc.UnsentBeside(from, at)
			found = append(found, tie{from - before, from, at, true}, tie{from, at, at + after, false})
		}
		if i < len(patch) {
			at += patch[i].Retain
		}
	}
	return found
}

// crossing is replica.Options.Crossing.
func (m *manuscript) crossing() (done func()) {
	m.publish(nil)
	m.merging = true
	m.watch()
	return func() {
		m.merging = false
		m.mendTies(m.publish(nil))
		m.watch()
	}
}

// mendTies puts words that were typed at the end of a block before the blocks that were added there. The patch theirs is
// what the laptop has just received.
func (m *manuscript) mendTies(theirs delta.Delta) {
	doc, done := m.laptop.Doc(), 0
	for _, t := range findTies(doc, theirs) {
		if t.from < done || t.from == t.middle || t.middle == t.to {
			continue
		}
		ownBlock, _, addsBlock := strings.Cut(doc.Slice(t.from, t.middle).Text(), blocks.Marker)
		isWords := doc.Range(t.middle, 1).Text() != blocks.Marker
		isAtEnd := t.to == doc.Len() || doc.Range(t.to, 1).Text() == blocks.Marker
		t.from += utf8.RuneCountInString(ownBlock)
		if addsBlock && isWords && isAtEnd && m.swap(t) {
			done = t.to
		}
	}
}

// swap moves this laptop's passage past the other. Pages are told that it is the other that has moved, which gives the
// same text, and leaves their cursors and their steps to undo with their own words.
func (m *manuscript) swap(t tie) bool {
	doc := m.laptop.Doc()
	first, second := doc.Slice(t.from, t.middle), doc.Slice(t.middle, t.to)
	mine := second
	patch := new(delta.Builder).Retain(t.from, nil)
	if t.mineIsFirst {
		mine = first
		pushAll(patch, second).Retain(t.middle-t.from, nil).Delete(t.to - t.middle)
	} else {
		pushAll(patch.Delete(t.middle-t.from).Retain(t.to-t.middle, nil), first)
	}
	if hasImage(mine) {
		return false // its reference must be logged before the laptop gives up the pin that keeps the image
	}
	doc.Watch(nil)
	swapped := m.laptop.Swap(t.from, t.middle, t.to, t.mineIsFirst)
	m.watch()
	if swapped {
		// The other passage loses the marks that it had from this one.
		expected := delta.Compose(first, second) // the second inserts at the start
		marks := pushAll(new(delta.Builder).Retain(t.from, nil), delta.Diff(expected, doc.Slice(t.from, t.to)))
		m.changes = append(m.changes, patch.Delta(), marks.Delta())
		m.publish(nil)
	}
	return swapped
}

func pushAll(b *delta.Builder, ops delta.Delta) *delta.Builder {
	for _, op := range ops {
		b.Push(op)
	}
	return b
}

func hasImage(passage delta.Delta) bool {
	for _, op := range passage {
		for _, a := range op.Attributes {
			if strings.Contains(a.Value, blocks.ImagePrefix) {
				return true
			}
		}
	}
	return false
}
