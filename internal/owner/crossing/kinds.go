// Package crossing tells whether two writers' concurrent edits may need a mend, so that the later must read the earlier's before its own are logged.
// It errs towards yes. The mends themselves are in package replica.
//
// Two edits cross if they touch the same place, unless one is plain typing or deleting, and the other is that too or a mere format.
// Some kinds cross from further away; see pairs.
package crossing

import (
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/text"
)

// Kinds is a set of what some edits do.
type Kinds uint16

const (
	plain Kinds = 1 << iota // typing, or deleting within a block
	rich                    // anything else

	Inline // sets the content of an inline node

	addsBlock
	deletes
	removesBlock
	moves
	growsFormat
	corrects
	rewraps
	reshapesTable
	citesNote

	// Count is how many kinds there are.
	Count = iota
	// Any is for edits of which nothing is known.
	Any Kinds = 1<<Count - 1

	changesBlock = moves | rewraps
)

// A distance says how far apart two edits can be, and still cross.
type distance int

const (
	touching distance = iota
	inOneBlock
	inOneBook
)

// pairs has the kinds that are taken to cross, in either order, unless they are known to be further apart. Plain typing is in none, so
// it never waits for a mere guess.
var pairs = [...]struct {
	one, other Kinds
	within     distance
}{
	{Inline, Inline, touching},
	{addsBlock, growsFormat, touching},
	{moves, moves | deletes | corrects, touching},
	{addsBlock, changesBlock, inOneBlock},
	{reshapesTable, reshapesTable | moves | removesBlock, inOneBook},
	{citesNote, removesBlock, inOneBook},
}

// KindsOf returns those of some edits.
func KindsOf(edits []text.Edit) (all Kinds) {
	for i := range edits {
		all |= kindsOf(&edits[i])
	}
	return all
}

func kindsOf(e *text.Edit) Kinds {
	switch e.Kind {
	case text.Insert:
		return plain | addsBlock.when(strings.Contains(e.Text, blocks.Marker))
	case text.Hide:
		return plain | deletes | (rich | removesBlock).when(e.Claim.Verdict)
	case text.Delete: // which does not say whether it has a marker
		return plain | deletes | (rich | removesBlock).when(len(e.Spans) != 1 || e.Spans[0].Len > 1)
	case text.Move:
		return rich | moves
	case text.Mark:
		return rich | kindsOfMark(e)
	}
	return rich
}

func kindsOfMark(e *text.Edit) Kinds {
	switch kind := e.Key.Type; {
	case kind == blocks.InlineContent:
		return Inline
	case e.NotesHiddenMarker():
		return removesBlock
	case e.NotesCorrection():
		return corrects
	case kind == "in":
		return rewraps | reshapesTable.when(strings.Contains(e.Value, "table:"))
	case strings.HasSuffix(kind, ".rowspan"):
		return reshapesTable
	case kind == "atom":
		return citesNote.when(e.Value == blocks.NoteReference)
	default:
		return growsFormat.when(e.Key.Name == "" && !e.Through && text.MayGrow(kind))
	}
}

// isMereFormat is true of a mark such as bold, a link or a comment's highlight. Typing and deleting in one need no mend.
func isMereFormat(e *text.Edit) bool {
	return e.Kind == text.Mark && e.Key.Type != text.AnchorType && kindsOfMark(e)&^growsFormat == 0
}

func (k Kinds) when(holds bool) Kinds {
	if holds {
		return k
	}
	return 0
}

// MayCross reports whether edits of two kinds could cross, if they were in the same place.
func (k Kinds) MayCross(other Kinds) bool { return k != 0 && other != 0 && (k|other)&rich != 0 }

// Crosses is for edits whose places are not known.
func (k Kinds) Crosses(other Kinds) bool { return k.crossesFrom(touching, other) }

// crossesFrom reports whether the two have a pair that crosses from so far.
func (k Kinds) crossesFrom(far distance, other Kinds) bool {
	for _, p := range pairs {
		if p.within >= far && (k&p.one != 0 && other&p.other != 0 || k&p.other != 0 && other&p.one != 0) {
			return true
		}
	}
	return false
}

// OnlyInline returns those of some edits that are of that kind.
func OnlyInline(edits []text.Edit) (inline []text.Edit) {
	for i := range edits {
		if kindsOf(&edits[i])&Inline != 0 {
			inline = append(inline, edits[i])
		}
	}
	return inline
}
