package text

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"
)

// codeChange codes what a key changes to. If that is sure, the key comes to show the hint's value.
func (s *sweep) codeChange(key uint32, cued, sure bool) {
	k := &s.swept[key]
	next, hint, inSheet := k.wanted, uint32(0), s.passages != nil
	if s.z.hint != noHint {
		hint = k.values[s.z.hint]
	}
	if sure && !inSheet {
		s.set(key, ink{value: hint})
		return
	}
	kind, x := s.kindHash(key), s.describe(k)|s.place&1<<9|one(cued)<<10
	ask := func(question int, answer bool, which uint32) bool {
		x := x | which<<11
		return s.Bit(question, answer, x+s.around&127<<14+kind, x|s.around<<14, x+s.around<<14+kind, x+s.history<<24+kind)
	}
	s.endWrite(k)

	// A write that was covered by a later one may show again.
	for i, n := s.writes[k.write].over, uint32(0); i != 0 && n < 3; i, n = s.writes[i].over, n+1 {
		if w := &s.writes[i]; (!sure || w.shown() == hint) && ask(askBack, w.ink == next, min(n, 1)|one(w.shown() == hint)<<1|one(w.passage == s.z.passage)<<2) {
			k.write = i
			s.set(key, w.ink)
			return
		}
	}
	if k.value != 0 && (!sure || k.values[fromUnder] == hint) && ask(askNone, next.value == 0, 0) {
		k.write = 0
		s.set(key, ink{})
		return
	}
	switch {
	case sure:
		next.value = max(hint, removed)
	case inSheet && ask(askRemoval, next.value == removed, 0):
		next.value = removed
	case hint != 0 && ask(askValue, next.value == hint, 0):
		next.value = hint
	case k.last != 0 && k.last != hint && ask(askValue, next.value == k.last, 1+min(s.place-k.since, 6)):
		next.value = k.last
	default:
		next.value = s.codeValue(key, next.value)
	}
	if inSheet {
		next = s.startWrite(key, next, x)
	}
	s.set(key, next)
}

// codeKey codes a key that is not near at hand.
func (s *sweep) codeKey(key uint32) uint32 {
	var k Key
	if !s.Reading {
		k = s.keys.all[key]
	}
	known := len(s.kinds.values)
	x := s.history<<20 + one(s.lastPlace == s.place)
	i := int(s.Number(askType, uint32(s.kinds.index(k.Type)), s.inForce+x&(15<<20|1), x+s.inForce<<1))
	if i >= known {
		i = known
		s.kinds.add(s.spell(wordValues, k.Type))
	}
	k.Type = s.kinds.values[i]
	for len(s.bare) < len(s.kinds.values) {
		s.bare = append(s.bare, s.key(Key{Type: s.kinds.values[len(s.bare)]}))
	}
	kind := s.kindHash(s.bare[i])
	if !s.Bit(askSource, k.Name != "", ^kind, ^kind, ^kind, ^kind) {
		key = s.bare[i]
	} else if c := s.codeReference(kind, change{key: key}); c != nil {
		return c.key
	} else if k.Type == moveType {
		return s.key(Key{moveType, string(s.slotName(slotName(k.Name))), 0})
	} else {
		k.Name, k.Since = s.codeName(k.Name, k.Since)
		key = s.key(k)
	}
	if s.Reading && checkAttr(attr{key: k}) != nil {
		s.fail("a key is malformed")
	}
	return key
}

// A serial is a name that ends with a number, as ids from a counter or a clock do.
type serial struct {
	stem          string
	number, since uint32
}

const maxSerial = 1_000_000_000

func serialOf(name string, since uint32) (_ serial, ok bool) {
	stem := max(len(strings.TrimRight(name, digits)), len(name)-9)
	stem = len(name) - len(strings.TrimLeft(name[stem:], "0"))
	number, _ := strconv.Atoi(name[stem:])
	return serial{name[:stem], uint32(number), since}, number > 0
}

