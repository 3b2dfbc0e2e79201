package versions

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// groupWith returns the first change that has removed some words, with its group, as the editor would send them.
func groupWith(changes []Change, kind PartKind, words string) (c Choice) {
	i := slices.IndexFunc(changes, func(c Change) bool {
		return slices.ContainsFunc(c.Parts, func(p Part) bool { return p.Kind == kind && strings.Contains(p.Text, words) })
	})
	c.Changes = []string{}
	for j, other := range changes {
		if i >= 0 && (j == i || other.Group != "" && other.Group == changes[i].Group) {
			c.Changes = append(c.Changes, other.ID)
		}
	}
	return c
}

func TestRestoringAParagraphLeavesACoEditorsWorkBesideIt(t *testing.T) {
	const hers, fox, end = "\nThe old dog slept by the fire all day.", "\nThe red fox ran.", "\nThe end."
	ann := map[string]func(*draft){
		"deletes it":          func(d *draft) { d.drop(hers) },
		"moves it past his":   func(d *draft) { d.move(hers, map[bool]string{true: end, false: fox}[d.at(hers) < d.at(fox)]) },
		"moves it to the end": func(d *draft) { d.move(hers, "$") },
	}
	ben := map[string]func(*draft){
		"changes a word":     func(d *draft) { d.drop("red").add("grey", " fox") },
		"uses one of hers":   func(d *draft) { d.drop("red").add("red all day", " fox") },
		"adds a sentence":    func(d *draft) { d.add(". It hid by the wall", ".\n"+after(d, " fox ran.\n")) },
		"begins differently": func(d *draft) { d.add("The wind blew. ", "The red") },
		"adds a paragraph":   func(d *draft) { d.add("\nA hen saw the fox.", "$") },
	}
	for _, words := range []string{"\nTitle" + hers + fox + end, "\nTitle" + fox + hers + end} {
		for _, isMovedChapter := range []bool{false, true} {
			start := func() *draft {
				if !isMovedChapter {
					return newDraft(t, "\nPreface"+words)
				}
				return newDraft(t, words+"\nPreface").move(words, "$").keep()
			}
			for what, hersIs := range ann {
				for how, his := range ben {
					d, want := start(), start()
					hersIs(d)
					his(d)
					his(want)
					if got, err := d.restore(groupWith(d.changes(), Removed, "dog slept")); err != nil || got != want.Text() {
						t.Errorf("Ann %s, Ben %s, and %q becomes\n%q (%v), by %s", what, how, d.Text(), got, err, describe(d.changes()))
					}
				}
			}
		}
	}
}

// after returns the rest of the text after some words.
func after(d *draft, words string) string {
	_, rest, _ := strings.Cut(d.Text(), words)
	return rest
}

func TestASplitOrAJoinIsOneChange(t *testing.T) {
	const two, one = "\nThe end is near.\nThe end is here.\nYes.", "\nThe end is near.The end is here.Yes."
	for _, texts := range [][2]string{{two, one}, {one, two}, {two, "\nThe end is here!Yes."}, {"\nHe ran. He hid.", "\nHe ran.\nHe hid. Quickly."}} {
		version, present := sketch(texts[0]), sketch(texts[1])
		for _, c := range Compare(version, present, Orders{}) {
			got := delta.Compose(present, must(ChangeBack(version, present, Orders{}, nil, Choice{Changes: []string{c.ID}})).Patch).Text()
			for _, words := range []string{"here", "Yes", "hid"} {
				if strings.Count(got, words) != strings.Count(texts[0], words) {
					t.Errorf("restoring %v in %q gives %q", c.Parts, texts[1], got)
				}
			}
		}
	}
}

// A grid is a table whose rows and columns have ids.
type grid struct {
	rows, columns []string
	cells         map[[2]string]string
	around        string
}

func (g grid) text() delta.Delta {
	var out delta.Builder
	marker := func(path string, isEnd bool) {
		marks := delta.Attributes{{Type: "in", Value: delta.Quote(g.around + "table:t" + path)}}
		if isEnd {
			marks = append(delta.Attributes{{Type: "end", Value: "true"}}, marks...)
		}
		out.Insert("\n", marks)
	}
	out.Insert("\nBefore.", nil)
	for _, row := range g.rows {
		for _, column := range g.columns {
			marker("/tableRow:"+row+"/tableCell:"+column, false)
			out.Insert(g.cells[[2]string{row, column}], nil)
			marker("/tableRow:"+row+"/tableCell:"+column, true)
		}
		marker("/tableRow:"+row, true)
	}
	marker("", true)
	return out.Insert("\nAfter.", nil).Delta()
}

