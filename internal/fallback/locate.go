package fallback

import (
	"slices"
	"strconv"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// Locate returns where current has each of some stretches of base: just where Replay would put a format of it.
// So a stretch may be found in part, or not at all.
func Locate(base, current delta.Delta, stretches []text.Stretch) [][]text.Stretch {
	if len(stretches) == 0 {
		return nil
	}
	var edges []int
	for _, s := range stretches {
		edges = append(edges, s.At, s.At+s.Len)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	piecesOf := func(s text.Stretch) (first, end int) {
		first, _ = slices.BinarySearch(edges, s.At)
		end, _ = slices.BinarySearch(edges, s.At+s.Len)
		return first, end
	}
	labels := make([]delta.Attributes, len(edges)-1)
	for _, s := range stretches {
		for i, end := piecesOf(s); i < end; i++ {
			labels[i] = delta.Attributes{{Type: text.AnchorType, Value: strconv.Itoa(i)}} // which no reading has
		}
	}
	var change delta.Builder
	change.Retain(edges[0], nil)
	for i, label := range labels {
		change.Retain(edges[i+1]-edges[i], label)
	}

	patch, _ := Replay(base, change.Delta(), current)
	pieces, at := make([][]text.Stretch, len(labels)), 0
	for _, op := range patch {
		if i, err := strconv.Atoi(op.Attributes.Get(text.AnchorType, "")); err == nil && op.Retain > 0 {
			pieces[i] = append(pieces[i], text.Stretch{At: at, Len: op.Retain})
		}
		at += op.Retain + op.Delete
	}
	found := make([][]text.Stretch, len(stretches))
	for i, s := range stretches {
		first, end := piecesOf(s)
		for _, piece := range slices.Concat(pieces[first:end]...) {
			found[i] = AppendStretch(found[i], piece)
		}
	}
	return found
}

// AppendStretch appends a stretch, or joins it to the last if it carries on from there.
func AppendStretch(stretches []text.Stretch, next text.Stretch) []text.Stretch {
	if last := len(stretches) - 1; last >= 0 && stretches[last].At+stretches[last].Len == next.At {
		stretches[last].Len += next.Len
		return stretches
	}
	return append(stretches, next)
}
