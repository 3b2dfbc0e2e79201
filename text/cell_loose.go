package text

import (
	"math"

	"github.com/stetsync/stet/internal/compress"
)

// A *loose* cell is for a block that will soon be rewritten; see Effort.Loose. Its strips are coded as in any cell, and so
// is all that is rare. But its tracks are plain numbers in columns, which take a tenth of the time and twice the bytes.
//
// A track is a series of steps. A step is one change, or else copies changes from the plane above. So the work that is done for
// untouched text is hardly more than moving its memory.

const looseTracks = 0xC4 // the kind of their container

// The columns.
const (
	looseSteps  = iota // 0 for a copy, or else 1 + valueWays × the way of the key + that of the value
	loosePlaces        // from the change before
	looseLabels        // what the ways leave to be said
	looseOthers        // a copy's numbers, and a write's stamp
	looseColumns
)

// The ways to give a key.
const (
	keySpelled = iota
	keyFromAbove
	keyMet // plus 2 × how many with no name have been met since, or 1 + 2 × how many with one
)

// The ways to give a value.
const (
	valueNone = iota
	valueRemoved
	valueTrue
	valueSpelled
	valueFromAbove
	valueMet
	valueWays
)

// A looseCoder writes or reads those tracks, as a cellCoder does.
type looseCoder struct {
	*cellCoder
	out   *table  // when writing
	in    *reader // when reading
	above track

	yes       uint32      // the value true
	metKeys   [2][]uint32 // without and with names
	metValues []uint32
	writers   dictionary[uint32]
	windows   pinCoder
	lastTick  uint32

	keyPlaces, valuePlaces []labelPlace // when writing
}

// A labelPlace says where a key or a value is, as indexes plus 1.
type labelPlace struct{ met, above uint32 }

// suitsLoose reports whether a layer's cell gains enough. One in which much has happened costs what changed anyway.
func (t *tally) suitsLoose(e Effort) bool {
	return int(t.marks) >= e.size().marksPerLooseItem*int(t.strips+t.writes)
}

// writeLoosely returns a cell's tracks.
func (c *cellCoder) writeLoosely(below plane, s sheet, above plane) []byte {
	l := looseCoder{cellCoder: c, out: &table{columns: make([]column, 1)}, above: above.marks, yes: c.value("true")}
	if c.isTop() && len(below.marks) > 100 {
		l.out.columns = []column{looseSteps: make(column, 0, len(below.marks)), loosePlaces: make(column, 0, len(below.marks)), looseOthers: nil}
	}
	l.keyPlaces, l.valuePlaces = make([]labelPlace, len(c.keys.all)), make([]labelPlace, len(c.values.all))
	for i := range above.marks {
		m := &above.marks[i]
		l.keyPlaces[m.key].above, l.valuePlaces[m.value].above = uint32(i+1), uint32(i+1)
	}
	l.track(below.marks, c.tally.marks, &copyFinder{strips: s.strips, pin: c.pins[0], above: above.marks})
	l.track(s.writes, c.tally.writes, nil)
	return l.out.seal(looseTracks, compress.Quickly)
}

// readLoosely is the inverse of writeLoosely.
func (c *cellCoder) readLoosely(tracks []byte, above plane) (marks, writes track) {
	in, err := unseal(tracks, looseTracks, looseColumns)
	if err != nil {
		c.err = err
		return nil, nil
	}
	l := looseCoder{cellCoder: c, in: in, above: above.marks, yes: c.value("true")}
	marks, writes = l.track(nil, c.tally.marks, new(copyFinder)), l.track(nil, c.tally.writes, nil)
	if in.close() != nil || c.err != nil || c.isTop() && len(writes) > 0 || !c.isTrack(marks, c.tally.carried) || !c.isTrack(writes, c.tally.records) {
		c.fail("a loose cell is malformed")
	}
	return marks, writes
}

// isTrack reports whether some changes are in order, lie on so many records, and each change something.
func (y *symbols) isTrack(t track, records uint32) bool {
	defer y.forget(t)
	for i := range t {
		c := &t[i]
		was := &y.inks[c.key].written
		if *was == c.ink || c.place > 2*records || i > 0 && t[i-1].place >= c.place && (t[i-1].place > c.place || y.compareKeys(t[i-1].key, c.key) >= 0) {
			return false
		}
		*was = c.ink
	}
	return true
}

