package replica

// A block's style, and words that are typed at its start, hang on its marker. If a co-editor cuts or moves all of the block's words
// but not the marker, the later laptop sends both after those:
//
//	both have                   ¶Bravo.¶End.
//	Ann cuts and pastes         ¶¶End.¶Bravo.
//	Ben types, makes a heading  #Oh Bravo.¶End.
//	merged                      #Oh ¶End.¶Bravo.
//	mended                      #¶End.#Oh Bravo.
//
// That is what she would have got had his edits come first.

import (
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

func cutsOrMoves(e text.Edit) bool { return e.NotesHiddenMarker() || moves(e) }
func restyles(e text.Edit) bool    { return e.Kind == text.Mark && blocks.IsStyle(e.Key.Type) }
func changesStart(e text.Edit) bool {
	return inserts(e) || restyles(e) || e.NotesStyle()
}

// lookAtChangedStarts is for the laptop whose typing or style is the later.
func (m *Manuscript) lookAtChangedStarts() (mend func()) {
	doc := m.state.Doc
	var positions []int
	var noted []text.Anchor
	for _, e := range m.Unsent() {
		switch named := (text.Anchor{Cut: e.Stamp.Cut, Name: e.At}); {
		case e.NotesStyle():
			if _, shows := doc.Shows(named); !shows {
				noted = append(noted, named)
			}
		case restyles(e):
			if pos, ok := doc.Shows(named); ok {
				positions = append(positions, pos)
			}
		case inserts(e):
			pos, ok := doc.Shows(text.Anchor{Cut: e.Stamp.Cut, Name: text.Name{Stamp: e.Stamp}})
			if ok && pos > 0 && isEdge(doc, pos-1) {
				positions = append(positions, pos-1)
			}
		}
	}
	var base, ours *text.Doc
	if slices.Sort(positions); len(positions) > 0 {
		base, ours = doc.Logged(), doc.Clone()
	}
	return func() {
		doc := m.state.Doc
		for _, letter := range noted {
			if pos, shows := doc.Shows(letter); shows {
				m.setMarkers(view.RestyleAsNoted(doc, doc.IDBefore(pos+1)))
			}
		}
		isOwn := func(pos int) bool { _, isOld := base.Shows(ours.Anchor(pos + 1)); return !isOld }
		followed := map[int]bool{}
		for _, pos := range slices.Compact(positions) {
			if at, ok := oldMarkerOf(base, ours, pos); ok && !followed[at] {
				followed[at] = true
				m.followWords(base, at, writersSide{side{ours, doc}, isOwn})
			}
		}
	}
}

// oldMarkerOf returns where a side's marker was in what both sides had. For a new one, it returns that of the block's first old letter.
func oldMarkerOf(base, changed *text.Doc, pos int) (at int, ok bool) {
	for own := pos; pos == own || !isEdge(changed, pos); pos++ {
		if at, ok = base.Shows(changed.Anchor(pos + 1)); ok {
			at, _ = view.BlockAround(base, at)
			return at, true
		}
	}
	return 0, false
}

// A writersSide is the one that has changed a block's start.
type writersSide struct {
	side
	hasTyped func(pos int) bool // whether the other side lacked the character there
}

// markerOf returns where the side has the marker of an old block's words. It is a new one if the side has put that, and only new words, before
// the first of them: by Enter at the block's start, or by pasting them on a new line.
func (s writersSide) markerOf(base *text.Doc, at int) (start int, isNew, ok bool) {
	start, ok = s.Shows(base.Anchor(at + 1))
	for at++; !isEdge(base, at); at++ {
		first, shows := s.Shows(base.Anchor(at + 1))
		if !shows {
			continue
		}
		for pos := first - 1; pos >= 0 && s.hasTyped(pos); pos-- {
			if isEdge(s.Doc, pos) {
				return pos, !ok || pos != start, true
			}
		}
		break
	}
	return start, false, ok
}

// lookAtLeftMarkers is for the laptop whose cut or move is the later.
func (m *Manuscript) lookAtLeftMarkers() (mend func()) {
	doc := m.state.Doc
	base, styled, newest := doc.Logged(), doc.PastedStyles(), doc.NewestID()
	var left []int
	pos, last := 0, rune(0)
	for _, c := range base.Text() {
		if last == marker && c != marker {
			after, _ := doc.Locate(base.Anchor(pos))
			if first, shows := doc.Shows(base.Anchor(pos + 1)); !shows || first != after {
				left = append(left, pos-1)
			}
		}
		pos, last = pos+1, c
	}
	return func() {
		for _, letter := range m.state.Doc.PastedStyles() {
			if !slices.Contains(styled, letter) {
				m.setMarkers(view.RestyleAsNoted(m.state.Doc, letter))
			}
		}
		if len(left) > 0 {
			theirs := side{m.state.Doc.Logged(), m.state.Doc}
			hasArrived := func(pos int) bool { // base cannot tell, since it knows no names of a newer cut
				pos, shows := theirs.inMerge(pos)
				return shows && theirs.merged.IDBefore(pos+1) > newest
			}
			for _, at := range left {
				m.followWords(base, at, writersSide{theirs, hasArrived})
			}
		}
	}
}

// followWords takes the position of a marker in what both sides had. If the merge has taken all of that block's words from it, this
// sends after them what one side has done to its start.
func (m *Manuscript) followWords(base *text.Doc, at int, changed writersSide) {
	doc := m.state.Doc
	b, isLeft := findLeftBlock(base, at, changed)
	if !isLeft || !m.mayMend() {
		return
	}
	from, n := b.leftWords()
	letter, to, shows := b.firstMoved(n)
	first := base.Anchor(at + 2)
	if !shows && !doc.StartsClipboard(first) {
		return
	}
	if b.isRestyled && shows && isEdge(doc, to-1) {
		m.setMarkers(view.Restyle(doc, to, b.restyling))
	} else if b.isRestyled && !shows {
		m.mendBy(func(_ *text.Doc, by text.Author) ([]text.Edit, error) {
			return doc.NoteStyle(by, letter, b.restyling.String())
		})
	}
	// If the first letter has been replaced, the words go before it all the same, or an undo would bring it back on their wrong side.
	if pos, _ := doc.Locate(first); doc.IsHidden(first) && (!shows || pos == to) && !b.isRearranged {
		if letter = first; !shows {
			n = max(0, min(n, pos-from))
		}
	}
	if shows && n > 0 {
		m.joinSuggestedMoves(from, n, to)
	}
	edits, _ := doc.ShiftInto(text.Author{Replica: m.replica}, from, n, letter) // it fails only if no stamps are left
	m.queueMend(doc, edits)
}

// joinSuggestedMoves gives some words the moves that are suggested for the letter at a position, so that a verdict on those takes them along.
func (m *Manuscript) joinSuggestedMoves(at, n, letter int) {
	marks := slices.DeleteFunc(slices.Clone(m.state.Doc.Range(letter, 1)[0].Attributes), func(a delta.Attribute) bool { return !text.IsSuggestedMove(a) })
	if len(marks) > 0 {
		m.mendBy(func(doc *text.Doc, by text.Author) ([]text.Edit, error) {
			return doc.Edit(by, new(delta.Builder).Retain(at, nil).Retain(n, marks).Delta())
		})
	}
}

// A leftBlock is one whose start a side has changed, and none of whose old words follow its marker in the merge.
type leftBlock struct {
	side
	start, first, end int // on that side: its marker, its first old letter, and its end
	line, lineEnd     int // in the merge: what follows the marker, up to the next

	restyling  blocks.Restyling
	isRestyled bool

	isRearranged bool // the side has moved some of its words to its start, which saves those from a cut until the paste
}

func findLeftBlock(base *text.Doc, at int, s writersSide) (b leftBlock, ok bool) {
	if !isEdge(base, at) || isEdge(base, at+1) {
		return b, false
	}
	start, isNew, hasMarker := s.markerOf(base, at)
	marker := base.Anchor(at + 1)
	if isNew {
		marker = s.Anchor(start + 1)
	}
	line, isKnown := s.merged.Locate(marker)
	if !hasMarker || !isKnown {
		return b, false
	}
	b = leftBlock{side: s.side, start: start, line: line}
	if !isNew { // no undo would take a new marker's style back from another
		b.restyling, b.isRestyled = blocks.Restyled(base.Range(at, 1)[0].Attributes, s.Range(start, 1)[0].Attributes)
	}
	if first, shows := s.Shows(base.Anchor(at + 2)); shows && first == start+1 && !b.isRestyled {
		return b, false
	}
	_, b.lineEnd = view.BlockAround(s.merged, line-1)
	_, b.end = view.BlockAround(s.Doc, start)
	b.first = b.end
	opening, _ := s.Shows(base.Anchor(at + 2))
	lives := s.merged.StartsClipboard(base.Anchor(at + 2))
	for pos := at + 1; !isEdge(base, pos); pos++ {
		letter := base.Anchor(pos + 1)
		now, shows := s.Shows(letter)
		merged, isKept := s.merged.Shows(letter)
		if lives = lives || isKept; b.isInLine(merged, isKept) {
			if b.isRearranged = shows && now < opening && s.merged.StartsClipboard(base.Anchor(at+2)); !b.isRearranged {
				return b, false
			}
		}
		if shows && now > start {
			b.first = min(b.first, now)
		}
	}
	return b, b.first < b.end && (lives || !isNew) // a new block has nothing to follow if the old words are only deleted
}

func (b leftBlock) isInLine(pos int, shows bool) bool {
	return shows && b.line <= pos && pos < b.lineEnd
}

// leftWords returns where the merge has the new words at the block's start, as far as it has left them behind.
func (b leftBlock) leftWords() (at, n int) {
	for ; b.start+1+n < b.first; n++ {
		pos, shows := b.inMerge(b.start + 1 + n)
		if !b.isInLine(pos, shows) || n > 0 && pos != at+n {
			break
		}
		at = pos - n
	}
	return at, n
}

// firstMoved returns the first letter after those that shows elsewhere. If none does, it returns the first old one.
func (b leftBlock) firstMoved(left int) (letter text.Anchor, pos int, shows bool) {
	for i := b.start + 1 + left; i < b.end; i++ {
		if pos, shows = b.inMerge(i); shows && !b.isInLine(pos, shows) {
			return b.Anchor(i + 1), pos, true
		}
	}
	return b.Anchor(b.first + 1), 0, false
}
