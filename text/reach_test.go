package text_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stetsync/stet/text"
)

// A late writer names characters under the first cut, while the text has since been revised, and had more paragraphs added and taken away.
func TestAShelfKnowsThePlaceOfANameUnderAnyPin(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		random, by := rand.New(rand.NewPCG(seed, 1)), text.Author{Replica: 1}
		doc := text.New()
		log := func(edits []text.Edit, err error) {
			must(err)
			for _, e := range edits {
				must(doc.Apply(e))
			}
		}
		log(doc.Insert(by, 0, strings.Repeat("\nSome wörds 😀 here.", 40)))
		get(doc.CompactBy(text.CutRule{}))
		late := doc.Clone()
		for range 3 {
			for range 10 {
				switch at := 1 + random.IntN(doc.Len()-30); random.IntN(3) {
				case 0:
					log(doc.Insert(by, at, "new\ntext"))
				case 1:
					log(doc.Delete(by, at, 1+random.IntN(25)))
				default:
					log(doc.Hide(by, at, 1+random.IntN(25), text.Claim{}))
				}
			}
			get(doc.CompactBy(text.CutRule{Keep: []uint32{late.Cut()}}))
		}
		effort := text.SmallEffort(1, 8+random.IntN(100), 10, 100, 10)
		shelf := get(text.Shelve(doc, effort))

		var edits []text.Edit
		for range 20 {
			edits = append(edits, get(late.Insert(text.Author{Replica: 2}, 1+random.IntN(late.Len()), "@@"))...)
		}
		survey := get(shelf.Survey(edits, effort))
		for _, e := range edits {
			must(doc.Apply(e))
		}
		for _, e := range edits {
			own := text.Name{Stamp: e.Stamp}
			pos, _ := doc.Locate(text.Anchor{Cut: e.Stamp.Cut, Name: own})
			before := strings.ReplaceAll(doc.Slice(0, pos).Text(), "@", "")
			if got, ok := survey.Position(own, e.Stamp.Cut); !ok || int(got) != len([]rune(before)) || int(survey.Block(got)) != strings.Count(before, "\n") {
				t.Fatalf("at seed %d, what follows %q is said to be at %d, in block %d", seed, before, got, survey.Block(got))
			}
		}
		if _, ok := survey.Position(text.Name{Number: 1 << 20}, late.Cut()); ok {
			t.Error("a name of nothing has a place")
		}
	}
}
