package blocks

// Words that are typed in a row or a column outlive a co-editor's deletion of that, but its markers do not:
//
//	both have             [Item|Price][Tea|10]
//	Ann deletes the row   [Item|Price]
//	Ben changes a price   [Item|Price][Tea|15]
//	merged                [Item|Price][15|]
//	mended                [Item|Price][|15]

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// A storedCell is the blocks of one cell, the last of which is its end marker. A row's end marker counts as a cell with no column.
type storedCell []*tableBlock

func (t *StoredTable) cells() (all []storedCell) {
	start := 0
	for i, b := range t.blocks {
		if first := t.blocks[start]; first.row != b.row || first.column != b.column {
			start = i
		}
		if b.isEnd() && b.row != "" && len(b.path) <= t.depth+3 {
			all, start = append(all, t.blocks[start:i+1]), min(i+1, len(t.blocks)-1)
		}
	}
	return all
}

// LostMarkers returns the positions of the markers that must come back, if a merge has words in cells that it lacks. Those are the
// ones that open and end each cell of their rows or columns. It asks whether any words are left between two of its markers.
func (t *StoredTable) LostMarkers(merged []*StoredTable, hasWords func(first, last int) bool) (markers []int) {
	type place struct{ row, column string }
	has, hasColumn, hasSpans := map[place]bool{}, map[string]bool{}, t.hasSpans()
	for _, now := range merged {
		if now.id == t.id {
			hasSpans = hasSpans || now.hasSpans()
			for _, c := range now.cells() {
				has[place{c[0].row, c[0].column}], hasColumn[c[0].column] = true, true
			}
		}
	}
	isMoving := func(b *tableBlock) bool { // a verdict leaves the cell's other half
		return slices.ContainsFunc(b.marker, func(a delta.Attribute) bool { return IsSuggestion(a) && strings.Contains(a.Value, `\"move\":`) })
	}
	lost := slices.DeleteFunc(t.cells(), func(c storedCell) bool { return has[place{c[0].row, c[0].column}] })
	rows, columns := map[string]bool{}, map[string]bool{}
	for _, c := range lost {
		row, column := c[0].row, c[0].column
		if len(has) == 0 || column == "" || slices.ContainsFunc(c, isMoving) || !hasWords(c[0].at, c[len(c)-1].at) {
			continue
		}
		rows[row] = !has[place{row, ""}]
		columns[column] = columns[column] || !hasSpans && (!rows[row] || !hasColumn[column])
	}
	for _, c := range lost {
		row, column := c[0].row, c[0].column
		if rows[row] && (hasColumn[column] || columns[column] || hasSpans) || columns[column] && has[place{row, ""}] {
			markers = append(markers, c[0].at, c[len(c)-1].at)
		}
	}
	return slices.Compact(markers)
}
