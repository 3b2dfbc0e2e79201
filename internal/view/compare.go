package view

import (
	"cmp"
	"slices"
	"sort"

	"github.com/stetsync/stet/text"
)

// Compare finds the characters that two readings of one Doc share. Those in stay are the most that are in the same order
// in both. Each list is in the order of before.
func Compare(before, after []text.IDSpan) (stay, moved []Move) {
	type placed struct {
		text.IDSpan
		at int
	}
	byID, at := make([]placed, len(after)), 0
	for i, span := range after {
		byID[i], at = placed{span, at}, at+span.Len
	}
	slices.SortFunc(byID, func(a, b placed) int { return cmp.Compare(a.First, b.First) })

	var matches []Move
	from := 0
	for _, span := range before {
		i := sort.Search(len(byID), func(i int) bool { return byID[i].Last() >= span.First })
		for ; i < len(byID) && byID[i].First <= span.Last(); i++ {
			first, last := max(span.First, byID[i].First), min(span.Last(), byID[i].Last())
			matches = appendMove(matches, Move{from + int(first-span.First), byID[i].at + int(first-byID[i].First), int(last-first) + 1})
		}
		from += span.Len
	}
	return LongestInOrder(matches)
}
