package blocks

// A marker's path is one mark, so of two concurrent changes only one would stay. Those to the containers around a table and those
// within it have nothing to do with each other.

import (
	"iter"
	"slices"

	"github.com/stetsync/stet/delta"
)

// A TablePath is the path of a marker in a table, in two parts: around its innermost table, and from that on.
type TablePath struct{ around, within []pathStep }

func tablePathOf(path []pathStep) (TablePath, bool) {
	for i, step := range slices.Backward(path) {
		if step.typ == "table" {
			return TablePath{path[:i], path[i:]}, true
		}
	}
	return TablePath{}, false
}

// TablePaths yields the position and the path of each marker in a table.
func TablePaths(text delta.Delta) iter.Seq2[int, TablePath] {
	return func(yield func(int, TablePath) bool) {
		for b := range storedBlocks(text) {
			if path, ok := tablePathOf(b.path); ok && !yield(b.at, path) {
				return
			}
		}
	}
}

// Merge returns the mark that has both of two changes to a path, if each is to one part of it, and they are to different ones.
// The zero TablePath is that of a marker which has gone, or has left its table.
func (base TablePath) Merge(a, b TablePath) (_ delta.Attribute, ok bool) {
	if len(base.within) == 0 || len(a.within) == 0 || len(b.within) == 0 {
		return delta.Attribute{}, false
	}
	for _, c := range [][2]TablePath{{a, b}, {b, a}} {
		outer, inner := c[0], c[1]
		if !slices.Equal(outer.around, base.around) && slices.Equal(outer.within, base.within) &&
			!slices.Equal(inner.within, base.within) && slices.Equal(inner.around, base.around) && inner.within[0] == base.within[0] {
			return pathMark(slices.Concat(outer.around, inner.within)), true
		}
	}
	return delta.Attribute{}, false
}

// SharesTable reports whether a marker is in a table, and another is in that too, however deep.
func SharesTable(marker, other delta.Attributes) bool {
	own, ok := tablePathOf(parsePath(stringIn(marker, "in")))
	return ok && slices.Contains(parsePath(stringIn(other, "in")), own.within[0])
}
