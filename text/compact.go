package text

import (
	"math"
	"slices"

	"github.com/stetsync/stet/internal/flaw"
)

// pins are the cuts under which some replica may still write, ascending.
type pins []uint32

func (p pins) has(cut uint32) bool { return p.within(int32(cut), int32(cut)) }

// within reports whether some pin is in [lo, hi].
func (p pins) within(lo, hi int32) bool { return p.floor(hi) >= lo }

// floor returns the newest pin at or before a window, or -1. It is all that any pin can tell about that window.
func (p pins) floor(window int32) int32 { return p.at(p.place(window)) }

// at is the inverse of place.
func (p pins) at(place int) int32 {
	if place == 0 {
		return -1
	}
	return int32(p[place-1])
}

// place returns how many pins are at or before a window.
func (p pins) place(window int32) int {
	lo, hi := 0, len(p)
	for lo < hi {
		if mid := (lo + hi) / 2; int32(p[mid]) <= window {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// blur forgets a stamp from an unpinned cut, keeping only how it ranks against the pins.
func (p pins) blur(s Stamp) Stamp {
	if floor := p.floor(int32(s.Cut)); floor != int32(s.Cut) {
		return Stamp{Cut: uint32(floor + 1)}
	}
	return s
}

// A compactor copies what a cut keeps. The simple rule is "drop what was deleted and forget who typed the rest", and
// each exception is for a laptop that still writes under an older pin P. Below, capitals are that laptop's late edits
// and brackets mark tombstones.
//
// It may name a tombstone, and counts through all that its cut showed. So a record stays while some pin is between the
// cut it was typed under and its death:
//
//	a[b]c     "X after character 2" must give aXc; without b it gives acX.
//
// The cut it was typed under, and not the window it arrived in, because the laptop names its own late characters, and
// because a tombstone of a low enough rank stops an insert's scan:
//
//	p[t]n     n was typed after t and outranks X, but t does not. "X after p" must give pXn; without t it gives pnX.
//
// It ranks its inserts against their siblings. All of one cut between two pins rank alike against it, so they share a
// stamp and join into one run. A stamp stays whole only if some pin can tie with it or name it.
//
// Its insert passes over all newer text, dead or not, and takes the format of the gap where it stops. So the last
// tombstone that it would pass stays as a retention root, if that gap's format differs from the one kept before it:
//
//	a[n]b     n is newer than P, and bold starts on it. "X after a" lands after n and is bold; without n it is plain.
//
// It may send a mark that a later removal has to beat. So a removal stays while some pin is old enough to lose to it
// and new enough to know the key.
type compactor struct {
	pins    pins
	colours *recolouring
	*builder
}

// compacted returns the logged state after the next cut, with its digest.
func (s *state) compacted(p pins) *Doc {
	c := compactor{pins: p}
	if flaw.Planted(flaw.ForgetAPin) && len(p) > 2 {
		c.pins = slices.Delete(slices.Clone(p), 1, 2)
	}
	c.colours = s.recolour(s.attrTable, c.settle)
	c.builder = newBuilder(s.countRuns(), make([]byte, 0, min(len(s.text), int(s.root.visible)*5/4)))
	c.pause = s.pause

	// passed is the last record dropped since one was kept. Every pin below low passes over all of those.
	var passed *run
	low := int32(math.MaxInt32)
	for r := range s.all() {
		if r.born == never {
			continue
		}
		cut := int32(r.stamp.Cut)
		if passed != nil && c.pins.within(cut, low-1) {
			c.keepRoot(passed) // some pin's insert stops between it and r
		}
		since := cut
		if flaw.Planted(flaw.LateArrivals) {
			since = r.born
		}
		if r.erased() && !c.pins.within(since, r.died) {
			passed, low = r, min(low, cut)
			continue
		}
		c.keep(*r, s.content(r))
		passed, low = nil, math.MaxInt32
	}
	if passed != nil && c.pins.within(0, low-1) {
		c.keepRoot(passed)
	}
	next := &Doc{state: newState(history{cut: s.cut + 1, pins: p}, c.builder, c.colours.to)}
	next.digest, next.sweptAttrs = next.hash(), s.sweptAttrs
	next.sweep()
	return next
}

// keepRoot keeps the last record of a run, unless text would be formatted the same without it.
func (c *compactor) keepRoot(r *run) {
	if flaw.Planted(flaw.NoRoots) || c.colours.to.equal(c.colours.format(r.gap), c.last.gap) {
		return
	}
	root := *r
	root.stamp, root.n = r.stampAt(r.n-1), 1
	c.keep(root, nil)
}

// keep strips a run of all that no pin can tell, and joins it to the one before if they are then alike.
func (c *compactor) keep(r run, content []byte) {
	if born := c.pins.floor(r.born); born < int32(r.stamp.Cut) {
		// No pin is between its cut and its birth, so born is the newest pin before both.
		r.stamp, r.born = Stamp{Cut: uint32(born + 1)}, born
		if flaw.Planted(flaw.WrongSiblings) {
			r.stamp = Stamp{}
		}
	} else {
		r.born = born
	}
	if !r.erased() {
		r.died = never
	} else if r.died = c.pins.floor(r.died); r.n == 1 {
		r.on = r.gap // it will never show
	}
	r.on, r.gap, r.text = c.colours.format(r.on), c.colours.format(r.gap), uint32(len(c.text))
	c.text = append(c.text, content...)

	last, p := c.last, &c.colours.to
	if last.precedes(&r) && !c.empty() && (r.erased() || last.n+r.n <= maxRun) && p.continues(last, &r) {
		last.absorb(&r)
	} else {
		c.add(&r)
	}
}

// settle strips a write of all that no pin can tell, and forgets a removal that has nothing left to beat.
func (c *compactor) settle(w write) (write, bool) {
	if w.unsent {
		return w, false
	}
	from := c.colours.from
	if w.removal && (!c.pins.within(int32(from.since[w.attr]), int32(w.stamp.Cut)) || flaw.Planted(flaw.ForgetRemovals)) {
		return w, false
	}
	w.stamp = c.pins.blur(w.stamp)
	return w, true
}