func cellsOf(text delta.Delta) string {
	var lines []string
	for n := range blocks.Read(text).All() {
		if n.Type == "tableRow" {
			var cells []string
			for _, cell := range n.Content {
				cells = append(cells, cell.PlainText())
			}
			lines = append(lines, strings.Join(cells, "|"))
		} else if n.Type == "table" || n.Type == "blockquote" {
			lines = append(lines, n.Type)
		}
	}
	return strings.Join(lines, "\n")
}

// Ann and Ben each change a table, in which many cells read the same. Whichever changes are restored, it must read as if one of
// them had done nothing.
func TestRestoringOneWritersChangeToATableLeavesTheOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		first := grid{rows: []string{"a", "b", "c", "d"}, columns: []string{"w", "x", "y"}, cells: map[[2]string]string{}}
		for _, row := range []string{"a", "b", "c", "d", "newAnn", "newBen"} {
			for _, column := range []string{"w", "x", "y", "newAnn", "newBen"} {
				first.cells[[2]string{row, column}] = []string{"", "Paid", "Paid in full on time", row + column}[random.IntN(4)]
			}
		}
		// Ann has row b and column x to herself.
		edit := func(kind int, who, row, column string) func(grid) grid {
			n := random.IntN(12)
			return func(g grid) grid {
				rows, columns := slices.Clone(g.rows), slices.Clone(g.columns)
				beside := func(list []string, own string) int { return slices.Index(list, own) + n%2 }
				switch kind {
				case 0:
					g.rows = slices.DeleteFunc(rows, func(r string) bool { return r == row })
				case 1:
					g.columns = slices.DeleteFunc(columns, func(c string) bool { return c == column })
				case 2:
					g.rows = slices.Insert(rows, beside(rows, row), "new"+who)
				case 3:
					g.columns = slices.Insert(columns, beside(columns, column), "new"+who)
				case 4:
					g.cells = maps.Clone(g.cells)
					g.cells[[2]string{row, column}] += " " + who
				case 5:
					g.around = "blockquote:q/"
				case 6:
					g.columns = append(slices.DeleteFunc(columns, func(c string) bool { return c == column }), column)
				}
				return g
			}
		}
		kinds := [2]int{random.IntN(7), random.IntN(6)}
		ann := edit(kinds[0], "Ann", "b", "x")
		ben := edit(kinds[1], "Ben", []string{"a", "c", "d"}[random.IntN(3)], []string{"w", "y"}[random.IntN(2)])
		if kinds == [2]int{5, 5} || kinds[0] == 6 && kinds[1]%2 == 1 || kinds == [2]int{6, 4} {
			continue // these are not two changes, or it takes a stored order to say which column has moved
		}
		version, present := first.text(), ben(ann(first)).text()
		if kinds[0] == kinds[1] && (kinds[0] == 2 || kinds[0] == 3) {
			present = ann(ben(first)).text()
		}
		ways := 0
		for _, c := range Compare(version, present, Orders{}) {
			got := delta.Compose(present, must(ChangeBack(version, present, Orders{}, nil, Choice{Changes: []string{c.ID}})).Patch)
			switch {
			case isLike(got, ben(first), ann(first)):
				ways |= 1
			case isLike(got, ann(first), ben(first)):
				ways |= 2
			default:
				t.Fatalf("seed %d, kinds %v: from\n%s\nand\n%s\nrestoring %v gives\n%s", seed, kinds, cellsOf(version), cellsOf(present), c.Parts, cellsOf(got))
			}
		}
		if ways != 3 {
			t.Fatalf("seed %d, kinds %v: one of the two changes cannot be restored", seed, kinds)
		}
	}
}

// isLike reports whether a text reads as a table does, apart from the cells in which a row that has come or gone crosses such a
// column. One that neither reading has is empty. One whose column goes stays with its row, since somebody has typed it there.
func isLike(text delta.Delta, want, undone grid) bool {
	rows, columns := onlyIn(want.rows, undone.rows), onlyIn(want.columns, undone.columns)
	isCrossing := func(block delta.Delta) bool {
		s := seatOf(block)
		return len(s) > cellLevel && rows[s[rowLevel][len("/t/"):]] && columns[s[cellLevel][len(s[rowLevel])+1:]]
	}
	without := func(text delta.Delta) delta.Delta { return joined(slices.DeleteFunc(paragraphsOf(text), isCrossing)) }
	// Nothing says in which order a new row and a deleted one beside it would be.
	swapped := func(ids []string, differ map[string]bool) []string {
		ids = slices.Clone(ids)
		if i := slices.IndexFunc(ids, func(id string) bool { return differ[id] }); i >= 0 && i+1 < len(ids) && differ[ids[i+1]] {
			ids[i], ids[i+1] = ids[i+1], ids[i]
		}
		return ids
	}
	other := want
	other.rows, other.columns = swapped(want.rows, rows), swapped(want.columns, columns)
	return without(text).Equal(without(want.text())) || without(text).Equal(without(other.text()))
}

