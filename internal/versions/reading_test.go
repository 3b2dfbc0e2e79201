package versions

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// budgetOf allows so many marks, each counted on every character.
func budgetOf(most int) Budget {
	return func(pieces Pieces) error {
		total := 0
		for p := range pieces(func(delta.Attribute) int64 { return 1 }) {
			if total += p.Len * p.Marks; total > most {
				return errors.New("over the budget")
			}
		}
		return nil
	}
}

func TestAShortenedReadingLosesNoMark(t *testing.T) {
	shortened := 0
	for seed := range uint64(100) {
		random, doc, by := rand.New(rand.NewPCG(seed, 0)), text.New(), text.Author{Replica: 1}
		must(doc.Insert(by, 0, strings.Repeat("Ünï 😀 words.\n", 200)))
		for range 30 {
			a := delta.Attribute{Type: "comment", Name: fmt.Sprint(random.IntN(15)), Value: "true"}
			at := random.IntN(doc.Len())
			n := random.IntN(doc.Len() - at)
			if random.IntN(3) == 0 {
				a, n = delta.Attribute{Type: "link", Value: fmt.Sprintf(`"%d"`, random.IntN(3))}, min(n, 30)
			}
			must(doc.Mark(by, at, n, a))
		}
		whole := doc.Delta()
		r := ReadAnyhow(doc, budgetOf(random.IntN(1<<random.IntN(16))))
		shortened += min(1, len(r.Long))

		var set Set
		must(set.Add(Version{Reason: Named}, whole))
		v := must(set.Add(Version{Reason: Named, Name: "short"}, r.Pack()))
		back := Unpack(must(set.Read(v.ID)))
		if got := lay(back.Text.Text(), back.Marks()).delta(); !got.Equal(whole) || v.Length != doc.Len() {
			t.Fatalf("seed %d: a version of %d characters reads\n%v, not\n%v", seed, v.Length, got, whole)
		}

		if r, err := Read(doc, budgetOf(2000)); err == nil {
			patch := new(delta.Builder).Retain(1+random.IntN(2000), nil).Insert("new", nil).Retain(9, nil).Delete(random.IntN(500)).Delta()
			must(doc.Edit(by, must(r.Widen(patch))))
			long := Keys(r.Long)
			got := slices.DeleteFunc(doc.Marks(), func(m text.Marked) bool { return !long[KeyOf(m.Attribute)] })
			if words := doc.Text(); !lay(words, got).delta().Equal(lay(words, MoveMarks(r.Long, patch)).delta()) {
				t.Fatalf("seed %d: %v has changed the long comments %v to %v", seed, patch, r.Long, got)
			}
		}
	}
	if shortened < 50 {
		t.Errorf("only %d readings were shortened", shortened)
	}
}
