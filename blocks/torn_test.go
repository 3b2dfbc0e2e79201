package blocks

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stetsync/stet/delta"
)

// Co-editors can leave a table's blocks in any order, and within any containers.
func TestAnyTableCanBeMended(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var whole, torn delta.Delta
		for _, row := range []string{"1", "2"} {
			for _, cell := range []string{"/tableCell:a", "/tableCell:b", "/tableCell:c", ""} {
				marker := func(around string) delta.Op {
					path := strconv.Quote(around + "table:t/tableRow:" + row + cell)
					return delta.Op{Insert: Marker, Attributes: delta.Attributes{{Type: "end", Value: "true"}, {Type: "in", Value: path}}}
				}
				if whole = append(whole, marker("")); random.IntN(4) > 0 {
					at := max(0, len(torn)-random.IntN(5)/3)
					torn = slices.Insert(torn, at, marker([]string{"", "", "", "blockquote:q/", "malformed/"}[random.IntN(5)]))
				}
			}
		}
		for _, table := range StoredTables(torn) {
			table.MoveCellsHome(StoredTables(whole), func(at, n, to int) {
				if min(at, to) < 0 || max(at+n, to) > len(torn) {
					t.Errorf("seed %d moves %d from %d to %d, of %d", seed, n, at, to, len(torn))
				}
			})
			for _, op := range table.MissingCells(StoredTables(whole)) {
				if path := parsePath(stringIn(op.Attributes, "in")); op.Insert != "" && path[len(path)-1].typ != "tableCell" {
					t.Errorf("seed %d adds %v", seed, path)
				}
			}
		}
	}
}
