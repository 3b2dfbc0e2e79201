package edits

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/suggest"
	"github.com/stetsync/stet/text"
)

var ai = suggest.Author{Name: "AI", Time: time.Date(2027, 1, 5, 9, 30, 0, 0, time.UTC)}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func parse[T any](s string) (v T) {
	must(0, json.Unmarshal([]byte(s), &v))
	return v
}

func docOf(written string) *text.Doc {
	doc := text.New()
	must(doc.Edit(text.Author{Replica: 1}, parse[delta.Delta](written)))
	return doc
}

func (c Call) makeIn(doc *text.Doc) []Result {
	results, steps, err := c.Plan(doc)
	for _, s := range must(steps, err) {
		must(doc.Edit(text.Author{Replica: 1}, s.Patch))
	}
	return results
}

func TestEdits(t *testing.T) {
	const plain = `[{"insert":"\nA cat sat. A cat ran. Zoë ba\ufffcd."}]`
	const cell = `[{"insert":"\n","attributes":{"in":"table:t/tableRow:r/tableCell:c"}},{"insert":"a"},{"insert":"\n","attributes":{"end":true,"in":"table:t/tableRow:r/tableCell:c"}}]`
	for _, c := range []struct{ name, text, edits, statuses, want string }{
		{"context", plain, `[{"quote":"cat","suffix":" ran","replace":"dog"},{"prefix":"Zoë","replace":"y"}]`, "[applied applied]",
			`[{"insert":"\nA cat sat. A dog ran. Zoëy ba\ufffcd."}]`},
		{"skipped", plain, `[{"quote":"cat","replace":""},{"quote":"cow","replace":""},{"quote":"\nA","replace":""},{"quote":"a\ufffc","replace":""}]`,
			"[ambiguous not_found unsupported unsupported]", plain},
		{"an inline node", plain, `[{"quote":"sat","replace":"\ufffc"}]`, "[unsupported]", plain},
		{"a cell's end", cell, `[{"prefix":"a\n","replace":"x"},{"prefix":"a\n","replace":"\nx"}]`, "[unsupported unsupported]", cell},
		{"a quote that overlaps itself", `[{"insert":"aaa"}]`, `[{"quote":"aa","replace":"b"}]`, "[ambiguous]", `[{"insert":"aaa"}]`},
		{"one reading", `[{"insert":"abc"}]`,
			`[{"quote":"b","replace":"X"},{"quote":"bc","replace":""},{"quote":"X","replace":""},{"prefix":"a","replace":"<"},{"suffix":"b","replace":"!"},{"prefix":"b","replace":">"}]`,
			"[applied overlaps not_found applied overlaps applied]", `[{"insert":"a<X>c"}]`},
		{"formats", `[{"insert":"a","attributes":{"bold":true,"link":"x","link.title":"t","comment":["c"]}},{"insert":"b"},{"insert":"c","attributes":{"italic":true}},{"insert":"d"}]`,
			`[{"prefix":"a","replace":"1"},{"quote":"cd","replace":"2"}]`, "[applied applied]",
			`[{"insert":"a","attributes":{"bold":true,"link":"x","link.title":"t","comment":["c"]}},{"insert":"1","attributes":{"bold":true}},{"insert":"b"},{"insert":"2","attributes":{"italic":true}}]`},
		{"breaks", `[{"insert":"\n","attributes":{"block":"heading","in":"blockquote:q"}},{"insert":"ab"}]`,
			`[{"prefix":"a","replace":"\n"},{"prefix":"b","replace":"\nc"}]`, "[applied applied]",
			`[{"insert":"\n","attributes":{"block":"heading","in":"blockquote:q"}},{"insert":"a"},{"insert":"\n","attributes":{"block":"heading","in":"blockquote:q"}},{"insert":"b"},
			{"insert":"\n","attributes":{"in":"blockquote:q"}},{"insert":"c"}]`},
	} {
		doc, call := docOf(c.text), Call{Edits: parse[[]Edit](c.edits)}
		results := call.makeIn(doc)
		if got := strings.NewReplacer("{", "", " }", "").Replace(fmt.Sprint(results)); got != c.statuses || !doc.Delta().Equal(parse[delta.Delta](c.want)) {
			t.Errorf("%s: %s, and %v", c.name, got, doc.Delta())
		} else if !slices.Equal(call.Unpack(Pack(results)), results) {
			t.Errorf("%s: a repeat gets %v", c.name, call.Unpack(Pack(results)))
		}
	}
}

