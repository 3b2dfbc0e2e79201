package replica

import (
	"maps"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func setsTablePath(e text.Edit) bool {
	return e.Key.Type == "in" && strings.Contains(e.Value, "table:")
}

// lookAtPaths prepares to keep both a change around a table, such as a quotation, and one within it, such as a header row.
func (m *Manuscript) lookAtPaths() (mend func()) {
	base, sides := m.state.Doc.Logged(), m.lookAtSides()
	return func() {
		pathsOf := func(s side) map[int]blocks.TablePath {
			paths := map[int]blocks.TablePath{}
			for at, path := range blocks.TablePaths(s.Delta()) {
				if at, shows := s.inMerge(at); shows {
					paths[at] = path
				}
			}
			return paths
		}
		both := sides()
		before, ours, theirs := pathsOf(side{base, m.state.Doc}), pathsOf(both[0]), pathsOf(both[1])
		var changes []blocks.MarkerChange
		for _, at := range slices.Sorted(maps.Keys(before)) {
			if mark, ok := before[at].Merge(ours[at], theirs[at]); ok {
				changes = append(changes, blocks.MarkerChange{At: at, Set: delta.Attributes{mark}})
			}
		}
		m.setMarkers(changes)
	}
}

// strayBeforeTable is strayWords for blocks that were meant to stand before a table, and have landed after the other side's new first row.
func strayBeforeTable(doc *text.Doc, c text.Crossing) (at, n, to int) {
	last := c.Ends[len(c.Ends)-1]
	if last >= doc.Len() || !isEdge(doc, last) || !isEdge(doc, c.From) {
		return 0, 0, 0
	}
	next := doc.Range(last, 1)[0].Attributes
	isOfTable := func(op delta.Op) bool {
		return strings.ContainsRune(op.Insert, marker) && blocks.SharesTable(next, op.Attributes)
	}
	at, to = c.From, -1
	for _, end := range c.Ends {
		switch turn := doc.Slice(at, end); {
		case to < 0 && len(turn) > 0 && isEdge(doc, at) && isOfTable(turn[0]):
			to = at
		case to >= 0 && isEdge(doc, at) && !slices.ContainsFunc(turn, isOfTable):
			return at, end - at, to
		}
		at = end
	}
	return 0, 0, 0
}
