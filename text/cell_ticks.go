package text

import (
	"cmp"
	"slices"
)

// A writeLog lists the writes of a sheet as a sweep meets them. Their ticks are coded afterwards, because a passage's marks
// mostly take the ticks that follow it: first the removals, and then the others in the order of their ends.
type writeLog struct {
	passages []passage     // nil in a plane
	writes   []loggedWrite // from 1
	writers  []uint32      // recent whos, the latest first
	windows  pinCoder
}

type loggedWrite struct {
	ink     // when reading, the tick is the write's index until codeTicks
	key     uint32
	over    uint32 // the write that it has taken the place of, or 0
	passage uint32 // in which it starts, if that has the same writer
	end     uint32 // how much of that comes before the write ends
}

// startWrite codes who has made a write, and logs it.
func (s *sweep) startWrite(key uint32, w ink, context uint32) ink {
	x := s.around & 127
	if s.z.who != 0 && s.Bit(askWho, w.who == s.z.who, ^(x|context<<7), ^x, ^(s.around|context<<12), ^(x|one(len(s.writers) > 0 && s.writers[0] == s.z.who)<<7|one(s.lastPlace == s.place)<<8)) {
		w.who = s.z.who
	} else {
		w.who = s.codeWriter(w.who, x|context<<7)
	}
	s.writers = toFront(s.writers, slices.Index(s.writers, w.who)+1, w.who, 4)

	k, writer := &s.swept[key], &s.whos.all[w.who]
	if s.Reading {
		w.tick = uint32(len(s.writes)) * one(writer.Era != 0)
	}
	logged := loggedWrite{ink: w, key: key, over: k.write}
	if typist := &s.whos.all[s.z.who]; writer.Era != 0 && writer.Cut == typist.Cut && writer.Replica == typist.Replica {
		logged.passage = s.z.passage
	}
	k.write, s.writes = uint32(len(s.writes)), append(s.writes, logged)
	return w
}

func (s *sweep) codeWriter(who, context uint32) uint32 {
	for i, recent := range s.writers {
		x := uint32(i) | one(s.whos.all[recent].Era != 0)<<2 | one(s.lastPlace == s.place)<<3
		if recent != s.z.who && s.Bit(askWho, who == recent, x|context&127<<4, x|context<<4, x|s.around<<4, x&^3|context<<4) {
			return recent
		}
	}
	return s.spellWriter(&s.windows, who)
}

func (c *cellCoder) spellWriter(windows *pinCoder, who uint32) uint32 {
	stamp := c.whos.all[who*one(!c.Reading)]
	pin := uint32(c.pin(windows, int32(stamp.Cut), 1<<10))
	switch c.upTo(one(stamp.Era == 0)+stamp.Cut-pin, 2, forLag) {
	case 0:
		stamp = Stamp{Cut: pin, Era: 1 + c.upTo(stamp.Era-1, MaxEra-1, forEra), Replica: c.replica(stamp.Replica)}
	case 1:
		stamp = Stamp{Cut: pin}
	default:
		if stamp = (Stamp{Cut: pin + 1}); stamp.Cut >= c.end {
			c.fail("a mark is newer than its layer")
		}
	}
	return c.who(stamp)
}

// endWrite notes that a key's write goes no further than the current place, unless it shows again.
func (s *sweep) endWrite(k *sweptKey) {
	if w := &s.writes[k.write]; w.passage != 0 {
		if w.end = s.passages[w.passage].length; w.passage == s.z.passage {
			w.end += (s.place - s.z.from + 1) / 2
		}
	}
}

// codeTicks codes the ticks of the writes that have them, passage by passage.
func (s *sweep) codeTicks() {
	following, first := make([]uint32, len(s.writes)), make([]uint32, len(s.passages))
	for i := len(s.writes) - 1; i > 0; i-- {
		if p := s.writes[i].passage; p != 0 {
			following[i], first[p] = first[p], uint32(i)
		}
	}
	var group []*loggedWrite
	var recent []Stamp
	for i := 1; i < len(s.writes); i++ {
		w := &s.writes[i]
		switch {
		case w.tick == 0 || w.passage != 0 && first[w.passage] != uint32(i):
			continue
		case w.passage == 0:
			s.codeLoneTick(w, recent)
		default:
			group = group[:0]
			for j := uint32(i); j != 0; j = following[j] {
				group = append(group, &s.writes[j])
			}
			w = s.codeGroupTicks(group, s.passages[w.passage].next.Tick, recent)
		}
		recent = noteRecent(recent, nearestRecent(recent, s.stamp(w.ink)), s.stamp(w.ink), fewRecent)
	}
	for i := range s.out[:len(s.out)*int(one(s.Reading))] {
		if c := &s.out[i]; c.tick != 0 {
			if c.tick = s.writes[c.tick].tick; c.tick-1 >= MaxTick-1 {
				s.fail("a tick is out of range")
			}
		}
	}
}

// codeLoneTick codes the tick of a write that was not made along with its text.
func (s *sweep) codeLoneTick(w *loggedWrite, recent []Stamp) {
	which := int(s.Number(askRecent, uint32(nearestRecent(recent, s.stamp(w.ink))), 1, one(w.passage == 0)))
	if which == 0 || which > len(recent) {
		w.tick = s.whole(w.tick, forTick)
	} else {
		from := recent[which-1].Tick
		w.tick = from + s.Signed(askTick, w.tick-from, 2+one(which == 1), s.kindHash(w.key)+one(w.value == removed))
	}
}

// codeGroupTicks codes the ticks of one passage's writes, given the tick that follows it. It returns the last write.
func (s *sweep) codeGroupTicks(group []*loggedWrite, next uint32, recent []Stamp) *loggedWrite {
	turn := func(w *loggedWrite) uint32 { return (w.end + 1) * one(w.value != removed) }
	slices.SortStableFunc(group, func(a, b *loggedWrite) int {
		return cmp.Or(cmp.Compare(turn(a), turn(b)), cmp.Compare(s.kindHash(a.key), s.kindHash(b.key)))
	})
	var base, tied, misses uint32 // the tick for the first of those whose turn it is, and a hash of their kinds
	for i, w := range group {
		if i == 0 || turn(w) != turn(group[i-1]) {
			base, tied = next, 0
			for j := i; j < len(group) && turn(group[j]) == turn(w); j++ {
				tied = (tied + s.kindHash(group[j].key)) * 0x2F0B4C47
			}
		}
		if next-base > 8 {
			base = next
		}
		x := s.kindHash(w.key) + one(w.value == removed) + one(i == 0)<<1
		const reach = 250
		if s.Bit(askNextTick, w.tick == next, x+tied+(next-base)<<2, x, x+misses&7<<2, x+min(w.end, 24)<<2) {
			w.tick = next
		} else if step := s.Number(askMarkTick, min(w.tick-next, reach)%reach, x+tied+(next-base)<<2, x+misses&3<<2); step != 0 {
			w.tick = next + step
		} else if back := s.Number(askMarkTick, min(next-w.tick, reach)%reach, ^(x + tied + (next-base)<<2), ^x); back != 0 {
			w.tick = next - back
		} else {
			s.codeLoneTick(w, recent)
			continue
		}
		next, misses = max(next, w.tick+1), misses<<1|one(w.tick != next)
	}
	return group[len(group)-1]
}
