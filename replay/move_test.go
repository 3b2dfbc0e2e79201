package replay

import (
	"fmt"
	"strings"
	"testing"
)

// history returns the lines that follow a start which is typed under cut 0 and numbered by cut 1. "cut" or "early" takes the next cut.
// Any other line is a laptop's name, a stamp, an op and its other fields.
func history(start string, lines ...string) string {
	out, cuts := fmt.Sprintf(`{"op":"insert","by":"start","id":[0,1,9,1],"text":%q}`, start), 0
	for _, line := range append([]string{"cut"}, lines...) {
		if line == "cut" || line == "early" {
			cuts++
			out += fmt.Sprintf("\n"+`{"op":"cut","cut":%d,"early":%t}`, cuts, line == "early")
			continue
		}
		f := strings.SplitN(line, " ", 4)
		out += fmt.Sprintf("\n"+`{"by":%q,"id":[%s],"op":%q,%s}`, f[0], f[1], f[2], f[3])
	}
	return out
}

type example struct {
	start string
	lines []string
	want  string
}

func checkExamples(t *testing.T, invalid int, examples map[string]example) {
	t.Helper()
	for name, e := range examples {
		doc := load(t, history(e.start, e.lines...)).Doc("")
		if got := doc.Read().Text(); got != e.want || len(doc.Invalid()) != invalid {
			t.Errorf("%s: it reads %q, not %q, and finds invalid %v", name, got, e.want, doc.Invalid())
		}
	}
}

func TestMoves(t *testing.T) {
	const abc = `ann 1,1,1,1 move "after":4,"size":3,"ranges":[{"from":0,"before":3}]`
	checkExamples(t, 0, map[string]example{
		"typing follows the move":    {"abcde", []string{abc, "cut", `ben 1,1,2,1 insert "after":2,"text":"X"`}, "deabcX"},
		"the smaller move holds":     {"abcde", []string{`ben 1,1,0,1 move "after":3,"size":1,"ranges":[{"from":1,"before":2}]`, abc}, "dbeac"},
		"of equals, the higher does": {"abcde", []string{`ben 1,1,2,1 move "after":3,"size":3,"ranges":[{"from":0,"before":3}]`, abc}, "dabce"},
		"a repeat does nothing":      {"abcde", []string{abc, `ann 1,1,1,1 move "after":4,"size":1,"ranges":[{"from":3,"before":4}]`}, "deabc"},
		"pieces show as they are listed, and the first wins": {"abcde", []string{
			`ann 1,1,1,1 move "after":4,"size":3,"ranges":[{"from":2,"before":3},{"from":0,"before":3}]`,
		}, "decab"},
		"a larger move takes what it releases": {"abcde", []string{
			abc, `ann 1,1,1,2 move "after":3,"size":9,"ranges":[{"from":1,"before":2},{"from":1,"before":2,"release":[1,1,1,1]}]`,
		}, "dbeac"},
		"a slot is released alone": {"abcde", []string{
			`ann 1,1,1,1 move "after":0,"size":1,"ranges":[{"from":3,"before":4}]`,
			`ann 1,1,1,2 move "after":4,"size":3,"ranges":[{"from":0,"before":2}]`,
			`ann 1,1,1,3 move "after":4,"size":1,"ranges":[{"from":[1,1,1,1],"before":[1,1,1,1],"release":[1,1,1,2]}]`,
		}, "dceab"},
		"the first slot of a cycle is freed": {"ab-cd", []string{
			`ann 1,1,1,1 move "after":3,"size":2,"ranges":[{"from":0,"before":2}]`,
			`ben 1,1,2,1 move "after":0,"size":2,"ranges":[{"from":3,"before":null}]`,
		}, "cabd-"},
		"a slot has a number, and is neither deleted nor hidden": {"abcde", []string{
			abc, "cut", `ben 2,1,2,1 delete "spans":[{"from":4,"len":2}]`, `ben 2,1,2,2 hide "size":1,"spans":[{"from":5,"len":1}]`,
			"cut", `ben 3,1,2,1 insert "after":4,"text":"X"`,
		}, "dabcX"},
	})
	checkExamples(t, 1, map[string]example{
		"one bad name": {"abcde", []string{`ann 1,1,1,1 move "after":4,"size":3,"ranges":[{"from":0,"before":3},{"from":7,"before":null}]`}, "abcde"},
		"no size":      {"abcde", []string{`ann 1,1,1,1 move "after":4,"ranges":[{"from":0,"before":3}]`}, "abcde"},
	})
}

