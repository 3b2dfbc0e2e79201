package blocks

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// asJSON leaves out the hints that a reader with a schema has no need of.
func asJSON(v any) string {
	written, _ := json.Marshal(v)
	return strings.NewReplacer(`,"inline":true`, "", `,"overlaps":true`, "").Replace(string(written))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestTheCasesSharedWithTypeScript(t *testing.T) {
	var cases []struct {
		Name  string
		Delta delta.Delta
		Tree  []*Node
	}
	if err := json.Unmarshal(must(os.ReadFile("../testdata/blocks.json")), &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		doc := Read(c.Delta)
		if got, want := asJSON(doc.Content), asJSON(c.Tree); got != want {
			t.Errorf("%s:\ngot  %s\nwant %s", c.Name, got, want)
		}
		if again := Read(must(Write(New("doc", c.Tree...)))); asJSON(again) != asJSON(doc) {
			t.Errorf("%s: written and read again, it is %s", c.Name, asJSON(again))
		}
	}
}

// randomText returns markers with any paths, and text and inline nodes with any marks.
func randomText(r *rand.Rand) delta.Delta {
	pick := func(words string) string { all := strings.Fields(words); return all[r.IntN(len(all))] }
	var text delta.Builder
	for range r.IntN(25) {
		var marks delta.Attributes
		sometimes := func(oneIn int, typ, name, value string) {
			if r.IntN(oneIn) == 0 {
				marks = marks.Apply(delta.Attributes{{Type: typ, Name: name, Value: value}})
			}
		}
		path := ""
		for depth := range r.IntN(4) {
			path += fmt.Sprintf("%s:%s%d/", pick("table tableRow tableCell tableHeader bulletList listItem blockquote my%20box"), pick("a b"), depth)
		}
		sometimes(1, "in", "", delta.Quote(pick(path+"x table:t/tableRow:"+pick("r s")+"/tableCell:"+pick("a b c"))))
		sometimes(5, "end", "", "true")
		sometimes(3, "block", "", delta.Quote(pick("heading codeBlock horizontalRule callout")))
		sometimes(4, pick("block.tone in.a.colspan in.b.rowspan in.a0.tone atom.tone glow.tone"), "", pick(`2 3 "x" "json:[1,{}]"`))
		sometimes(2, "atom", "", delta.Quote(pick("image mention sticker")))
		sometimes(3, pick("bold glow mark:in"), "", "true")
		sometimes(5, pick("comment tag"), pick(`c1 c2 {"a":1}`), "true")
		sometimes(5, "link", "", `"/a"`)
		text.Insert([]string{Marker, Marker, "one ", "two ", Placeholder, LineBreak}[r.IntN(6)], marks)
	}
	return text.Delta()
}

func TestAnyTextHasATreeThatSurvivesJSONAndWriting(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		text := randomText(r)
		doc := Read(text)
		var decoded *Node
		json.Unmarshal(must(json.Marshal(doc)), &decoded)
		if again := Read(must(Write(decoded))); asJSON(again) != asJSON(doc) {
			t.Fatalf("%v reads as\n%s\nand then as\n%s", text, asJSON(doc), asJSON(again))
		}
		if got, want := strings.Count(doc.PlainText(), "one"), strings.Count(text.Text(), "one"); got != want {
			t.Fatalf("%v has lost text: %s", text, asJSON(doc))
		}
	}
}

func TestDiffTurnsAnyTextIntoAnyTree(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for range 3000 {
		text := randomText(r)
		want := Read(append(text.Slice(0, r.IntN(30)), randomText(r)...))
		if got := Read(delta.Compose(text, must(Diff(text, want)))); asJSON(got) != asJSON(want) {
			t.Fatalf("from %v\ngot  %s\nwant %s", text, asJSON(got), asJSON(want))
		}
		if patch := must(Diff(text, Read(text))); patch != nil {
			t.Fatalf("%v differs from itself by %v", text, patch)
		}
	}
}

func TestANewRowOrItemChangesNoOtherMarker(t *testing.T) {
	cell := func(s string) *Node { return New("tableCell", New("paragraph", Text(s))) }
	row := func(a, b string) *Node { return New("tableRow", cell(a), cell(b)) }
	item := func(s string) *Node { return New("listItem", New("paragraph", Text(s))) }
	text := must(Write(New("doc", New("table", row("Year", "Copies"), row("1816", "300")), New("bulletList", item("Tea")))))
	patch := must(Diff(text, New("doc",
		New("table", row("Year", "Copies"), row("soon", "few"), row("1816", "300")), New("bulletList", item("Maps"), item("Tea")))))
	for _, op := range patch {
		if op.Insert == "" && (op.Delete > 0 || op.Attributes != nil) {
			t.Errorf("the patch does more than insert: %v", patch)
		}
	}
	rows := Read(delta.Compose(text, patch)).Content[0].Content
	if rows[1].Content[1].id != rows[0].Content[1].id {
		t.Error("a new cell lacks its column's id")
	}
}

func TestLongNamesAndOddValuesComeBack(t *testing.T) {
	marks := []Mark{
		{Type: "a.b", Attrs: Attrs{"s": "json:x", "null": nil}},
		{Type: "note", Attrs: Attrs{"text": strings.Repeat("long ", 100)}, Overlaps: true},
	}
	if got := Read(must(Write(New("doc", New("paragraph", Text("x", marks...)))))); !reflect.DeepEqual(got.Content[0].Content[0].Marks, marks) {
		t.Errorf("got %s", asJSON(got))
	}
}

func TestASmallTextNeverHasAHugeTree(t *testing.T) {
	wide := New("tableRow")
	table := New("table", wide)
	for range 2000 {
		wide.Content = append(wide.Content, New("tableCell", New("paragraph")).Set("colspan", 1e9))
		table.Content = append(table.Content, New("tableRow", New("tableCell", New("paragraph"))))
	}
	nodes := 0
	for range Read(must(Write(New("doc", table)))).All() {
		nodes++
	}
	if nodes > 20_000 {
		t.Errorf("it has %d nodes", nodes)
	}
}

func Example() {
	doc := New("doc",
		New("heading", Text("Stores")).Set("level", 2),
		New("paragraph", Text("Tea", Mark{Type: "bold"})),
	)
	text, _ := Write(doc)
	fmt.Println(text)
	fmt.Println(Read(text).Content[0].Type)
	// Output:
	// [{"insert":"\n","attributes":{"block":"heading","block.level":2}},{"insert":"Stores\n"},{"insert":"Tea","attributes":{"bold":true}}]
	// heading
}
