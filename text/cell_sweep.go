package text

import (
	"math/bits"
	"slices"
)

// A sweep codes a track, zone by zone, and stops only where something may happen. A change is of two sorts:
//
//   - It is *cued* where the zone's hint has come to differ from what the track shows. In a *faithful* zone every cue is
//     followed, at no cost. That is so for all text that a sheet leaves alone, and for all its writes on text that lives.
//   - Otherwise it is *free*. Those are likeliest at the two ends of a zone, where they are always asked about. Between
//     them, the sweep is told whether another is near, far or not to come, and asks place by place if it is near.
//
// The work is in proportion to the changes and the zones, however many marks are in force.
type sweep struct {
	*cellCoder
	want, out track
	limit     int // on len(out)
	cursors   [noHint]cursor
	z         *zone
	place     uint32
	around    uint32 // the zone's class, and if the place is at one of its ends, which and the neighbour's class; 12 bits

	dirty  []uint32 // keys that may differ from the hint
	active []uint32 // some of the keys that are in force in any track, the latest last

	// Contexts:
	inForce, history uint32 // hashes of the kinds of writes in force, and of the last few changes
	lastPlace        uint32 // of any change
	cues             uint32 // whether the last few were followed

	// The writer first makes a survey, a sweep that codes nothing, to learn what lies ahead.
	surveying bool
	free      []uint32 // the places of free changes
	strays    []bool   // by zone: it is not faithful
	followed  int      // cues from replaced text, less those that were not

	writeLog
	labelIndex
}

const (
	maxActive = 16
	nearby    = 32 // places
)

// codeTrack codes a track of so many changes. It is a sheet's if it has passages.
func (c *cellCoder) codeTrack(want track, n uint32, zones []zone, hints [noHint]track, passages []passage) track {
	start := func(surveying bool) *sweep {
		s := &sweep{cellCoder: c, want: want, out: make(track, 0, n), limit: int(n), surveying: surveying, strays: make([]bool, len(zones))}
		for i, t := range hints {
			s.cursors[i] = cursor{track: t, before: make([]uint32, len(t)), budget: 8 * (len(t) + int(n))}
		}
		s.passages, s.writes = slices.Clone(passages), make([]loggedWrite, 1)
		return s
	}
	s := start(false)
	var survey sweep
	if !c.Reading {
		survey = *start(true).run(zones)
	}
	if passages != nil && c.Bit(askZone, survey.followed < 0, 1<<20, 1<<20, 1<<20, 1<<20) {
		for i := range zones {
			if zones[i].hint == fromReplaced {
				zones[i].hint = noHint
			}
		}
		if !c.Reading {
			survey = *start(true).run(zones)
		}
	}
	if !c.Reading {
		s.free, s.strays = survey.free, survey.strays
	}
	if s.run(zones); passages != nil && c.err == nil {
		s.codeTicks()
	}
	return s.out
}

func (s *sweep) run(zones []zone) *sweep {
	for i := 0; i < len(zones) && s.err == nil; i++ {
		s.z = &zones[i]
		spelled := s.labels
		s.zone(&s.strays[i], zones[max(i-1, 0)].class, zones[min(i+1, len(zones)-1)].class)
		if i == 0 {
			s.inherited += s.labels - spelled
		}
		if s.z.passage != 0 {
			s.passages[s.z.passage].length += (s.z.to - s.z.from) / 2
		}
	}
	s.z = new(zone)
	for _, w := range s.writes[1:] {
		s.endWrite(&s.swept[w.key])
	}
	tracks := []track{s.out, s.cursors[fromAbove].track, s.cursors[fromUnder].track}
	if len(s.swept) < len(tracks[0])+len(tracks[1]) {
		clear(s.swept)
		tracks = nil
	}
	for _, t := range tracks {
		for i := range t {
			s.swept[t[i].key] = sweptKey{}
		}
	}
	return s
}

// What a sweep is told of the next free change within its zone.
const (
	noneAhead = iota
	nearAhead
	farAhead
)

