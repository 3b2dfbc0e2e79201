package placement

import "slices"

// spreadHeirs has the partitions that a zone leads pass evenly to the other zones' nodes, if it is lost. A partition's heir is its
// second home. This only reorders followers, so nothing is copied.
func (p placer) spreadHeirs() {
	byZone := map[string][][]uint64{}
	for _, homes := range p.Homes {
		if len(homes) > 1 && (p.LeaderZone == "" || p.zoneOf(homes[1]) != p.LeaderZone) {
			byZone[p.zoneOf(homes[0])] = append(byZone[p.zoneOf(homes[0])], homes)
		}
	}
	for zone, led := range byZone { // in any order, as they share no partition
		inherits := make([]int, len(p.Nodes)+1)
		for _, homes := range led {
			other := 1 + max(0, slices.IndexFunc(homes[1:], func(id uint64) bool { return p.zoneOf(id) != zone }))
			homes[1], homes[other] = homes[other], homes[1]
			inherits[homes[1]]++
		}
		for moved := true; moved; {
			moved = false
			for id := range inherits {
				if to := p.passOn(led, uint64(id), inherits, inherits[id]-1, map[uint64]bool{}); to != 0 {
					inherits[id]--
					inherits[to]++
					moved = true
				}
			}
		}
	}
}

// passOn gives one of a node's inheritances to another follower, which may do the same in turn, until one has fewer than so many.
// It returns that one, or 0 if there is no such chain.
func (p placer) passOn(led [][]uint64, from uint64, inherits []int, fewer int, seen map[uint64]bool) (last uint64) {
	seen[from] = true
	for _, homes := range led {
		for place := 2; place < len(homes) && homes[1] == from; place++ {
			to := homes[place]
			if seen[to] || p.zoneOf(to) == p.zoneOf(homes[0]) {
				continue
			}
			if last = to; inherits[to] >= fewer {
				last = p.passOn(led, to, inherits, fewer, seen)
			}
			if last != 0 {
				homes[1], homes[place] = to, from
				return last
			}
		}
	}
	return 0
}
