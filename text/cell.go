package text

import (
	"bytes"
	"math"
	"slices"

	"github.com/stetsync/stet/internal/mixer"
)

// A cell is what one layer has in one block, as stored: its sheet and the plane below, coded given the plane above. A cell
// of the top has the newest plane instead, with its records' fates, and is coded given nothing.
//
// It is one stream of answers to a mixer.Coder's questions, in three parts:
//
//  1. the strips (cell_strips.go), which can be read alone;
//  2. the plane below, which mostly has the marks of the plane above (cell_zones.go, cell_sweep.go);
//  3. the sheet's writes, which mostly explain how the two differ (likewise), and then their ticks (cell_ticks.go).
//
// Names and values that cannot be pointed to are spelled out apart, where they compress with those of other cells.
//
// Every question, context and constant in those files is part of the stored format.
type cell struct {
	tally
	bytes []byte // empty if nothing happened in the block

	inherited uint32 // bytes of its labels that are in force before its first record, so that the block before has them too
	traits    uint32
}

// A cell's traits. A label *tells* something if it has a name, or any value but true.
const (
	spellsTelling = 1 << iota // it has such a label that the plane above lacks
	writesTelling             // its sheet writes one that the plane below lacks
	isLoose                   // see cell_loose.go
	allTraits
)

// A tally counts what a cell has, so that much can be told without reading it, and reading it is bounded.
type tally struct {
	records, carried, living uint32
	late                     uint32 // records that came, or came back, by an edit under an older cut
	roots                    uint32
	strips, writes, marks    uint32 // the last two count changes, of the sheet and of the plane below
	labels                   uint32 // bytes of the names and values that it spells
}

// items returns how many things reading the cell yields.
func (t *tally) items() int { return int(t.strips) + int(t.writes) + int(t.marks) }

// tallyStrips counts all that some strips tell.
func tallyStrips(strips []strip, p pins) (t tally) {
	t.strips = uint32(len(strips))
	t.records, t.carried, t.living = countRecords(strips, p[0])
	for i := range strips {
		if s := &strips[i]; s.carried(p[0]) && s.born >= 0 || s.fate != nil && !s.fate.lapses.empty() {
			t.late += s.length
		} else if s.died < int32(s.stamp.Cut) {
			t.roots += s.length
		}
	}
	return t
}

// A frame is what the coder knows of a cell's layer. Appending pins, or moving the end on, leaves the cell valid.
type frame struct {
	pins    pins
	end     uint32 // the cut at which it ends; never for the top
	counted uint32 // see Shelf.counted
}

func (f *frame) isTop() bool { return f.end == never }

// newest returns the newest cut that anything in the layer can have been written under.
func (f *frame) newest() uint32 {
	if f.isTop() {
		return max(f.pins[0], 1) - 1
	}
	return f.end - 1
}

// The columns of a cell's words.
const (
	wordNames  = iota // each as the length that it shares with the one before, and the rest
	wordValues        // and types
	wordText          // only in the top
	wordColumns
)

type words [wordColumns][]byte

// The questions.
const (
	askKind = iota
	askPin
	askResumes
	askRecent
	askEra
	askTick
	askWhole
	askShape
	askHide
	askSize
	askFills
	askLength
	askZone
	askFaithful
	askPlain
	askCue
	askEdge
	askAhead
	askHere
	askKey
	askAnother
	askBack
	askNone
	askRemoval
	askValue
	askType
	askSource
	askSerial
	askSerialStep
	askWho
	askNextTick
	askMarkTick
	questions
)

func one(b bool) uint32 { return mixer.One(b) }

// A cellCoder writes or reads a cell. A method takes what is to be written, and returns that or what has been read.
type cellCoder struct {
	*mixer.Coder
	*symbols
	frame
	tally tally
	err   error

	spelled           [wordText]column // when writing
	spelling          *reader          // when reading
	strings           stringArena
	lastName          string
	labels            uint32 // bytes spelled so far
	inherited, traits uint32 // as in cell
	replicas          dictionary[uint64]
	kinds             dictionary[string]
}

func (c *cellCoder) fail(what string) {
	if c.err == nil {
		c.err = corrupt("in the layer of cut %d, %s", c.pins[0], what)
	}
}

