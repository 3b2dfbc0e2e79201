package replica

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

func addsBreak(e text.Edit) bool      { return inserts(e) && strings.Contains(e.Text, blocks.Marker) }
func movesOrRewraps(e text.Edit) bool { return moves(e) || e.Key.Type == "in" }

// lookAtBreaks prepares to put each new paragraph in the cell or note that the text before it has gone to, or in the body.
func (m *Manuscript) lookAtBreaks() (mend func()) {
	sides := m.lookAtSides()
	return func() {
		if !m.state.Doc.MayHaveMark("end") && !m.state.Doc.MayHaveMark("atom") {
			return
		}
		both := sides()
		breaks := breaksOf(both)
		if m.leaveLostCells(breaks) {
			breaks = breaksOf(both)
		}
		m.setMarkers(blocks.RejoinBreaks(m.state.Doc.Delta(), func(now blocks.Break) bool {
			b, isNew := breaks.addedAt(now.At)
			isAbove := func(pos int) bool { at, shows := b.inMerge(pos); return shows && now.Previous <= at && at < now.At }
			isSplit := func(other sideBreak) bool {
				last, shows := other.inMerge(other.Next - 1)
				return other.side != b.side && shows && last > now.At
			}
			return isNew && (isAbove(b.At-1) || isAbove(b.Previous) || slices.ContainsFunc(breaks[now.Previous], isSplit))
		}))
	}
}

type sideBreak struct {
	blocks.Break
	side
}

// mergedBreaks has the breaks of both sides, by where the merge shows them.
type mergedBreaks map[int][]sideBreak

func breaksOf(sides [2]side) mergedBreaks {
	breaks := mergedBreaks{}
	for _, s := range sides {
		for _, b := range blocks.Breaks(s.Delta()) {
			if at, shows := s.inMerge(b.At); shows {
				breaks[at] = append(breaks[at], sideBreak{b, s})
			}
		}
	}
	return breaks
}

// addedAt returns a break if only one side has it, and it continues a cell, a note or the body there.
func (breaks mergedBreaks) addedAt(pos int) (sideBreak, bool) {
	if len(breaks[pos]) != 1 {
		return sideBreak{}, false
	}
	return breaks[pos][0], breaks[pos][0].Continues
}

// leaveLostCells moves each new paragraph whose cell has gone to the block that it followed, if that is still there.
func (m *Manuscript) leaveLostCells(breaks mergedBreaks) (mayHaveMoved bool) {
	doc := m.state.Doc
	var lost []sideBreak
	for _, now := range blocks.Breaks(doc.Delta()) {
		if b, isNew := breaks.addedAt(now.At); isNew && now.Unclosed && !b.Unclosed {
			lost = append(lost, b)
		}
	}
	for _, b := range lost {
		at, _ := b.inMerge(b.At)
		previous, shows := b.inMerge(b.Previous)
		_, end := view.BlockAround(doc, at)
		if _, to := view.BlockAround(doc, previous); shows && end-at <= b.Next-b.At { // or it has taken in other text
			m.mendBy(func(_ *text.Doc, by text.Author) ([]text.Edit, error) { return doc.Shift(by, at, end-at, to) })
		}
	}
	return len(lost) > 0
}

// setMarkers makes some changes, which are in order, as a mend. It reports whether there are any.
func (m *Manuscript) setMarkers(changes []blocks.MarkerChange) bool {
	var patch delta.Builder
	done := 0
	for _, c := range changes {
		patch.Retain(c.At-done, nil).Retain(1, c.Set)
		done = c.At + 1
	}
	if done > 0 {
		m.mendBy(func(doc *text.Doc, by text.Author) ([]text.Edit, error) { return doc.Edit(by, patch.Delta()) })
	}
	return done > 0
}
