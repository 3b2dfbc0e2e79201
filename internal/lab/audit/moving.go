//go:build linux

package audit

// The replay's part in moves: how the reading order follows from the stored order.

import (
	"cmp"
	"math"
	"slices"
)

const mostSizes = 16

// A move belongs to its slot, which is stored at the destination as a character is.
type move struct {
	sizes    []uint64 // by which it ranks; the last is above all others
	pieces   []stretch
	releases []stretch // which later moves have made
}

// A stretch runs in stored order from just before a character, to just before another or through it.
type stretch struct {
	born     birth
	from, to *char
	through  bool
}

// in returns the part of a stored text that the stretch covers.
func (s stretch) in(stored []*char) (i, j int) {
	at := func(c *char) (int, bool) {
		return slices.BinarySearchFunc(stored, c.place, func(c *char, place int) int { return c.place - place })
	}
	i, _ = at(s.from)
	j, there := at(s.to)
	if there && s.through {
		j++
	}
	return i, max(i, j)
}

// addRanges gives a new slot its pieces, and earlier ones their releases. It reports whether all that they name exists.
func (p *replay) addRanges(e *Edit, slot *char) bool {
	slot.move = &move{sizes: []uint64{e.Claim.Size, math.MaxUint64}}
	for i, r := range e.Ranges {
		s, loser := stretch{born: slot.born, from: p.find(e, r.At, 0), to: p.find(e, r.End, 0)}, p.find(e, r.From, 0)
		switch {
		case s.from == nil || s.to == nil || loser == nil:
			return false
		case s.from == &p.root: // it drops that slot, and its own
			slot.deaths = []birth{slot.born}
			if loser.move != nil {
				loser.deaths = append(loser.deaths, slot.born)
			}
		case loser == &p.root && i == 0 && r.At == r.End && s.from.move != nil: // it succeeds that move
			earlier := s.from.move.sizes
			kept, _ := slices.BinarySearch(earlier, e.Claim.Size+1)
			if earlier[len(earlier)-2] == e.Claim.Size {
				kept--
			}
			sizes := append(slices.Clone(earlier[:kept]), e.Claim.Size)
			slot.move.sizes = append(sizes[:min(len(sizes), mostSizes)], math.MaxUint64)
		case loser == &p.root:
			slot.move.pieces = append(slot.move.pieces, s)
		case loser.move != nil:
			s.through = s.from == s.to && s.from.move != nil
			loser.move.releases = append(loser.move.releases, s)
		}
	}
	return true
}

// A seat says where something stored is read: at which slot, and in which of its pieces.
type seat struct{ slot, piece int }

const unmoved = -1 // for a slot

// seats gives each character or slot to the smallest move that has it, and of equals to the newest.
func seats(stored []*char, holds func(birth) bool) []seat {
	var slots []int
	all, met := make([]seat, len(stored)), make([]*char, len(stored))
	for i, c := range stored {
		if all[i].slot = unmoved; c.move != nil {
			slots = append(slots, i)
		}
	}
	slices.SortFunc(slots, func(i, j int) int { // the weakest first
		return cmp.Or(slices.Compare(stored[j].move.sizes, stored[i].move.sizes), stored[i].stamp.compare(stored[j].stamp))
	})
	for _, s := range slots {
		slot := stored[s]
		for _, release := range slot.move.releases {
			for i, j := release.in(stored); i < j && holds(release.born); i++ {
				met[i] = slot
			}
		}
		for n, piece := range slot.move.pieces {
			for i, j := piece.in(stored); i < j; i++ {
				if met[i] != slot {
					met[i], all[i] = slot, seat{s, n}
				}
			}
		}
	}
	freeCycles(all)
	return all
}

// freeCycles frees the first, in stored order, of each ring of slots that hold each other.
func freeCycles(all []seat) {
	walk := make([]int, len(all)) // from which start each was first reached, plus 1
	for start := range all {
		i := start
		for ; i != unmoved && walk[i] == 0; i = all[i].slot {
			walk[i] = start + 1
		}
		if i == unmoved || walk[i] != start+1 {
			continue
		}
		first := i
		for j := all[i].slot; j != i; j = all[j].slot {
			first = min(first, j)
		}
		all[first] = seat{slot: unmoved}
	}
}

// readingOrder lists the places of a stored text's characters as they are read, without the slots.
func readingOrder(stored []*char, holds func(birth) bool) (order []int) {
	all, at := seats(stored, holds), map[int][]int{}
	for i, s := range all {
		at[s.slot] = append(at[s.slot], i)
	}
	var read func(slot int)
	read = func(slot int) {
		slices.SortStableFunc(at[slot], func(i, j int) int { return all[i].piece - all[j].piece })
		for _, i := range at[slot] {
			if stored[i].move != nil {
				read(i)
			} else {
				order = append(order, i)
			}
		}
	}
	read(unmoved)
	return order
}

// everMoved returns the characters that any move has covered. The others are read in their stored order.
func (p *replay) everMoved() map[*char]bool {
	moved := map[*char]bool{}
	for _, c := range p.inOrder() {
		if c.move == nil {
			continue
		}
		for _, piece := range c.move.pieces {
			for i, j := piece.in(p.inOrder()); i < j; i++ {
				moved[p.inOrder()[i]] = true
			}
		}
	}
	return moved
}
