package convert

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/lab/slow"
)

// These tests revise a grid whose cells mostly read the same, so that only its headings say which is which. It is written
// as a table, or as a section for each row.

type place struct{ row, column string }

type grid struct {
	rows, columns []string
	cells         map[place]string
}

func (g grid) clone() grid {
	return grid{slices.Clone(g.rows), slices.Clone(g.columns), maps.Clone(g.cells)}
}

func (g grid) has(p place) bool {
	return slices.Contains(g.rows, p.row) && slices.Contains(g.columns, p.column)
}

func paragraph(text string, marks ...blocks.Mark) *blocks.Node {
	if text == "" {
		return blocks.New("paragraph")
	}
	return blocks.New("paragraph", blocks.Text(text, marks...))
}

// tree returns the grid as a document, with a comment in one cell.
func (g grid) tree(asTable bool, commented place) *blocks.Node {
	content := func(p place) *blocks.Node {
		if p == commented {
			return paragraph(g.cells[p], blocks.Mark{Type: "comment", Attrs: blocks.Attrs{"id": "c1"}})
		}
		return paragraph(g.cells[p])
	}
	head := blocks.New("tableRow", blocks.New("tableHeader", paragraph("Name")))
	for _, column := range g.columns {
		head.Content = append(head.Content, blocks.New("tableHeader", paragraph(column)))
	}
	table, sections := blocks.New("table", head), []*blocks.Node{}
	for _, name := range g.rows {
		row := blocks.New("tableRow", blocks.New("tableCell", paragraph(name)))
		sections = append(sections, blocks.New("heading", blocks.Text(name)).Set("level", 2))
		for _, column := range g.columns {
			row.Content = append(row.Content, blocks.New("tableCell", content(place{name, column})))
			sections = append(sections, content(place{name, column}))
		}
		table.Content = append(table.Content, row)
	}
	if asTable {
		sections = []*blocks.Node{table}
	}
	return blocks.New("doc", slices.Concat([]*blocks.Node{paragraph("Before it.")}, sections, []*blocks.Node{paragraph("After it.")})...)
}

// linesOf returns the text of each block, with a star for a comment, and a bar before each row.
func linesOf(tree *blocks.Node) (lines []string) {
	for n := range tree.All() {
		switch n.Type {
		case "tableRow":
			lines = append(lines, "|")
		case "paragraph", "heading":
			lines = append(lines, n.PlainText())
		case "text":
			lines[len(lines)-1] += strings.Repeat("*", len(n.Marks))
		}
	}
	return lines
}

type gridMaker struct {
	*rand.Rand
	values, rows, columns []string // the last two are the names that are not taken yet
}

func (m *gridMaker) add(g *grid, names, unused *[]string) {
	*names = slices.Insert(*names, m.IntN(len(*names)+1), (*unused)[0])
	*unused = (*unused)[1:]
	for _, row := range g.rows {
		for _, column := range g.columns {
			if _, filled := g.cells[place{row, column}]; !filled {
				g.cells[place{row, column}] = m.values[m.IntN(len(m.values))]
			}
		}
	}
}

// reshape adds, deletes or moves a row or a column, and says which.
func (m *gridMaker) reshape(g *grid, asTable bool, verbs ...string) string {
	verb, noun, names, unused := verbs[m.IntN(len(verbs))], "row", &g.rows, &m.rows
	if asTable && m.IntN(2) == 0 {
		noun, names, unused = "column", &g.columns, &m.columns
	}
	switch {
	case verb == "add" || len(*names) == 1:
		m.add(g, names, unused)
		return "add " + noun
	case verb == "delete":
		i := m.IntN(len(*names))
		*names = slices.Delete(*names, i, i+1)
	default:
		m.Shuffle(len(*names), func(i, j int) { (*names)[i], (*names)[j] = (*names)[j], (*names)[i] })
	}
	return verb + " " + noun
}

func (m *gridMaker) place(g grid) place {
	return place{g.rows[m.IntN(len(g.rows))], g.columns[m.IntN(len(g.columns))]}
}