func (s *sweep) zone(strays *bool, before, after uint32) {
	z := s.z
	size := uint32(bits.Len32(z.to - z.from))
	if x := z.class; z.hint != noHint && !s.surveying {
		*strays = s.Bit(askFaithful, *strays, x, x|size<<5, x|s.cues&15<<5, x+s.inForce<<5)
	}
	if z.hint != noHint {
		for _, key := range s.active {
			s.soil(key)
		}
	}
	ahead, due := noneAhead, uint32(0) // the place by which it comes
	for s.place = z.from; s.place < z.to && s.err == nil; {
		first, last := s.place == z.from, s.place == z.to-1
		switch s.around = z.class; {
		case first:
			s.around |= 1<<5 | before<<7
		case last:
			s.around |= 2<<5 | after<<7
		}
		start := len(s.out)
		wanted := s.arrive()
		s.followCues(strays)
		free := wanted > len(s.out)-start
		switch {
		case s.surveying:
			if free {
				s.free = append(s.free, s.place)
			}
		case first || last:
			x := s.around | uint32(min(len(s.out)-start, 2))<<12 | one(s.inForce != 0)<<14
			free = s.Bit(askEdge, free, x, x+s.inForce<<15, x+s.unsettled()<<15, x+s.history<<24+size<<15)
		case ahead == nearAhead && s.place < due:
			x := z.class | s.place&1<<5 | one(len(s.out) > start)<<6
			quiet := min(s.place-s.lastPlace, 63)
			free = s.Bit(askHere, free, x|quiet<<7, x+s.inForce<<13+quiet<<7, x|min(z.to-s.place, 31)<<7, x+s.history<<16+s.inForce*0x2F0B4C47+min(quiet, 12)<<7)
		default:
			free = ahead != noneAhead && s.place == due
		}
		if free {
			s.codeFree(wanted, start)
		}
		s.leave(wanted, start)

		if first && s.passOver(size) {
			continue
		}
		if (first || free) && s.place+2 < z.to && !s.surveying {
			ahead, due = s.lookAhead()
		} else if free {
			ahead = noneAhead
		}
		s.place = s.nextStop(ahead, due)
	}
}

// passOver goes from the first place of a zone to its last if nothing has happened in between, and reports whether it did.
// That is so for most of the text in most layers.
func (s *sweep) passOver(size uint32) bool {
	z, inSheet := s.z, s.passages != nil
	if z.to-z.from < 3 || z.class != classKept && z.class&^7 != kindCarried {
		return false
	}
	above := &s.cursors[fromAbove]
	var copied track
	if !inSheet {
		copied = above.upTo(z.to - 2 + z.shift)
	}
	n := len(copied)
	plain := !s.Reading && n <= len(s.want) && (n == len(s.want) || s.want[n].place >= z.to-1) &&
		slices.EqualFunc(copied, s.want[:n], func(a, b change) bool { return a == change{b.place + z.shift, b.key, b.ink} })
	if x := z.class | one(s.inForce != 0)<<5; !s.surveying {
		plain = s.Bit(askPlain, plain, x, x|size<<6, x+s.inForce<<6, x+s.history<<24+size<<6)
	}
	if !plain {
		return false
	}
	for _, c := range copied {
		s.place = c.place - z.shift
		s.set(c.key, c.ink)
	}
	if !s.Reading {
		s.want = s.want[n:]
	}
	if z.hint != noHint {
		s.skip(fromAbove, z.to-2+z.shift)
	}
	if inSheet {
		s.skip(fromUnder, z.to-2-z.from+z.under)
	}
	s.place = z.to - 1
	return true
}

// lookAhead codes whether there is another free change before the zone's last place.
func (s *sweep) lookAhead() (ahead int, due uint32) {
	for len(s.free) > 0 && s.free[0] <= s.place {
		s.free = s.free[1:]
	}
	room, distance := s.z.to-2-s.place, uint32(noPlace)
	if len(s.free) > 0 {
		distance = s.free[0] - s.place
	}
	x := s.around & 127
	size := min(room, 16) + uint32(bits.Len32(room))
	if !s.Bit(askAhead, distance <= room, x|one(s.inForce != 0)<<7|size/6<<8, x|size<<7, x+s.inForce<<13+size/3<<7, x+s.history<<24+s.unsettled()<<7) {
		return noneAhead, 0
	}
	if x = ^x; room <= nearby || s.Bit(askAhead, distance <= nearby, x-one(s.inForce != 0)<<7, x-size<<7, x-s.inForce<<7, x-s.history<<24) {
		return nearAhead, s.place + min(room, nearby)
	}
	if distance = s.Number(askLength, distance-nearby-1, ^s.z.class, s.inForce); distance >= room-nearby {
		s.fail("a mark is beyond its run")
	}
	return farAhead, s.place + nearby + 1 + distance
}

