package textdiff

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// text makes one from a sketch. Commas divide its blocks, and bars a row's cells. A # starts a heading, and =X gives a label.
func text(sketch string) delta.Delta {
	var out delta.Builder
	block := func(s, path string, marks ...delta.Attribute) {
		s, label, labelled := strings.Cut(s, "=")
		if labelled {
			marks = append(marks, delta.Attribute{Type: labelMark, Value: delta.Quote(label)})
		}
		if path != "" {
			marks = append(marks, delta.Attribute{Type: "in", Value: delta.Quote(path)})
		}
		out.Insert(marker, marks).Insert(s, nil)
	}
	end := delta.Attribute{Type: "end", Value: "true"}
	lines := strings.Split(sketch, ",")
	for i, line := range lines {
		if heading, ok := strings.CutPrefix(line, "#"); ok {
			block(heading, "", delta.Attribute{Type: "block", Value: `"heading"`})
		} else if !strings.Contains(line, "|") {
			block(line, "")
		} else {
			row := fmt.Sprint("table:t/tableRow:r", i)
			for c, cell := range strings.Split(line, "|") {
				block(cell, fmt.Sprint(row, "/tableCell:c", c))
				block("", fmt.Sprint(row, "/tableCell:c", c), end)
			}
			if block("", row, end); i+1 == len(lines) || !strings.Contains(lines[i+1], "|") {
				block("", "table:t", end)
			}
		}
	}
	return out.Delta()
}

// fates says, for each line of a, which of b it has become, or "-". A > marks a move, and a ? a doubt.
func fates(a, b string) string {
	var d differ
	was, is := takeLabels(text(a)), takeLabels(text(b))
	distrust(was, is)
	matches, doubtful := Pair(itemsOf(d.unitsOf(was, 0)), itemsOf(d.unitsOf(is, 0)))
	all := slices.Repeat([]string{"-"}, len(doubtful))
	for _, m := range matches {
		for _, i := range indexes(m.A) {
			all[i] = map[bool]string{true: ">"}[m.Moved] + strings.Trim(strings.ReplaceAll(fmt.Sprint(indexes(m.B)), " ", "+"), "[]")
		}
	}
	for i := range all {
		all[i] += map[bool]string{true: "?"}[doubtful[i]]
	}
	return strings.Join(all, " ")
}

func TestEachRuleOfPairing(t *testing.T) {
	t.Parallel()
	const long = "the storm came in the night"
	for _, c := range []struct{ rule, a, b, want string }{
		{"a label", "yes=1,yes=2,end=3", "yes=2,end=3", "- 0 1"},
		{"a label outranks the text", "due=1,end=2", "due,paid=1,end=2", "1 2"},
		{"a shared label is a split", "one two=1", "one=1,two=1", "0+1"},
		{"two labels are a join", "one=1,two=2", "one two=1 2", "0 0"},
		{"a label on a copy", "yes=1,end=2", "yes=1,yes=1,end=2", "0+1? 2"},
		{"labels that the words contradict", long + "=1,yes=2,yes=3", long + "=2,yes=1", "0 1? -?"},
		{"a text that occurs once", "a,b,c", "b,c,a", ">2 0 1"},
		{"a passage", long + ",b,c", "b,c," + long + " again", ">2 0 1"},
		{"passages in two neighbours", long + " and left again at dawn", long + ",and left again at dawn", "0+1"},
		{"a row's first cell", "Ann|due,Ben|due", "Abe|due,Ann|paid,Ben|due", "1 2"},
		{"a heading", "#Ann,to do,#Ben,to do", "#Ben,to do", "- - 0 1"},
		{"an unchanged section", "#Part 1,to do,a,#Part 2,to do,b", "#Part 1,to do,b", "- - - 0 1 2"},
		{"the place between two pairs", "a,yes,b,yes,c", "a,no,b,yes,c", "0 1 2 3 4"},
		{"twins", "a,yes,yes,b", "a,yes,b", "0 1? -? 2"},
		{"a number is no name", "1|a,2|b", "1|a,2|c,3|b", "0 2?"},
		{"rows that are renumbered together", "1|a,2|b", "1|c,2|a,3|b", "1 2"},
		{"values that have shifted", "1|a,2|b,3|c", "1|b,2|a,3|c", "0? 1? 2"},
	} {
		if got := fates(c.a, c.b); got != c.want {
			t.Errorf("%s: %q to %q gives %q, and not %q", c.rule, c.a, c.b, got, c.want)
		}
	}
}

func TestAManuscriptsRowsAreKnownByTheirIDs(t *testing.T) {
	t.Parallel()
	a := text("x|y,x|y,x|y")
	row := splitBlocks(a)[5].Start
	for n := range 3 {
		deletion := new(delta.Builder).Retain(n*row, nil).Delete(row).Delta()
		if c := Diff(a, delta.Compose(a, deletion)); !c.Patch.Equal(deletion) || len(c.Doubtful) > 0 {
			t.Errorf("deleting row %d gives %v, with doubts at %v", n, c.Patch, c.Doubtful)
		}
	}
}

