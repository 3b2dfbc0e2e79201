package convert

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
)

// A rework is a document before and after an import. Commas divide its blocks, slashes a table's rows,
// and bars their cells. A co-editor works on the word after the @.
type rework struct{ base, file string }

func sketch(t *testing.T, s string) delta.Delta {
	var html strings.Builder
	for block := range strings.SplitSeq(s, ",") {
		if heading, ok := strings.CutPrefix(block, "#"); ok {
			html.WriteString("<h2>" + heading + "</h2>")
		} else if strings.Contains(block, "|") {
			cells := strings.NewReplacer("/", "<tr><td>", "|2>", "<td colspan=2><p>", "|", "<td>", "¶", "<p>").Replace(block)
			html.WriteString("<table><tr><td>" + cells + "</table>")
		} else {
			html.WriteString("<p>" + block + "</p>")
		}
	}
	return parse(t, HTML, html.String())
}

var identity = regexp.MustCompile(`=(\w+)`)

// identities says which block of a sketch is which. One that ends in =NAME has that name, and those after it count on from it.
func identities(t *testing.T, s string) (all []string) {
	name, count := "", 0
	for n := range blocksIn(blocks.Read(sketch(t, s))) {
		if count++; identity.MatchString(n.PlainText()) {
			name, count = identity.FindString(n.PlainText()), 0
		}
		all = append(all, fmt.Sprint(name, count))
	}
	return all
}

// outcomes says what becomes of the co-editor's offline edit, saved change and comment, if the file has no labels:
// "right", "refused", "listed" or "wrong".
func (r rework) outcomes(t *testing.T) (offline, merged, comment string) {
	return r.outcomesIn(t, HTML, false)
}

func (r rework) outcomesIn(t *testing.T, f *Format, labels bool) (offline, merged, comment string) {
	with := func(s, at string) delta.Delta {
		return sketch(t, identity.ReplaceAllString(strings.Replace(s, "@", at, 1), ""))
	}
	base, edited := with(r.base, ""), with(r.file, "")
	body := f.Render(&document.Document{Text: edited})
	if labels {
		var sources []int
		for _, id := range identities(t, r.file) {
			sources = append(sources, slices.Index(identities(t, r.base), id))
		}
		body = editedExport(f, base, edited, sources)
	}
	judge := func(right bool, listed document.Losses) string {
		if right {
			return "right"
		} else if len(listed) > 0 {
			return "listed"
		}
		return "wrong"
	}
	same := func(a, b delta.Delta) bool { return slices.Equal(linesOf(blocks.Read(a)), linesOf(blocks.Read(b))) }
	word := func(s string) int { return len([]rune(strings.Split(with(s, "@").Text(), "@")[0])) }
	// onWord returns a patch that has one op after the first letter of the word.
	onWord := func(s string, op delta.Op) delta.Delta { return delta.Delta{{Retain: word(s) + 1}, op} }

	file := must(f.Parse(body))
	places, mine := follow(base, must(f.Patch(base, nil, file)), file.Moves)
	offline, merged = judge(places[word(r.base)] == word(r.file), file.Doubts), "refused"
	typed := delta.Op{Insert: "zz"}
	current := delta.Compose(base, onWord(r.base, typed))
	if patch, err := MergeFile(base, mine, current, file); err == nil {
		merged = judge(same(delta.Compose(current, patch), delta.Compose(edited, onWord(r.file, typed))), nil)
	}
	mark := delta.Op{Retain: 1, Attributes: delta.Attributes{{Type: "comment", Name: "c1", Value: "true"}}}
	base, file = delta.Compose(base, onWord(r.base, mark)), must(f.Parse(body))
	got := delta.Compose(base, must(f.Patch(base, nil, file)))
	return offline, merged, judge(same(got, delta.Compose(edited, onWord(r.file, mark))), file.Lost)
}

