package text

import (
	"math"

	"github.com/stetsync/stet/internal/flaw"
)

// This file makes smaller sheets from larger ones.

// A sifter copies a track while some of its records are dropped, and passes each change through a filter.
type sifter struct {
	trackWriter
	rest       track
	seen, kept uint32 // records so far
	filter     func(*change) (_ ink, counts bool)
}

func (y *symbols) newSifter(t track, filter func(*change) (ink, bool)) *sifter {
	f := &sifter{trackWriter: y.newTrackWriter(len(t)), rest: t, filter: filter}
	f.drop(0, 0)
	return f
}

func (f *sifter) lastGap() uint32    { return 2 * f.kept }
func (f *sifter) nextRecord() uint32 { return 2*f.kept + 1 }

// drop passes over n records, and puts their changes at a place.
func (f *sifter) drop(n, place uint32) {
	f.seen += n
	for ; len(f.rest) > 0 && f.rest[0].place <= 2*f.seen; f.rest = f.rest[1:] {
		if k, counts := f.filter(&f.rest[0]); counts {
			f.put(place, f.rest[0].key, k)
		}
	}
}

// keep copies n records. Deleted ones never show, so each gets the format of the gap after it.
func (f *sifter) keep(n uint32, deleted bool) {
	shift := 2 * (f.seen - f.kept)
	f.seen, f.kept = f.seen+n, f.kept+n
	for ; len(f.rest) > 0 && f.rest[0].place <= 2*f.seen; f.rest = f.rest[1:] {
		if k, counts := f.filter(&f.rest[0]); counts {
			place := f.rest[0].place - shift
			switch isPending := f.start < len(f.out); {
			case deleted:
				f.put((place-1)|1, f.rest[0].key, k)
			case place == f.lastGap() || isPending && place == f.place: // dropped records put their changes there too
				f.put(place, f.rest[0].key, k)
			default:
				if isPending {
					f.flush()
				}
				f.putSettled(place, f.rest[0].key, k)
			}
		}
	}
}

// within reports whether a strip belongs in the sheet from a pin up to a cut.
func (s *strip) within(pin, end uint32) bool { return s.stamp.Cut < end && s.died >= int32(pin) }

// part returns the part of a sheet that is from a pin up to a cut. It is the inverse of join, except where a write of
// those cuts has been overwritten. It does not matter what the part has there, so the write before goes on.
func (y *symbols) part(s sheet, pin, end uint32) (out sheet) {
	f := y.newSifter(s.writes, func(c *change) (ink, bool) {
		cut := y.whos.all[c.who].Cut
		if c.value == 0 || cut < pin {
			return ink{}, true
		}
		return c.ink, cut < end
	})
	fates := fateMemo{}
	for i := range s.strips {
		if !s.strips[i].within(pin, end) {
			f.drop(s.strips[i].length, f.lastGap())
			continue
		}
		r := s.strips[i]
		f.keep(r.length, false)
		if r.carried(pin) && (r.born < int32(pin) || r.born >= int32(end)) {
			r.stamp, r.born = Stamp{}, -1
		}
		outlives := r.died >= int32(end) && end != never
		if r.fate.dated() {
			r.fate = fates.get(fateAnd{r.fate, nil, int(one(outlives))}, func() *fate { return r.fate.during(int32(pin), int32(end), outlives) })
		} else if outlives {
			r.fate = nil
		}
		if outlives {
			r.died = never
		}
		out.strips = appendStrip(out.strips, r)
	}
	out.writes = f.finish(f.kept)
	return out
}

// during returns the part of a fate that is in the sheet from a pin up to a cut, which its record may outlive.
func (f *fate) during(pin, end int32, outlives bool) *fate {
	var left fate
	if !outlives {
		left = *f
	}
	var lapses []lapse
	for l := range f.lapses.all() {
		if l.to = min(l.to, end-1); max(l.from, pin-1) < l.to {
			lapses = append(lapses, l)
		}
	}
	left.keeps = f.keeps.without(func(k keep) bool { return k.window < pin || k.window >= end })
	left.lapses, left.aliases = listOf(lapses), f.aliases
	return fateOrNil(left)
}

// restrict keeps as much of a sheet as a compactor would for some pins, of which the first is where the sheet starts.
func (y *symbols) restrict(s sheet, p pins) sheet {
	ranks := make([]uint32, len(y.whos.all)) // by who: what is left of it, plus 1
	f := y.newSifter(s.writes, func(c *change) (ink, bool) {
		if c.value == 0 {
			return ink{}, true
		}
		key, stamp := &y.keys.all[c.key], &y.whos.all[c.who]
		switch {
		case c.value == removed && !p.needRemoval(key, stamp.Cut):
			return ink{}, true
		case key.Type == moveType:
			return ink{value: c.value, who: y.who(p.moveRank(stamp.Cut))}, true
		case ranks[c.who] == 0:
			ranks[c.who] = y.who(p.rankOnly(*stamp)) + 1
		}
		if rank := ranks[c.who] - 1; rank != c.who {
			return ink{value: c.value, who: rank}, true
		}
		return c.ink, true
	})

	strips, fates := make([]strip, 0, len(s.strips)), fateMemo{}
	var lastDropped *strip
	oldestDropped := int32(math.MaxInt32)
	keepRoot := func() {
		if !flaw.Planted(flaw.NoColdRoots) && f.place == f.nextRecord() && f.flush() {
			pin := p.floor(lastDropped.died)
			strips = appendStrip(strips, strip{stamp: Stamp{Cut: uint32(pin + 1)}, born: pin, died: pin, length: 1})
			f.kept++
		}
	}
	for i, r := range s.strips {
		typedUnder := int32(r.stamp.Cut)
		if lastDropped != nil && p.anyIn(typedUnder, oldestDropped-1) {
			keepRoot()
		}
		if !r.lives() && !p.anyIn(typedUnder, r.died) {
			lastDropped, oldestDropped = &s.strips[i], min(oldestDropped, typedUnder)
			f.drop(r.length, f.nextRecord())
			continue
		}
		lastDropped, oldestDropped = nil, math.MaxInt32
		f.keep(r.length, r.deleted())
		if r.fate.dated() {
			older := p.countUpTo(typedUnder - 1)
			r.fate = fates.get(fateAnd{r.fate, nil, older}, func() *fate {
				left := p.compactLapses(*r.fate)
				left.keeps = p[older:].compactKeeps(left.keeps)
				return fateOrNil(left)
			})
		}
		if r.stamp, r.born = p.compactBirth(r.stamp, r.born); !r.lives() {
			r.died = p.floor(r.died)
		}
		strips = appendStrip(strips, r)
	}
	if lastDropped != nil { // whether an insertion stops here depends on the next block, and a spare root does no harm
		keepRoot()
	}
	return sheet{strips, f.finish(f.kept)}
}
