package blocks

import "slices"

// wrappers gives the type that wraps a child which its container cannot hold directly.
var wrappers = map[string]string{
	"bulletList": "listItem", "orderedList": "listItem", "taskList": "taskItem", "table": "tableRow", "tableRow": "tableCell",
}

// repair completes the lists and tables in a container. It may add so many cells. An item, row or cell of a type that
// is not well known is a schema's own, and is wrapped only if strict is set.
func repair(n *Node, strict bool, cellsLeft *int) {
	if !n.IsContainer() {
		return
	}
	wrapper := wrappers[n.Type]
	for i, child := range n.Content {
		fits := child.Type == wrapper || n.Type == "tableRow" && isCell(child) || kinds[child.Type] == unknown && !strict
		if wrapper != "" && !fits {
			n.Content[i] = New(wrapper, child)
		}
		repair(n.Content[i], strict, cellsLeft)
	}
	if isCell(n) {
		deferMerge(n)
	}
	if n.Type == "table" && !slices.ContainsFunc(n.Content, hasOwnCells) {
		makeRectangular(n, cellsLeft)
	}
}

// hasOwnCells reports whether a table's row, or one of its cells, is of a type that is not well known.
func hasOwnCells(row *Node) bool {
	return row.Type != "tableRow" || slices.ContainsFunc(row.Content, func(n *Node) bool { return !isCell(n) })
}

// Conform wraps a schema's own items, rows and cells in well-known ones, for a format that has no others.
func Conform(doc *Node) {
	cellsLeft := maxFilled
	repair(doc, true, &cellsLeft)
}

// A few characters could otherwise describe a table with billions of cells.
const (
	maxSpan      = 1000
	maxFillRatio = 64      // the cells that a table may gain, or its cells may reach down into, for each that it has
	maxFilled    = 1 << 18 // the cells that all of a document's tables may gain
)

func span(cell *Node, name string) int { return min(max(cell.Attrs.Int(name, 1), 1), maxSpan) }

func setSpan(cell *Node, name string, n int) {
	if n > 1 {
		cell.Set(name, float64(n))
	} else if delete(cell.Attrs, name); len(cell.Attrs) == 0 {
		cell.Attrs = nil
	}
}

// deferMerge gives a cell its earlier spans while its merge is only suggested, since the struck cells still take their places.
func deferMerge(cell *Node) {
	for _, name := range []string{"colspan", "rowspan"} {
		if span(cell, name) == 1 {
			continue
		}
		mark := "in." + cell.id + "." + name
		for n := range cell.All() {
			note, _ := n.Attrs["restyle"].(map[string]any)
			was, _ := note["was"].(map[string]any)
			if now, _ := note["now"].(map[string]any); Attrs(now).Int(mark, 0) == span(cell, name) {
				setSpan(cell, name, min(span(cell, name), Attrs(was).Int(mark, 1)))
			}
		}
	}
}

// A Cell is a table's cell with its place in the grid.
type Cell struct {
	*Node
	Column, Columns, Rows int
}

// Grid places the cells of each row of a table, and returns its width too. It cuts spans short where they would overlap
// or reach beyond the last row, which they do not in a table from Read.
func Grid(table *Node) (rows [][]Cell, width int) {
	var reachingDown []Cell // sorted by column; Rows counts down
	reachLeft := 0
	for _, row := range table.Content {
		reachLeft += maxFillRatio * len(row.Content)
	}
	for i, row := range table.Content {
		var placed []Cell
		column, above := 0, reachingDown
		for _, n := range row.Content {
			for len(above) > 0 && above[0].Column <= column {
				column = above[0].Column + above[0].Columns
				above = above[1:]
			}
			cell := Cell{n, column, span(n, "colspan"), min(span(n, "rowspan"), len(table.Content)-i, 1+reachLeft)}
			reachLeft -= cell.Rows - 1
			if len(above) > 0 {
				cell.Columns = min(cell.Columns, above[0].Column-column)
			}
			placed = append(placed, cell)
			column += cell.Columns
		}
		rows = append(rows, placed)
		width = max(width, column)

		reachingDown = append(reachingDown, placed...)
		for j := range reachingDown {
			reachingDown[j].Rows--
		}
		reachingDown = slices.DeleteFunc(reachingDown, func(c Cell) bool { return c.Rows == 0 })
		slices.SortFunc(reachingDown, func(a, b Cell) int { return a.Column - b.Column })
	}
	return rows, width
}

// makeRectangular makes a table rectangular.
func makeRectangular(table *Node, cellsLeft *int) {
	rows, width := Grid(table)
	covered := make([]int, len(rows))
	cells := 0
	missing := width * len(rows)
	spans := false
	for i, row := range rows {
		for _, cell := range row {
			setSpan(cell.Node, "colspan", cell.Columns)
			setSpan(cell.Node, "rowspan", cell.Rows)
			for j := range cell.Rows {
				covered[i+j] += cell.Columns
			}
			cells++
			missing -= cell.Columns * cell.Rows
			spans = spans || cell.Columns > 1 || cell.Rows > 1
		}
	}
	if missing == 0 || missing > min(maxFillRatio*cells, *cellsLeft) {
		return
	}
	*cellsLeft -= missing
	var pattern []*Node
	if !spans {
		pattern = table.Content[slices.Index(covered, width)].Content
	}
	columnOf := map[string]int{}
	for column, cell := range slices.Backward(pattern) {
		if cell.id != "" {
			columnOf[cell.id] = column
		}
	}
	for i, row := range table.Content {
		row.Content = padRow(row.Content, width-covered[i], columnOf)
	}
}

// padRow adds empty cells to a row, so that the others stand in their columns if those are known.
func padRow(row []*Node, short int, columnOf map[string]int) (filled []*Node) {
	for _, cell := range row {
		for ; short > 0 && columnOf[cell.id] > len(filled); short-- {
			filled = append(filled, New("tableCell", New("paragraph")))
		}
		filled = append(filled, cell)
	}
	for range short {
		filled = append(filled, New("tableCell", New("paragraph")))
	}
	return filled
}
