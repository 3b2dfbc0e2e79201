package fallback

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stetsync/stet/delta"
)

// A commenter may only add to NAME/comments, so one deletion in its fallback would hold up all of its remarks.
func TestALaptopThatHasOnlyAppendedLinesDeletesNothing(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	lines := func(who string, least int) (text string) {
		for i := range least + r.IntN(3) {
			text += fmt.Sprintf("{\"thread\":\"%s%d\"}\n", who, i)
		}
		return text
	}
	doc := func(text string) delta.Delta { return new(delta.Builder).Insert(text, nil).Delta() }
	for range 2000 {
		kept, deleted, added := lines("kept", 0), lines("deleted", 0), lines("mine", 1)
		base, mine := doc(kept+deleted), doc(kept+deleted+added)
		current := doc(kept + []string{"", deleted}[r.IntN(2)] + lines("theirs", 0))
		change := appendingTo(base, added)
		patches := map[string]delta.Delta{"AddMissing": AddMissing(mine, current)}
		patches["Replay"], _ = Replay(base, change, current)
		patches["Complete"], _ = Complete(base, change, current)
		patches["Propose"], _ = Propose(base, change, current)
		patches["Merge"], _ = merge(base, mine, current)
		patches["MergeMarking"], _ = Retrace(base, mine, current, nil).MergeMarking()
		for name, patch := range patches {
			if slices.ContainsFunc(patch, func(op delta.Op) bool { return op.Delete > 0 }) {
				t.Fatalf("%s of %q over %q into %q: %v", name, mine.Text(), base.Text(), current.Text(), patch)
			}
		}
	}
}

func appendingTo(base delta.Delta, text string) delta.Delta {
	return new(delta.Builder).Retain(base.Len(), nil).Insert(text, nil).Delta()
}