func TestHidesAndKeeps(t *testing.T) {
	const (
		bc    = `"spans":[{"from":1,"len":2}]`
		hide  = `ann 1,1,1,1 hide "size":2,` + bc
		drop  = hide + `,"verdict":true`
		keep  = `ben 1,1,2,1 keep "text":"bc",` + bc
		moved = keep + `,"size":2`
	)
	checkExamples(t, 0, map[string]example{
		"a Hide":                         {"abcd", []string{hide}, "ad"},
		"its undo":                       {"abcd", []string{hide, "cut", keep + `,"undoes":1`}, "abcd"},
		"an undo before it does nothing": {"abcd", []string{keep + `,"undoes":1`, hide}, "ad"},
		"another's Hide stands":          {"abcd", []string{hide, `cy 1,1,3,1 hide "size":1,"spans":[{"from":1,"len":1}]`, keep + `,"undoes":1`}, "acd"},
		"a move as large rescues":        {"abcd", []string{moved, "cut", hide}, "abcd"},
		"a larger one does not":          {"abcd", []string{hide, keep + `,"size":3`}, "ad"},
		"a verdict beats a verdict":      {"abcd", []string{drop, keep + `,"verdict":true`}, "abcd"},
		"but no deletion by hand":        {"abcd", []string{hide, keep + `,"verdict":true`}, "ad"},
		"a deletion always stands":       {"abcd", []string{`ann 1,1,1,1 delete ` + bc, moved}, "ad"},
		"a Hide has seen an earlier cut": {"abcd", []string{moved, "cut", `ann 2,1,1,1 hide "size":2,` + bc}, "ad"},
		"and what it lists":              {"abcd", []string{moved, `ann 1,2,1,1 hide "size":2,"seen":[[1,1,2,1]],` + bc}, "ad"},
		"unless that is logged later":    {"abcd", []string{`ann 1,2,1,1 hide "size":2,"seen":[[1,1,2,1]],` + bc, moved}, "abcd"},

		"a Keep cannot alter what no cut has erased": {"abcd", []string{hide, `ben 1,1,2,1 keep "size":2,"text":"XY",` + bc}, "abcd"},
		"after an erasure, the first letter wins":    {"abcd", []string{hide, "cut", `cy 1,1,3,1 keep "text":"Az",` + bc, moved}, "aAzd"},
		"but only until the next cut":                {"abcd", []string{hide, "cut", moved, "cut", `cy 1,1,3,1 keep "text":"zz",` + bc}, "abcd"},

		"three cuts number hidden text": {"abcd", []string{hide, "cut", "cut", "cut", `ann 4,1,1,1 keep "undoes":1,"text":"bc",` + bc}, "abcd"},
		"early ones do not count":       {"abcd", []string{hide, "cut", "early", "cut", "cut", "early", `ann 6,1,1,1 keep "undoes":1,"text":"bc",` + bc}, "abcd"},
		"two generations later it is over": {"abcd", []string{
			hide + `,"generation":1`, `ann 1,1,1,2 hide "size":1,"generation":3,"spans":[{"from":0,"len":1}]`, "cut", `ann 2,1,1,1 insert "after":1,"text":"X"`,
		}, "dX"},
		"but not one": {"abcd", []string{
			hide + `,"generation":2`, `ann 1,1,1,2 hide "size":1,"generation":3,"spans":[{"from":0,"len":1}]`, "cut", `ann 2,1,1,1 insert "after":1,"text":"X"`,
		}, "Xd"},
		"the fourth closes it":    {"abcd", []string{hide, "cut", "cut", "cut", "cut", `ann 5,1,1,1 insert "after":1,"text":"X"`}, "adX"},
		"a Keep opens it again":   {"abcd", []string{hide, "cut", "cut", "cut", "cut", moved, "cut", `ann 6,1,1,1 insert "after":1,"text":"X"`}, "abXcd"},
		"and names it until then": {"abcd", []string{hide, "cut", "cut", "cut", "cut", moved, `ann 5,1,1,1 delete "spans":[{"from":{"keep":[1,1,2,1],"nth":0},"len":2}]`}, "ad"},
	})
	const byKeep = ` delete "spans":[{"from":{"keep":[1,1,2,1],"nth":1},"len":1}]`
	checkExamples(t, 1, map[string]example{
		"too few letters":              {"abcd", []string{hide, `ben 1,1,2,1 keep "size":2,"text":"b",` + bc}, "ad"},
		"a Hide that is outranked":     {"abcd", []string{hide + `,"seen":[[1,1,2,1]]`}, "abcd"},
		"a Keep's name for a numbered": {"abcd", []string{hide, "cut", moved, `ann 2,1,1,1` + byKeep}, "abcd"},
		"a Keep's name under its cut":  {"abcd", []string{moved, `ann 1,2,1,1` + byKeep}, "abcd"},
		"or after its window":          {"abcd", []string{hide, "cut", "cut", "cut", "cut", moved, "cut", `ann 6,1,1,1` + byKeep}, "abcd"},
	})
}

func TestOnlySoManyWritersCanUndoAHideOfOneCharacter(t *testing.T) {
	for writers, want := range map[int]string{maxHiders: "ab", maxHiders + 1: "b"} {
		var hides, undos []string
		for i := 1; i <= writers; i++ {
			hides = append(hides, fmt.Sprintf(`w 1,1,%d,1 hide "size":1,"spans":[{"from":0,"len":1}]`, i))
			undos = append(undos, fmt.Sprintf(`w 1,1,%d,2 keep "undoes":%[1]d,"text":"a","spans":[{"from":0,"len":1}]`, i))
		}
		checkExamples(t, 0, map[string]example{fmt.Sprint(writers, " writers"): {"ab", append(hides, undos...), want}})
	}
}

func TestAReaderHoldsOnlySomeMovesAndKeeps(t *testing.T) {
	doc := load(t, history("abcd",
		`ann 1,1,1,1 hide "size":3,"spans":[{"from":0,"len":3}]`, "cut",
		`ben 1,1,2,1 keep "size":1,"text":"a","spans":[{"from":0,"len":1}]`,
		`ben 1,1,2,2 move "after":3,"size":1,"ranges":[{"from":0,"before":1}]`)).Doc("")
	for want, has := range map[string][2]int{"abcd": {0, 1}, "d": {1, 0}, "ad": {1, 1}, "bcda": {0, 2}, "da": {1, 2}} {
		got, err := doc.ReadHaving(map[string]int{"start": 1, "ann": has[0], "ben": has[1]})
		if got.Text() != want || err != nil {
			t.Errorf("with %v it reads %q, not %q: %v", has, got.Text(), want, err)
		}
	}
}