func randomSketches(r *rand.Rand) (a, b string) {
	lines := []string{"", "yes", "#Part 1", "#Part 2", "1|due", "2|due", "Ann|due|", "the storm came in the night", "the storm came in", "at dawn"}
	line := func() string {
		s := lines[r.IntN(len(lines))] + []string{"", "", fmt.Sprint(" ", r.IntN(50))}[r.IntN(3)]
		return s + []string{"", fmt.Sprint("=", r.IntN(12))}[r.IntN(2)]
	}
	var all []string
	for range 1 + r.IntN(12) {
		all = append(all, line())
	}
	a = strings.Join(all, ",")
	for range r.IntN(5) {
		i, j := r.IntN(len(all)), r.IntN(len(all))
		if all[i], all[j] = all[j], all[i]; r.IntN(2) == 0 {
			all = slices.Replace(all, i, i+r.IntN(2), line())
		}
	}
	return a, strings.Join(all, ",")
}

func shifted(text delta.Delta, shifts []Shift) delta.Delta {
	for _, s := range shifts {
		moved := PatchOf([]Step{{From: s.To, To: s.To, Insert: text.Slice(s.At, s.At+s.N)}})
		text = delta.Compose(delta.Compose(text, moved), delta.Transform(moved, PatchOf([]Step{{From: s.At, To: s.At + s.N}}), true))
	}
	return text
}

// Whatever is paired with whatever, the patch, its outline and its shifts all lead to the second text.
func checkChanges(t *testing.T, sketchA, sketchB string) (shifts int) {
	a, b := WithoutLabels(text(sketchA)), WithoutLabels(text(sketchB))
	for _, c := range []Change{Diff(a, b), DiffFiles(text(sketchA), text(sketchB))} {
		made, rest := Shifts(a, c.Patch, c.Moves)
		same := c.Rebase(nil, func(patch delta.Delta) delta.Delta { return patch })
		switch shifts += len(made); {
		case !delta.Compose(a, c.Patch).Equal(b):
			t.Errorf("%q to %q: the patch is %v", sketchA, sketchB, c.Patch)
		case !delta.Compose(shifted(a, made), rest).Equal(b):
			t.Errorf("%q to %q: the shifts are %v, and then %v", sketchA, sketchB, made, rest)
		case !c.Outline().Between(a, b).Patch.Equal(c.Patch), !same.Patch.Equal(c.Patch), !slices.Equal(same.Moves, c.Moves):
			t.Errorf("%q to %q: its outline, or rebasing it, changes it", sketchA, sketchB)
		case !delta.Compose(b, c.Outline().Between(b, a).Patch).Equal(a):
			t.Errorf("%q to %q: its outline is believed of other texts", sketchA, sketchB)
		}
	}
	return shifts
}

func TestEveryChangeLeadsToTheSecondText(t *testing.T) {
	t.Parallel()
	shifts := 0
	for seed := uint64(0); seed < 5000 && !t.Failed(); seed++ {
		a, b := randomSketches(rand.New(rand.NewPCG(seed, 1)))
		shifts += checkChanges(t, a, b)
	}
	if shifts < 1000 {
		t.Errorf("there were only %d shifts", shifts)
	}
}

func FuzzChanges(f *testing.F) {
	f.Add("#A,1|x=1,2|y=2,z", "z,2|y=2,#A=1,1|x")
	f.Fuzz(func(t *testing.T, a, b string) {
		checkChanges(t, strings.ToValidUTF8(a, ""), strings.ToValidUTF8(b, ""))
	})
}

func TestASectionMovesAsOne(t *testing.T) {
	t.Parallel()
	a := text("#A,one,#B,two,three")
	c := Diff(a, text("#B,two,three,#A,one"))
	if shifts, rest := Shifts(a, c.Patch, c.Moves); !slices.Equal(shifts, []Shift{{0, len("\nA\none"), a.Len()}}) || len(rest) > 0 {
		t.Errorf("it takes %v, and then %v", shifts, rest)
	}
}

func TestWhatAViewLacksMovesWithItsBlock(t *testing.T) {
	t.Parallel()
	red := func(d delta.Delta, at int) delta.Delta {
		return delta.Compose(d, delta.Delta{{Retain: at}, {Retain: 3, Attributes: delta.Attributes{{Type: "color", Value: `"red"`}}}})
	}
	view, edited := text("one,two,three"), text("two,three,one")
	c, stranded := Diff(view, edited).Carry(red(view, 1))
	if got := delta.Compose(red(view, 1), c.Patch); !got.Equal(red(edited, 11)) || len(stranded) > 0 || !slices.Equal(c.Moves, []Move{{Span{0, 4}, Span{10, 14}}}) {
		t.Errorf("it reads %v, with the moves %v", got, c.Moves)
	}
}
