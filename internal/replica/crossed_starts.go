package replica

// Words that are typed at a block's start hang on its marker. If a co-editor moves all of the block's words but leaves the
// marker, the later laptop sends the new words after the others:
//
//	both have                 ¶Bravo.¶End.
//	Ann cuts and pastes       ¶¶End.¶Bravo.
//	Ben types                 ¶Oh Bravo.¶End.
//	merged                    ¶Oh ¶End.¶Bravo.
//	mended                    ¶¶End.¶Oh Bravo.

import (
	"slices"

	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

func cutsOrMoves(e text.Edit) bool { return hides(e) || moves(e) }

// A blockStart is a marker and the letter after it, as both writers had them.
type blockStart struct{ marker, letter text.Anchor }

// loggedStarts leaves out the markers whose blocks the log does not have, or has empty.
func loggedStarts(doc *text.Doc, markers []text.Anchor) (starts []blockStart) {
	if len(markers) == 0 {
		return nil
	}
	logged := doc.Logged()
	for _, a := range markers {
		if at, end, ok := wordsAfter(logged, a); ok && at < end {
			starts = append(starts, blockStart{a, logged.Anchor(at + 1)})
		}
	}
	return starts
}

// wordsAfter returns the rest of a marker's block, if the marker shows.
func wordsAfter(doc *text.Doc, marker text.Anchor) (at, end int, ok bool) {
	if at, ok = doc.Shows(marker); ok {
		_, end = view.BlockAround(doc, at)
	}
	return at + 1, end, ok
}

// isTypedIn reports whether a text has words between the two, in one block.
func (s blockStart) isTypedIn(doc *text.Doc) bool {
	at, end, ok := wordsAfter(doc, s.marker)
	letter, shows := doc.Shows(s.letter)
	return ok && shows && at < letter && letter < end
}

// lookAtTypedStarts is for the laptop whose typing is the later.
func (m *Manuscript) lookAtTypedStarts() (mend func()) {
	doc := m.state.Doc
	var markers []text.Anchor
	for _, e := range m.Unsent() {
		if !inserts(e) {
			continue
		}
		pos, ok := doc.Shows(text.Anchor{Cut: e.Stamp.Cut, Name: text.Name{Stamp: e.Stamp}})
		if ok && pos > 0 && lettersOf(doc, pos-1, pos)[0] == marker {
			markers = append(markers, doc.Anchor(pos))
		}
	}
	starts := slices.DeleteFunc(loggedStarts(doc, markers), func(s blockStart) bool { return !s.isTypedIn(doc) })
	return m.rejoining(starts, func(s blockStart, logged *text.Doc) bool {
		at, end, ok := wordsAfter(logged, s.marker)
		return ok && at == end
	})
}

// lookAtEmptiedBlocks is for the laptop whose move is the later.
func (m *Manuscript) lookAtEmptiedBlocks() (mend func()) {
	doc := m.state.Doc
	var markers []text.Anchor
	pos, last := 0, rune(0)
	for _, c := range doc.Text() + string(marker) {
		if c == marker && last == marker {
			markers = append(markers, doc.Anchor(pos))
		}
		pos, last = pos+1, c
	}
	return m.rejoining(loggedStarts(doc, markers), blockStart.isTypedIn)
}

// rejoining returns the mend of those starts at which the log turns out to have the other half of the clash.
func (m *Manuscript) rejoining(starts []blockStart, clashes func(blockStart, *text.Doc) bool) (mend func()) {
	if len(starts) == 0 {
		return func() {}
	}
	return func() {
		doc, logged := m.state.Doc, m.state.Doc.Logged()
		for _, s := range starts {
			at, end, ok := wordsAfter(doc, s.marker)
			to, shows := doc.Shows(s.letter)
			if ok && shows && (to < at || to > end) && clashes(s, logged) && m.mayMend() {
				edits, _ := doc.ShiftInto(text.Author{Replica: m.replica}, at, end-at, to) // it fails only if no stamps are left
				m.queueMend(doc, edits)
			}
		}
	}
}
