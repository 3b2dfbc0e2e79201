package edits

import (
	"math/rand/v2"
	"testing"

	"github.com/stetsync/stet/internal/suggest"
)

func TestAStreamThatIsAcceptedReadsAsTheSameReplacementMadeOutright(t *testing.T) {
	const book = `[{"insert":"\n","attributes":{"block":"heading","in":"blockquote:q"}},{"insert":"a "},{"insert":"bc","attributes":{"link":"x"}},
		{"insert":"de","attributes":{"comment":["c"],"italic":true}},{"insert":"f\ng"},{"insert":"hi","attributes":{"bold":true}}]`
	places := []Edit{{Quote: "a"}, {Quote: "bc"}, {Quote: "cd"}, {Quote: "de"}, {Quote: "ef"}, {Quote: "hi"}, {Prefix: "f"}, {Prefix: "g"}, {Prefix: "i"}}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		place, streamed, outright := places[random.IntN(len(places))], docOf(book), docOf(book)
		chunk := func() (s string) {
			for range 1 + random.IntN(3) {
				s += []string{"x", "y ", "\n"}[random.IntN(3)]
			}
			return s
		}
		make := func(e Edit) Result { return Call{Edits: []Edit{e}, Suggest: true, By: ai}.makeIn(streamed)[0] }
		words := chunk()
		place.Replace = new(words)
		id := make(place).Suggestion
		for range random.IntN(4) {
			more := chunk()
			make(Edit{Suggestion: id, Offset: new(len(words)), Append: more})
			words += more
		}
		verdict := make(Edit{Suggestion: id, Verdict: "accept"})
		place.Replace = &words
		Call{Edits: []Edit{place}}.makeIn(outright)
		if verdict.Status != Applied || !streamed.Delta().Equal(outright.Delta()) {
			t.Fatalf("seed %d: %q is %s, and reads\n%v, not\n%v", seed, words, verdict.Status, streamed.Delta(), outright.Delta())
		}
	}
}

func TestAVerdictSettlesOnlyTheWordsThatWereListed(t *testing.T) {
	doc, ann := docOf(`[{"insert":"The fee is END."}]`), suggest.Author{Name: "Ann"}
	id := Call{Edits: []Edit{{Quote: "END", Replace: new("ten")}}, Suggest: true, By: ai}.makeIn(doc)[0].Suggestion
	listed := func() string { return must(suggest.Find(doc))[0].ID }
	seen := listed()
	Call{Edits: []Edit{{Suggestion: id, Offset: new(3), Append: " a word"}}, By: ai}.makeIn(doc)
	for _, c := range []struct {
		id   string
		want Status
	}{{seen, NotFound}, {listed(), Applied}} {
		if got := (Call{Edits: []Edit{{Suggestion: c.id, Verdict: "accept"}}, By: ann}).makeIn(doc)[0].Status; got != c.want {
			t.Errorf("a verdict on %s is %s, not %s", c.id, got, c.want)
		}
	}
}

func TestStruckWordsAreNotCorrectedOutright(t *testing.T) {
	doc := docOf(`[{"insert":"Keep this. We recieve it."}]`)
	Call{Edits: []Edit{{Quote: " We recieve it.", Replace: new("")}}, Suggest: true, By: ai}.makeIn(doc)
	if got := (Call{Edits: []Edit{{Quote: "recieve", Replace: new("receive")}}}).makeIn(doc)[0].Status; got != Overlaps {
		t.Errorf("it is %s, and the text is %q", got, doc.Text())
	}
}
