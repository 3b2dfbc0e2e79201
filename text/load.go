package text

import (
	"bytes"
	"container/heap"
	"math"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// Load returns the document that a snapshot holds. It behaves exactly as the one that wrote the snapshot, less its
// unsent edits. Bad bytes give an error that wraps ErrCorrupt.
func Load(snapshot []byte) (*Doc, error) {
	r, err := unseal(snapshot, snapshotV2, snapshotColumns)
	if err != nil {
		return nil, err
	}
	return (&loader{reader: r}).load()
}

type loader struct {
	*reader
	history
	palette
	who   replicas
	kinds dictionary[string]

	// The sweep through the cells that turns spans into formats:
	spans      []markSpan // not yet reached
	open       byEnd      // covering the current cell
	current    format
	writesLeft int
	until      uint32 // the next cell at which a span starts or ends
}

// byEnd is a heap.
type byEnd []markSpan

func (h byEnd) Len() int           { return len(h) }
func (h byEnd) Less(i, j int) bool { return h[i].to < h[j].to }
func (h byEnd) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byEnd) Push(span any)     { *h = append(*h, span.(markSpan)) }
func (h *byEnd) Pop() any          { *h = (*h)[:len(*h)-1]; return nil }

func (l *loader) load() (*Doc, error) {
	header := l.at(colHeader)
	l.pins = make(pins, l.count(colHeader, pinMemory))
	for i := range l.pins {
		step := uint32(header.uint(uint64(maxCut - l.cut)))
		if step == 0 && i > 0 {
			l.fail("a pin is repeated")
		}
		l.cut += step
		l.pins[i] = l.cut
	}
	if len(l.pins) == 0 {
		l.fail("there is no current cut")
	}
	l.readClock()
	if l.cut > 0 {
		copy(l.digest[:], header.bytes(len(l.digest)))
	}
	runs, spans, writes := l.count(colHeader, runMemory), l.count(colHeader, markMemory), int(header.uint(math.MaxInt))
	l.charge(writesMemory(writes, spans))
	attrs := int(header.uint(uint64(spans)))
	text := bytes.Clone(l.at(colText).bytes(int(header.uint(math.MaxInt32))))
	if !utf8.Valid(text) {
		l.fail("the text is not UTF-8")
	}
	if l.err != nil {
		return nil, l.err
	}
	l.palette = newPalette(attrTable{attrs: make([]delta.Attribute, 0, attrs), since: make([]uint32, 0, attrs)}, 2*spans)
	l.writesLeft = writes
	l.readMarks(spans)
	b := l.readRuns(runs, text)
	if err := l.close(); err != nil {
		return nil, err
	}
	return &Doc{state: newState(l.history, b, l.palette)}, nil
}

// readClock leaves the highest stamp with its replica's last tick, which is what it has in any log that an owner accepts.
func (l *loader) readClock() {
	header, n := l.at(colHeader), l.count(colHeader, tickMemory)
	for i := 0; i < n && l.err == nil; i++ {
		replica, _ := l.who.read(header, header)
		l.clock.see(Stamp{Replica: replica, Tick: uint32(header.uint(MaxTick))})
	}
	if n > 0 {
		era := uint32(header.uint(MaxEra))
		replica, _ := l.who.read(header, header)
		l.clock.highest = Stamp{l.cut, era, replica, l.clock.tick(replica)}
	}
}

// readStamp reads the first of n stamps with consecutive ticks.
func (l *loader) readStamp(c *stampColumns, cut, n uint32) Stamp {
	replica, index := l.who.read(l.at(c.replica), l.at(colHeader))
	next := c.expected(index)
	era := int64(next.Era) + l.at(c.era).int()
	tick := int64(next.Tick) + l.at(c.tick).int()
	if era < 1 || era > MaxEra || tick < 1 || tick > MaxTick-int64(n) {
		l.fail("era %d or tick %d is out of range", era, tick)
	}
	next.Era, next.Tick = uint32(era), uint32(tick)+n
	if last := (Stamp{cut, next.Era, replica, next.Tick - 1}); cut == l.cut && !l.clock.covers(last) {
		l.fail("stamp %v is ahead of the clock", last)
	}
	return Stamp{cut, uint32(era), replica, uint32(tick)}
}