// number codes one that is at most a limit.
func (l *looseCoder) number(column int, n, limit uint32) uint32 {
	if l.in != nil {
		return uint32(l.in.at(column).uint(uint64(limit)))
	}
	l.out.at(column).uint(uint64(n))
	return n
}

// difference codes one that wraps around.
func (l *looseCoder) difference(n uint32) uint32 {
	n = l.number(looseOthers, n<<1^uint32(int32(n)>>31), math.MaxUint32)
	return n>>1 ^ -(n & 1)
}

// track codes a track of so many changes. It is a plane's if there can be copies.
func (l *looseCoder) track(t track, n uint32, copies *copyFinder) track {
	if l.Reading {
		t = make(track, n)
	}
	place := uint32(0)
	for rest := t; len(rest) > 0; {
		var step uint32
		var same trackCopy
		if !l.Reading {
			if same = copies.find(l.symbols, rest); same.n == 0 {
				step = 1 + valueWays*l.wayOfKey(rest[0].key) + l.wayOfValue(rest[0])
			}
		}
		if step = l.number(looseSteps, step, math.MaxUint32); step == 0 {
			same.n = l.copy(rest, same, copies != nil)
		} else {
			spelled := l.labels
			l.change(&rest[0], place, step-1, copies == nil)
			if same.n = 1; rest[0].place == 0 {
				l.inherited += l.labels - spelled
			}
		}
		if l.err != nil {
			return nil
		}
		place, rest = rest[same.n-1].place, rest[same.n:]
	}
	return t
}

// A trackCopy is n changes of the plane above, from an index on, which the plane below has so many places earlier.
type trackCopy struct{ from, n, shift uint32 }

func (l *looseCoder) copy(to track, c trackCopy, allowed bool) (n uint32) {
	c.from = l.number(looseOthers, c.from, uint32(len(l.above)))
	c.n = l.number(looseOthers, c.n, uint32(min(len(to), len(l.above[c.from:]))))
	if c.shift = l.difference(c.shift); c.n == 0 || !allowed {
		l.fail("a copy of marks is impossible")
	} else if l.Reading {
		for i, m := range l.above[c.from:][:c.n] {
			m.place -= c.shift
			to[i] = m
		}
	}
	return c.n
}

func (l *looseCoder) change(to *change, place, ways uint32, isWrite bool) {
	c := *to
	c.place = place + l.number(loosePlaces, c.place-place, math.MaxUint32)
	if c.key = l.codeKey(c.key, ways/valueWays); l.err != nil {
		return
	}
	if c.value = l.codeValue(c, ways%valueWays); c.value == removed && !isWrite {
		l.fail("a plane has a removal")
	}
	if isWrite && c.value != 0 {
		c.who, c.tick = l.codeStamp(c.ink)
	}
	if l.Reading {
		*to = c
	}
}

func (l *looseCoder) isNamed(key uint32) uint32 { return one(l.keys.all[key].Name != "") }

func (l *looseCoder) wayOfKey(key uint32) uint32 {
	at, named := l.keyPlaces[key], l.isNamed(key)
	if at.met != 0 {
		return keyMet + named + 2*(uint32(len(l.metKeys[named]))-at.met)
	}
	return keyFromAbove * one(at.above != 0)
}

func (l *looseCoder) codeKey(key, way uint32) uint32 {
	switch way {
	case keySpelled:
		key = l.spellKey(key)
	case keyFromAbove:
		key = l.fromAbove(l.keyPlaces, key).key
	default:
		return l.met(l.metKeys[(way-keyMet)%2], (way-keyMet)/2)
	}
	if l.err == nil {
		met := &l.metKeys[l.isNamed(key)]
		if *met = appendDoubling(*met, key); !l.Reading {
			l.keyPlaces[key].met = uint32(len(*met))
		}
	}
	return key
}

func (l *looseCoder) met(labels []uint32, back uint32) uint32 {
	if int(back) >= len(labels) {
		l.fail("a mark refers to one that is not there")
		return 0
	}
	return labels[len(labels)-1-int(back)]
}

// fromAbove codes a change of the plane above that has a label.
func (l *looseCoder) fromAbove(places []labelPlace, label uint32) change {
	var at uint32
	if !l.Reading {
		at = places[label].above
	}
	if at = l.number(looseLabels, at, uint32(len(l.above))); at == 0 {
		l.fail("a mark refers to one that is not there")
		return change{}
	}
	return l.above[at-1]
}

