package blocks

// A cell belongs to the row and the column that its path names. A merge can leave it elsewhere:
//
//	both have           [Fee|Due]
//	Ann moves a column  [Due|Fee]
//	Ben adds a row      [Fee|Due][300|350]
//	merged              [Due|Fee][300|350]
//	mended              [Due|Fee][350|300]
//
// A program may use any ids, so they count only in a table that followed them before the merge.

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/align"
)

// A tableBlock is a block of a table. The end marker of a row has no column, and that of the table no row.
type tableBlock struct {
	storedBlock
	row, column string
}

// A StoredTable is an outermost table, as it lies in a text.
type StoredTable struct {
	id     string
	depth  int // of its step in its blocks' paths
	blocks []*tableBlock
}

// StoredTables returns a text's outermost tables, in order.
func StoredTables(text delta.Delta) (tables []*StoredTable) {
	var open *StoredTable
	for b := range storedBlocks(text) {
		depth := slices.IndexFunc(b.path, func(s pathStep) bool { return s.typ == "table" })
		if depth < 0 {
			open = nil
			continue
		}
		if open == nil || open.id != b.path[depth].id || open.depth != depth {
			open = &StoredTable{id: b.path[depth].id, depth: depth}
			tables = append(tables, open)
		}
		path := append(b.path, pathStep{}, pathStep{})
		open.blocks = append(open.blocks, &tableBlock{b, path[depth+1].id, path[depth+2].id})
	}
	for _, t := range tables {
		t.separateMovedRows()
	}
	return tables
}

// separateMovedRows tells apart the two places of each row whose move is only suggested.
func (t *StoredTable) separateMovedRows() {
	ends := map[string]int{}
	for _, b := range t.blocks {
		if b.column == "" {
			ends[b.row]++
		}
	}
	for _, b := range t.blocks {
		if ends[b.row] > 1 {
			b.row += b.marker.Get("in."+b.row+".insertion", "")
		}
	}
}

func (t *StoredTable) hasSpans() bool {
	return slices.ContainsFunc(t.blocks, func(b *tableBlock) bool {
		return b.marker.Get("in."+b.column+".colspan", "") != "" || b.marker.Get("in."+b.column+".rowspan", "") != ""
	})
}

// distinct reports whether ids tell its rows apart, and its cells. A cell is there twice while its move is only suggested.
func (t *StoredTable) distinct() (rows, cells bool) {
	ends := map[string]bool{}
	cells = true
	for i, b := range t.blocks {
		last := t.blocks[max(0, i-1)]
		endsNothing := b.column != "" && (last.column != b.column || last.isEnd() && slices.Equal(last.path, b.path))
		if path := b.row + b.marker.Get("in", ""); b.isEnd() && !endsNothing {
			if ends[path] && b.column == "" {
				return false, false
			}
			cells, ends[path] = cells && !ends[path], true
		}
	}
	return len(ends) > 0, cells
}

// byIDs returns its blocks and its columns in the right order. A row is where its end marker is, and the first row that has a
// column says where that is, unless the blocks of a leading row do.
func (t *StoredTable) byIDs(leading ...*tableBlock) (sorted []*tableBlock, columns []string) {
	hasRows, hasCells := t.distinct()
	if !hasRows {
		return t.blocks, nil
	}
	rows, ranks := map[string]int{}, map[string]int{"": len(t.blocks)}
	for _, b := range t.blocks {
		if _, seen := rows[b.row]; !seen || b.column == "" {
			rows[b.row] = b.at
		}
	}
	rowOf := func(b *tableBlock) int {
		if b.row == "" {
			return b.at
		}
		return rows[b.row]
	}
	byPlace := func(a, b *tableBlock) int { return cmp.Or(rowOf(a)-rowOf(b), ranks[a.column]-ranks[b.column]) }
	sorted = slices.SortedStableFunc(slices.Values(t.blocks), byPlace)
	if !hasCells || t.hasSpans() {
		return sorted, nil
	}
	previous := ""
	for _, b := range slices.Concat(leading, sorted) {
		if _, seen := ranks[b.column]; !seen {
			columns, ranks[b.column] = slices.Insert(columns, slices.Index(columns, previous)+1, b.column), 0
		}
		previous = b.column
	}
	for rank, column := range columns {
		ranks[column] = rank
	}
	slices.SortStableFunc(sorted, byPlace)
	return sorted, columns
}

