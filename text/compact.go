package text

import (
	"iter"
	"math"
	"slices"

	"github.com/stetsync/stet/internal/flaw"
)

// pins are the cuts under which some replica may still write, ascending.
type pins []uint32

func (p pins) has(cut uint32) bool { return p.anyIn(int32(cut), int32(cut)) }

// anyIn reports whether some pin is in [lo, hi].
func (p pins) anyIn(lo, hi int32) bool { return p.floor(hi) >= lo }

// floor returns the newest pin at or before a window, or -1. It is all that any pin can tell about that window.
func (p pins) floor(window int32) int32 { return p.nth(p.countUpTo(window)) }

// nth returns the nth pin, counting from 1, or -1 for n = 0.
func (p pins) nth(n int) int32 {
	if n == 0 {
		return -1
	}
	return int32(p[n-1])
}

// countUpTo returns how many pins are at or before a window.
func (p pins) countUpTo(window int32) int {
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

// rankOnly forgets a stamp from a cut that is not pinned, and keeps only how it ranks against the pins. With pins 2 and
// 7, every stamp from cuts 3 to 6 becomes Stamp{Cut: 3}: above all that is written under 2, and below all under 7.
func (p pins) rankOnly(s Stamp) Stamp {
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
	pins     pins          // those to keep, the new cut included
	formats  *formatCopier // from the old table to the new
	fates    fateCompactor // likewise; compact_fates.go has their rules
	*builder               // the new tree
}

// compacted returns the logged state after the next cut, without its digest. It does not change s.
func (s *state) compacted(p pins, early bool) *Doc {
	from := *s
	from.fateTable = s.expired(s.cut+1, early)
	return from.restricted(p)
}

// restricted is compacted for a state whose fates have been through the cut already.
func (s *state) restricted(p pins) *Doc {
	c := compactor{pins: p}
	if flaw.Planted(flaw.ForgetAPin) && len(p) > 2 {
		c.pins = slices.Delete(slices.Clone(p), 1, 2)
	}
	c.formats = s.newCopier(s.attrTable, c.compactWrite)
	c.builder = newBuilder(s.countRuns(), make([]byte, 0, min(len(s.text), int(s.root.visible)*5/4)))
	c.pause = s.pause
	c.fates = newFateCompactor(&s.fateTable, &c.fateTable, c.pins)

	for r, isRoot := range s.neededBy(c.pins) {
		if isRoot {
			c.keepRoot(r)
		} else {
			c.keep(s.withLoggedContent(*r), s.text)
		}
	}
	next := &Doc{state: newState(history{cut: p[len(p)-1], pins: p}, c.builder, c.formats.to)}
	next.collectedAttrs = s.collectedAttrs
	next.collectGarbage()
	return next
}

// neededBy yields the logged runs that some pin needs, and whether it needs only the gap after the last record, as a retention root.
func (s *state) neededBy(p pins) iter.Seq2[*run, bool] {
	return func(yield func(*run, bool) bool) {
		// These describe the runs that have been dropped since one was last kept. An insert under any pin below oldestDropped
		// is outranked by all of them, so it would have passed over them all.
		var lastDropped *run
		oldestDropped := int32(math.MaxInt32) // the lowest cut in their stamps

		for r := range s.all() {
			if r.born == never {
				continue // it is unsent
			}
			typedUnder := int32(r.stamp.Cut)
			if lastDropped != nil && p.anyIn(typedUnder, oldestDropped-1) && !yield(lastDropped, true) { // some pin's insert stops between it and r
				return
			}
			neededFrom := typedUnder
			if flaw.Planted(flaw.LateArrivals) {
				neededFrom = r.born
			}
			if last := s.lastNamed(r); last < unsent && !p.anyIn(neededFrom, last) {
				lastDropped = r
				oldestDropped = min(oldestDropped, typedUnder)
				continue
			}
			if !yield(r, false) {
				return
			}
			lastDropped = nil
			oldestDropped = math.MaxInt32
		}
		if lastDropped != nil && p.anyIn(0, oldestDropped-1) {
			yield(lastDropped, true) // some pin's insert stops at the end of the text
		}
	}
}

// digested gives a document that has just been compacted its digest.
func (d *Doc) digested(shelved bool) *Doc {
	if shelved {
		d.digest = d.topDigest()
	} else {
		d.digest = d.hash()
	}
	return d
}

// keepRoot keeps the last record of a run as a retention root, unless text would be formatted the same without it.
func (c *compactor) keepRoot(r *run) {
	if flaw.Planted(flaw.NoRoots) {
		return
	}
	gap := c.formats.format(r.gapFormat)
	if c.formats.to.equal(gap, c.last.gapFormat) {
		return
	}
	root := *r
	root.stamp = r.stampAt(r.length - 1)
	root.length = 1
	root.died = c.fates.copier.from.lastNamed(r) // if it was only closed, nobody can bring it back any more
	root.fate, root.bytes, root.wide, root.text = 0, 0, 0, 0
	c.keep(root, nil)
}

// keep strips a run of all that no pin can tell, and joins it to the one before if they are then alike.
func (c *compactor) keep(r run, text []byte) {
	if r.fate != 0 {
		r.fate = c.fates.compact(&r)
	}
	r.stamp, r.born = c.pins.compactBirth(r.stamp, r.born)
	if r.deletionLogged() {
		r.died = c.pins.floor(r.died)
		if r.length == 1 {
			r.format = r.gapFormat // a tombstone never shows, so only its gap matters
		}
	} else {
		r.died = never // an unsent deletion is no part of the logged state
	}
	if flaw.Planted(flaw.ForgetFormat) && c.lastNamed(&r) < unsent {
		r.format = r.gapFormat
	}
	r.format = c.formats.format(r.format)
	r.gapFormat = c.formats.format(r.gapFormat)
	c.text = append(c.text, text[r.text:r.text+uint32(r.bytes)]...)
	r.text = uint32(len(c.text)) - uint32(r.bytes)

	last := c.last
	fits := r.bytes == 0 || last.length+r.length <= maxRun
	if last.continuedBy(&r) && !c.empty() && fits && c.sameFateAcross(last, &r) && c.formats.to.sameFormatAcross(last, &r) {
		last.absorb(&r)
	} else {
		c.add(&r)
	}
}

// compactWrite strips a write of all that no pin can tell, and drops a removal that has nothing left to beat.
func (c *compactor) compactWrite(w write) (_ write, keep bool) {
	if w.unsent {
		return w, false
	}
	if w.removal && !c.pins.needRemoval(new(c.formats.from.key(w.attr)), w.stamp.Cut) {
		return w, false
	}
	switch {
	case !w.isMove():
		w.stamp = c.pins.rankOnly(w.stamp)
	case w.removal:
		w.stamp = c.pins.moveRank(w.stamp.Cut)
	default:
		w.stamp = Stamp{} // only its own Move writes a piece, and every release comes after that and outranks it
	}
	return w, true
}

// compactBirth strips a record's stamp and birth of all that no pin can tell.
func (p pins) compactBirth(s Stamp, born int32) (Stamp, int32) {
	if born = p.floor(born); born < int32(s.Cut) {
		// No pin is between its cut and its birth, so none can name it by stamp or tie with it.
		s = Stamp{Cut: uint32(born + 1)}
		if flaw.Planted(flaw.WrongSiblings) {
			s = Stamp{}
		}
	}
	return s, born
}

// needRemoval reports whether a removal that was written under a cut has to be kept.
//
// A release has no later edit to beat. But its piece may also lie on tombstones that only an older pin has, on a Shelf. So
// it is kept while a pin is between the two, for then a replica with just that pin still knows all that has happened since.
func (p pins) needRemoval(key *Key, cut uint32) bool {
	if key.Type == moveType {
		move := slotName(key.Name).stamp()
		return p.anyIn(int32(move.Cut)+1, int32(cut)) && !flaw.Planted(flaw.ForgetReleases)
	}
	return p.anyIn(int32(key.Since), int32(cut)) && !flaw.Planted(flaw.ForgetRemovals)
}

// moveRank returns a stamp for a piece or a release that says only which pin it follows.
func (p pins) moveRank(cut uint32) Stamp { return Stamp{Cut: uint32(max(0, p.floor(int32(cut))))} }
