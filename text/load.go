package text

import (
	"bytes"
	"math"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/timeslice"
)

// Load returns the document that a snapshot holds. It behaves exactly as the one that wrote the snapshot, less its
// unsent edits. Bad bytes give an error that wraps ErrCorrupt.
func Load(snapshot []byte) (*Doc, error) { return LoadWithin(snapshot, math.MaxInt64) }

// LoadWithin is Load, but refuses a snapshot that would take much more than so many bytes of memory.
func LoadWithin(snapshot []byte, memory int64) (*Doc, error) {
	r, fated, err := unsealSnapshot(snapshot, memory)
	if err != nil {
		return nil, err
	}
	return (&loader{reader: r, fated: fated}).load()
}

// A loader reads what an encoder wrote.
type loader struct {
	*reader
	snapshotContext
	history
	formatTable
	runs *builder

	unread  counts // what the counts still promise
	format  format // the marks in force
	died    int32  // of the current run
	records uint32
	ascii   bool
	fated   bool // it has the columns of fates
	shapes  []loadedShape
	kinds   []string // the types of marks
	lists   [][]listedAttr
	labels  stringArena
}

// A listedAttr is what it takes to set an attr again.
type listedAttr struct {
	attr     uint32
	priority uint16
}

func (l *loader) load() (*Doc, error) {
	l.unread.pieces = l.count(colCounts, pieceMemory)
	l.unread.marks = l.count(colCounts, markMemory)
	attrs := int(l.at(colCounts).uint(uint64(l.unread.marks)))
	l.unread.text = int(l.at(colCounts).uint(math.MaxInt32))
	if l.fated {
		l.unread.items = int(l.at(colCounts).uint(math.MaxInt32))
	}
	l.readHeader()
	text := bytes.Clone(l.at(colText).bytes(l.unread.text))
	if !utf8.Valid(text) {
		l.fail("the text is not UTF-8")
	}
	if l.err != nil {
		return nil, l.err
	}
	l.ascii = utf8.RuneCount(text) == len(text)
	l.runs = newBuilder(l.unread.pieces+len(text)/maxRun, text)
	table := attrTable{attrs: make([]delta.Attribute, 0, attrs), since: make([]uint32, 0, attrs)}
	l.formatTable = formatTable{nodes: make([]formatNode, 1, 2*l.unread.marks+1), attrTable: table, maxNodes: l.maxNodes}
	l.lastDied = -1
	l.readEvents()
	if l.unread != (counts{}) {
		l.fail("it holds less than it claims")
	}
	if err := l.close(); err != nil {
		return nil, err
	}
	return &Doc{state: newState(l.history, l.runs, l.formatTable)}, nil
}

func (l *loader) readHeader() {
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
}

// readClock gives the highest stamp its replica's last tick, which is what it has in any log that an owner accepts.
func (l *loader) readClock() {
	header := l.at(colHeader)
	n := l.count(colHeader, tickMemory)
	for i := 0; i < n && l.err == nil; i++ {
		replica, _ := l.replicaIDs.read(header, header)
		l.clock.see(Stamp{Replica: replica, Tick: uint32(header.uint(MaxTick))})
	}
	if n > 0 {
		era := uint32(header.uint(MaxEra))
		replica, _ := l.replicaIDs.read(header, header)
		l.clock.highest = Stamp{l.cut, era, replica, l.clock.tick(replica)}
	}
}

func (l *loader) readEvents() {
	for events := l.at(colEvents); ; {
		timeslice.Check()
		event := int(events.uint(uint64(eventSet + len(l.classes))))
		switch {
		case l.err != nil || event == eventEnd:
			return
		case event >= eventSet:
			l.set(event - eventSet)
		case event >= eventRun:
			l.run((event-eventRun)/deaths, (event-eventRun)%deaths)
		case event >= eventUnsetRecent && event-eventUnsetRecent < len(l.latest):
			l.unset(l.latest[len(l.latest)-1-(event-eventUnsetRecent)])
		case event == eventUnset && len(l.lists) > 0:
			l.unsetOther(uint32(events.uint(uint64(len(l.lists) - 1))))
		case event == eventGap && len(l.open) > 0:
			l.runs.last.gapFormat = l.format
		case event == eventMore && len(l.open) > 0:
			l.piece()
		default:
			l.fail("event %d is out of place", event)
		}
	}
}