// onlyIn returns the ids that only one of two lists has.
func onlyIn(a, b []string) map[string]bool {
	ids := map[string]bool{}
	for _, id := range slices.Concat(a, b) {
		ids[id] = !ids[id]
	}
	return ids
}

func TestMergedCellsAreRestoredTogether(t *testing.T) {
	cell := func(words ...string) *blocks.Node {
		c := blocks.New("tableCell")
		for _, w := range words {
			c.Content = append(c.Content, blocks.New("paragraph", blocks.Text(w)))
		}
		return c
	}
	table := func(last string, rows ...*blocks.Node) *blocks.Node {
		return blocks.New("doc", blocks.New("table", append(rows, blocks.New("tableRow", cell("five"), cell(last)))...))
	}
	apart := func() []*blocks.Node {
		return []*blocks.Node{blocks.New("tableRow", cell("one"), cell("two")), blocks.New("tableRow", cell("three"), cell("four"))}
	}
	version := must(blocks.Write(table("six", apart()...)))
	want := delta.Compose(version, must(blocks.Diff(version, table("seven", apart()...))))
	for name, merge := range map[string]func(rows []*blocks.Node){
		"across": func(rows []*blocks.Node) {
			rows[0].Content[0].Set("colspan", 2).Content = slices.Concat(rows[0].Content[0].Content, rows[0].Content[1].Content)
			rows[0].Content = rows[0].Content[:1]
		},
		"down": func(rows []*blocks.Node) {
			rows[0].Content[0].Set("rowspan", 2).Content = slices.Concat(rows[0].Content[0].Content, rows[1].Content[0].Content)
			rows[1].Content = rows[1].Content[1:]
		},
	} {
		tree := blocks.Read(want)
		merge(tree.Content[0].Content)
		present := must(blocks.Write(tree))
		changes := Compare(version, present, Orders{})
		for _, c := range changes[:len(changes)-1] {
			got := delta.Compose(present, must(ChangeBack(version, present, Orders{}, nil, Choice{Changes: []string{c.ID}})).Patch)
			if !got.Equal(want) {
				t.Errorf("%s: restoring %v gives\n%s", name, c.Parts, cellsOf(got))
			}
		}
	}
}

// Merges and programs can leave any paths, so these are random.
func TestRestoringEveryChangeGivesTheVersionWhateverItsTablesAreLike(t *testing.T) {
	t.Parallel()
	steps := []string{"table:t", "table:u", "tableRow:a", "tableRow:b", "tableCell:x", "tableCell:y", "blockquote:q", "table", "", "footnote:f"}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 3))
		block := func() delta.Delta {
			var path []string
			for k := range random.IntN(6) {
				if random.IntN(5) == 0 {
					path = append(path, steps[random.IntN(len(steps))])
				} else {
					path = append(path, steps[k%levels*2+random.IntN(2)])
				}
			}
			var marks delta.Attributes
			if random.IntN(3) == 0 {
				marks = append(marks, delta.Attribute{Type: "end", Value: "true"})
			}
			if path != nil {
				marks = append(marks, delta.Attribute{Type: "in", Value: delta.Quote(strings.Join(path, "/"))})
			}
			if random.IntN(5) == 0 {
				marks = append(marks, delta.Attribute{Type: "in.x.rowspan", Value: strconv.Itoa(random.IntN(5) - 1)})
			}
			return new(delta.Builder).Insert("\n", marks).Insert([]string{"", "a", "b c", "a b c d e"}[random.IntN(4)], nil).Delta()
		}
		var was []delta.Delta
		for range random.IntN(8) {
			was = append(was, block())
		}
		is := slices.Clone(was)
		for range random.IntN(4) {
			if k := random.IntN(len(is) + 1); k < len(is) && random.IntN(2) == 0 {
				is = slices.Delete(is, k, k+1)
			} else {
				is = slices.Insert(is, k, block())
			}
		}
		if random.IntN(4) == 0 {
			random.Shuffle(len(is), func(i, j int) { is[i], is[j] = is[j], is[i] })
		}
		version, present, ids := joined(was), joined(is), []string{}
		for _, c := range Compare(version, present, Orders{}) {
			ids = append(ids, c.ID)
			must(ChangeBack(version, present, Orders{}, nil, Choice{Changes: []string{c.ID}}))
		}
		if got := delta.Compose(present, must(ChangeBack(version, present, Orders{}, nil, Choice{Changes: ids})).Patch); !got.Equal(version) {
			t.Fatalf("seed %d: restoring %v\nin %v\ngives %v", seed, version, present, got)
		}
	}
}