func TestAStream(t *testing.T) {
	doc := docOf(`[{"insert":"\nOnce. The end."}]`)
	id := Call{Edits: []Edit{{Prefix: "Once.", Replace: new(" Thé")}}, Suggest: true, By: ai}.makeIn(doc)[0].Suggestion
	for i, c := range []struct {
		by     suggest.Author
		offset int
		chunk  string
		want   Status
	}{{ai, 4, "n\n", Applied}, {ai, 4, "n\n", Applied}, {ai, 4, "re", NotFound}, {ai, 7, "x", NotFound}, {suggest.Author{Name: "Other"}, 6, "x", NotFound}, {ai, 6, "Later.", Applied}} {
		if got := (Call{Edits: []Edit{{Suggestion: id, Offset: &c.offset, Append: c.chunk}}, By: c.by}).makeIn(doc); got[0].Status != c.want {
			t.Errorf("chunk %d: %v", i, got)
		}
	}
	if open := must(suggest.Find(doc)); len(open) != 1 || suggest.HandleOf(open[0].ID) != id || open[0].Inserted != " Thén\nLater." {
		t.Fatalf("the text is %v", doc.Delta())
	}
	Call{Edits: []Edit{{Suggestion: id, Verdict: "reject"}}}.makeIn(doc)
	if got := (Call{Edits: []Edit{{Suggestion: id, Offset: new(12), Append: "x"}}, By: ai}).makeIn(doc); got[0].Status != NotFound || doc.Text() != "\nOnce. The end." {
		t.Errorf("after a rejection: %v, and %q", got, doc.Text())
	}
}

// settleAll gives one verdict on all that is listed, until nothing is.
func settleAll(t *testing.T, doc *text.Doc, verdict string) {
	for open := must(suggest.Find(doc)); len(open) > 0; open = must(suggest.Find(doc)) {
		var call Call
		for _, o := range open {
			call.Edits = append(call.Edits, Edit{Suggestion: o.ID, Verdict: verdict})
		}
		if results := call.makeIn(doc); !slices.Contains(results, Result{Status: Applied}) {
			t.Fatalf("the verdicts get %v in %v", results, doc.Delta())
		}
	}
}

func TestRejectingSuggestionsGivesTheOldTextAndAcceptingThemTheNew(t *testing.T) {
	const book = `[{"insert":"\n","attributes":{"block":"heading"}},{"insert":"abc"},{"insert":"\nde"},{"insert":"fgé","attributes":{"bold":true}},
		{"insert":"\n","attributes":{"in":"bulletList:l/listItem:i"}},{"insert":"hi"},{"insert":"jk","attributes":{"link":"x"}},{"insert":"\nlmnop"}]`
	for seed := range uint64(500) {
		random, tracked, direct := rand.New(rand.NewPCG(seed, 0)), docOf(book), docOf(book)
		letters, call := []rune(direct.Text()), Call{By: ai, Seed: random.Uint64()}
		for range 1 + random.IntN(3) {
			from := 1 + random.IntN(len(letters))
			to := min(from+random.IntN(3), len(letters))
			words := []string{"", "X", "X Y", "X\nY", "X\n\nY"}[random.IntN(5)]
			call.Edits = append(call.Edits, Edit{Prefix: string(letters[:from]), Quote: string(letters[from:to]), Replace: &words})
		}
		call.makeIn(direct)
		call.Suggest = true
		if results := call.makeIn(tracked); !slices.Equal(call.Unpack(Pack(results)), results) {
			t.Fatalf("seed %d: a repeat gets other results than %v", seed, results)
		}
		for verdict, want := range map[string]*text.Doc{"reject": docOf(book), "accept": direct} {
			doc := tracked.Clone()
			if settleAll(t, doc, verdict); !doc.Delta().Equal(want.Delta()) {
				t.Fatalf("seed %d: to %s %v gives\n%v, not\n%v", seed, verdict, tracked.Delta(), doc.Delta(), want.Delta())
			}
		}
	}
}

func TestWhatOnlyAnEditorCanSettleIsLeftAlone(t *testing.T) {
	by := func(kind, more string) string {
		return fmt.Sprintf(`{%q:[%q]}`, kind, `{"author":"Ann"`+more+`}`)
	}
	const ann = `"json:{\"author\":\"Ann\"}"`
	for name, written := range map[string]string{
		"a move":                 `[{"insert":"a"},{"insert":"b","attributes":` + by("deletion", `,"move":"1"`) + `}]`,
		"a copied paragraph":     `[{"insert":"ab","attributes":` + by("deletion", "") + `},{"insert":"\nc\n"},{"insert":"ab","attributes":` + by("insertion", "") + `}]`,
		"a row":                  `[{"insert":"\n","attributes":{"in":"table:t/tableRow:r/tableCell:c","in.r.deletion":` + ann + `}}]`,
		"a note":                 `[{"insert":"a"},{"insert":"\ufffc","attributes":{"atom":"footnoteReference","deletion":["{\"author\":\"Ann\"}"]}}]`,
		"a style":                `[{"insert":"\n","attributes":{"block.restyle":` + ann + `}}]`,
		"a block that gives way": `[{"insert":"\n","attributes":{"block":"heading"}},{"insert":"\n","attributes":{"block.deletion":` + ann + `}},{"insert":"a"}]`,
	} {
		doc := docOf(written)
		id := must(suggest.Find(doc))[0].ID
		if got := (Call{Edits: []Edit{{Suggestion: id, Verdict: "accept"}}}).makeIn(doc); got[0].Status != Unsupported || !doc.Delta().Equal(docOf(written).Delta()) {
			t.Errorf("%s gets %v", name, got)
		}
	}
}