const digits = "0123456789"

// codeName codes a name that is not near at hand. Each pass through a text leaves a series of rising serials, as it does of
// ticks, so a serial is coded from the nearest that has its stem.
func (s *sweep) codeName(name string, since uint32) (string, uint32) {
	const most, near = 48, 30
	s.traits |= spellsTelling
	want, isSerial := serialOf(name, since)
	which, best := 0, int64(math.MaxInt64)
	for i := 0; i < len(s.serials) && isSerial && best > 1; i++ {
		ahead := int64(want.number) - int64(s.serials[i].number)
		if far := max(ahead, -8*ahead); far < best && s.serials[i].stem == want.stem {
			which, best = i+1, far
		}
	}
	apart := min(s.place-s.namePlace, 60)
	if s.namePlace = s.place; len(s.serials) > 0 {
		which = min(int(s.Number(askSerial, uint32(which), apart/4, s.z.class)), len(s.serials))
	}
	if which == 0 {
		name, since = s.spell(wordNames, name), s.codeSince(since, s.lastSince, apart)
		want, isSerial = serialOf(name, since)
	} else {
		from := s.serials[which-1]
		step := s.Signed(askSerialStep, want.number-from.number-1, uint32(bits.Len(uint(which))), from.since)
		want, isSerial = serial{from.stem, (from.number + 1 + step) % maxSerial, s.codeSince(since, from.since, 64+uint32(bits.Len32(step)))}, true
		if name, since = want.stem+strconv.Itoa(int(want.number)), want.since; step > near {
			which = 0
		}
		s.spend(uint64(len(name)))
	}
	if s.lastSince = since; isSerial {
		s.serials = toFront(s.serials, which, want, most)
	}
	return name, since
}

func (s *sweep) codeSince(since, likely, context uint32) uint32 {
	if x := ^context; s.Bit(askEra, since == likely, x|63, x|7, x, x-likely<<8) {
		return likely
	}
	return s.upTo(since, s.newest(), forSince)
}

// codeValue codes a value that is not near at hand.
func (s *sweep) codeValue(key, value uint32) uint32 {
	if s.keys.all[key].Type == moveType {
		return s.codePiece(value)
	}
	if c := s.codeReference(s.kindHash(key), change{ink: ink{value: max(value, 1)}}); c != nil {
		return c.value
	}
	return s.spellValue(value)
}

// codePiece codes the value of a move's mark.
func (c *cellCoder) codePiece(value uint32) uint32 {
	var piece int
	if !c.Reading {
		piece, _ = strconv.Atoi(c.values.all[value])
	}
	return c.value(strconv.Itoa(int(c.upTo(uint32(piece), MaxSpans, forNumber))))
}

func (c *cellCoder) spellValue(value uint32) uint32 {
	if !c.Reading {
		c.traits |= spellsTelling * one(c.spell(wordValues, c.values.all[value]) != "true")
		return value
	}
	v := c.spell(wordValues, "")
	if v == "" || !validValue(v) {
		c.fail("a value is malformed")
	}
	return c.value(v)
}

// spell codes a string in one of the columns of words.
func (c *cellCoder) spell(column int, word string) string {
	switch {
	case c.Reading && column == wordNames:
		names := c.spelling.at(column)
		word = c.strings.join(c.lastName[:names.uint(uint64(min(len(c.lastName), MaxLabel)))], names.word(), len(names.rest))
	case c.Reading:
		values := c.spelling.at(column)
		word = c.strings.join("", values.word(), len(values.rest))
	case column == wordNames:
		shared := 0
		for shared < min(len(word), len(c.lastName)) && word[shared] == c.lastName[shared] {
			shared++
		}
		c.spelled[column].uint(uint64(shared))
		c.spelled[column].word(word[shared:])
	default:
		c.spelled[column].word(word)
	}
	if c.spend(uint64(len(word))); column == wordNames {
		c.lastName = word
	}
	return word
}