func TestWhatHasNotMovedKeepsACoEditorsWork(t *testing.T) {
	const long = "Who|Fee/Anna|due/Boris|due/Carl|due"
	for name, c := range map[string]struct{ base, file, merged string }{
		"a stage passes on":                 {"Ch|Stage|Fee/Ch 1|done|due/Ch 2|editing|@due/Ch 3|waiting|due", "Ch|Stage|Fee/Ch 1|done|due/Ch 2|done|@due/Ch 3|editing|due", "refused"},
		"every stage passes on":             {"Ch 1|done|due/Ch 2|editing|@due/Ch 3|waiting|due", "Ch 1|printed|due/Ch 2|done|@due/Ch 3|editing|due", "refused"},
		"a reader changes day":              {"3 May|Anna|open/4 May|Boris|@open/5 May|Carl|open", "3 May|Anna|open/4 May|Dora|@open/5 May|Boris|open", "right"},
		"a key of two columns":              {"Ann|One|done|due/Ann|Two|editing|@due/Bob|One|waiting|due/Bob|Two|waiting|due", "Ann|One|done|due/Ann|Two|done|@due/Bob|One|editing|due/Bob|Two|waiting|due", "right"},
		"a table reads as the other did":    {"#May,Who|Fee/Anna|paid/Boris|@due,#June,Who|Fee/Anna|due/Boris|due", "#May,Who|Fee/Anna|closed/Boris|@due,#June,Who|Fee/Anna|paid/Boris|due", "right"},
		"each table reads as the other did": {"#May,Who|Fee/Anna|paid/Boris|@due,#June,Who|Fee/Anna|due/Boris|due", "#May,Who|Fee/Anna|due/Boris|@due,#June,Who|Fee/Anna|paid/Boris|due", "refused"},
		"a numbered table is added":         {"Table 1,Who|Fee/Anna|paid/Boris|@due,End.", "Table 1,Who|Fee/Anna|due/Boris|due,Table 2,Who|Fee/Anna|paid/Boris|@due,End.", "refused"},
		"a table is split":                  {long + "/Dora|due/Emil|@due", long + ",Reserves.,Who|Fee/Dora|due/Emil|@due", "right"},
		"tables are joined":                 {long + ",Reserves.,Who|Fee/Dora|due/Emil|@due", long + "/Dora|due/Emil|@due", "right"},
		"cells are merged":                  {"A|B|C/z|left part|right @part here", "A|B|C/z|2>left part¶right @part here", "right"},
		"a cell is split":                   {"A|B|C/z|2>left part¶right @part here", "A|B|C/z|left part|right @part here", "right"},
		"beside such a column":              {"Who|Fee/Anna|due/@Boris B|due", "Who|Advance|Royalty fee/Anna|due|due/@Boris B|due|due", "right"},
		"a chapter is inserted":             {"#Chapter 1,To @come.,The storm.,#Chapter 2,To come.,The calm.", "#Chapter 1,To come.,New one.,#Chapter 2,To @come.,The storm.,#Chapter 3,To come.,The calm.", "right"},
		"a chapter is deleted":              {"#I,In winter.,Start.,#II,In @winter.,The storm.,#III,In winter.,The calm.", "#I,In @winter.,The storm.,#II,In winter.,The calm.", "right"},
	} {
		if offline, merged, comment := (rework{c.base, c.file}).outcomes(t); offline != "right" || merged != c.merged || comment != "right" {
			t.Errorf("%s: the offline edit is %s, the merge %s, the comment %s", name, offline, merged, comment)
		}
	}
}

func TestARenamedColumnIsToldFromANewOne(t *testing.T) {
	expectLabelsTell(t, "right", rework{
		"Who|Fee=a/Anna|due=b/Boris|@due=c", "Who|Advance=new|Royalty fee=a/Anna|due=new|due=b/Boris|due=new|@due=c",
	})
}