func randomGrid(seed uint64, asTable bool) (*gridMaker, grid) {
	m := &gridMaker{
		Rand:    rand.New(rand.NewPCG(seed, 4)),
		rows:    strings.Fields("Anna Boris Carl Dora Emil Fritz Gus Hilde"),
		columns: strings.Fields("Mon Tue Wed Thu Fri Sat"),
	}
	m.values = [][]string{{"To be written."}, {"yes", "no"}, {"", "", "yes"}, {"10", "20", "30", ""}, strings.Fields("red green blue pink grey teal")}[m.IntN(5)]
	rows, columns := 2+m.IntN(3), 1+m.IntN(3)
	if !asTable {
		m.values, columns = m.values[:min(len(m.values), 2)], 1
		if m.values[0] == "" { // Markdown has no empty paragraphs
			m.values = []string{"Not yet."}
		}
	}
	g := grid{cells: map[place]string{}}
	for range rows {
		m.add(&g, &g.rows, &m.rows)
	}
	for range columns {
		m.add(&g, &g.columns, &m.columns)
	}
	return m, g
}

func TestAChangeInACellStaysInItsRowAndColumn(t *testing.T) { checkGrids(t, true, documents()/4) }

func TestAChangeInASectionStaysUnderItsHeading(t *testing.T) { checkGrids(t, false, documents()/4) }

func TestThousandsOfImportsKeepChangesInTheirRows(t *testing.T) {
	slow.Test(t)
	for name, asTable := range map[string]bool{"tables": true, "sections": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkGrids(t, asTable, *importRounds)
		})
	}
}

func checkGrids(t *testing.T, asTable bool, rounds int) {
	outcomes := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+uint64(rounds); seed++ {
		for _, check := range []func(uint64, bool) (string, error){checkOffline, checkMerged, checkComment} {
			outcome, err := check(seed, asTable)
			if outcomes[outcome]++; err != nil && outcomes[outcome] <= 3 {
				t.Errorf("seed %d, %s: %v", seed, outcome, err)
			}
		}
	}
	t.Log(outcomes)
}

// edit returns the patch that imports a tree in a format, or that EditTree makes of it if the format is nil.
func edit(f *Format, base delta.Delta, tree *blocks.Node) (delta.Delta, *document.Document) {
	if f == nil {
		return must(blocks.Diff(base, tree)), new(document.Document)
	}
	file := must(f.Parse(f.Render(&document.Document{Text: must(blocks.Write(tree))})))
	if f == Delta { // whose author keeps the ids
		file.Text = delta.Compose(base, must(blocks.Diff(base, tree)))
	}
	return must(f.Patch(base, nil, file)), file
}

func someFormat(m *gridMaker) *Format {
	return []*Format{nil, Delta, ProseMirror, HTML, Markdown, Word}[m.IntN(6)]
}

// typing returns the patch that rewrites one cell, as a writer would.
func typing(base delta.Delta, g grid, asTable bool, p place, words string) delta.Delta {
	const sign = "§"
	marked := g.clone()
	marked.cells[p] = sign
	before, _, _ := strings.Cut(must(blocks.Write(marked.tree(asTable, place{}))).Text(), sign)
	return new(delta.Builder).Retain(len(before), nil).Insert(words, nil).Delete(len(g.cells[p])).Delta()
}

func mismatch(base delta.Delta, did []string, got delta.Delta, want *blocks.Node) error {
	if got, want := linesOf(blocks.Read(got)), linesOf(want); !slices.Equal(got, want) {
		return fmt.Errorf("%q\nbase %q\ngot  %q\nwant %q", did, linesOf(blocks.Read(base)), got, want)
	}
	return nil
}

// revise reshapes a grid once or twice. It does not both add and delete a row, or a column: that may be a new name for it.
func (m *gridMaker) revise(g grid, asTable bool, verbs ...string) (_ grid, did []string) {
	g = g.clone()
	for range 1 + m.IntN(2) {
		next := g.clone()
		did = append(did, m.reshape(&next, asTable, verbs...))
		for _, noun := range []string{"row", "column"} {
			if slices.Contains(did, "add "+noun) && slices.Contains(did, "delete "+noun) {
				return g, did[:1]
			}
		}
		g = next
	}
	return g, did
}

// checkOffline has somebody type in a cell while an import adds and deletes others.
func checkOffline(seed uint64, asTable bool) (outcome string, _ error) {
	m, g := randomGrid(seed, asTable)
	base := must(blocks.Write(g.tree(asTable, place{})))
	mine, did := m.revise(g, asTable, "add", "delete")
	p := m.place(g)
	for !mine.has(p) {
		p = m.place(g)
	}
	patch, _ := edit(someFormat(m), base, mine.tree(asTable, place{}))
	theirs := typing(base, g, asTable, p, "Settled")
	mine.cells[p] = "Settled"
	if err := mismatch(base, did, delta.Compose(delta.Compose(base, theirs), delta.Transform(theirs, patch, true)), mine.tree(asTable, place{})); err != nil {
		return "offline edit misplaced", err
	}
	return "offline edit in place", nil
}

