package importer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func TestMovingWordsGivesTheTextThatThePatchDoes(t *testing.T) {
	moved, by := 0, text.Author{Replica: 1}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		words := random.Perm(40)
		written := func() delta.Delta {
			var out delta.Builder
			for _, n := range words {
				out.Insert(fmt.Sprint("é", n, []string{" ", ", ", " ", " ", ".\n", " ", " "}[n%7]), []delta.Attributes{{{Type: "bold", Value: "true"}}, nil, nil, nil, nil}[random.IntN(5)])
			}
			return out.Delta()
		}
		before := written()
		for range 1 + random.IntN(4) {
			at := random.IntN(len(words) - 3)
			some := slices.Clone(words[at : at+1+random.IntN(3)])
			words = slices.Delete(words, at, at+len(some))
			words = slices.Insert(words, random.IntN(len(words)+1), some...)
		}
		after, doc := written(), text.New()
		shifts, rest := movingWords(before, delta.Diff(before, after))
		doc.Edit(by, before)
		for _, s := range shifts {
			doc.Move(by, s.At, s.N, s.To)
		}
		if _, err := doc.Edit(by, rest); err != nil || !doc.Delta().Equal(after) {
			t.Fatalf("seed %d: %v gives %v, and not %v: %v", seed, shifts, doc.Delta(), after, err)
		}
		moved += len(shifts)
	}
	if moved < 200 {
		t.Errorf("only %d phrases were moved", moved)
	}
}