func TestAVerdictSettlesOnlyWhatWasListed(t *testing.T) {
	twin := `{"insert":"` + strings.Repeat(".", 20) + `"},{"insert":"x","attributes":{"insertion":["{\"author\":\"Ann\"}"]}},`
	doc := docOf(`[` + twin + twin + `{"insert":"` + strings.Repeat(".", 20) + `"}]`)
	call := Call{Edits: []Edit{{Suggestion: must(suggest.Find(doc))[0].ID, Verdict: "reject"}}}
	if first, again := call.makeIn(doc), call.makeIn(doc); first[0].Status != Applied || again[0].Status != NotFound || strings.Index(doc.Text(), "x") != 40 {
		t.Errorf("%v and %v leave %q", first, again, doc.Text())
	}
}

func TestSections(t *testing.T) {
	doc := docOf(`[{"insert":"é\n","attributes":{"block":"heading"}},{"insert":"One\n` + strings.Repeat("é", 600) + `"},{"insert":"\n","attributes":{"block":"heading","block.level":2}},{"insert":"Sub"},
		{"insert":"\n","attributes":{"block":"heading","in":"blockquote:q"}},{"insert":"No"},{"insert":"\n\n","attributes":{"block":"heading"}},{"insert":"Two"}]`)
	if got := fmt.Sprint(Outline(doc)); got != "[{One 1 1 613} {Sub 2 606 613} { 1 613 614} {Two 1 614 618}]" {
		t.Errorf("the outline is %s", got)
	}
	for _, c := range [][4]int{{0, 1, 0, 1}, {1, 5, 1, 5}, {400, 401, 5, 606}, {4, 607, 1, 610}, {7, 7, 7, 7}, {615, 999, 614, 618}, {999, 9999, 618, 618}} {
		if from, to := WholeBlocks(doc, c[0], c[1]); from != c[2] || to != c[3] {
			t.Errorf("%v gives %d-%d", c, from, to)
		}
	}
}

func TestSearchFindsWhatThePlainOneDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		var all strings.Builder
		for letters := []rune("aé𝄞 bcdef")[:1+random.IntN(9)]; all.Len() < 600; {
			all.WriteString(strings.Repeat(string(letters[random.IntN(len(letters))]), 1+random.IntN(20)))
		}
		text, from := all.String(), random.IntN(600)
		words := text[from:min(from+1+random.IntN(300), len(text))] + []string{"", "", "a"}[random.IntN(3)]
		want := strings.Index(text, words)
		if at, isOnly := search([]byte(text), []byte(words)); at != want || at >= 0 && isOnly == strings.Contains(text[at+1:], words) {
			t.Fatalf("%q in %q: %d, %v", words, text, at, isOnly)
		} else if countRunes([]byte(text)) != len([]rune(text)) {
			t.Fatalf("%q is miscounted", text)
		}
	}
}

func FuzzPlan(f *testing.F) {
	f.Add(`[{"insert":"\na"},{"insert":"b\n","attributes":{"deletion":["#h"],"deletion.#h":"{}","block.insertion":"?"}}]`, `[{"quote":"a","replace":"\n"}]`)
	f.Fuzz(func(t *testing.T, written, edits string) {
		doc, call, content := text.New(), Call{Suggest: true, By: ai}, delta.Delta{}
		if json.Unmarshal([]byte(written), &content) != nil || json.Unmarshal([]byte(edits), &call.Edits) != nil || call.Check() != nil {
			return
		} else if _, err := doc.Edit(text.Author{Replica: 1}, content); err != nil {
			return
		}
		for _, o := range must(suggest.Find(doc)) {
			call.Edits = append(call.Edits, Edit{Suggestion: o.ID, Verdict: "reject"})
		}
		Outline(doc)
		if results, _, err := call.Plan(doc); err != nil || len(results) != len(call.Edits) {
			t.Errorf("%v, %v", results, err)
		}
	})
}