// run starts a run, and reads its first piece.
func (l *loader) run(origin, death int) {
	stamp, born := l.readOrigin(origin)
	switch death {
	case deathNone:
		l.died = never
	case deathAtBirth:
		l.died = born
	case deathGiven:
		l.lastDied = l.readWindow(colDied, max(born, l.lastDied))
		fallthrough
	case deathAsLast:
		l.died = l.lastDied
	}
	if l.died < born || stamp.Tick == 0 && born == int32(l.cut) {
		l.fail("a run has an impossible history")
	}
	if l.err == nil {
		l.begin(stamp, born, origin)
		l.piece()
	}
}

func (l *loader) readOrigin(origin int) (stamp Stamp, born int32) {
	if origin < originNear {
		born = l.readWindow(colBorn, l.previousBirth())
		cut := int64(born) + int64(originFar-origin) - l.at(colLag).int()
		if cut < 0 || cut > int64(l.cut) {
			l.fail("a run is typed under cut %d", cut)
		}
		stamp.Cut = uint32(cut)
		if origin == originFar {
			stamp = l.readStamp(colRunReplica, stamp.Cut)
		}
		return stamp, born
	}
	back := max(0, origin-originResumed)
	if back >= len(l.open) || origin == originNear && l.current().next.Tick == 0 {
		l.fail("a run follows one that is not there")
		return Stamp{}, 0
	}
	from := l.open[len(l.open)-1-back]
	switch {
	case origin == originNear:
		return l.step(from.next, l.at(colNearEra).int(), l.at(colNearTick).int()), from.born
	case from.next.Tick != 0:
		return l.step(from.next, l.at(colNearEra).int(), 0), from.born
	}
	return from.next, from.born
}

// readWindow reads a pin, or -1, as a number of pins from another.
func (l *loader) readWindow(column int, from int32) int32 {
	place := int64(l.pins.countUpTo(from)) + l.at(column).int()
	if place < 0 || place > int64(len(l.pins)) {
		l.fail("a window is out of range")
		return 0
	}
	return l.pins.nth(int(place))
}

// readStamp reads a stamp's replica, era and tick from three columns.
func (l *loader) readStamp(first int, cut uint32) Stamp {
	replica, _ := l.replicaIDs.read(l.at(first), l.at(colHeader))
	from := l.expected(writer{cut, replica})
	var t *recentStamps
	var i int
	if l.fated {
		t, i = l.recentOf(writer{cut, replica}, from), int(l.at(recentColumn(first)).uint(maxSeries))
		from = t[i]
	}
	from.Cut = cut
	from.Replica = replica
	s := l.step(from, l.at(first+1).int(), l.at(first+2).int())
	if l.fated {
		t.follow(s)
	}
	return s
}

func (l *loader) step(from Stamp, eras, ticks int64) Stamp {
	era := int64(from.Era) + eras
	tick := int64(from.Tick) + ticks
	if era < 1 || era > MaxEra || tick < 1 || tick >= MaxTick {
		l.fail("era %d or tick %d is out of range", era, tick)
	}
	return Stamp{from.Cut, uint32(era), from.Replica, uint32(tick)}
}

// checkClock makes sure that no edit made on the document can take a stamp that it holds.
func (l *loader) checkClock(s Stamp) {
	if s.Cut == l.cut && s.Tick != 0 && !l.clock.covers(s) {
		l.fail("stamp %v is ahead of the clock", s)
	}
}

// piece reads more records of the current run.
func (l *loader) piece() {
	r := run{stamp: l.current().next, born: l.current().born, died: l.died, format: l.format, gapFormat: l.format}
	shape := &plainShape
	if l.fated {
		shape = l.readShape()
	}
	lengths := l.at(colLiveLength)
	if !r.visible() || shape.hidden() || shape.isSlot {
		lengths = l.at(colDeadLength)
	}
	left := uint32(lengths.uint(maxRecords))
	l.unread.pieces--
	if left == 0 || left > maxRecords-l.records || left > MaxTick-r.stamp.Tick || l.unread.pieces < 0 {
		l.fail("a run is empty, too long, or one too many")
		return
	}
	l.records += left
	l.advance(left)
	l.checkClock(r.stampAt(left - 1))
	if shape != &plainShape {
		r.length = left
		l.readFate(shape, &r)
	}
	l.sameRun = true
	for ; left > 0 && l.err == nil; left -= r.length {
		r.length = left
		if r.died == never && !shape.blank && !shape.isSlot {
			r.length = min(left, maxRun)
			l.takeText(&r)
		}
		l.runs.add(&r)
		r.stamp = r.stampAt(r.length)
		if r.fate&aliasedFate != 0 && r.length < left {
			l.charge(aliasMemory(l.runs.fate(r.fate), 1))
			r.fate = l.runs.internFate(l.runs.fate(r.fate).shifted(r.length))
		}
	}
}

