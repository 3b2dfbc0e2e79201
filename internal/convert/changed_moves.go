package convert

import (
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/stetsync/stet/delta"
)

// To reject a move, Word drops the words where they have arrived, and keeps the struck copy. That is right only while the two read the same.
// Otherwise a correction goes with the words, or words that were moved twice stay twice. A verdict on a part of either half makes them
// differ too, and nothing records which it was. So such a move is left to the editor, which moves the words themselves back.

// RejectsChangedMove returns the words of a move whose halves differ, if a patch rejects one; or "".
func RejectsChangedMove(current, patch delta.Delta) string {
	if !slices.ContainsFunc(patch, func(op delta.Op) bool { return op.Delete > 0 }) {
		return ""
	}
	moves := movedWordsIn(current, 1)
	maps.DeleteFunc(moves, func(_ string, m *movedWords) bool {
		return len(m.struck) == 0 || len(m.arrived) == 0 || m.halvesAgree()
	})
	if len(moves) == 0 {
		return ""
	}
	isDeleted := make([]bool, 0, current.Len())
	for _, op := range patch {
		isDeleted = append(isDeleted, slices.Repeat([]bool{op.Delete > 0}, op.Retain+op.Delete)...)
	}
	left := movedWordsIn(delta.Compose(current, patch), 1)
	goes := func(at int) bool { return at < len(isDeleted) && isDeleted[at] }
	for _, id := range slices.Sorted(maps.Keys(moves)) {
		m := moves[id]
		isOver := left[id] == nil || len(left[id].arrived) == 0 // a diff may keep a few of those letters, without their mark
		if isOver && slices.ContainsFunc(m.arrivedAt, goes) && !allOf(m.places, goes) {
			return strings.Join(strings.Fields(string(m.arrived)), " ")
		}
	}
	return ""
}

func allOf(places []int, holds func(int) bool) bool {
	return !slices.ContainsFunc(places, func(at int) bool { return !holds(at) })
}

// halvesAgree reports whether Word can reject the move.
func (m *movedWords) halvesAgree() bool {
	if slices.ContainsFunc(m.earlier, func(mark *delta.Attribute) bool { return mark != nil }) {
		return slices.Equal(m.struck, m.arrived) // see withCopiesInserted
	}
	struck, arrived := slices.DeleteFunc(slices.Clone(m.struck), unicode.IsSpace), slices.DeleteFunc(slices.Clone(m.arrived), unicode.IsSpace)
	if n := len(m.arrivedAt); m.arrivedAt[n-1]-m.arrivedAt[0] >= n { // some have been moved on, perhaps past the others
		slices.Sort(struck)
		slices.Sort(arrived)
	}
	return slices.Equal(struck, arrived)
}
