package textdiff

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/delta"
)

// The levels of a table's containers.
const (
	tableLevel = iota
	rowLevel
	cellLevel
)

// maxNesting is how many tables within each other are compared as tables. No tree has more.
const maxNesting = 21

// pathOf returns the containers that a marker is in, such as "table:k3x9a/tableRow:p0d2m".
func pathOf(marks delta.Attributes) string { return strings.Trim(marks.Get("in", ""), `"`) }

// container returns the path of the table, row or cell that a block is in, or "". It passes over so many outer tables.
func (b Block) container(outer, level int) string {
	if b.Text[0].Insert != marker || outer >= maxNesting {
		return ""
	}
	path, end, inTable := pathOf(b.Text[0].Attributes), -1, false
	for step := range strings.SplitSeq(path, "/") {
		end += 1 + len(step)
		if inTable {
			level--
		} else if strings.HasPrefix(step, "table:") {
			inTable = outer == 0
			outer--
		}
		if inTable && level == 0 {
			return path[:end]
		}
	}
	return ""
}

func (b Block) isEnd() bool { return b.Text[0].Attributes.Get("end", "") != "" }

// A part is a row or a cell. Blocks that stand where one should be, as concurrent edits can leave them, count as one.
type part struct {
	id   string
	all  []Block // which is the body and the end
	body []Block
	end  []Block // its end marker, if it has one
}

func partOf(all []Block, path string) part {
	n := len(all)
	if last := all[n-1]; last.isEnd() && pathOf(last.Text[0].Attributes) == path {
		n--
	}
	return part{path[strings.LastIndexByte(path, ':')+1:], all, all[:n], all[n:]}
}

// divide splits blocks into their rows or cells.
func divide(all []Block, outer, level int) (parts []part) {
	for len(all) > 0 {
		path, n := all[0].container(outer, level), 1
		for n < len(all) && all[n].container(outer, level) == path {
			n++
		}
		parts = append(parts, partOf(all[:n], path))
		all = all[n:]
	}
	return parts
}

type table struct {
	part
	rows    []row
	columns int
}

type row struct {
	part
	cells []cell
}

type cell struct {
	part
	text   string
	column int // counting only those in which some cell starts
}

func tableOf(all []Block, outer int) table {
	t := table{part: partOf(all, all[0].container(outer, tableLevel))}
	for _, p := range divide(t.body, outer, rowLevel) {
		r := row{part: p}
		for _, c := range divide(p.body, outer, cellLevel) {
			r.cells = append(r.cells, cell{part: c, text: wordsOf(c.body)})
		}
		t.rows = append(t.rows, r)
	}
	t.placeCells()
	return t
}

func (c cell) span(name string) int {
	n, _ := strconv.Atoi(c.all[0].Text[0].Attributes.Get("in."+c.id+"."+name, ""))
	return min(max(n, 1), 1000)
}

// placeCells finds each cell's column, as docs/blocks.md says that a table is read.
func (t *table) placeCells() {
	var pattern []cell // the first of the longest rows
	spans := false
	for _, r := range t.rows {
		if len(r.cells) > len(pattern) {
			pattern = r.cells
		}
		spans = spans || slices.ContainsFunc(r.cells, func(c cell) bool { return c.span("colspan") > 1 || c.span("rowspan") > 1 })
	}
	columnOf := map[string]int{}
	for column, c := range slices.Backward(pattern) {
		columnOf[c.id] = column
	}
	type extent struct{ endRow, columns int }
	above := map[int]extent{} // the last cell that starts in each column
	for i, r := range t.rows {
		column := 0
		for j := range r.cells {
			c := &r.cells[j]
			for above[column].endRow > i {
				column += above[column].columns
			}
			if !spans {
				column = max(column, min(columnOf[c.id], len(pattern)-len(r.cells)+j))
			}
			c.column = column
			above[column] = extent{i + c.span("rowspan"), c.span("colspan")}
			column += c.span("colspan")
		}
	}
	starts := slices.Sorted(maps.Keys(above))
	for _, r := range t.rows {
		for j := range r.cells {
			r.cells[j].column, _ = slices.BinarySearch(starts, r.cells[j].column)
		}
	}
	t.columns = len(starts)
}

// rowItems names each row by its cells.
func (t table) rowItems() []item {
	items := make([]item, len(t.rows))
	for i, r := range t.rows {
		items[i] = item{id: r.id, text: wordsOf(r.body)}
		for _, c := range r.cells {
			if c.text != "" {
				items[i].names = append(items[i].names, name{c.text, c.column})
			}
		}
	}
	return items
}

// columnItems names each column by its cells in some rows, which the other table has too. So its heading comes first.
func (t table) columnItems(rows []int) []item {
	items := make([]item, t.columns)
	texts := make([]strings.Builder, t.columns)
	for n, i := range rows {
		for _, c := range t.rows[i].cells {
			if items[c.column].id = c.id; c.text != "" {
				text := strconv.Itoa(n) + ":" + c.text
				items[c.column].names = append(items[c.column].names, name{text, n})
				texts[c.column].WriteString(text + marker)
			}
		}
	}
	for column := range items {
		items[column].text = texts[column].String()
	}
	return items
}

