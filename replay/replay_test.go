package replay

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

func load(t *testing.T, history string) History {
	t.Helper()
	h, err := Load(strings.NewReader(history))
	if err != nil {
		t.Fatal(err)
	}
	return h
}

// prelude is "abc" before cut 1, and "de" typed after it under cut 0.
const prelude = `
{"op":"insert","by":"a","id":[0,1,1,1],"after":null,"text":"abc"}
{"op":"cut","cut":1}
{"op":"insert","by":"a","id":[0,1,1,4],"after":[0,1,1,3],"text":"de"}
`

func TestAnInvalidEditDoesNothing(t *testing.T) {
	for why, edit := range map[string]string{
		"unknown name":           `"op":"insert","id":[1,1,2,1],"after":[0,1,1,9],"text":"x"`,
		"number beyond the text": `"op":"insert","id":[1,1,2,1],"after":3,"text":"x"`,
		"negative number":        `"op":"insert","id":[1,1,2,1],"after":-1,"text":"x"`,
		"number under cut 0":     `"op":"insert","id":[0,1,2,9],"after":0,"text":"x"`,
		"stamp of a numbered":    `"op":"insert","id":[1,1,2,1],"after":[0,1,1,1],"text":"x"`,
		"does not outrank":       `"op":"insert","id":[0,1,0,4],"after":[0,1,1,4],"text":"x"`,
		"cut not taken":          `"op":"insert","id":[2,1,2,1],"after":null,"text":"x"`,
		"tick 0":                 `"op":"insert","id":[1,1,2,0],"after":null,"text":"x"`,
		"repeat":                 `"op":"insert","id":[0,1,1,4],"after":[0,1,1,3],"text":"de"`,
		"one bad span":           `"op":"delete","id":[1,1,2,1],"spans":[{"from":0,"len":1},{"from":2,"len":2}]`,
		"span past its ticks":    `"op":"delete","id":[1,1,2,1],"spans":[{"from":[0,1,1,4],"len":3}]`,
		"span partly outranked":  `"op":"delete","id":[0,1,1,4],"spans":[{"from":[0,1,1,4],"len":2}]`,
		"era 0":                  `"op":"insert","id":[1,0,2,1],"after":null,"text":"x"`,
		"name of another era":    `"op":"insert","id":[1,1,2,1],"after":[0,2,1,4],"text":"x"`,
		"span from the edge":     `"op":"delete","id":[1,1,2,1],"spans":[{"from":null,"len":1}]`,
		"absurd span":            `"op":"delete","id":[1,1,2,1],"spans":[{"from":0,"len":9000000000000000000}]`,
		"reversed":               `"op":"mark","id":[1,1,2,1],"type":"bold","value":true,"from":2,"before":1`,
		"reversed, through":      `"op":"mark","id":[1,1,2,1],"type":"bold","value":true,"from":2,"through":1`,
		"no start":               `"op":"mark","id":[1,1,2,1],"type":"bold","value":true,"from":null,"before":1`,
		"through the edge":       `"op":"mark","id":[1,1,2,1],"type":"bold","value":true,"from":0,"through":null`,
		"since after its cut":    `"op":"mark","id":[1,1,2,1],"type":"comment","name":"c","since":2,"value":true,"from":0,"through":1`,
		"since without a name":   `"op":"mark","id":[1,1,2,1],"type":"bold","since":1,"value":true,"from":0,"before":1`,
	} {
		got := load(t, prelude+`{"by":"b",`+edit+`}`).Doc("").Read()
		if want := (delta.Delta{{Insert: "abcde"}}); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v", why, got)
		}
	}
}

func TestAReplicaInsertsInOrder(t *testing.T) {
	doc := load(t, `
{"op":"insert","by":"a","id":[0,2,1,5],"after":null,"text":"a"}
{"op":"insert","by":"a","id":[0,2,1,3],"after":null,"text":"b"}
{"op":"insert","by":"a","id":[0,1,1,6],"after":null,"text":"c"}`).Doc("")
	if got := doc.Read().Text(); got != "a" || len(doc.Invalid()) != 2 {
		t.Errorf("it reads %q, and finds invalid %v", got, doc.Invalid())
	}
}