// expectLabelsTell takes revisions whose text does not say what was done. With labels, the co-editor's work is in the right
// place, and their saved change is merged unless its block has moved. Without, nothing is in the wrong place unlisted.
func expectLabelsTell(t *testing.T, merged string, revisions ...rework) {
	t.Helper()
	for _, r := range revisions {
		for _, f := range []*Format{HTML, Word} {
			if offline, got, comment := r.outcomesIn(t, f, true); offline != "right" || got != merged || comment != "right" {
				t.Errorf("%s, %v: the offline edit is %s, the merge %s, the comment %s", f.Name, r, offline, got, comment)
			}
		}
		if offline, merged, comment := r.outcomes(t); offline == "wrong" || merged == "wrong" || comment == "wrong" {
			t.Errorf("%v, without labels: the offline edit is %s, the merge %s, the comment %s", r, offline, merged, comment)
		}
	}
}

func TestARowAppendedToANumberedTableIsToldFromOneInserted(t *testing.T) {
	const base = "1|done|due/2=b|waiting|@due"
	expectLabelsTell(t, "right", rework{base, "1|done|due/2=b|draft|@due/3=new|waiting|due"}, rework{base, "1|done|due/2=new|draft|due/3=b|waiting|@due"})
}

func TestAnOfflineEditStaysInTheOneOfTwoEqualParagraphsThatIsKept(t *testing.T) {
	const file = "He @nodded.=kept,The end.=end"
	expectLabelsTell(t, "right", rework{"He @nodded.=kept,He nodded.=gone,The end.=end", file}, rework{"He nodded.=gone,He @nodded.=kept,The end.=end", file})
}

// A sheet is a table's cells, with a row of headings. The co-editor works in its last column.
type sheet [][]string

func (s sheet) String() string {
	var rows []string
	for _, row := range s {
		rows = append(rows, strings.Join(row, "|"))
	}
	return strings.Join(rows, "/")
}

var stages = strings.Fields("draft editing proofs done waiting held")

func randomSheet(r *rand.Rand, rows, keys int) sheet {
	s := sheet{append([][]string{{"Who"}, {"Part"}, {"Date"}, {"Author", "Book"}}[keys], "Stage", "Art", "Fee")}
	for i := range rows {
		names := strings.Fields("Anna Boris Carl Dora Emil Fritz Gus")
		key := [][]string{{names[i]}, {fmt.Sprint("Chapter ", i+1)}, {fmt.Sprint(i+3, " May")}, {names[i/2], []string{"One", "Two"}[i%2]}}[keys]
		s = append(s, append(key, stages[r.IntN(len(stages))], stages[r.IntN(3)], "due"))
	}
	return s
}

// rewritten returns a sheet with up to three changes in place. Each gives a cell a new value, and may pass the old one to another row.
func (s sheet) rewritten(r *rand.Rand) (out sheet) {
	for _, row := range s {
		out = append(out, slices.Clone(row))
	}
	for range 1 + r.IntN(3) {
		from, to, column := 1+r.IntN(len(s)-1), 1+r.IntN(len(s)-1), len(s[0])-2-r.IntN(2)
		if r.IntN(2) == 0 {
			out[to][column] = out[from][column]
		}
		out[from][column] = stages[r.IntN(len(stages))]
	}
	return out
}

