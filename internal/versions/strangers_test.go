package versions

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// Ann deletes some paragraphs, and Ben types new ones, also in their place. Each has words of its own.
func TestRestoringDeletedParagraphsRemovesNoWordThatWasTypedSince(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1000) {
		random, words := rand.New(rand.NewPCG(seed, 0)), 0
		paragraph := func() string {
			var all []string
			for range 1 + random.IntN(6) {
				words++
				all = append(all, fmt.Sprint("w", words))
			}
			return strings.Join(all, " ") + fmt.Sprint(" last", words, ".")
		}
		var version, present, deleted []string
		for range 2 + random.IntN(5) {
			version = append(version, paragraph())
			if old := version[len(version)-1]; random.IntN(2) == 0 {
				deleted = append(deleted, old)
			} else {
				present = append(present, old)
			}
			if random.IntN(2) == 0 {
				present = append(present, paragraph())
			}
		}
		opening := []string{"\n", ""}[random.IntN(2)]
		d := newDraft(t, opening+strings.Join(version, "\n"))
		d.log(d.Delete(drafter, 0, d.Len())).log(d.Insert(drafter, 0, opening+strings.Join(append(present, "End."), "\n")))
		for _, old := range deleted {
			changes := d.changes()
			own := groupWith(changes, Removed, old[strings.LastIndex(old, "last"):len(old)-1])
			got := strings.Split(must(d.restore(own)), "\n")
			for _, want := range append(slices.Clone(present), old) {
				if !slices.Contains(got, want) {
					t.Fatalf("seed %d: %q lacks %q, by %s", seed, got, want, describe(changes))
				}
			}
		}
	}
}

func TestRestoringAParagraphSparesANewOneInItsPlace(t *testing.T) {
	const hers = "\nThe storm of that winter is still spoken of in the village. Roofs were found in the next parish."
	for _, his := range []string{"\nQuite new.", "\nNobody knew where Jonas had hidden his brother’s boat, or why he lied about it afterwards."} {
		d := newDraft(t, "\nMarta kept the accounts."+hers+"\nThe end.").drop(hers).add(his, "\nThe end")
		if got := must(d.restore(groupWith(d.changes(), Removed, "winter"))); got != "\nMarta kept the accounts."+hers+his+"\nThe end." {
			t.Errorf("%q, by %s", got, describe(d.changes()))
		}
	}
}

func TestWhichBlocksWithNoWordInCommonAreOneChange(t *testing.T) {
	block := func(text string, marks ...delta.Attribute) delta.Delta {
		return new(delta.Builder).Insert("\nFirst.", nil).Insert("\n", marks).Insert(text+"\nLast.", nil).Delta()
	}
	rule, item := delta.Attribute{Type: "block", Value: `"horizontalRule"`}, delta.Attribute{Type: "in", Value: `"bulletList:l/listItem:i"`}
	for _, c := range []struct {
		first, second delta.Delta
		changes       int
	}{
		{block("* * *"), block("His."), 2},
		{block("Hers."), block("* * *"), 2},
		{block("", rule), block("His."), 2},
		{block(""), block("His."), 1},
		{block("apples", item), block("pears", item), 1},
	} {
		if changes := Compare(c.first, c.second, Orders{}); len(changes) != c.changes {
			t.Errorf("%q and %q differ by %s", c.first.Text(), c.second.Text(), describe(changes))
		}
	}
}