func (l *loader) readRank(s *source) (cut uint32, stamped bool) {
	v := s.uint(uint64(l.cut)<<1 | 1)
	return uint32(v >> 1), v&1 == 1
}

func (l *loader) readMarks(n int) {
	var (
		byKind [][]uint32 // by type: the first span with each of its attrs
		stamps = markStamps(&l.who)
		from   uint32
	)
	l.spans = make([]markSpan, n)
	for i := 0; i < n && l.err == nil; i++ {
		name, kind := l.kinds.get(l.at(colMarkType), l.at(colHeader).string)
		if kind == len(byKind) {
			byKind = append(byKind, nil)
		}
		g, span := group(kind), &l.spans[i]
		from += uint32(l.at(colMarkStart).uint(uint64(2*maxRecords - from)))
		span.from, span.to = from, from+uint32(l.at(g+colLength).uint(uint64(2*maxRecords-from)))
		if span.to == from {
			l.fail("a mark is empty")
		}
		cut, stamped := l.readRank(l.at(g + colRank))
		stamp := Stamp{Cut: cut}
		if stamped {
			stamp = l.readStamp(&stamps, cut, 1)
		}
		known := byKind[kind]
		if back := int(l.at(g + colAttr).uint(uint64(len(known)))); back > 0 {
			span.write = l.spans[known[len(known)-back]].write
		} else {
			span.write, byKind[kind] = l.readAttr(name, g), append(known, uint32(i))
		}
		span.stamp = stamp
	}
}

func (l *loader) readAttr(kind string, group int) write {
	a := attr{key: Key{Type: kind, Name: l.at(group + colName).string()}}
	if a.key.Name != "" {
		a.key.Since = uint32(l.at(group + colSince).uint(uint64(l.cut)))
	}
	a.value = l.at(group + colValue).string()
	if err := checkAttr(a); err != nil {
		l.fail("%v", err)
	}
	return newWrite(l.add(a), a)
}

// formatAt returns the format of a cell. Cells must be asked for in order, none skipped at which it changes.
func (l *loader) formatAt(cell uint32) format {
	if cell < l.until {
		return l.current
	}
	for len(l.open) > 0 && l.open[0].to <= cell {
		l.current = l.drop(l.current, l.open[0].write, nil)
		heap.Pop(&l.open)
	}
	for ; len(l.spans) > 0 && l.spans[0].from <= cell; l.spans = l.spans[1:] {
		span := l.spans[0]
		if l.winner(l.current, span.attr) != nil {
			l.fail("two marks win for one key")
		}
		l.current = l.put(l.current, span.write, nil)
		l.open = append(l.open, span)
		heap.Fix(&l.open, len(l.open)-1)
	}
	if l.until = math.MaxUint32; len(l.open) > 0 {
		l.until = l.open[0].to
	}
	if len(l.spans) > 0 {
		l.until = min(l.until, l.spans[0].from)
	}
	if l.writesLeft -= len(l.open); l.writesLeft < 0 {
		l.fail("there are more formats than it claims")
	}
	return l.current
}

func (l *loader) readClass() (c class) {
	spelled := l.at(colClasses)
	c.cut, c.stamped = l.readRank(spelled)
	born := int64(c.cut) + spelled.int()
	if born < -1 || born > int64(l.cut) {
		l.fail("a run is born in window %d", born)
	}
	c.born, c.died = int32(born), never
	if age := spelled.uint(uint64(l.cut) + 2); age > 0 {
		c.died = int32(int64(l.cut) + 1 - int64(age))
	}
	if c.died < c.born || !c.stamped && c.born == int32(l.cut) {
		l.fail("a run has an impossible history")
	}
	return c
}