func randomReworks(seed uint64) map[string]rework {
	r := rand.New(rand.NewPCG(seed, 5))
	rows, keys := 2+r.IntN(5), r.IntN(4)
	one := randomSheet(r, rows, keys)
	twin := one.rewritten(r)
	one[1+r.IntN(rows)][len(one[0])-1] = "@due"
	cut := 2 + r.IntN(rows-1)
	split := func(s sheet) string {
		return fmt.Sprint(s[:cut], ",Reserves.,", slices.Concat(s[:seed%2], s[cut:]))
	}
	months := func(x, y sheet) string {
		if seed%2 == 0 {
			x, y = y, x
		}
		return fmt.Sprint("#May,", x, ",#June,", y, ",The end.")
	}
	grown := append(one.rewritten(r), randomSheet(r, rows+1, keys)[rows+1])

	bodies := []string{"Start of it all.", "The storm came.", "A calm followed.", "Home at last."}
	worked, other := bodies[r.IntN(4)], r.IntN(4)
	chapters := func(bodies []string) string {
		var all []string
		for i, body := range bodies {
			all = append(all, fmt.Sprint("#Chapter ", i+1), map[bool]string{true: "Motto to @come.", false: "Motto to come."}[body == worked], body)
		}
		return strings.Join(all, ",")
	}
	renumbered := slices.Insert(slices.Clone(bodies), other, "Something new.")
	if bodies[other] != worked && seed%2 == 0 {
		renumbered = slices.Delete(slices.Clone(bodies), other, other+1)
	}
	return map[string]rework{
		"cells":           {one.String(), one.rewritten(r).String()},
		"cells and a row": {one.String(), grown.String()},
		"like tables":     {months(one, twin), months(one.rewritten(r), twin.rewritten(r))},
		"split":           {one.String(), split(one.rewritten(r))},
		"join":            {split(one), one.rewritten(r).String()},
		"chapters":        {chapters(bodies), chapters(renumbered)},
	}
}

func TestRandomRevisionsInPlaceKeepACoEditorsWork(t *testing.T) { checkReworks(t, documents()/8) }

func checkReworks(t *testing.T, rounds int) {
	counts := map[string]int{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for kind := range randomReworks(0) {
		all.Go(func() {
			for seed := *firstSeed; seed < *firstSeed+uint64(rounds); seed++ {
				r := randomReworks(seed)[kind]
				offline, merged, comment := r.outcomes(t)
				mu.Lock()
				for what, outcome := range map[string]string{"offline": offline, "merge": merged, "comment": comment} {
					key := kind + ": " + what + " " + outcome
					if outcome != "right" {
						counts[key]++
					}
					if outcome == "wrong" && counts[key] <= 2 {
						t.Errorf("seed %d, %s\nbase %s\nfile %s", seed, key, r.base, r.file)
					}
				}
				mu.Unlock()
			}
		})
	}
	all.Wait()
	for key, n := range counts {
		if !strings.HasPrefix(key, "chapters") && n > 2+rounds/5 {
			t.Errorf("%s %d times of %d", key, n, rounds)
		}
	}
	t.Log(counts)
}

// A file has no ids, so those of new rows follow from its text, to which an empty row adds no word.
func TestEmptyRowsThatImportsAddStayApart(t *testing.T) {
	with := func(places ...int) delta.Delta {
		rows := []string{"Ann|1", "Ben|2", "Cy|3"}
		for _, at := range slices.Backward(slices.Sorted(slices.Values(places))) {
			rows = slices.Insert(rows, at, "|")
		}
		return sketch(t, strings.Join(rows, "/"))
	}
	imported := func(base, file delta.Delta) delta.Delta {
		patch, _ := edit(HTML, base, blocks.Read(file))
		if slices.ContainsFunc(patch, func(op delta.Op) bool { return op.Insert == "" && (op.Delete > 0 || op.Attributes != nil) }) {
			t.Errorf("adding a row changes others: %v", patch)
		}
		return delta.Compose(base, patch)
	}
	for p := range 4 {
		for q := range 4 {
			first := imported(with(), with(p))
			results := []delta.Delta{imported(first, with(p, q))}
			if p != q { // or both have made one change
				results = append(results, delta.Compose(first, must(Merge(with(), imported(with(), with(q)), first))))
			}
			for _, got := range results {
				rows := map[string]bool{}
				for _, op := range got {
					if path := op.Attributes.Get("in", ""); strings.Count(path, "/") == 1 {
						rows[path] = true
					}
				}
				if treeOf(got) != treeOf(with(p, q)) || len(rows) != 5 {
					t.Errorf("at %d and %d: %d ids for %q", p, q, len(rows), linesOf(blocks.Read(got)))
				}
			}
		}
	}
}
