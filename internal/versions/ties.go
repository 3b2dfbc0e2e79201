package versions

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/stetsync/stet/delta"
)

// Some things lie in several pairs: the two ends of a move, a footnote and its reference, the cells of a row or a column.
// Restoring only one of those would lose the thing, double it or tear it. So such pairs are tied, and are restored together.

// A thing is one of those, or a run of words by which a move is known.
type thing struct{ kind, name string }

// ties says which of the pairs of two readings go together.
type ties struct {
	pairs  []pair
	leader []int          // for each pair, the first that it is tied to, which may be itself
	shared map[thing]bool // that tie some

	columns [2]map[string][]string // of each table in either reading, in order
}

func tiesOf(first, second delta.Delta) ties {
	t := ties{pairs: pairParagraphs(first, second), shared: map[thing]bool{}, columns: [2]map[string][]string{columnsIn(first), columnsIn(second)}}
	holders, balance := map[thing][]int{}, map[thing]int{}
	for i, p := range t.pairs {
		t.leader = append(t.leader, i)
		for what, gained := range t.thingsIn(p) {
			holders[what] = append(holders[what], i)
			balance[what] += gained
		}
	}
	find := func(i int) int {
		for ; t.leader[i] != i; i = t.leader[i] {
			t.leader[i] = t.leader[t.leader[i]]
		}
		return i
	}
	for what, pairs := range holders {
		if len(pairs) < 2 || balance[what] != 0 { // words have moved only if both readings have them equally often
			continue
		}
		t.shared[what] = true
		for _, i := range pairs {
			a, b := find(pairs[0]), find(i)
			t.leader[max(a, b)] = min(a, b)
		}
	}
	for i := range t.leader {
		t.leader[i] = find(i)
	}
	return t
}

// thingsIn returns those in which a pair's sides differ. For words, it says how much more often the second has them.
func (t ties) thingsIn(p pair) map[thing]int {
	if p.first.Equal(p.second) {
		return nil
	}
	things := map[thing]int{}
	verdicts := []string{"deletion"}
	if p.hasSuggestions() { // a suggested move has its words in both places
		verdicts = append(verdicts, "insertion")
	}
	for _, goes := range verdicts {
		for words, gained := range wordsGained(wordsWithout(p.first, goes), wordsWithout(p.second, goes)) {
			if things[thing{goes, words}] = gained; len(verdicts) == 1 {
				things[thing{"insertion", words}] = gained
			}
		}
	}
	was, is := frameOf(p.first), frameOf(p.second)
	if was.unopened != is.unopened {
		things[thing{kind: "first line"}] = 0
	}
	for id, n := range was.notes {
		is.notes[id] -= n
	}
	for id, n := range is.notes {
		if n != 0 {
			things[thing{"note", id}] = 0
		}
	}
	if !slices.Equal(was.cells, is.cells) {
		for _, c := range slices.Concat(was.cells, is.cells) {
			things[thing{"row", c.table + "/" + c.row}] = 0
			if before, after := t.columns[0][c.table], t.columns[1][c.table]; !slices.Equal(before, after) {
				things[thing{"columns", c.table}] = 0
			}
		}
	}
	return things
}

// involves reports whether two texts differ in anything that ties.
func (t ties) involves(a, b delta.Delta) bool {
	for what := range t.thingsIn(pair{first: a, second: b}) {
		if t.shared[what] {
			return true
		}
	}
	return false
}

// ids returns each pair's Change.ID, or "" if its sides are equal, and how many pairs each one leads.
func (t ties) ids() (ids []string, sizes []int) {
	ids, sizes = make([]string, len(t.pairs)), make([]int, len(t.pairs))
	together := make([]string, len(t.pairs))
	for i, p := range t.pairs {
		if leader := t.leader[i]; !p.first.Equal(p.second) {
			ids[i] = p.id()
			together[leader] = shortHash(together[leader], ids[i])
			sizes[leader]++
		}
	}
	for i, leader := range t.leader {
		if sizes[leader] > 1 {
			ids[i] = shortHash(ids[i], together[leader])
		}
	}
	return ids, sizes
}

func wordsWithout(text delta.Delta, mark string) string {
	var words strings.Builder
	for _, op := range text {
		if !slices.ContainsFunc(op.Attributes, func(a delta.Attribute) bool { return a.Type == mark }) {
			words.WriteString(op.Insert)
		}
	}
	return words.String()
}

// runLength is how many words in a row are enough to know a passage by, though it was changed as well as moved.
const runLength = 5

// wordsGained says how much more often the second text has each sentence, run of words, and stretch that was added or removed.
func wordsGained(first, second string) map[string]int {
	gained := map[string]int{}
	wordsOf := func(s string) []string {
		return strings.FieldsFunc(strings.ToLower(s), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) })
	}
	for i, text := range []string{first, second} {
		for sentence := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '\n' || unicode.Is(unicode.STerm, r) }) {
			words := wordsOf(sentence)
			for n := min(len(words), runLength); n > 0 && len(words) >= n; words = words[1:] {
				gained[strings.Join(words[:n], " ")] += 2*i - 1
			}
		}
	}
	stretches, letters := map[string]int{}, []rune(first)
	text := func(s string) delta.Delta { return new(delta.Builder).Insert(s, nil).Delta() }
	for _, d := range differences(delta.DiffWords(text(first), text(second))) {
		removed, added := wordsOf(string(letters[d.from:d.to])), wordsOf(string(d.added))
		if len(added) == 0 && len(removed) > 0 {
			stretches[strings.Join(removed, " ")]--
		} else if len(removed) == 0 && len(added) > 0 {
			stretches[strings.Join(added, " ")]++
		}
	}
	for words, n := range gained {
		if n != 0 {
			stretches[words] = n
		}
	}
	maps.DeleteFunc(stretches, func(_ string, n int) bool { return n == 0 })
	return stretches
}

// A frame is what some paragraphs are part of.
type frame struct {
	unopened bool           // the first has no marker, as only a text's first line can
	notes    map[string]int // how many references to each there are, and blocks in it
	cells    []cell         // of each marker that is in a table
}

type cell struct{ table, row, column string }

func frameOf(text delta.Delta) frame {
	f := frame{unopened: len(text) > 0 && text[0].Insert[0] != '\n', notes: map[string]int{}}
	for _, op := range text {
		if op.Attributes.Get("atom", "") == `"footnoteReference"` {
			f.notes[op.Attributes.Get("atom.id", "")] += op.Len()
		}
		if !strings.Contains(op.Insert, "\n") {
			continue
		}
		path := append(strings.Split(strings.Trim(op.Attributes.Get("in", ""), `"`), "/"), "")
		for i, step := range path {
			switch typ, id, _ := strings.Cut(step, ":"); typ {
			case "footnote":
				f.notes[op.Attributes.Get(fmt.Sprintf("in.%s.id", id), "")]++
			case "tableRow":
				_, column, _ := strings.Cut(path[i+1], ":")
				f.cells = append(f.cells, cell{path[max(i-1, 0)], id, column})
			}
		}
	}
	return f
}

func columnsIn(text delta.Delta) map[string][]string {
	columns, seen := map[string][]string{}, map[cell]bool{}
	for _, c := range frameOf(text).cells {
		if c.row = ""; c.column != "" && !seen[c] {
			columns[c.table], seen[c] = append(columns[c.table], c.column), true
		}
	}
	return columns
}
