package replica

import (
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A keptNote is a footnote that a merge lacks, on a side that has it.
type keptNote struct {
	side
	blocks.StoredNote
	id string
}

// bringBack takes back the deletion of the note, and no earlier one within it. If that would leave no words, it keeps all that it has.
func (n keptNote) bringBack(by text.Author, deleter side) ([]text.Edit, error) {
	doc := n.merged
	deletion := doc.DeletionOf(n.Anchor(n.At + 1))
	before, err := deleter.Before(by, deletion)
	if err != nil {
		return nil, err
	}
	last := n.as(before)
	isKept := func(pos int) bool { return deletion.Includes(doc.DeletionOf(last.Anchor(pos + 1))) }
	isEmptied := !last.hasWords(isKept)
	if isEmptied {
		last, isKept = n, func(int) bool { return true }
	}
	passage := last.Passage(last.At, last.End-last.At)
	switch {
	case doc.Renew(n.Passage(n.At, 1)).Text == "":
		return last.retype(by, isKept)
	case isEmptied:
		return doc.Unhide(by, passage, 0, text.Claim{Size: 1})
	}
	return doc.TakeBack(by, deletion, passage)
}

// as returns the note as another text has it, if that does.
func (n keptNote) as(other *text.Doc) keptNote {
	first, isKnown := other.Shows(n.Anchor(n.At + 1))
	for _, note := range blocks.NotesByID(other.Delta())[n.id] {
		if !isKnown || note.At == first {
			return keptNote{side{other, n.merged}, note, n.id}
		}
	}
	return n
}

func (n keptNote) hasWords(isKept func(pos int) bool) bool {
	for i, letter := range lettersOf(n.Doc, n.At, n.End) {
		if _, shows := n.inMerge(n.At + i); !shows && letter != marker && isKept(n.At+i) {
			return true
		}
	}
	return false
}

// retype is for a note that has been hidden for too long to be kept. It types a copy where that was, around what still shows there.
func (n keptNote) retype(by text.Author, isKept func(pos int) bool) ([]text.Edit, error) {
	doc := n.merged
	cursor, ok := doc.Locate(n.Anchor(n.At + 1))
	if !ok {
		cursor = doc.Len()
	}
	var patch delta.Builder
	var shown []int
	patch.Retain(cursor, nil)
	for pos := n.At; pos < n.End; pos++ {
		if at, shows := n.inMerge(pos); shows {
			if shown = append(shown, at); at == cursor {
				patch.Retain(1, nil)
				cursor++
			}
		} else if isKept(pos) {
			letter := n.Slice(pos, pos+1)[0]
			patch.Insert(letter.Insert, letter.Attributes)
		}
	}
	isCopy := func(note blocks.StoredNote) bool { return !slices.Contains(shown, note.At) }
	if slices.ContainsFunc(blocks.NotesByID(doc.Delta())[n.id], isCopy) {
		return nil, nil
	}
	if end := n.EndMarker(); !isEdge(doc, cursor) {
		patch.Insert(end.Insert, end.Attributes)
	}
	return doc.Edit(by, patch.Delta())
}
