package text_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stetsync/stet/text"
)

// No character is typed twice here, so the texts alone show where each is from.
func TestOriginsAreTrue(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2000) {
		random, doc, next := rand.New(rand.NewPCG(seed, 0)), text.New(), '一'
		moves, pinned := seed%2 == 0, seed%5 != 0
		var keep []uint32
		write := func(by text.Author, steps int) {
			for range steps {
				var edits []text.Edit
				var err error
				at := random.IntN(doc.Len() + 1)
				n := min(1+random.IntN(4), doc.Len()-at)
				switch kind := random.IntN(8); {
				case kind == 0:
					_, err = doc.Compact(keep)
				case kind == 1 && n > 0:
					edits, err = doc.Delete(by, at, n)
				case kind == 2 && n > 0:
					edits, err = doc.Hide(by, at, n, text.Claim{})
				case kind == 3 && moves:
					edits, err = doc.Move(by, at, n, random.IntN(doc.Len()+1))
				default:
					edits, err = doc.Insert(by, at, string([]rune{next, next + 1, next + 2}))
					next += 3
				}
				for i := 0; i < len(edits) && err == nil; i++ {
					err = doc.Apply(edits[i])
				}
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		}
		write(text.Author{Replica: 1}, 20)
		base, point := []rune(doc.Text()), text.Point{
			Cut:       doc.Cut(),
			IsEarlier: func(s text.Stamp) bool { return s.Replica == 1 },
			IsLater:   func(s text.Stamp) bool { return s.Replica == 2 },
		}
		if pinned {
			keep = []uint32{point.Cut}
		}
		write(text.Author{Replica: 2}, 12)

		now, last := []rune(doc.Text()), -1
		for i, origin := range doc.Origins(point) {
			source := slices.Index(base, now[i])
			isTrue := map[text.Origin]bool{
				text.InDoubt: !pinned, text.Typed: source < 0, text.Old: source > last, text.OldNeighbour: source == last+1,
				text.Displaced: moves && source >= 0, text.DisplacedNeighbour: source > 0 && i > 0 && base[source-1] == now[i-1],
			}
			if !isTrue[origin] {
				t.Fatalf("seed %d: %q became %q, and its character %d has origin %d", seed, string(base), string(now), i, origin)
			}
			if origin == text.Old || origin == text.OldNeighbour {
				last = source
			}
		}
	}
}