// encodeCell writes a cell. What it writes may be the only copy, so it reads that back.
func (y *symbols) encodeCell(f frame, below plane, s sheet, above plane, effort Effort) (cell, words, error) {
	t := tallyStrips(s.strips, f.pins)
	if s.isIdle() && !f.isTop() {
		return idleCell(t.records), words{}, nil
	}
	t.writes, t.marks = uint32(len(s.writes)), uint32(len(below.marks))
	c := cellCoder{Coder: mixer.NewWriter(questions, t.items()), symbols: y, frame: f, tally: t}
	c.codeStrips(s.strips)
	var head column
	if effort.Loose && (f.isTop() || t.suitsLoose(effort)) {
		head.string(string(c.writeLoosely(below, s, above)))
		c.traits |= isLoose
	} else {
		c.codeFormats(below, s, above)
	}
	if c.Close(); c.err != nil {
		return cell{}, words{}, c.err
	}
	t.labels = c.labels
	if y.bringsLabel(s.writes, below) {
		c.traits |= writesTelling
	}
	out, spelled := cell{t, append(head, c.Finish()...), c.inherited, c.traits}, words{c.spelled[wordNames], c.spelled[wordValues]}

	sameBelow, same, err := y.decodeCell(f, out, spelled, above)
	if err == nil && !(slices.Equal(sameBelow.marks, below.marks) && slices.Equal(same.writes, s.writes) && slices.EqualFunc(same.strips, s.strips, strip.equal)) {
		err = corrupt("the layer of cut %d does not read back", f.pins[0])
	}
	return out, spelled, err
}

func (y *symbols) tells(c change) bool {
	return c.value != 0 && y.keys.all[c.key].Name != "" || c.value > removed && y.values.all[c.value] != "true"
}

// bringsLabel reports whether some writes have a name or a telling value that a plane lacks.
func (y *symbols) bringsLabel(writes track, below plane) bool {
	if !slices.ContainsFunc(writes, y.tells) {
		return false
	}
	hasKey, hasValue := make([]bool, len(y.keys.all)), make([]bool, len(y.values.all))
	for _, c := range below.marks {
		hasKey[c.key], hasValue[c.value] = true, true
	}
	return slices.ContainsFunc(writes, func(c change) bool {
		return !hasKey[c.key] && y.keys.all[c.key].Name != "" || c.value > removed && !hasValue[c.value] && y.values.all[c.value] != "true"
	})
}

func idleCell(records uint32) cell {
	return cell{tally: tally{records: records, carried: records, living: records}}
}

// parts returns a loose cell's tracks, and the answers to the questions.
func (c *cell) parts() (tracks, answers []byte) {
	if c.traits&isLoose == 0 {
		return nil, c.bytes
	}
	in := source{rest: c.bytes, reader: new(reader)}
	tracks = in.bytes(int(in.uint(math.MaxInt32)))
	return tracks, in.rest
}

func (y *symbols) newCellReader(f frame, from cell) *cellCoder {
	_, answers := from.parts()
	return &cellCoder{Coder: mixer.NewReader(questions, from.items(), answers), symbols: y, frame: f, tally: from.tally}
}

// decodeStrips reads only a cell's strips.
func decodeStrips(f frame, from cell) ([]strip, error) {
	if len(from.bytes) == 0 {
		return idle(from.records).strips, nil
	}
	c := (*symbols)(nil).newCellReader(f, from)
	defer c.Close()
	strips := c.codeStrips(nil)
	return strips, c.err
}

// decodeCell is the inverse of encodeCell.
func (y *symbols) decodeCell(f frame, from cell, spelled words, above plane) (below plane, s sheet, err error) {
	if len(from.bytes) == 0 {
		return above, idle(from.records), nil
	}
	c := y.newCellReader(f, from)
	defer c.Close()
	y.reserve(bytes.Count(spelled[wordNames], []byte{endOfWord}), bytes.Count(spelled[wordValues], []byte{endOfWord}), from.items())
	c.spelling = new(reader)
	for _, b := range spelled[:wordText] {
		c.spelling.columns = append(c.spelling.columns, source{rest: b, reader: c.spelling})
	}
	if s.strips = c.codeStrips(nil); c.err != nil {
		return below, s, c.err
	}
	below.records = from.carried
	if tracks, _ := from.parts(); from.traits&isLoose != 0 {
		below.marks, s.writes = c.readLoosely(tracks, above)
	} else {
		below.marks, s.writes = c.codeFormats(below, s, above)
	}
	if c.spelling.close() != nil || c.labels != from.labels || len(below.marks) != int(from.marks) || len(s.writes) != int(from.writes) {
		c.fail("a cell does not hold what it claims")
	}
	return below, s, c.err
}