func TestALineThatNoHistoryCouldHoldIsAnError(t *testing.T) {
	for _, line := range []string{`{"op":"cut","cut":3}`, `{"op":"swap"}`, `{"op":"insert","id":[1,2]}`, `[`, "\xff"} {
		if _, err := Load(strings.NewReader(prelude + line)); err == nil || !strings.HasPrefix(err.Error(), "line 5: ") {
			t.Errorf("%s: got %v", line, err)
		}
	}
}

func TestVerify(t *testing.T) {
	h := load(t, prelude+`
{"op":"mark","by":"b","id":[1,1,2,1],"type":"comment","name":"z","since":1,"value":true,"from":0,"through":1}
{"op":"mark","by":"b","id":[1,1,2,2],"type":"comment","name":"y","since":0,"value":1,"from":1,"through":1}
{"op":"mark","by":"b","id":[1,1,2,3],"type":"comment","name":"z","since":0,"value":2,"from":1,"through":2}
{"op":"mark","by":"b","id":[1,1,2,4],"type":"size","value":{"w": 1,"h":2},"from":[0,1,1,5],"before":null}`)
	const all = `{"insert":"a","attributes":{"comment":["z"]}},{"insert":"b","attributes":{"comment":["y","z"]}},` +
		`{"insert":"c","attributes":{"comment":["z"]}},{"insert":"d"},{"insert":"e","attributes":{"size":{"h":2,"w":1}}}`
	for line, want := range map[string]string{
		`"has":{"a":2,"b":4},"delta":[` + all + `]`:  "",
		`"delta":[` + all + `]`:                      "",
		`"has":{"a":1},"delta":[{"insert":"abc"}]`:   "",
		`"has":{},"delta":[]`:                        "",
		`"doc":"other","has":{"a":0},"delta":[]`:     "",
		`"has":{"a":2},"delta":[{"insert":"abc"}]`:   `at position 3 it has the end of the text, but the replay has "de"`,
		`"has":{"a":1},"delta":[{"insert":"acb"}]`:   `at position 1 it has "cb"`,
		`"has":{"a":1},"delta":[{"insert":"abcd"}]`:  `at position 3 it has "d"`,
		`"has":{"a":3},"delta":[{"insert":"abcde"}]`: "the history has 2",
		`"has":{"a":1},"delta":[{"retain":3}]`:       "inserts nothing",

		`"has":{"a":1,"b":1},"delta":[{"insert":"abc"}]`: `replay has "ab" formatted {"comment":["z"]}`,
	} {
		report, err := h.Verify(strings.NewReader(`{"op":"stats"}` + "\n" + `{"op":"read",` + line + `}`))
		if err != nil || report.Reads != 1 || (want == "") != (report.Wrong == nil) || !strings.Contains(fmt.Sprint(report.Wrong), want) {
			t.Errorf("%s: got %v, %v; want %q", line, report, err, want)
		}
	}
}

// slow is the definition of a reading, with nothing done for speed. Its edits name characters by stamp, and insert one each.
func slow(edits []Line) (text delta.Delta, visible []Stamp) {
	var order []Line
	var walk func(Name)
	walk = func(parent Name) {
		children := slices.DeleteFunc(slices.Clone(edits), func(e Line) bool { return e.After != parent })
		slices.SortFunc(children, func(a, b Line) int { return b.ID.compare(a.ID) })
		for _, child := range children {
			order = append(order, child)
			walk(Stamped(child.ID))
		}
	}
	walk(Edge())
	place := map[Name]int{Edge(): len(order)}
	for i, c := range order {
		place[Stamped(c.ID)] = i
	}
	for i, c := range order {
		var winner Line
		dead := false
		for _, e := range edits {
			dead = dead || e.Op == "delete" && e.Spans[0].From == Stamped(c.ID)
			if e.Op == "mark" && place[e.From] <= i && e.ID.compare(winner.ID) > 0 &&
				(e.Before != Name{} && i < place[e.Before] || e.Through != Name{} && i <= place[e.Through]) {
				winner = e
			}
		}
		if dead {
			continue
		}
		op := delta.Op{Insert: c.Text}
		if winner.Op != "" && string(winner.Value) != "null" {
			op.Attributes = delta.Attributes{{Type: winner.Type, Value: string(winner.Value)}}
		}
		if last := len(text) - 1; last >= 0 && slices.Equal(text[last].Attributes, op.Attributes) {
			text[last].Insert += c.Text
		} else {
			text = append(text, op)
		}
		visible = append(visible, c.ID)
	}
	return text, visible
}

