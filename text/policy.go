package text

import (
	"fmt"
	"slices"
)

// A Policy says which old cuts a compaction honours. All policies read the same.
type Policy uint8

const (
	Pinned  Policy = iota // only the cuts that some laptop holds
	Settled               // every cut from the oldest held one on
	Off                   // every cut
)

var policyNames = []string{"pinned", "settled", "off"}

func (p Policy) String() string { return policyNames[p] }

// ParsePolicy is the inverse of String.
func ParsePolicy(name string) (Policy, error) {
	i := slices.Index(policyNames, name)
	if i < 0 {
		return 0, fmt.Errorf("unknown compaction policy %q: want pinned, settled or off", name)
	}
	return Policy(i), nil
}

// Pins returns the cuts, in order, to keep among those kept so far, given the ones that laptops hold.
func (p Policy) Pins(kept, held []uint32) []uint32 {
	held = slices.Sorted(slices.Values(held))
	return slices.DeleteFunc(slices.Clone(kept), func(cut uint32) bool {
		switch p {
		case Pinned:
			_, found := slices.BinarySearch(held, cut)
			return !found
		case Settled:
			return len(held) == 0 || cut < held[0]
		}
		return false
	})
}