func (l *looseCoder) spellKey(key uint32) uint32 {
	var k Key
	if !l.Reading {
		k = l.keys.all[key]
	}
	known := uint32(len(l.kinds.values))
	both := l.number(looseLabels, 2*uint32(l.kinds.index(k.Type))+one(k.Name != ""), 2*known+1)
	if both/2 == known {
		l.kinds.add(l.spell(wordValues, k.Type))
	}
	switch k.Type = l.kinds.values[both/2]; {
	case k.Type == moveType:
		return l.key(Key{moveType, string(l.slotName(slotName(k.Name))), 0})
	case both%2 == 1:
		k.Name, k.Since = l.spell(wordNames, k.Name), l.number(looseLabels, k.Since, l.newest())
		l.traits |= spellsTelling
	}
	if !l.Reading {
		return key
	} else if checkAttr(attr{key: k}) != nil {
		l.fail("a key is malformed")
	}
	return l.key(k)
}

func (l *looseCoder) wayOfValue(c change) uint32 {
	switch at := &l.valuePlaces[c.value]; {
	case c.value <= removed:
		return valueRemoved * c.value
	case c.value == l.yes:
		return valueTrue
	case l.keys.all[c.key].Type == moveType || *at == labelPlace{}:
		return valueSpelled
	case at.met == 0:
		return valueFromAbove
	}
	return valueMet
}

func (l *looseCoder) codeValue(c change, way uint32) uint32 {
	switch {
	case way <= valueRemoved:
		return removed * way
	case l.keys.all[c.key].Type == moveType:
		return l.codePiece(c.value)
	case way == valueTrue:
		return l.yes
	case way == valueSpelled:
		c.value = l.spellValue(c.value)
	case way == valueFromAbove:
		if c.value = l.fromAbove(l.valuePlaces, c.value).value; c.value == 0 {
			l.fail("a mark refers to one that is not there")
		}
	case l.Reading:
		return l.met(l.metValues, l.number(looseLabels, 0, math.MaxInt32))
	default:
		return l.met(l.metValues, l.number(looseLabels, uint32(len(l.metValues))-l.valuePlaces[c.value].met, math.MaxInt32))
	}
	if l.metValues = appendDoubling(l.metValues, c.value); !l.Reading {
		l.valuePlaces[c.value].met = uint32(len(l.metValues))
	}
	return c.value
}

func (l *looseCoder) codeStamp(k ink) (who, tick uint32) {
	known := uint32(len(l.writers.values))
	i := l.number(looseOthers, uint32(l.writers.index(k.who)), known)
	if i == known {
		l.writers.add(l.spellWriter(&l.windows, k.who))
	}
	if who = l.writers.values[i]; l.whos.all[who].Era == 0 {
		return who, 0
	}
	if l.lastTick += l.difference(k.tick - l.lastTick); l.lastTick-1 >= MaxTick-1 {
		l.fail("a tick is out of range")
	}
	return who, l.lastTick
}

// A copyFinder finds where the plane above has a stretch of the plane below, going forwards through both.
type copyFinder struct {
	strips []strip // that are still to come
	pin    uint32
	above  track

	carried, living uint32 // places in the strips so far
	lost            bool   // the last of those is not in the plane above
	next            int    // in above
}

// find returns the longest copy that starts some changes, or none.
func (f *copyFinder) find(y *symbols, t track) (c trackCopy) {
	if f == nil || f.next == len(f.above) {
		return c
	}
	for ; f.carried < t[0].place && len(f.strips) > 0; f.strips = f.strips[1:] {
		s := &f.strips[0]
		f.carried, f.living, f.lost = f.carried+2*s.length*one(s.carried(f.pin)), f.living+2*s.length*one(s.lives()), !s.lives()
	}
	if f.lost {
		return c
	}
	c.shift = f.living - f.carried
	for place := t[0].place + c.shift; f.next < len(f.above); f.next++ {
		if m := &f.above[f.next]; m.place > place || m.place == place && y.compareKeys(m.key, t[0].key) >= 0 {
			break
		}
	}
	for c.from = uint32(f.next); f.next < len(f.above) && int(c.n) < len(t); c.n, f.next = c.n+1, f.next+1 {
		if a, b := &f.above[f.next], &t[c.n]; a.place != b.place+c.shift || a.key != b.key || a.value != b.value {
			break
		}
	}
	return c
}