func TestTheReplayReadsAsItsDefinition(t *testing.T) {
	for seed := range uint64(200) {
		rnd := rand.New(rand.NewPCG(seed, 0))
		var (
			file    bytes.Buffer
			plain   []Line
			cuts    = [][]Stamp{nil}
			typedIn = [][]Stamp{nil} // by window
			length  = 40
		)
		if seed == 0 {
			length = 3 * pageSize
		}
		for i := range length {
			if rnd.IntN(length/5) == 0 {
				_, visible := slow(plain)
				cuts, typedIn = append(cuts, visible), append(typedIn, nil)
				(&Line{Op: "cut", Cut: uint64(len(cuts) - 1)}).Write(&file)
			}
			cut := rnd.IntN(len(cuts))
			id := Stamp{uint64(cut), uint64(1 + rnd.IntN(i+1)), uint64(i), 1}
			newer := slices.DeleteFunc(slices.Concat(typedIn[cut:]...), func(s Stamp) bool { return s.compare(id) > 0 })
			pick := func() (written, byStamp Name) {
				switch n := rnd.IntN(len(cuts[cut]) + len(newer) + 1); {
				case n < len(cuts[cut]):
					return Numbered(int64(n)), Stamped(cuts[cut][n])
				case n < len(cuts[cut])+len(newer):
					return Stamped(newer[n-len(cuts[cut])]), Stamped(newer[n-len(cuts[cut])])
				}
				return Edge(), Edge()
			}
			a, plainA := pick()
			b, plainB := pick()
			l := Line{Op: "mark", By: "a", ID: id, Type: "t", Value: []byte([]string{"null", "1", "2"}[rnd.IntN(3)])}
			p := l
			switch kind := rnd.IntN(6); {
			case kind < 3 || a == Edge():
				l = Line{Op: "insert", By: "a", ID: id, After: a, Text: string(rune('😀' + i))}
				p, p.After = l, plainA
				typedIn[len(cuts)-1] = append(typedIn[len(cuts)-1], id)
			case kind == 3:
				l = Line{Op: "delete", By: "a", ID: id, Spans: []Span{{a, 1}}}
				p, p.Spans = l, []Span{{plainA, 1}}
			case kind == 4 || b == Edge():
				l.From, l.Before, p.From, p.Before = a, b, plainA, plainB
			default:
				l.From, l.Through, p.From, p.Through = a, b, plainA, plainB
			}
			l.Write(&file)
			plain = append(plain, p)
		}
		doc := load(t, file.String()).Doc("")
		for _, n := range []int{length, rnd.IntN(length)} {
			got, err := doc.ReadHaving(map[string]int{"a": n})
			if want, _ := slow(plain[:n]); err != nil || doc.Invalid() != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, %d edits: %v %v\ngot  %v\nwant %v", seed, n, err, doc.Invalid(), got, want)
			}
		}
	}
}

// A backlog typed at one spot passes all the newer text there, however that was typed.
func TestManyInsertsAtOneSpot(t *testing.T) {
	const n = 50_000
	doc := New()
	doc.Add(&Line{Op: "cut", Cut: 1})
	for i := range uint64(n) {
		doc.Add(&Line{Op: "insert", ID: Stamp{1, 2 + i, 1, n + i + 1}, Text: "a"})
	}
	doc.Add(&Line{Op: "insert", ID: Stamp{1, 1, 3, 1}, Text: strings.Repeat("b", n)})
	for i := range uint64(n) {
		doc.Add(&Line{Op: "insert", ID: Stamp{0, 1, 2, i + 1}, Text: "c"})
	}
	if doc.Read()[0].Insert != strings.Repeat("a", n)+strings.Repeat("b", n)+strings.Repeat("c", n) {
		t.Error("the order is wrong")
	}
}

func FuzzLoadAndVerify(f *testing.F) {
	f.Add(prelude+`{"op":"delete","by":"b","id":[1,1,2,1],"spans":[{"from":1,"len":2}]}
{"op":"mark","by":"b","id":[1,1,2,2],"type":"c","name":"n","since":1,"value":[1],"from":0,"through":[0,1,1,4]}`,
		`{"op":"read","has":{"a":1},"delta":[{"insert":"abc","attributes":{"c":["n"]}}]}`)
	f.Fuzz(func(t *testing.T, history, reads string) {
		h, _ := Load(strings.NewReader(history))
		for _, doc := range h {
			doc.Read()
		}
		h.Verify(strings.NewReader(reads))
	})
}