// ID returns the id of the table's container.
func (t *StoredTable) ID() string { return t.id }

// FollowsIDs reports whether each cell lies in the row and the column that it names.
func (t *StoredTable) FollowsIDs() bool {
	sorted, _ := t.byIDs()
	return slices.Equal(sorted, t.blocks)
}

// settlesColumnOf reports whether the suggested move of a column, which only an editor makes, has had its verdict.
func (t *StoredTable) settlesColumnOf(was *StoredTable) bool {
	_, before := was.distinct()
	_, now := t.distinct()
	return !before && now && t.rearrangedRow(was) != nil
}

// earlier returns what the table was before a merge, if it followed its ids then.
func (t *StoredTable) earlier(tables []*StoredTable) *StoredTable {
	for _, was := range tables {
		if was.id == t.id && (was.FollowsIDs() || t.settlesColumnOf(was)) {
			return was
		}
	}
	return nil
}

// wholeRows returns the blocks of each row that is in one piece, by its id. A row whose move is suggested is in two.
func (t *StoredTable) wholeRows() map[string][]*tableBlock {
	rows, start := map[string][]*tableBlock{}, 0
	for i, b := range t.blocks {
		if i+1 < len(t.blocks) && t.blocks[i+1].row == b.row {
			continue
		}
		id, _, _ := strings.Cut(b.row, `"`)
		if _, isTorn := rows[id]; isTorn || b.column != "" {
			rows[id] = nil
		} else {
			rows[id] = t.blocks[start : i+1]
		}
		start = i + 1
	}
	return rows
}

// rearrangedRow returns a row in which a column has been moved, or a move settled. Rows that have missed that must follow it.
func (t *StoredTable) rearrangedRow(was *StoredTable) []*tableBlock {
	shared := func(row, other []*tableBlock) (columns []string) {
		has := map[string]bool{}
		for _, b := range other {
			has[b.column] = true
		}
		for _, b := range row {
			if has[b.column] {
				columns = append(columns, b.column)
			}
		}
		return slices.Compact(columns)
	}
	old, rows := was.wholeRows(), t.wholeRows()
	for _, b := range t.blocks {
		if b.column == "" && !slices.Equal(shared(rows[b.row], old[b.row]), shared(old[b.row], rows[b.row])) {
			return rows[b.row]
		}
	}
	return nil
}

func (t *StoredTable) endMarker() *tableBlock {
	if i := slices.IndexFunc(t.blocks, func(b *tableBlock) bool { return b.row == "" && b.isEnd() }); i >= 0 {
		return t.blocks[i]
	}
	return nil
}

// homesOf returns, for each table that was in one piece, the only piece that now has an end marker.
func homesOf(before, tables []*StoredTable) map[string]*StoredTable {
	was, ends, homes := map[string]int{}, map[string]int{}, map[string]*StoredTable{}
	for _, t := range before {
		was[t.id]++
	}
	for _, t := range tables {
		if t.endMarker() != nil {
			homes[t.id] = t
			ends[t.id]++
		}
	}
	maps.DeleteFunc(homes, func(id string, _ *StoredTable) bool { return was[id] != 1 || ends[id] != 1 })
	return homes
}

// LeftBehind returns a move that brings some cells back to their table, if a merge has parted any from its end marker. Those
// that are put at a table's very start lie outside what a co-editor moves. A piece that no end marker closes stays, since it may
// have taken in the text after it.
func LeftBehind(before, tables []*StoredTable) (at, n, to int, ok bool) {
	homes := homesOf(before, tables)
	for _, t := range slices.Backward(tables) {
		if home := homes[t.id]; home != nil && home != t && home.depth == t.depth && t.blocks[len(t.blocks)-1].isEnd() {
			first, last := t.blocks[0], t.blocks[len(t.blocks)-1]
			return first.at, last.at + last.n - first.at, home.blocks[0].at, true
		}
	}
	return 0, 0, 0, false
}

