package replica

import (
	"math/rand/v2"
	"slices"
)

// dialOrder returns a random order in which to try so many servers, starting with the given one.
//
// A server that has failed may have taken its zone with it, and each dial to that zone costs a timeout. A laptop knows no zones. But people list
// three of them either one after the other or in turn, so where it can, the next server is in another zone by both readings.
func dialOrder(servers, first int, seed uint64) []int {
	order := rand.New(rand.NewPCG(seed, 0)).Perm(servers)
	i := slices.Index(order, first)
	order[0], order[i] = first, order[0]
	for i := 1; i < servers; i++ {
		last := order[i-1]
		isApart := func(s int) bool { return s%3 != last%3 && 3*s/servers != 3*last/servers }
		j := i + max(0, slices.IndexFunc(order[i:], isApart))
		order[i], order[j] = order[j], order[i]
	}
	return order
}