// checkMerged has one side change a cell, and the other reshape the grid.
func checkMerged(seed uint64, asTable bool) (outcome string, _ error) {
	m, g := randomGrid(seed, asTable)
	base := must(blocks.Write(g.tree(asTable, place{})))
	reshaped, did := m.revise(g, asTable, "add", "delete", "move")
	p := m.place(g)
	patch, _ := edit(someFormat(m), base, reshaped.tree(asTable, place{}))
	mine, current := delta.Compose(base, patch), delta.Compose(base, typing(base, g, asTable, p, "Settled"))
	if m.IntN(2) == 0 {
		mine, current = current, mine
	}
	patch, err := Merge(base, mine, current)
	moves := slices.Contains(did, "move row") || slices.Contains(did, "move column")
	// Changes that touch are refused, and a section's text touches the next one, or could be its neighbour's.
	neighbours := func(g grid) []string {
		i := slices.Index(g.rows, p.row)
		return g.rows[max(i-1, 0):min(i+2, len(g.rows))]
	}
	switch {
	case err != nil && (moves || !reshaped.has(p) || !asTable && !slices.Equal(neighbours(g), neighbours(reshaped))):
		return "merge refused", nil
	case err != nil:
		return "merge refused needlessly", fmt.Errorf("%q: %w", did, err)
	case !reshaped.has(p):
		return "merge wrong", fmt.Errorf("%q: %v is deleted, yet its change is merged", did, p)
	}
	reshaped.cells[p] = "Settled"
	merged := delta.Compose(current, patch)
	if err := mismatch(base, did, merged, reshaped.tree(asTable, place{})); err != nil {
		return "merge wrong", err
	}
	if again, _ := Merge(base, mine, merged); len(again) > 0 {
		return "merge wrong", fmt.Errorf("%q: repeating it makes %v", did, again)
	}
	return "merge right", nil
}

// checkComment imports a file that does not show a comment.
func checkComment(seed uint64, asTable bool) (outcome string, _ error) {
	m, g := randomGrid(seed, asTable)
	mine, did := m.revise(g, asTable, "add", "delete", "move")
	p := m.place(g)
	base := must(blocks.Write(g.tree(asTable, p)))
	patch, file := edit(Markdown, base, mine.tree(asTable, place{}))
	if err := mismatch(base, did, delta.Compose(base, patch), mine.tree(asTable, p)); err != nil {
		return "comment misplaced", err
	} else if len(file.Lost) > 0 && mine.has(p) {
		return "comment listed needlessly", fmt.Errorf("%q: %q", did, file.Lost.Lines())
	}
	return "comment in place", nil
}

// Whatever is merged has each cell under its own heading.
func TestTwoReshapingsOfATableAreMergedByRowAndColumnOrRefused(t *testing.T) {
	merges := 0
	for seed := *firstSeed; seed < *firstSeed+uint64(documents()); seed++ {
		m, g := randomGrid(seed, true)
		base := must(blocks.Write(g.tree(true, place{})))
		sides, texts, did := [2]grid{g.clone(), g.clone()}, [2]delta.Delta{}, []string{}
		for i := range sides {
			did = append(did, m.reshape(&sides[i], true, "add", "delete", "move"))
			patch, _ := edit(nil, base, sides[i].tree(true, place{}))
			texts[i] = delta.Compose(base, patch)
		}
		patch, err := Merge(base, texts[0], texts[1])
		if err != nil {
			continue
		}
		merges++
		table := blocks.Read(delta.Compose(texts[1], patch)).Content[1]
		got := grid{cells: map[place]string{}}
		for _, cell := range table.Content[0].Content[1:] {
			got.columns = append(got.columns, cell.PlainText())
		}
		want := got.clone()
		for _, row := range table.Content[1:] {
			want.rows = append(want.rows, row.Content[0].PlainText())
		}
		maps.Copy(want.cells, sides[0].cells)
		maps.Copy(want.cells, sides[1].cells)
		if err := mismatch(base, did, delta.Compose(texts[1], patch), want.tree(true, place{})); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		for _, names := range []func(grid) []string{func(g grid) []string { return g.rows }, func(g grid) []string { return g.columns }} {
			kept := slices.DeleteFunc(slices.Concat(names(sides[0]), names(sides[1])), func(name string) bool {
				return slices.Contains(names(g), name) && !(slices.Contains(names(sides[0]), name) && slices.Contains(names(sides[1]), name))
			})
			if slices.Sort(kept); !slices.Equal(slices.Compact(kept), slices.Sorted(slices.Values(names(want)))) {
				t.Errorf("seed %d, %q: %q and %q of %q give %q", seed, did, names(sides[0]), names(sides[1]), names(g), names(want))
			}
		}
	}
	if merges < documents()/4 {
		t.Errorf("only %d were merged", merges)
	}
}

