package versions

import (
	"math/rand/v2"
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestAQuickDiffTurnsOneTextIntoTheOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	texts := []delta.Delta{nil, revise(random, nil, 1500)}
	for range 20 {
		last := texts[len(texts)-1]
		at := random.IntN(last.Len())
		moved := append(last.Slice(at, last.Len()), last.Slice(0, at)...)
		texts = append(texts, moved, revise(random, moved, random.IntN(30)))
	}
	for i, a := range texts {
		for _, b := range []delta.Delta{nil, a, texts[max(0, i-1)], texts[random.IntN(len(texts))]} {
			if patch := quickDiff(a, b, new(work)); !delta.Compose(a, patch).Equal(b) {
				t.Fatalf("from %v to %v it gives %v", a, b, patch)
			}
		}
	}
}

// These letters share their first bytes or their last.
func TestAQuickDiffSplitsNoCharacter(t *testing.T) {
	words := []string{"", "é", "è", "ũ", "éé", "éè", "èé", "😀", "😁", "🙀"}
	for _, from := range words {
		for _, to := range words {
			a, b := delta.Delta{{Insert: "é" + from + "ũ"}}, delta.Delta{{Insert: "é" + to + "ũ"}}
			if patch := must(decodePatch(encodePatch(quickDiff(a, b, new(work))))); !delta.Compose(a, patch).Equal(b) {
				t.Errorf("from %v to %v it gives %v", a, b, patch)
			}
		}
	}
}
