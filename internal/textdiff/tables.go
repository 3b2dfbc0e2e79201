package textdiff

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"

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

func tableOf(all []Block, outer int) *table {
	t := &table{part: partOf(all, all[0].container(outer, tableLevel))}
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

func labelsOf(all []Block) (labels []string) {
	for _, b := range all {
		labels = append(labels, b.labels...)
	}
	return labels
}

// rowsOf names each row of a table by its first cell. In a manuscript, a row's id is its label.
func (d *differ) rowsOf(t *table, heading string) (units []unit) {
	whole, counts := strconv.FormatUint(xxhash.Sum64String(wordsOf(t.body)), 16), t.counts()
	for i, r := range t.rows {
		it := Item{Kind: "row", Labels: labelsOf(r.body), Text: wordsOf(r.body), table: t, whole: whole + "/" + strconv.Itoa(i)}
		if d.byIDs {
			it.Labels = []string{t.id + "/" + r.id}
		}
		if it.Gist = it.Text; len(r.cells) > 0 {
			first := r.cells[0].text
			it.Names, it.Gist = []string{first, within(heading, first)}, withoutNumbers(first)+strings.TrimPrefix(it.Text, first)
			it.counts = counts && numbering.MatchString(first)
		}
		units = append(units, unit{it, r.all, r, heading})
	}
	return units
}

var digits = regexp.MustCompile(`\d+`)

// counts reports whether a table's first column numbers its rows, so that adding one may change the others' numbers.
// They go up by one, and start at 1 or stand alone, as dates do not.
func (t *table) counts() bool {
	last := -1
	for _, r := range t.rows {
		if len(r.cells) == 0 {
			continue
		}
		first := r.cells[0].text
		n, err := strconv.Atoi(digits.FindString(first))
		if err == nil && (last >= 0 && n != last+1 || last < 0 && n > 1 && strings.ContainsFunc(first, unicode.IsLetter)) {
			return false
		} else if err == nil {
			last = n
		}
	}
	return true
}

// columnsOf names each column of a table by its cells in some rows, which the other table has too. It also returns the
// words of those below the first, by column and row.
func (d *differ) columnsOf(t *table, rows []row) ([]Item, []map[int]string) {
	items, below := make([]Item, t.columns), make([]map[int]string, t.columns)
	for i := range below {
		below[i] = map[int]string{}
	}
	texts := make([]strings.Builder, t.columns)
	for n, r := range rows {
		for _, c := range r.cells {
			it := &items[c.column]
			if n == 0 {
				it.Names = []string{c.text}
			} else if c.text != "" {
				below[c.column][n] = c.text
			}
			if !d.byIDs {
				it.Labels = append(it.Labels, labelsOf(c.body)...)
			} else if !slices.Contains(it.Labels, c.id) {
				it.Labels = append(it.Labels, c.id)
			}
			texts[c.column].WriteString(c.text + marker)
		}
	}
	for i := range items {
		text := strings.TrimRight(texts[i].String(), marker)
		items[i].Text, items[i].Gist = text, text
	}
	return items, below
}

// nameRenamed names each column by the cells below its first, if none of the other table starts as it does.
func nameRenamed(columns, others []Item) {
	firsts := holders(others, indexes(Span{0, len(others)}), func(it Item) []string { return it.Names[:min(len(it.Names), 1)] })
	for i, it := range columns {
		if len(it.Names) == 0 {
			continue
		} else if _, kept := firsts[it.Names[0]]; !kept {
			columns[i].Names = append(it.Names, strings.TrimPrefix(it.Text, it.Names[0]))
		}
	}
}

// nameAlike gives two renamed columns a name in common if most of their cells are the same, and that is so of no other.
func nameAlike(columns [2][]Item, below [2][]map[int]string) {
	var alike [][2]int
	uses := [2]map[int]int{{}, {}}
	for i, x := range below[0] {
		for j, y := range below[1] {
			if len(columns[0][i].Names) < 2 || len(columns[1][j].Names) < 2 {
				continue
			}
			same := 0
			for row, words := range x {
				if y[row] == words {
					same++
				}
			}
			if 2*same > max(len(x), len(y)) {
				alike = append(alike, [2]int{i, j})
				uses[0][i]++
				uses[1][j]++
			}
		}
	}
	for n, both := range alike {
		for side, i := range both {
			if uses[0][both[0]] == 1 && uses[1][both[1]] == 1 {
				columns[side][i].Names = append(columns[side][i].Names, strconv.Itoa(n))
			}
		}
	}
}

// A columnMatch says what has become of a column.
type columnMatch struct {
	to              int
	moved, doubtful bool
}

// pairColumns pairs the columns of each two tables that share some rows.
func (d *differ) pairColumns(a, b []unit, matches []Match) map[[2]*table]map[int]columnMatch {
	shared := map[[2]*table][2][]row{}
	for _, m := range matches {
		if x, y := a[m.A.Start], b[m.B.Start]; x.table != nil {
			tables := [2]*table{x.table, y.table}
			shared[tables] = [2][]row{append(shared[tables][0], x.row), append(shared[tables][1], y.row)}
		}
	}
	all := map[[2]*table]map[int]columnMatch{}
	for tables, rows := range shared {
		all[tables] = map[int]columnMatch{}
		was, wasBelow := d.columnsOf(tables[0], rows[0])
		is, isBelow := d.columnsOf(tables[1], rows[1])
		nameRenamed(was, is)
		nameRenamed(is, was)
		nameAlike([2][]Item{was, is}, [2][]map[int]string{wasBelow, isBelow})
		columns, doubtful := Pair(was, is)
		reordered := slices.ContainsFunc(columns, func(m Match) bool { return m.Moved })
		for _, m := range columns {
			// A column may have gone, and another have come with the same figures.
			guessed := reordered && len(is[m.B.Start].Names) > 1 && len(is[m.B.Start].Labels) == 0
			all[tables][m.A.Start] = columnMatch{m.B.Start, m.Moved, doubtful[m.A.Start] || guessed}
		}
	}
	return all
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

// rows compares each cell of a row only with the one in the same column. Any other is deleted or inserted whole.
func (d *differ) rows(x, y row, columns map[int]columnMatch, outer int, moved bool) {
	if !moved && regrouped(x, y) {
		d.keep(x.all, y.all)
		return
	}
	for _, c := range x.cells {
		column, kept := columns[c.column]
		j, found := slices.BinarySearchFunc(y.cells, column.to, func(c cell, column int) int { return c.column - column })
		if !kept || !found {
			continue
		}
		if column.doubtful {
			d.doubt(c.all)
		}
		d.blocks(c.body, y.cells[j].body, outer+1, moved || column.moved)
		d.keepOrMove(c.end, y.cells[j].end, moved || column.moved)
	}
	d.keepOrMove(x.end, y.end, moved)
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
