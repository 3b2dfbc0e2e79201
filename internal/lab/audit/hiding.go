//go:build linux

package audit

// The replay's part in Hides and Keeps: which characters show, and which hidden ones a cut still numbers.

import (
	"math"
	"slices"
)

// A claim is a Hide or a Keep.
type claim struct {
	*Edit
	born   birth
	nth    int    // among the claims, in the order of the log
	window uint64 // the newest cut when it was logged
}

// hiding is what cuts remember of a character's last Hide.
type hiding struct {
	replica, generation uint64
	cutsLeft            int    // that are not early, and still number it
	closed              uint64 // the index of the cut that closed it, or 0
	everClosed          bool
}

const graceInCuts = 3

// maxHiders is how many replicas can have a standing Hide of one character that they can undo. Any further one is final.
const maxHiders = 8

func (keep *claim) cancels(hide *claim, final bool) bool {
	if !final && keep.Undoes == hide.Stamp.Replica && hide.nth < keep.nth {
		return true
	}
	listed := func(s Stamp) bool {
		return s.Cut == keep.Stamp.Cut && s.Replica == keep.Stamp.Replica && s.Tick >= keep.Stamp.Tick
	}
	if keep.window < hide.Stamp.Cut || keep.nth < hide.nth && slices.ContainsFunc(hide.Seen, listed) {
		return false
	}
	return keep.Claim.Verdict && hide.Claim.Verdict || keep.Claim.Size > 0 && keep.Claim.Size <= hide.Claim.Size
}

func (c *char) hidden(holds func(birth) bool) bool {
	var final []*claim
	stands := func(hide *claim, before int) bool {
		return holds(hide.born) && !slices.ContainsFunc(c.keeps, func(keep *claim) bool {
			return keep.nth < before && holds(keep.born) && keep.cancels(hide, slices.Contains(final, hide))
		})
	}
	for i := maxHiders; i < len(c.hides); i++ {
		hide, others := c.hides[i], map[uint64]bool{}
		for _, earlier := range c.hides[:i] {
			if earlier.Stamp.Replica != hide.Stamp.Replica && !slices.Contains(final, earlier) && stands(earlier, hide.nth) {
				others[earlier.Stamp.Replica] = true
			}
		}
		if len(others) >= maxHiders {
			final = append(final, hide)
		}
	}
	return slices.ContainsFunc(c.hides, func(hide *claim) bool { return stands(hide, math.MaxInt) })
}

func (c *char) deleted(holds func(birth) bool) bool { return slices.ContainsFunc(c.deaths, holds) }

// shows is false for a slot.
func (c *char) shows(holds func(birth) bool) bool {
	return c.move == nil && holds(c.born) && !c.deleted(holds) && !c.hidden(holds)
}

// changes returns the edits that can have changed whether a character shows.
func (c *char) changes() []birth {
	all := append([]birth{c.born}, c.deaths...)
	for _, k := range slices.Concat(c.hides, c.keeps) {
		all = append(all, k.born)
	}
	return all
}

// lay puts a Hide or a Keep on its characters, and reports whether a Keep has their own letters.
func (p *replay) lay(k *claim, chars []*char) bool {
	letters := []rune(k.Text)
	if k.Op == opKeep {
		p.kept[k.Stamp] = chars
	}
	for i, c := range chars {
		switch {
		case c.move != nil:
		case k.Op == opHide:
			c.hides, c.replica, c.generation, c.cutsLeft = append(c.hides, k), k.Stamp.Replica, k.Generation, graceInCuts
		case i < len(letters) && letters[i] == c.r:
			if c.keeps = append(c.keeps, k); k.born.index != never {
				c.closed = 0
			}
		default:
			return false
		}
	}
	return true
}

// age takes the hidden characters through a cut. Their grace ends early once their hider is two generations on.
func age(hidden []*char, index uint64, early bool) {
	newest := map[uint64]uint64{}
	for _, c := range hidden {
		if c.closed == 0 {
			newest[c.replica] = max(newest[c.replica], c.generation)
		}
	}
	for _, c := range hidden {
		superseded := c.generation > 0 && c.generation+2 <= newest[c.replica]
		if superseded {
			c.cutsLeft, c.generation = 0, 0
		}
		if (superseded || !early) && c.cutsLeft == 0 && c.closed == 0 {
			c.closed, c.everClosed = index, true
		}
		if !early {
			c.cutsLeft = max(0, c.cutsLeft-1)
		}
		if c.closed != 0 {
			c.generation = 0
		}
	}
}

// stillOpen counts the hidden characters that no cut up to an index has closed.
func (p *replay) stillOpen(index uint64) (n int) {
	holds := upTo(index)
	for _, c := range p.chars {
		if !c.deleted(holds) && c.hidden(holds) && (c.closed == 0 || c.closed > index) {
			n++
		}
	}
	return n
}
