package align

import "slices"

// Chain takes items that are in one order, and returns the heaviest choice of them whose places in another order rise too.
// So those that it leaves out are the least that must have moved. Weights must be positive, and are all 1 if weight is nil.
func Chain[T any](items []T, place func(T) int, weight func(T) int64) []T {
	places := make([]int, len(items))
	rising := true
	for i, item := range items {
		places[i] = place(item)
		rising = rising && (i == 0 || places[i-1] < places[i])
	}
	if rising {
		return items
	}
	type chain struct {
		weight int64
		last   int // an index of items, or -1
	}
	better := func(x, y chain) chain {
		if y.weight > x.weight {
			return y
		}
		return x
	}
	best := make([]chain, len(items)+1) // a Fenwick tree, by the rank of the place where a chain ends
	bestBelow := func(rank int) chain {
		found := chain{last: -1}
		for ; rank > 0; rank -= rank & -rank {
			found = better(found, best[rank])
		}
		return found
	}
	ranked := slices.Sorted(slices.Values(places))
	previous := make([]int, len(items))
	for i, item := range items {
		rank, _ := slices.BinarySearch(ranked, places[i])
		before := bestBelow(rank)
		previous[i] = before.last
		longer := chain{before.weight + 1, i}
		if weight != nil {
			longer.weight = before.weight + weight(item)
		}
		for rank++; rank < len(best); rank += rank & -rank {
			best[rank] = better(best[rank], longer)
		}
	}
	var chosen []T
	for i := bestBelow(len(items)).last; i >= 0; i = previous[i] {
		chosen = append(chosen, items[i])
	}
	slices.Reverse(chosen)
	return chosen
}
