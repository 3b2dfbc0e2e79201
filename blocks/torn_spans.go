package blocks

// A rowspan is one number, so it counts only one writer's rows if two add or delete some beside the cell. What lasts is which rows
// the cell reaches into.

import (
	"slices"
	"strconv"

	"github.com/stetsync/stet/delta"
)

// A storedGrid is where a StoredTable's cells stand.
type storedGrid struct {
	rows  []string
	cells map[string][]Cell // that start in each row
	tall  map[string][]Cell // that reach into it from above
}

// grid is empty unless ids tell the table's rows and cells apart.
func (t *StoredTable) grid() storedGrid {
	g := storedGrid{cells: map[string][]Cell{}, tall: map[string][]Cell{}}
	if _, cells := t.distinct(); !cells {
		return g
	}
	table, last := New("table"), &tableBlock{}
	for _, b := range t.blocks {
		if b.column == "" || b.isEnd() || b.row == last.row && b.column == last.column {
			continue
		}
		if b.row != last.row || len(g.rows) == 0 {
			g.rows, table.Content = append(g.rows, b.row), append(table.Content, New("tableRow"))
		}
		row, cell := table.Content[len(table.Content)-1], &Node{id: b.column}
		setAttrs(cell, b.marker, "in."+b.column+".")
		row.Content, last = append(row.Content, cell), b
	}
	rows, _ := Grid(table)
	for i, row := range rows {
		g.cells[g.rows[i]] = row
		for _, cell := range row {
			for _, below := range g.rows[i+1 : i+cell.Rows] {
				g.tall[below] = append(g.tall[below], cell)
			}
		}
	}
	return g
}

// hasBareRow reports whether spans cover all of some row. That is stored as a single marker, with no id, so no grid has it.
func (t *StoredTable) hasBareRow() bool {
	return slices.ContainsFunc(t.blocks, func(b *tableBlock) bool { return b.row == "" && !b.isEnd() })
}

func cellNamed(cells []Cell, id string) (Cell, bool) {
	return firstCell(cells, func(c Cell) bool { return c.id == id })
}

func cellOver(cells []Cell, column int) (Cell, bool) {
	return firstCell(cells, func(c Cell) bool { return c.Column <= column && column < c.Column+c.Columns })
}

func firstCell(cells []Cell, fits func(Cell) bool) (Cell, bool) {
	if i := slices.IndexFunc(cells, fits); i >= 0 {
		return cells[i], true
	}
	return Cell{}, false
}

// reach counts a merged cell's rows: as far as it reaches on either side, or up to a row that still has a cell in its place.
func (g storedGrid) reach(first int, id string, sides []storedGrid) int {
	n, top := 1, g.rows[first]
	for i, row := range g.rows[first+1 : min(len(g.rows), first+maxSpan)] {
		hasOwn := func(grid storedGrid) bool { _, ok := cellNamed(grid.cells[row], id); return ok }
		if hasOwn(g) && !slices.ContainsFunc(sides, hasOwn) { // a step has split it off
			return n
		}
		reaches := false
		for _, side := range sides {
			own, ok := cellNamed(slices.Concat(side.cells[top], side.tall[top], side.tall[row], side.cells[row]), id)
			if !ok {
				continue
			}
			if other, ok := cellOver(side.cells[row], own.Column); ok {
				// On a side whose own count has yet to be mended, a neighbouring column's cell has slid into that place.
				_, hasSlid := cellNamed(slices.Concat(side.cells[top], side.tall[top]), other.id)
				if _, stays := cellNamed(g.cells[row], other.id); stays && (!hasSlid || other.id == id) {
					return n
				}
			}
			_, isCovered := cellOver(side.tall[row], own.Column)
			reaches = reaches || isCovered
		}
		if reaches {
			n = i + 2
		}
	}
	return n
}

// HasSpans reports whether any cell of some tables spans rows or columns.
func HasSpans(tables []*StoredTable) bool {
	return slices.ContainsFunc(tables, (*StoredTable).hasSpans)
}

// CountSpans returns what corrects the rowspans of a merged table. It is given the tables of the two sides.
func (t *StoredTable) CountSpans(ours, theirs []*StoredTable) []MarkerChange {
	return t.countSpans(func(was Cell, _ int) bool { return span(was.Node, "rowspan") > 1 }, ours, theirs)
}

// RecountSpans is CountSpans after a step that was planned for an earlier text. A number that the step has changed is right.
// So is one that reached beyond the table, since it counts rows that the step may have brought back.
func (t *StoredTable) RecountSpans(before []*StoredTable) []MarkerChange {
	if !t.hasSpans() {
		return nil
	}
	return t.countSpans(func(was Cell, now int) bool { return now > 1 && was.Rows == now && span(was.Node, "rowspan") == now }, before)
}

func (t *StoredTable) countSpans(isInDoubt func(was Cell, now int) bool, earlier ...[]*StoredTable) (changes []MarkerChange) {
	if t.hasBareRow() {
		return nil
	}
	g := t.grid()
	var sides []storedGrid
	for _, tables := range earlier {
		same := slices.DeleteFunc(slices.Clone(tables), func(was *StoredTable) bool { return was.id != t.id })
		if len(same) != 1 || !same[0].FollowsIDs() || same[0].hasBareRow() {
			return nil
		}
		sides = append(sides, same[0].grid())
	}
	spans := map[[2]string]string{}
	for i, row := range g.rows {
		for _, cell := range g.cells[row] {
			doubts := func(side storedGrid) bool {
				was, ok := cellNamed(side.cells[row], cell.id)
				if !ok && span(cell.Node, "rowspan") > 1 { // it has been split off, with a number that a co-editor had given to the whole
					was, ok = cellNamed(side.tall[row], cell.id)
				}
				return ok && isInDoubt(was, span(cell.Node, "rowspan"))
			}
			if !slices.ContainsFunc(sides, doubts) {
				continue
			}
			switch n := g.reach(i, cell.id, sides); n {
			case span(cell.Node, "rowspan"):
			case 1:
				spans[[2]string{row, cell.id}] = ""
			default:
				spans[[2]string{row, cell.id}] = strconv.Itoa(n)
			}
		}
	}
	for _, b := range t.blocks {
		if n, ok := spans[[2]string{b.row, b.column}]; ok {
			changes = append(changes, MarkerChange{b.at, delta.Attributes{{Type: "in." + b.column + ".rowspan", Value: n}}})
		}
	}
	return changes
}