func (s *sweep) nextStop(ahead int, due uint32) uint32 {
	z, next := s.z, s.z.to-1
	if ahead == nearAhead || s.place == next || len(s.dirty) > 0 && z.hint != noHint {
		return s.place + 1
	}
	if ahead == farAhead {
		next = min(next, due)
	}
	if s.surveying && len(s.want) > 0 {
		next = min(next, s.want[0].place)
	}
	if z.hint != noHint {
		next = s.place + min(next-s.place, s.cursors[z.hint].distance(s.place+z.shift))
		if z.class&^7 == kindCarried {
			next = s.place + min(next-s.place, s.cursors[fromUnder].distance(s.place-z.from+z.under))
		}
	}
	return next
}

// arrive moves the cursors to the current place. When writing, it returns how many changes are there.
func (s *sweep) arrive() (wanted int) {
	z := s.z
	if z.hint != noHint {
		s.seek(z.hint, s.place+z.shift)
	}
	if z.class&^7 == kindCarried {
		s.seek(fromUnder, s.place-z.from+z.under)
	} else if s.place == 0 {
		s.seek(fromUnder, 0)
	}
	for ; wanted < len(s.want) && s.want[wanted].place == s.place; wanted++ {
		s.swept[s.want[wanted].key].wanted = s.want[wanted].ink
	}
	return wanted
}

// describe sums up a key's state, in 9 bits.
func (s *sweep) describe(k *sweptKey) uint32 {
	under := k.values[fromUnder]
	x := min(k.value, 2) | one(under != 0)<<2 | one(k.shown() == under)<<3
	if s.z.hint != noHint {
		hint := k.values[s.z.hint]
		x |= one(hint != 0)<<4 | one(hint == under)<<5
	}
	if w := &s.writes[k.write]; k.write != 0 {
		x |= one(w.passage == s.z.passage)<<6 | one(w.over != 0)<<7 | one(w.over != 0 && s.writes[w.over].passage == s.z.passage)<<8
	}
	return x
}

// unsettled sums up the active keys that have a write, by whether it still has a reason to go on.
func (s *sweep) unsettled() (sum uint32) {
	if s.inForce == 0 {
		return 0
	}
	for _, key := range s.active {
		if k := &s.swept[key]; k.value != 0 {
			x := s.describe(k)&^0x34 + s.kindHash(key)
			sum += x * x >> 7
		}
	}
	return sum
}

func (s *sweep) followCues(strays *bool) {
	if s.z.hint == noHint {
		return
	}
	for _, key := range s.dirty {
		k := &s.swept[key]
		hint := k.values[s.z.hint]
		if k.isDirty = false; k.shows() == hint {
			continue
		}
		k.asked = s.place + 1
		follows := k.wanted != k.ink
		switch {
		case s.surveying:
			if follows {
				s.set(key, k.wanted)
			}
			*strays = *strays || k.shows() != hint
			if s.z.hint == fromReplaced {
				s.followed += 3*int(one(k.shows() == hint)) - 2
			}
			continue
		case *strays:
			kind, x := s.kindHash(key), s.describe(k)|s.place&1<<9|one(k.since+1 == s.place)<<10
			c := &s.cursors[s.z.hint]
			blip := one(c.distance(s.place+s.z.shift) == 1 && slices.ContainsFunc(c.track[c.done:min(c.done+4, len(c.track))], func(next change) bool {
				return next.key == key && next.place == s.place+s.z.shift+1
			}))
			x |= blip << 11
			follows = s.Bit(askCue, follows, x|s.around&127<<12, x+s.around<<12+kind, x|s.z.class<<12|s.cues&63<<17, x+s.around&127<<12+kind+s.cues&1<<20)
			s.cues = s.cues<<1 | one(follows)
		default:
			follows = true
		}
		if follows {
			s.codeChange(key, true, !*strays)
		}
	}
	s.dirty = s.dirty[:0]
}