func (l *loader) readRuns(n int, text []byte) *builder {
	var (
		classes      dictionary[class]
		stamps       = runStamps(&l.who)
		record, used uint32
	)
	ascii := utf8.RuneCount(text) == len(text)
	b := newBuilder(n+2*len(l.spans)+len(text)/maxRun, text)
	for ; n > 0 && l.err == nil; n-- {
		c, _ := classes.get(l.at(colRunClass), l.readClass)
		r := run{stamp: Stamp{Cut: c.cut}, born: c.born, died: c.died}
		lengths := l.at(colDeadLength)
		if r.visible() {
			lengths = l.at(colLiveLength)
		}
		left := uint32(lengths.uint(uint64(maxRecords - record)))
		if c.stamped {
			r.stamp = l.readStamp(&stamps, c.cut, left)
		}
		for left > 0 {
			if r.on = l.formatAt(2 * record); l.err != nil {
				return nil
			}
			if r.n = min(left, l.until/2+l.until%2-record); r.visible() {
				r.n = min(r.n, maxRun)
				size, wide := int(r.n), 0
				if !ascii {
					size, wide = measure(text[used:], r.n)
				}
				if size < 0 || size > len(text)-int(used) {
					l.fail("the text is too short")
					return nil
				}
				r.text, r.size, r.wide = used, uint16(size), uint16(wide)
				used += uint32(size)
			}
			record, left = record+r.n, left-r.n
			r.gap = l.formatAt(2*record - 1)
			b.add(&r)
			r.stamp = r.stampAt(r.n)
		}
	}
	if l.formatAt(2 * record); int(used) != len(text) || len(l.open)+len(l.spans) > 0 {
		l.fail("the text or a mark is too long")
	}
	return b
}

// A Report explains a snapshot's bytes.
type Report struct {
	Version    int            `json:"version"`
	Bytes      int            `json:"bytes"`
	Framing    int            `json:"framing"` // bytes outside the columns: version, checksum and any padding
	Cut        uint32         `json:"cut"`
	Pins       []uint32       `json:"pins"`
	Era        uint32         `json:"era"`
	Digest     string         `json:"digest"`
	Live       int            `json:"live"`
	Tombstones int            `json:"tombstones"`
	Roots      int            `json:"roots"`
	MarkRuns   int            `json:"mark_runs"`
	Columns    []ColumnReport `json:"columns"` // those that are not empty
}

// A ColumnReport gives one column's size before and after compression.
type ColumnReport struct {
	Name   string `json:"name"`
	Raw    int    `json:"raw"`
	Stored int    `json:"stored"`
}

var (
	columnNames = [colGroups]string{"header", "text", "run class", "classes", "live length", "dead length", "run replica",
		"run era", "run tick", "mark type", "mark start", "mark replica", "mark era", "mark tick"}
	groupNames = [groupColumns]string{"length", "rank", "attr", "name", "since", "value"}
)

// Inspect loads a snapshot and says what its bytes are spent on.
func Inspect(snapshot []byte) (Report, error) {
	r, err := unseal(snapshot, snapshotV2, snapshotColumns)
	if err != nil {
		return Report{}, err
	}
	l := loader{reader: r}
	d, err := l.load()
	if err != nil {
		return Report{}, err
	}
	s := d.Stats()
	report := Report{Version: 2, Bytes: len(snapshot), Framing: len(snapshot), Cut: d.cut, Pins: d.Pins(), Era: d.Era(),
		Digest: d.digest.String(), Live: s.Live, Tombstones: s.Tombstones, Roots: s.Roots, MarkRuns: s.MarkRuns}
	for i, c := range r.columns {
		if c.raw > 0 {
			report.Columns = append(report.Columns, ColumnReport{l.columnName(i), c.raw, c.stored})
			report.Framing -= c.stored
		}
	}
	return report, nil
}

func (l *loader) columnName(i int) string {
	if len(l.columns) == 1 {
		return "all"
	} else if i < colGroups {
		return columnNames[i]
	}
	kind, name := (i-colGroups)/groupColumns, groupNames[(i-colGroups)%groupColumns]
	if kind == groups-1 && len(l.kinds.values) > groups {
		return "other marks' " + name
	}
	return l.kinds.values[kind] + " " + name
}