func TestMergingBlocksThatReadTheSame(t *testing.T) {
	const conflict = ""
	// A table's rows are divided by slashes, and other blocks by commas.
	text := func(s string) delta.Delta {
		if strings.Contains(s, "|") {
			return parse(t, HTML, "<table><tr><td>"+strings.NewReplacer("/", "<tr><td>", "|", "<td>", "2>", "<td colspan=2>", "2v", "<tr><td rowspan=2>").Replace(s))
		}
		return parse(t, Markdown, strings.ReplaceAll(s, ",", "\n\n"))
	}
	for _, c := range []struct{ base, mine, current, want string }{
		{"1|Ann|due/2|Ben|due", "1|Abe|due/2|Ann|due/3|Ben|due", "1|Ann|paid/2|Ben|due", "1|Abe|due/2|Ann|paid/3|Ben|due"},
		{"Mon|Ann|due/Tue|Ben|due", "Mon|Ben|due/Tue|Ann|due", "Mon|Ann|paid/Tue|Ben|due", conflict},
		{"Ann|due/Ben|due", "Anne|due/Ben|due", "Ann|paid/Ben|due", "Anne|paid/Ben|due"},
		{"Ann|due/Ben|due", "Abe|due/Anne|due/Ben|due", "Ann|paid/Ben|due", conflict},
		{"Ann|due/Ben|due", "Ben|due/Cy|due", "Ann|due/Ben|paid", "Ben|paid/Cy|due"},
		{"|/|", "|/|/|", "|/|x", conflict},
		{"A2>Week/B|Mon|Tue/C|no|no", "A2>Week|Note/B|Mon|Tue|/C|no|no|no", "A2>Week/B|Mon|Tue/C|no|yes", "A2>Week|Note/B|Mon|Tue|/C|no|yes|no"},
		{"A|Mon2vB|no/no", "A|Sun|Mon2vB|no|no/no|no", "A|Mon2vB|no/yes", "A|Sun|Mon2vB|no|no/no|yes"},
		{"# Ann,To do.,# Ben,To do.", "# Ben,To do.,# Cy,To do.", "# Ann,To do.,# Ben,All do.", "# Ben,All do.,# Cy,To do."},
		{"# A,To do.,# B,To do.,# C,To do.,# D,To do.", "# A,To do.,# B,To do.,# D,To do.,# C,To do.", "# A,All do.,# B,To do.,# C,To do.,# D,To do.", "# A,All do.,# B,To do.,# D,To do.,# C,To do."},
		{"Ann,To do.,Ben,To do.,End.", "Ben,To do.,Ann,To do.,End.", "Ann,All do.,Ben,To do.,End.", conflict},
		{"Ann,To do.,Ben,To do.,End.", "Ben,To do.,Ann,To do.,End.", "Ann,To do.,Ben,All do.,End.", conflict},
		{"To do.,By Ann,To do.,By Ben,To do.,By Cy", "To do.,By Ben,To do.,By Ann,To do.,By Cy", "To do.,By Ann,All do.,By Ben,To do.,By Cy", conflict},
	} {
		base := text(c.base)
		mine, file := edit(HTML, base, blocks.Read(text(c.mine)))
		theirs, _ := edit(nil, base, blocks.Read(text(c.current)))
		current := delta.Compose(base, theirs)
		patch, err := MergeFile(base, delta.Compose(base, mine), current, file)
		if got := delta.Compose(current, patch); (err != nil) != (c.want == conflict) || err == nil && treeOf(got) != treeOf(text(c.want)) {
			t.Errorf("%+v: got %q, %v", c, linesOf(blocks.Read(got)), err)
		}
	}
}