// joined returns the tables among some units as one.
func joined(units []unit, outer int) (all table) {
	for _, u := range units {
		if u.isTable {
			t := tableOf(u.blocks, outer)
			all = table{t.part, append(all.rows, t.rows...), max(all.columns, t.columns)}
		}
	}
	return all
}

// pieces returns the bounds of the units that one table has been split into, or joined from. Those are units[at], which is
// paired with the whole, and as many of the unpaired tables beside it as the whole has more rows for. It looks no further
// back than first.
func pieces(units []unit, first, at int, whole unit, outer int) (from, to int) {
	rowsIn := func(u unit) int {
		return len(divide(partOf(u.blocks, u.blocks[0].container(outer, tableLevel)).body, outer, rowLevel))
	}
	missing := rowsIn(whole) - rowsIn(units[at])
	reach := func(step int) int {
		last := at
		for i := at + step; missing > 0 && i >= first && i < len(units) && !units[i].paired; i += step {
			if units[i].isTable {
				last, missing = i, missing-max(rowsIn(units[i])-1, 1) // a piece may repeat the headings
			}
		}
		return last
	}
	to = reach(+1) + 1
	return reach(-1), to
}

// regrouped reports whether some of a row's cells have been merged or split, so that their columns do not say which is which.
func regrouped(x, y row) bool {
	shape := func(r row) (wide, filled int) {
		for _, c := range r.cells {
			wide += c.span("colspan") - 1
			if c.text != "" {
				filled++
			}
		}
		return wide, filled
	}
	wideX, filledX := shape(x)
	wideY, filledY := shape(y)
	return len(x.cells) != len(y.cells) &&
		(wideX != wideY || filledX != filledY && slices.Equal(strings.Fields(wordsOf(x.body)), strings.Fields(wordsOf(y.body))))
}

// tables compares two tables. It pairs their rows and their columns, and compares each cell only with the one in the same
// row and column. Any other row or cell is deleted or inserted whole, and so is all of a table that has moved.
// Either may be in several pieces.
func (d *differ) tables(was, is []unit, outer int, moved bool) {
	if !moved && len(was) == 1 && len(is) == 1 && d.keepIfEqual(was[0].blocks, is[0].blocks) {
		return
	}
	a, b := joined(was, outer), joined(is, outer)
	rows := matchItems(a.rowItems(), b.rowItems())
	var rowsA, rowsB []int
	for _, m := range rows {
		rowsA, rowsB = append(rowsA, m.a), append(rowsB, m.b)
	}
	columns := map[int]match{}
	for _, m := range matchItems(a.columnItems(rowsA), b.columnItems(rowsB)) {
		columns[m.a] = m
	}
	for _, m := range rows {
		x, y := a.rows[m.a], b.rows[m.b]
		if m.doubtful {
			d.doubt(x.all, spanOf(was))
		}
		if !moved && !m.moved && regrouped(x, y) {
			d.keep(x.all, y.all)
			continue
		}
		for _, c := range x.cells {
			column, kept := columns[c.column]
			j, found := slices.BinarySearchFunc(y.cells, column.b, func(c cell, column int) int { return c.column - column })
			if !kept || !found {
				continue
			}
			if column.doubtful {
				d.doubt(c.all, spanOf(was))
			}
			if moved || m.moved || column.moved {
				d.moveCell(c.body, y.cells[j].body)
			} else {
				d.blocks(c.body, y.cells[j].body, outer+1)
				d.keep(c.end, y.cells[j].end)
			}
		}
		if !moved && !m.moved {
			d.keep(x.end, y.end)
		}
	}
	if !moved {
		d.keep(a.end, b.end)
	}
}

// moveCell notes that the blocks of a cell have moved.
func (d *differ) moveCell(was, is []Block) {
	was, is = slices.DeleteFunc(slices.Clone(was), Block.isEnd), slices.DeleteFunc(slices.Clone(is), Block.isEnd)
	items := func(all []Block) (items []item) {
		for _, b := range all {
			items = append(items, item{text: b.words(), names: []name{{text: b.words()}}})
		}
		return items
	}
	for _, m := range matchItems(items(was), items(is)) {
		d.Moves = append(d.Moves, Move{was[m.a], is[m.b]})
	}
}

// An End is the end marker of a row or a cell.
type End struct {
	At    int
	OfRow bool
	Table string // its path
}

// EndsIn returns the ends of a text's rows and cells.
func EndsIn(text delta.Delta) (ends []End) {
	parent := func(path string) string { return path[:max(strings.LastIndexByte(path, '/'), 0)] }
	at := 0
	for _, op := range text {
		if op.Attributes.Get("end", "") != "" && strings.HasPrefix(op.Insert, marker) {
			path := pathOf(op.Attributes)
			switch typ, _, _ := strings.Cut(path[strings.LastIndexByte(path, '/')+1:], ":"); typ {
			case "tableRow":
				ends = append(ends, End{at, true, parent(path)})
			case "tableCell", "tableHeader":
				ends = append(ends, End{at, false, parent(parent(path))})
			}
		}
		at += op.Len()
	}
	return ends
}
