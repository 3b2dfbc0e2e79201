package player

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/view"
)

// A move crosses a deletion, and anything follows. Once all have merged, a verdict on a new letter changes nothing else.
func aVerdictStaysInItsPassage(seed uint64) (*table, bool) {
	t := newTable(seed, "¶AaBb¶DdEe¶Gg")
	hands := []*hand{t.ann, t.ben, t.join("cal")}
	t.ann.perform(gesture{verb: []string{"move", "cutpaste"}[t.IntN(2)], at: 0, n: 5, to: 13})
	t.ben.perform(gesture{verb: "delete", at: 2 - t.IntN(3), n: 3 + 5*t.IntN(2)})
	for range 3 + t.IntN(8) {
		switch h := hands[t.IntN(5)/2]; t.IntN(12) {
		case 0:
			for range 1 + 5*t.IntN(2) {
				orPanic(t.m.service.Cut())
				t.record = append(t.record, "cut")
			}
		case 1, 2, 3:
			h.sync()
		case 4, 5:
			orPanic(t.m.push(h.laptop))
			h.note("pushes")
		case 6, 7:
			h.undo()
		case 8:
			h.redo()
		case 9:
			t.ann.undo()
		default:
			h.some(1, "delete move cutpaste type", "")
		}
	}
	want := t.merge()
	n := t.ann.Doc().Len()
	t.ann.patch(n, 0, delta.Delta{{Insert: "?", Attributes: delta.Attributes{{Type: "insertion", Name: `{"author":"ann"}`, Value: "true"}}}}, view.Manner{})
	t.merge()
	t.ben.patch(strings.Index(t.ben.Doc().Text(), "?"), 1, nil, view.Manner{Verdict: true})
	return t, t.same(t.merge(), want)
}

func TestLawsOfVerdictsAfterRescues(t *testing.T) {
	t.Parallel()
	checkLaw(t, aVerdictStaysInItsPassage)
	for _, seed := range []uint64{1482, 2871, 3846, 4762, 6303, 6509, 6694} {
		if table, ok := aVerdictStaysInItsPassage(seed); !ok {
			t.Errorf("seed %d breaks the law:\n%s", seed, strings.Join(table.record, "\n"))
		}
	}
}