// codeFree codes the free changes at a place, of which there is at least one.
func (s *sweep) codeFree(wanted, start int) {
	if s.prune(); s.surveying {
		for _, c := range s.want[:wanted] {
			if s.swept[c.key].ink != c.ink {
				s.set(c.key, c.ink)
			}
		}
		return
	}
	var room [maxActive]uint32
	keys := slices.DeleteFunc(append(room[:0], s.active...), func(key uint32) bool { return s.swept[key].asked == s.place+1 })
	slices.SortStableFunc(keys, func(a, b uint32) int { return int(s.kindHash(a)) - int(s.kindHash(b)) })
	var rest, story uint32 // hashes of the keys to come, and of what became of the others
	for _, key := range keys {
		rest += s.kindHash(key) * (1 + 2*min(s.swept[key].value, 2)) >> 3
	}
	cued := len(s.out)
	for _, key := range keys {
		k, kind := &s.swept[key], s.kindHash(key)
		rest -= kind * (1 + 2*min(k.value, 2)) >> 3
		x := s.describe(k) | s.place&1<<9 | one(len(s.out) > cued)<<10
		near := x + s.around&127<<11 + kind
		changes := s.Bit(askKey, k.wanted != k.ink, near, x+s.around<<11+story*0x2F0B4C47+kind, near+rest*0x61C88647, near+min(s.place-k.since, 40)*0x1B873593)
		story = story<<4 | min(k.value, 2)<<2 | x>>6&1<<1 | one(changes)
		if k.asked = s.place + 1; changes {
			s.codeChange(key, false, false)
		}
	}
	for others := s.want[:wanted]; s.err == nil; {
		for len(others) > 0 && s.swept[others[0].key].asked == s.place+1 {
			others = others[1:]
		}
		x := uint32(min(len(s.out)-cued, 3)) | s.place&1<<2 | one(cued > start)<<3
		if len(s.out) > cued && !s.Bit(askAnother, len(others) > 0, x|s.around&127<<4, x|s.around<<4, x+s.inForce<<4, x+s.history<<20+s.inForce*0x2F0B4C47) {
			return
		}
		var key uint32
		if len(others) > 0 {
			key = others[0].key
		} else if !s.Reading { // the track has come from a forged cell
			s.fail("a change changes nothing")
			return
		}
		if key = s.codeKey(key); s.swept[key].asked == s.place+1 {
			s.fail("a key changes twice in one place")
		}
		s.swept[key].asked = s.place + 1
		s.codeChange(key, false, false)
	}
}

// set makes a change at the current place.
func (s *sweep) set(key uint32, next ink) {
	if len(s.out) >= s.limit {
		s.fail("a cell has more marks than it claims")
	}
	k, kind := &s.swept[key], s.kindHash(key)*0x9E3779B1
	weights := [3]uint32{0, kind >> 7, kind >> 3}
	s.inForce += weights[min(next.value, 2)] - weights[min(k.value, 2)]
	s.history = s.history<<4 ^ (kind*(1+2*min(next.value, 2)))>>27
	k.ink, k.wanted, k.since, s.lastPlace = next, next, s.place, s.place
	s.out = append(s.out, change{s.place, key, next})
}

// leave finishes the current place.
func (s *sweep) leave(wanted, start int) {
	s.want = s.want[wanted:]
	s.sortChanges(s.out[start:])
	s.indexed[0] = min(s.indexed[0], start)
	for _, c := range s.out[start:] {
		k := &s.swept[c.key]
		if c.value > removed {
			k.last = c.value
		}
		if !k.isActive {
			s.activate(c.key)
		}
		if s.z.hint == noHint || k.shows() != k.values[s.z.hint] {
			s.soil(c.key)
		}
	}
}