// endOfWord follows each word. No UTF-8 has it.
const endOfWord = 0xFF

func (c *column) word(s string) { *c = append(append(*c, s...), endOfWord) }

func (s *source) word() []byte {
	n := bytes.IndexByte(s.rest, endOfWord)
	if n < 0 {
		s.fail("a word does not end")
		return nil
	}
	return s.bytes(n + 1)[:n]
}

// A labelIndex is what a sweep needs to code keys and values.
type labelIndex struct {
	bare                 []uint32 // by index in cellCoder.kinds: the key without a name
	serials              []serial // the latest first
	lastSince, namePlace uint32   // of the last new name

	// When writing: where each key, and each value, occurs in the three tracks, as its index × 4 + the track + 1.
	occurs  [2][]uint32
	indexed [3]int // changes of each
}

// Where a key or a value is found.
const (
	foundNowhere = iota
	foundBehind  // plus the track: among the last few of its kind before the cursor
	foundAhead   = foundBehind + 3
	foundFar     = foundAhead + 3
	foundWays    = foundFar + 3
)

// codeReference codes some change that has the wanted value, or if that is 0 the wanted key. It returns nil if none has.
func (s *sweep) codeReference(kind uint32, want change) *change {
	byValue := one(want.value != 0)
	label := func(c *change) uint32 { return [2]uint32{c.key, c.value}[byValue] }
	tracks := [3]cursor{{track: s.out, done: len(s.out)}, s.cursors[fromAbove], s.cursors[fromUnder]}

	// near returns the nth different label from a cursor, or sooner the wanted one.
	near := func(way, n uint32) (*change, uint32) {
		c, step := &tracks[(way-foundBehind)%3], 2*int(one(way >= foundAhead))-1
		met := make([]uint32, 0, 8)
		for i, left := c.done+min(step, 0), 96; i >= 0 && i < len(c.track) && left > 0 && len(met) < cap(met); i, left = i+step, left-1 {
			next := &c.track[i]
			if next.value <= byValue || s.kindHash(next.key) != kind || slices.Contains(met, label(next)) {
				continue
			}
			if uint32(len(met)) == n || !s.Reading && label(next) == label(&want) {
				return next, uint32(len(met))
			}
			met = append(met, label(next))
		}
		return nil, 0
	}

	var found *change
	var way, n uint32
	if !s.Reading {
		if at := s.find(&tracks, byValue, label(&want)); at != 0 {
			for way = foundBehind; way < foundFar; way++ {
				if found, n = near(way, noPlace); found != nil {
					break
				}
			}
			if found == nil {
				way, n = foundFar+at%4-1, at/4
			}
		}
	}
	x := kind + byValue
	switch way = s.Number(askSource, way, x, x+s.around<<1); {
	case way == foundNowhere:
		return nil
	case way < foundFar:
		found, _ = near(way, s.Number(askSource, n, x+way<<20, x+way<<20+s.around<<1))
	case way < foundWays && len(tracks[way-foundFar].track) > 0:
		t := tracks[way-foundFar].track
		found = &t[s.Below(n, uint32(len(t)))]
	}
	if found == nil || found.value <= byValue {
		s.fail("a mark refers to one that is not there")
		return nil
	}
	return found
}

// find returns where a key or a value occurs, or 0.
func (s *sweep) find(tracks *[3]cursor, byValue, label uint32) uint32 {
	if s.occurs[0] == nil {
		s.occurs = [2][]uint32{make([]uint32, len(s.keys.all)), make([]uint32, len(s.values.all))}
	}
	for t := range tracks {
		for i := s.indexed[t]; i < len(tracks[t].track); i++ {
			if c := &tracks[t].track[i]; c.value != 0 {
				s.occurs[0][c.key], s.occurs[1][c.value] = uint32(4*i+t+1), uint32(4*i+t+1)
			}
		}
		s.indexed[t] = len(tracks[t].track)
	}
	return s.occurs[byValue][label]
}