// whole codes a number about which nothing is known but what it is for.
func (c *cellCoder) whole(n, purpose uint32) uint32 { return c.Number(askWhole, n, purpose, 0) }

// The purposes.
const (
	forReplica = iota
	forLag
	forEra
	forTick
	forFlags
	forCount
	forSize
	forCut
	forNumber
	forSince
	forDistance
)

// upTo is whole for a number with a limit.
func (c *cellCoder) upTo(n, limit, purpose uint32) uint32 {
	if n = c.whole(n, purpose); n > limit {
		c.fail("a number is out of range")
		return 0
	}
	return n
}

func (c *cellCoder) replica(id uint64) uint64 {
	known := uint32(len(c.replicas.values))
	if back := c.upTo(known-uint32(c.replicas.index(id)), known, forReplica); back > 0 {
		return c.replicas.values[known-back]
	}
	var fresh uint64
	for shift := 0; shift < 64; shift += 16 {
		fresh |= uint64(c.Below(uint32(uint16(id>>shift)), 1<<16)) << shift
	}
	c.replicas.add(fresh)
	return fresh
}

// A pinCoder codes windows that are among the layer's pins.
type pinCoder struct {
	used     uint32   // how many pins the layer had when the cell was written
	recent   []uint32 // as indexes; the latest first
	lastWays uint32   // in which the last two were coded
}

// pin codes one of the layer's pins.
func (c *cellCoder) pin(p *pinCoder, window int32, context uint32) int32 {
	if p.used == 0 {
		p.used = 1 + c.upTo(uint32(len(c.pins)-1), uint32(len(c.pins)-1), forCount)
	}
	if p.used == 1 {
		return int32(c.pins[0])
	}
	i := uint32(c.pins.countUpTo(window) - 1)
	// It is a recent one, or a little after the latest, since hidden text dies when its grace is over.
	const recents, steps = 3, Grace + 1
	way := uint32(slices.Index(p.recent, i) + 1)
	if way == 0 && len(p.recent) > 0 && i-p.recent[0] <= steps {
		way = recents + i - p.recent[0]
	}
	switch way = c.Number(askPin, way, context, p.lastWays); {
	case way-1 < uint32(len(p.recent)):
		i = p.recent[way-1]
	case way > recents && len(p.recent) > 0:
		i = min(p.recent[0]+way-recents, p.used-1)
	default:
		i = c.Below(i, p.used)
	}
	p.recent, p.lastWays = toFront(p.recent, slices.Index(p.recent, i)+1, i, recents), p.lastWays&7<<3|way&7
	return int32(c.pins[i])
}

// toFront puts an item first in a list, in place of the one at a position from 1, or as a new one if that is 0.
func toFront[T any](list []T, position int, item T, most int) []T {
	if position == 0 {
		list = append(list[:min(len(list), most-1)], item)
		position = len(list)
	}
	copy(list[1:position], list)
	list[0] = item
	return list
}

// A copy editor may go through a book hundreds of times in one window, and each pass leaves a series of stamps.
const (
	fewRecent, manyRecent = 48, 1024 // are remembered of marks, and of text
	nearTicks             = 100
)

// nearestRecent returns which of some stamps, from 1, another most likely follows, or 0 if none has its writer.
func nearestRecent(recent []Stamp, s Stamp) (nearest int) {
	best := int64(math.MaxInt64)
	for i := 0; i < len(recent) && best > 1 && (i < fewRecent || best > nearTicks); i++ {
		t := &recent[i]
		ahead := int64(s.Tick) - int64(t.Tick)
		if far := max(ahead, -8*ahead); far < best && t.Cut == s.Cut && t.Replica == s.Replica {
			nearest, best = i+1, far
		}
	}
	return nearest
}

// noteRecent puts a stamp first among the recent ones. It takes the place of the one that it was coded from, if that is near.
func noteRecent(recent []Stamp, from int, s Stamp, most int) []Stamp {
	if from > 0 && ticksBetween(recent[from-1], s) > nearTicks {
		from = 0
	}
	return toFront(recent, from, s, most)
}
