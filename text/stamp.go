package text

import (
	"cmp"
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/flaw"
)

// A Stamp is an edit's unique id and its rank. Stamps compare field by field, in order, and the higher one outranks the
// lower. Of two inserts after the same character, the higher comes first in the text. Of two marks with the same key,
// the higher wins.
//
// The cut comes first, so whatever is written under a newer cut outranks all that a laptop under an older one will ever
// write. A cut can therefore forget most stamps, and remember only how they rank against each pin.
//
// The era comes next, and rises only when a replica has to outrank an edit that it has received. So all that it writes
// without hearing from anybody ranks together. If replicas 1 and 2 are both offline and insert at one place, all of 2's
// passage outranks all of 1's, however many ticks each takes, and the two never interleave.
type Stamp struct {
	Cut     uint32 // the cut that its author was writing under
	Era     uint32 // starts at 1 under each cut; see NextStamp
	Replica uint64 // its author
	Tick    uint32 // counts the replica's own characters, deletions and marks, from 1 under each cut
}

// Compare orders stamps by rank.
func (a Stamp) Compare(b Stamp) int {
	switch {
	case a.Cut != b.Cut:
		return cmp.Compare(a.Cut, b.Cut)
	case a.Era != b.Era:
		return cmp.Compare(a.Era, b.Era)
	case a.Replica != b.Replica:
		return cmp.Compare(a.Replica, b.Replica)
	}
	return cmp.Compare(a.Tick, b.Tick)
}

// less is Compare(b) < 0, written out because every insert calls it many times.
func (a Stamp) less(b Stamp) bool {
	switch {
	case a.Cut != b.Cut:
		return a.Cut < b.Cut
	case a.Era != b.Era:
		return a.Era < b.Era
	case a.Replica != b.Replica:
		return a.Replica < b.Replica
	}
	return a.Tick < b.Tick
}

// NextStamp returns the stamp of a replica's next edit under a cut. It takes the last stamp that the replica has used,
// and the highest that it has seen, its own included. Either counts for nothing if it is from another cut.
//
// Suppose that replica 5 has typed (cut 1, era 1, replica 5, tick 9). Its next stamp is (1, 1, 5, 10), even after it has
// seen (1, 1, 3, 70). But once it has seen (1, 1, 8, 1), which outranks that, its next is (1, 2, 5, 10).
func NextStamp(cut uint32, replica uint64, last, highest Stamp) Stamp {
	next := Stamp{Cut: cut, Era: 1, Replica: replica, Tick: 1}
	if last.Cut == cut && last.Replica == replica {
		next.Tick = last.Tick + 1
	}
	if highest.Cut == cut && highest.Era > 0 {
		next.Era = highest.Era
		if replica < highest.Replica || flaw.Planted(flaw.EraForEachEdit) {
			next.Era++
		}
	}
	return next
}

// A clock remembers as much of the stamps under one cut as it takes to make the next.
type clock struct {
	highest Stamp

	// The last tick of each replica. That of the latest to write is kept apart, as it will probably write again.
	latest  lastTick
	earlier map[uint64]uint32
}

type lastTick struct {
	replica uint64
	tick    uint32
}

// see records that a stamp has been used.
func (c *clock) see(s Stamp) {
	if c.highest.less(s) {
		c.highest = s
	}
	if s.Replica != c.latest.replica {
		if c.latest.tick > 0 {
			if c.earlier == nil {
				c.earlier = map[uint64]uint32{}
			}
			c.earlier[c.latest.replica] = c.latest.tick
		}
		c.latest = lastTick{s.Replica, c.earlier[s.Replica]}
	}
	c.latest.tick = max(c.latest.tick, s.Tick)
}

// merge notes all that another clock of the same cut has seen.
func (c *clock) merge(other *clock) {
	for _, last := range other.ticks() {
		c.see(Stamp{Replica: last.replica, Tick: last.tick})
	}
	if c.highest.less(other.highest) {
		c.highest = other.highest
	}
}

// tick returns the last tick that a replica has used, or 0.
func (c *clock) tick(replica uint64) uint32 {
	if replica == c.latest.replica {
		return c.latest.tick
	}
	return c.earlier[replica]
}

// ticks lists the replicas that have written, in order.
func (c *clock) ticks() []lastTick {
	var all []lastTick
	if c.latest.tick > 0 {
		all = append(all, c.latest)
	}
	for replica, tick := range c.earlier {
		if replica != c.latest.replica {
			all = append(all, lastTick{replica, tick})
		}
	}
	slices.SortFunc(all, func(a, b lastTick) int { return cmp.Compare(a.replica, b.replica) })
	return all
}

// next returns the stamp for a replica's next edit.
func (c *clock) next(cut uint32, replica uint64) Stamp {
	return NextStamp(cut, replica, Stamp{Cut: cut, Replica: replica, Tick: c.tick(replica)}, c.highest)
}

// covers reports whether the clock has seen s, in effect: every stamp that it makes will outrank s, and s's replica will
// not be given that tick again.
func (c *clock) covers(s Stamp) bool { return !c.highest.less(s) && s.Tick <= c.tick(s.Replica) }

func (c clock) clone() clock {
	c.earlier = maps.Clone(c.earlier)
	return c
}