// MoveCellsHome calls move for each passage that a merge has left in the wrong row or column. Positions are in the text
// as the moves before have left it. It is given the tables as they were before the merge.
func (t *StoredTable) MoveCellsHome(before []*StoredTable, move func(at, n, to int)) {
	was := t.earlier(before)
	if was == nil || t.FollowsIDs() {
		return
	}
	sorted, _ := t.byIDs(t.rearrangedRow(was)...)
	staying := align.Chain(sorted, func(b *tableBlock) int { return b.at }, nil)
	to := t.blocks[0].at
	for i := 0; i < len(sorted); i++ {
		at, n := sorted[i].at, sorted[i].n
		if len(staying) > 0 && staying[0] == sorted[i] {
			staying, to = staying[1:], at+n
			continue
		}
		for i+1 < len(sorted) && sorted[i+1].at == at+n && (len(staying) == 0 || staying[0] != sorted[i+1]) {
			i++
			n += sorted[i].n
		}
		move(at, n, to)
		t.follow(at, n, to)
		to = sorted[i].at + sorted[i].n
	}
	t.blocks = sorted
}

// follow brings the blocks' positions up to date with a move.
func (t *StoredTable) follow(at, n, to int) {
	if to > at {
		to -= n
	}
	for _, b := range t.blocks {
		if at <= b.at && b.at < at+n {
			b.at += to - at
			continue
		}
		if b.at > at {
			b.at -= n
		}
		if b.at >= to {
			b.at += n
		}
	}
}

// widestRow returns the first block of each cell in the first of the longest rows, and the block after those.
func (t *StoredTable) widestRow() (widest []*tableBlock) {
	var row []*tableBlock
	for i, b := range t.blocks {
		if i > 0 && t.blocks[i-1].row != b.row {
			row = nil
		}
		if len(row) == 0 || row[len(row)-1].column != b.column {
			row = append(row, b)
		}
		if b.column == "" && len(row) > len(widest) {
			widest = row
		}
	}
	return widest
}

func (t *StoredTable) hasFullRow() bool {
	_, columns := t.byIDs()
	return len(t.widestRow()) > len(columns)
}

// MissingCells returns the patch that gives one row a cell in every column, if a merge has left none that has. Readers line
// the other rows up with that one. The cells must be at home.
func (t *StoredTable) MissingCells(before []*StoredTable) delta.Delta {
	row := t.widestRow()
	if t.hasFullRow() || len(row) < 2 || row[0].column == "" {
		return nil
	}
	if was := t.earlier(before); was == nil || was.hasSpans() || !was.hasFullRow() {
		return nil
	}
	steps := strings.Split(stringIn(row[0].marker, "in"), "/")
	steps = slices.DeleteFunc(steps, func(step string) bool { return parsePath(step) == nil })
	kind, _, _ := strings.Cut(steps[t.depth+2], ":")
	around := slices.DeleteFunc(slices.Clone(row[0].marker), func(a delta.Attribute) bool {
		return !strings.HasPrefix(a.Type, "in.") || strings.HasPrefix(a.Type, "in."+row[0].column+".")
	})
	var patch delta.Builder
	done := 0
	_, columns := t.byIDs()
	for _, column := range columns {
		if row[0].column == column {
			row = row[1:]
			continue
		}
		path, _ := json.Marshal(strings.Join(steps[:t.depth+2], "/") + "/" + kind + ":" + column)
		in := delta.Attribute{Type: "in", Value: string(path)}
		patch.Retain(row[0].at-done, nil)
		patch.Insert(Marker, append(delta.Attributes{in}, around...))
		patch.Insert(Marker, delta.Attributes{{Type: "end", Value: "true"}, in})
		done = row[0].at
	}
	return patch.Delta()
}
