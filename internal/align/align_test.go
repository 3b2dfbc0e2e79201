package align

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAChainIsTheHeaviestOfAllChoices(t *testing.T) {
	type item struct {
		index, place int
		weight       int64
	}
	weigh := func(choice []item) (sum int64) {
		for i, it := range choice {
			if i > 0 && (choice[i-1].place >= it.place || choice[i-1].index >= it.index) {
				return -1
			}
			sum += it.weight
		}
		return sum
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		items := make([]item, rng.IntN(9))
		for i := range items {
			items[i] = item{i, rng.IntN(12), 1 + rng.Int64N(5)}
		}
		var want int64
		for mask := range 1 << len(items) {
			want = max(want, weigh(slices.DeleteFunc(slices.Clone(items), func(it item) bool { return mask>>it.index&1 == 0 })))
		}
		got := Chain(items, func(it item) int { return it.place }, func(it item) int64 { return it.weight })
		if weigh(got) != want {
			t.Fatalf("of %v it chose %v, though a choice weighs %d", items, got, want)
		}
	}
}

func TestShortSequencesGetAShortestDiff(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	random := func() []int32 {
		s := make([]int32, rng.IntN(30))
		for i := range s {
			s[i] = rng.Int32N(4)
		}
		return s
	}
	for range 3000 {
		a, b := random(), random()
		var common [30][30]int
		for i := range a {
			for j := range b {
				common[i+1][j+1] = max(common[i][j+1], common[i+1][j])
				if a[i] == b[j] {
					common[i+1][j+1] = common[i][j] + 1
				}
			}
		}
		matched := 0
		Each(Whole(a, b), All(a, b), func(g Gap, m Match) {
			if g.A1 < g.A0 || g.B1 < g.B0 || !slices.Equal(a[m.A:m.A+m.N], b[m.B:m.B+m.N]) {
				t.Fatalf("%v is no match of %v and %v", m, a, b)
			}
			matched += m.N
		})
		if want := common[len(a)][len(b)]; matched != want {
			t.Fatalf("%d items of %v and %v were matched, of %d", matched, a, b, want)
		}
	}
}
