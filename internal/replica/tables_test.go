package replica

import (
	"slices"
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestCellsAtTheStartOfATableFollowItsMove(t *testing.T) {
	t.Parallel()
	book := slices.Concat(delta.Delta{{Insert: "\nx"}}, rowOf("1", "ABC"), delta.Delta{tableMarker("", true), {Insert: "\ny"}})
	moveTable := movingText(2, 11, 15)
	crossing(t, book, moveTable, movingText(8, 3, 2), asTree, "xyC|A|B|/")
	crossing(t, book, moveTable, patching(append(delta.Delta{{Retain: 2}}, rowOf("2", "abc")...)), asTree, "xya|b|c|/A|B|C|/")
}
