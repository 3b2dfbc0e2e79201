package text

import (
	"slices"

	"github.com/stetsync/stet/internal/timeslice"
)

// The reading order follows from the moves by three rules:
//
//  1. Of a record's moves, the lowest in rank holds it (move_rank.go); of equals, the one with the highest stamp.
//  2. A slot shows what it holds, by piece and then in stored order. What nothing holds shows where it is stored.
//  3. Of slots that hold each other in a cycle, the first in stored order is freed: nothing holds it.
//
// If "bc" is moved to the end of "abcd", the stored order is a b c d (slot). That is five stretches, of which the last is
// empty, and they read as a, d, (slot), bc, and the empty one.

// A stretch is a series of records in stored order that one piece holds, or none does. A slot is a stretch by itself, and
// the gap after it always starts another. So typing and deleting never change what stretches there are.
type stretch struct {
	first  uint32 // the id of its first record, or of the slot that it follows
	leaf   uint32 // the index of the leaf that had that record; it may have been split since
	size   extent // of its visible characters
	place  int32  // in the reading order
	end    int32  // of a slot: the place after the last stretch that it shows; otherwise 0
	holder int32  // the stretch of the slot that holds it; 0 if none does
	piece  int32
}

// arranged returns the reading order, or nil if that is the stored order. It is built when first needed.
func (s *state) arranged() *order {
	if s.order == nil && s.slots > 0 {
		s.order = s.arrange()
	}
	return s.order
}

// arrange works out the reading order in one pass over the runs, and tells each run its stretch.
func (s *state) arrange() *order {
	o := &order{slots: make(map[slotName]int32, s.slots)}
	for i, attr := range s.divide(o) {
		if attr != 0 {
			slot, piece := s.pieceOf(attr - 1)
			if holder, known := o.slots[slot]; known {
				o.stretches[i].holder, o.stretches[i].piece = holder, int32(piece)
			}
		}
	}
	o.breakCycles()
	o.placeAll()
	o.count()
	return o
}

// divide lists the stretches. For each it returns what formatTable.holder does.
func (s *state) divide(o *order) (holders []uint32) {
	o.stretches = make([]stretch, 1, 6*s.slots+1)
	holders = make([]uint32, 1, cap(o.stretches))
	start := func(leaf *node, first, holder uint32) {
		o.stretches, holders = append(o.stretches, stretch{first: first, leaf: leaf.index}), append(holders, holder)
	}
	last, holder := format(0), uint32(0)
	for leaf, i := s.leaves[0], 1; leaf != nil; leaf, i = leaf.next, 0 {
		timeslice.Check()
		for ; i < len(leaf.runs); i++ {
			r := &leaf.runs[i]
			if r.format != last {
				last, holder = r.format, s.holder(r.format)
			}
			if r.isSlot() || holder != holders[len(holders)-1] {
				start(leaf, r.id, holder)
			}
			n := len(o.stretches) - 1
			if r.stretch != uint32(n) {
				leaf.unshare()
				leaf.runs[i].stretch = uint32(n)
			}
			if r.visible() {
				o.stretches[n].size.add(extent{int32(r.length), int32(r.wide)})
			} else if r.isSlot() {
				if r.died == never {
					o.slots[s.fate(r.fate).slot] = int32(n)
				}
				o.stretches[n].end = 1 // until placeAll knows
				start(leaf, r.id, s.holder(r.gapFormat))
			}
		}
	}
	return holders
}

// breakCycles frees the first slot of each cycle.
func (o *order) breakCycles() {
	reachedFrom := make([]int32, len(o.stretches))
	for from := int32(1); int(from) < len(o.stretches); from++ {
		at := from
		for ; at != 0 && reachedFrom[at] == 0; at = o.stretches[at].holder {
			reachedFrom[at] = from
		}
		if at == 0 || reachedFrom[at] != from {
			continue
		}
		first := at
		for up := o.stretches[at].holder; up != at; up = o.stretches[up].holder {
			first = min(first, up)
		}
		o.stretches[first].holder, o.stretches[first].piece = 0, 0
		o.freed = append(o.freed, first)
	}
	slices.Sort(o.freed) // the order in which they were found depends on which tombstones are kept
}

// placeAll puts the stretches in reading order. Slots may be nested to any depth, so it does not recurse.
func (o *order) placeAll() {
	// What stretch i holds is held[from[i]:from[i+1]].
	from := make([]int32, len(o.stretches)+2)
	for _, st := range o.stretches[1:] {
		from[st.holder+2]++
	}
	for i := 1; i < len(from); i++ {
		from[i] += from[i-1]
	}
	held := make([]int32, len(o.stretches)-1)
	for i := 1; i < len(o.stretches); i++ {
		next := &from[o.stretches[i].holder+1]
		held[*next] = int32(i)
		*next++
	}

	type opened struct {
		slot int32
		rest []int32
	}
	byPiece := func(a, b int32) int {
		if order := o.stretches[a].piece - o.stretches[b].piece; order != 0 {
			return int(order)
		}
		return int(a - b)
	}
	o.read = make([]int32, 1, len(o.stretches))
	for open := []opened{{0, held[:from[1]]}}; len(open) > 0; {
		top := &open[len(open)-1]
		if len(top.rest) == 0 {
			if top.slot != 0 {
				o.stretches[top.slot].end = int32(len(o.read))
			}
			open = open[:len(open)-1]
			continue
		}
		i := top.rest[0]
		top.rest = top.rest[1:]
		o.stretches[i].place = int32(len(o.read))
		o.read = append(o.read, i)
		if o.isSlot(uint32(i)) {
			shown := held[from[i]:from[i+1]]
			slices.SortFunc(shown, byPiece)
			open = append(open, opened{i, shown})
		}
	}
}