func (l *loader) takeText(r *run) {
	used := len(l.runs.text) - l.unread.text
	size, wide := int(r.length), 0
	if !l.ascii {
		size, wide = measure(l.runs.text[used:], r.length)
	}
	if size < 0 || size > l.unread.text {
		l.fail("the text is too short")
		return
	}
	r.text = uint32(used)
	r.bytes = uint16(size)
	r.wide = uint16(wide)
	l.unread.text -= size
}

func (l *loader) unset(attr uint32) {
	l.charge(changeMemory(l.inForce))
	l.format = l.drop(l.format, write{attr: attr}, nil)
	l.ended(attr)
}

func (l *loader) unsetOther(list uint32) {
	known, ok := l.readListed(list)
	if !ok {
		return
	}
	if w := l.winner(l.format, known.attr); w == nil || w.attr != known.attr {
		l.fail("a mark ends that is not in force")
		return
	}
	l.unset(known.attr)
}

func (l *loader) readListed(list uint32) (_ listedAttr, ok bool) {
	attrs := l.lists[list]
	back := l.at(group(list) + colAttr).uint(math.MaxInt32)
	if back >= uint64(len(attrs)) {
		l.fail("a mark has a key and value that are not there")
		return listedAttr{}, false
	}
	return attrs[len(attrs)-1-int(back)], true
}

// set starts a mark of the class with the given number.
func (l *loader) set(number int) {
	if number == 0 {
		l.readClass()
		number = len(l.classes)
	}
	l.unread.marks--
	if l.unread.marks < 0 {
		l.fail("there are more marks than it claims")
	}
	if l.err != nil {
		return
	}
	class := l.classes[number-1]
	var known listedAttr
	if class.fresh {
		known = l.readAttr(class.list)
	} else {
		known, _ = l.readListed(class.list)
	}
	w := write{attr: known.attr, priority: known.priority, removal: class.list%2 == 1}
	w.stamp.Cut = class.cut - 1
	if class.cut == 0 {
		w.stamp.Cut = uint32(l.at(group(class.list) + colCut).uint(uint64(l.cut)))
	}
	if class.stamped {
		w.stamp = l.readStamp(colMarkReplica, w.stamp.Cut)
		l.checkClock(w.stamp)
	}
	if l.err != nil {
		return
	}
	if replaced := l.winner(l.format, w.attr); replaced != nil {
		l.ended(replaced.attr)
	}
	l.charge(changeMemory(l.inForce))
	l.started(w.attr)
	l.format = l.put(l.format, w, nil)
}

func (l *loader) readClass() {
	header := l.at(colHeader)
	n := header.uint(markClass{list: uint32(len(l.lists) + 1), fresh: true, stamped: true}.number())
	s := markClass{list: uint32(n >> 2), fresh: n&2 != 0, stamped: n&1 != 0, cut: uint32(header.uint(uint64(l.cut) + 1))}
	l.classes = append(l.classes, s)
	if int(s.list) >= len(l.lists) {
		l.kinds = append(l.kinds, header.string())
		l.lists = append(l.lists, nil, nil)
	}
}

func (l *loader) readAttr(list uint32) listedAttr {
	var a attr
	if l.kinds[list/2] == moveType && l.fated {
		a = l.readMove(list)
	} else {
		l.readLabels(list, &a)
	}
	w := newWrite(l.add(a), a)
	l.lists[list] = appendDoubling(l.lists[list], listedAttr{w.attr, w.priority})
	return listedAttr{w.attr, w.priority}
}

// label reads a name or a value.
func (l *loader) label(column int) string {
	c := l.at(column)
	b := c.bytes(int(c.uint(math.MaxInt32)))
	return l.labels.join("", b, len(c.rest))
}

func (l *loader) readLabels(list uint32, a *attr) {
	g := group(list)
	a.key.Type, a.key.Name = l.kinds[list/2], l.label(g+colName)
	if a.key.Name != "" {
		a.key.Since = uint32(l.at(g + colSince).uint(uint64(l.cut)))
	}
	if list%2 == 0 {
		a.value = l.label(g + colValue)
		if a.value == "" {
			l.fail("a mark has no value")
		}
	}
	if err := checkAttr(*a); err != nil {
		l.fail("%v", err)
	}
}
