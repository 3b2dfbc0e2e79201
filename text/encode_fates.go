package text

import (
	"errors"
	"slices"
)

// A snapshot gives each piece's fate in two parts. Its shape is all but the sizes of its Hides and the name of its slot,
// so that there are few, and each is spelled out only once. A closing is no part of either: it is told as the run's death.
// README.md has the details.

// A fateContext is what both the encoder and the loader know of the fates so far.
type fateContext struct {
	shapeNumbers dictionary[fateShape] // only the encoder uses it
	slotNames    dictionary[slotName]
	sameRun      bool       // the piece is not the first of its run
	openHides    []openHide // the latest last
}

type fateShape struct {
	fate
	isSlot bool
}

// fateColumn returns the column for the shape of a piece's fate. Likely shapes differ by column, so each packs better.
func (c *fateContext) fateColumn(died int32) int {
	switch {
	case died == never:
		return colLiveFate
	case c.sameRun:
		return colSameRunFate
	}
	return colDeadFate
}

// A Hide is seldom one piece: marks divide it, and text that was hidden before it lies within it. So Hides nest like
// brackets, and both ends keep a stack of the last few that have not yet had as many records as their size.
type openHide struct{ size, room uint32 }

const maxOpenHides = 4

// closeHides takes off the top of the stack the Hides that have no room for a piece.
func (c *fateContext) closeHides(length uint32) {
	for n := len(c.openHides); n > 0 && c.openHides[n-1].room < length; n-- {
		c.openHides = c.openHides[:n-1]
	}
}

// hideColumn returns the column that says which open Hide a piece belongs to. Some must be open.
func (c *fateContext) hideColumn(length uint32) int {
	switch {
	case c.openHides[len(c.openHides)-1].room == length:
		return colHide + 2
	case c.sameRun:
		return colHide + 1
	}
	return colHide
}

// enterHide counts a piece towards the Hide at a depth in the stack, from 1, or towards a new one if that is 0.
func (c *fateContext) enterHide(depth int, size, length uint32) {
	if depth == 0 {
		c.openHides = append(slices.Delete(c.openHides, 0, max(0, len(c.openHides)+1-maxOpenHides)), openHide{size, size})
	} else {
		c.openHides = c.openHides[:len(c.openHides)+1-depth]
	}
	top := &c.openHides[len(c.openHides)-1]
	top.room -= min(top.room, length)
}

// The flags of a shape. Its age is stored above them.
const (
	shapeSlot = 1 << iota
	shapeBlank
	shapeAge
)

// fate writes the shape of a piece's fate, and the name of its slot if it is one.
func (e *encoder) fate() {
	f, known, shapes := e.pieceFate, &e.shapeOf[e.pieceFateID>>fateBits], e.at(e.fateColumn(e.died))
	if f == nil || *known != 0 {
		shapes.uint(uint64(*known))
		return
	}
	shape := fateShape{*f, f.slot != ""}
	if _, closed := f.closed(); closed {
		_, shape.lapses = f.lapses.pop()
	}
	shape.slot, shape.hides = "", e.withoutSizes(f.hides)
	number := e.shapeNumbers.index(shape)
	if number < len(e.shapeNumbers.values) {
		shapes.uint(uint64(number + 2))
	} else {
		e.shapeNumbers.add(shape)
		shapes.uint(1)
		e.defineShape(&shape)
	}
	if shape.isSlot {
		e.slotName(f.slot)
	} else if f.aliases.empty() {
		*known = uint32(number + 2)
	}
}

// withoutSizes returns Hides as a shape has them.
func (e *encoder) withoutSizes(hides list[hide]) list[hide] {
	bare, known := e.bareHides[hides]
	if !known && !hides.empty() {
		all := hides.slice()
		for i := range all {
			all[i].Size = 0
		}
		if e.bareHides == nil {
			e.bareHides = map[list[hide]]list[hide]{}
		}
		bare = listOf(all)
		e.bareHides[hides] = bare
	}
	return bare
}

func (e *encoder) defineShape(s *fateShape) {
	c, pins := e.at(colFateParts), e.from.pins
	flags := uint64(s.age) * shapeAge
	if s.isSlot {
		flags |= shapeSlot
	}
	if s.blank {
		flags |= shapeBlank
	}
	c.uint(flags)
	window := func(w int32) { c.uint(uint64(len(pins) - pins.countUpTo(w))) }
	replica := func(id uint64) { e.replicaIDs.write(c, e.at(colHeader), id) }
	if c.uint(uint64(s.hidIn.number)); s.hidIn.number != 0 {
		replica(s.hidIn.replica)
	}
	writeList(e, s.hides, func(h hide) {
		c.uint(h.number())
		replica(h.replica)
	})
	writeList(e, s.keeps, func(k keep) {
		c.uint(k.number())
		window(k.window)
		if c.uint(uint64(k.tick)); k.tick != 0 {
			c.uint(uint64(k.cut))
			replica(k.replica)
		}
	})
	writeList(e, s.lapses, func(l lapse) {
		window(l.from)
		window(l.to)
	})
	writeList(e, s.aliases, func(a alias) {
		window(a.window)
		for _, n := range []uint32{a.Number, a.Stamp.Cut, a.Stamp.Era, a.Stamp.Tick} {
			c.uint(uint64(n))
		}
		replica(a.Stamp.Replica)
	})
}

func writeList[T comparable](e *encoder, l list[T], write func(T)) {
	items := l.slice()
	e.count(colFateParts, len(items), fateMemory)
	e.items += len(items)
	for _, item := range items {
		write(item)
	}
}

// hideSizes writes what a piece's shape lacks of its Hides.
func (e *encoder) hideSizes(f *fate, length uint32) {
	e.memory += fateMemory + aliasMemory(f, 1+length/maxRun)
	e.fates += int(aliasMemory(f, length) / fateMemory) // each part that it is split into will have its own
	for h := range f.hides.all() {
		e.memory += hideMemory
		e.closeHides(length)
		depth := 0
		for i, open := range e.openHides {
			if open.size == h.Size && open.room >= length {
				depth = len(e.openHides) - i
			}
		}
		if len(e.openHides) > 0 {
			e.at(e.hideColumn(length)).uint(uint64(depth))
		}
		if depth == 0 {
			e.at(colHideSize).int(int64(h.Size) - int64(length))
		}
		e.enterHide(depth, h.Size, length)
	}
}

// hideMemory is about what loading allocates for one Hide of one piece.
const hideMemory = 64

// aliasMemory is about what loading allocates for a fate's aliases, in so many runs of one piece.
func aliasMemory(f *fate, runs uint32) (bytes int64) {
	for range f.aliases.all() {
		bytes += fateMemory * int64(runs)
	}
	return bytes
}

// slotName writes which slot a record is, or a move's mark belongs to: 0 for one that has not appeared, and otherwise how
// many have appeared since, plus 1.
func (e *encoder) slotName(name slotName) {
	back := len(e.slotNames.values) - e.slotNames.index(name)
	e.at(colSlot).uint(uint64(back))
	if back > 0 {
		return
	}
	e.slotNames.add(name)
	s := name.stamp()
	name.rank().code(func(n, _ uint32) uint32 {
		e.at(colSlotSize).uint(uint64(n))
		return n
	})
	e.at(colSlotCut).uint(uint64(s.Cut))
	e.replicaIDs.write(e.at(colSlotReplica), e.at(colHeader), s.Replica)
	e.at(colSlotEra).uint(uint64(s.Era))
	e.at(colSlotTick).uint(uint64(s.Tick))
}

// defineMove is defineAttr for a piece or a release.
func (e *encoder) defineMove(group int, id uint32) {
	e.slotName(slotName(e.from.attrs[id].Name))
	e.pieceNumber(group, id)
}

func (e *encoder) pieceNumber(group int, id uint32) {
	if _, piece := e.from.pieceOf(id); e.from.attrs[id].Value != "" {
		e.at(group + colValue).uint(uint64(piece))
	}
}

func (l *loader) readMove(list uint32) attr {
	slot := l.readSlotName()
	if list%2 == 1 {
		return slot.release()
	}
	return slot.piece(int(l.at(group(list) + colValue).uint(MaxSpans)))
}

func (l *loader) readSlotName() slotName {
	names := &l.slotNames.values
	if back := int(l.at(colSlot).uint(uint64(len(*names)))); back > 0 {
		return (*names)[len(*names)-back]
	}
	r := endOfRank.code(func(_, limit uint32) uint32 { return uint32(l.at(colSlotSize).uint(uint64(limit))) })
	s := Stamp{Cut: uint32(l.at(colSlotCut).uint(uint64(l.cut)))}
	s.Replica, _ = l.replicaIDs.read(l.at(colSlotReplica), l.at(colHeader))
	s.Era = uint32(l.at(colSlotEra).uint(MaxEra))
	s.Tick = uint32(l.at(colSlotTick).uint(MaxTick))
	l.checkClock(s)
	*names = append(*names, newSlotName(r, s))
	return (*names)[len(*names)-1]
}

// A loadedShape is a shape, and the fate that it was last given to.
type loadedShape struct {
	fateShape
	bare    []hide // its Hides, with the sizes that they had then
	id      fateID
	died    int32 // likewise
	checked bool  // it has passed check

	ofOneHide map[uint64]fateID // earlier fates, by size and death, if it has just one Hide
}

// plainShape is that of a record without a fate.
var plainShape loadedShape

// readShape reads what encoder.fate wrote.
func (l *loader) readShape() *loadedShape {
	number := int(l.at(l.fateColumn(l.died)).uint(uint64(len(l.shapes) + 1)))
	switch number {
	case 0:
		return &plainShape
	case 1:
		shape := l.readNewShape()
		l.shapes = append(l.shapes, loadedShape{fateShape: shape, bare: shape.hides.slice()})
		number = len(l.shapes) + 1
	}
	shape := &l.shapes[number-2]
	if shape.isSlot {
		shape.slot = l.readSlotName()
	}
	return shape
}

func (l *loader) readNewShape() (s fateShape) {
	c := l.at(colFateParts)
	flags := c.uint((Grace+1)*shapeAge - 1)
	s.isSlot, s.blank, s.age = flags&shapeSlot != 0, flags&shapeBlank != 0, uint8(flags/shapeAge)
	window := func() int32 { return l.pins.nth(len(l.pins) - int(c.uint(uint64(len(l.pins))))) }
	number := func() uint32 { return uint32(c.uint(MaxTick)) }
	replica := func() uint64 {
		id, _ := l.replicaIDs.read(c, l.at(colHeader))
		return id
	}
	if s.hidIn.number = number(); s.hidIn.number != 0 {
		s.hidIn.replica = replica()
	}
	s.hides = readList(l, func() hide { return hide{c.claim(), replica()} })
	s.keeps = readList(l, func() keep {
		k := keep{Claim: c.claim(), window: window(), tick: number()}
		if k.tick != 0 {
			k.writer = writer{number(), replica()}
		}
		return k
	})
	s.lapses = readList(l, func() lapse { return lapse{window(), window()} })
	s.aliases = readList(l, func() alias {
		a := alias{window: window()}
		a.Name = Name{number(), Stamp{Cut: number(), Era: number(), Tick: number(), Replica: replica()}}
		return a
	})
	return s
}

func readList[T comparable](l *loader, read func() T) list[T] {
	var items []T
	for n := l.count(colFateParts, fateMemory); n > 0 && l.err == nil; n-- {
		items = append(items, read())
		l.unread.items--
	}
	return listOf(items)
}

// readFate reads what encoder.hideSizes wrote for a piece, and gives the piece its fate.
func (l *loader) readFate(shape *loadedShape, piece *run) {
	l.charge(fateMemory + hideMemory*int64(len(shape.bare)) + aliasMemory(&shape.fate, 1))
	changed := shape.id == 0 || shape.isSlot || shape.died != piece.died
	for i := range shape.bare {
		size := l.readHideSize(piece.length)
		changed = changed || shape.bare[i].Size != size
		shape.bare[i].Size = size
	}
	shape.died = piece.died
	if shape.hidden() {
		piece.died = never
	}
	if changed {
		shape.id = l.fateOf(shape, shape.died != piece.died)
	}
	piece.fate = shape.id
	err := l.runs.fate(shape.id).fits(piece, l.cut)
	if !shape.checked && err == nil {
		err, shape.checked = shape.check(), true
	}
	if err != nil {
		l.fail("%v", err)
	}
}

// fateOf returns the fate with a shape's present sizes and death.
func (l *loader) fateOf(shape *loadedShape, closed bool) fateID {
	var key uint64
	if len(shape.bare) == 1 {
		key = uint64(shape.bare[0].Size)<<32 | uint64(uint32(shape.died))
		if id, known := shape.ofOneHide[key]; known {
			return id
		}
	}
	f := shape.fate
	if f.hides = listOf(shape.bare); closed {
		f.lapses = f.lapses.push(lapse{shape.died, never})
	}
	id := l.runs.internFate(f)
	if len(shape.bare) == 1 && shape.checked { // so it has occurred before
		if shape.ofOneHide == nil {
			shape.ofOneHide = map[uint64]fateID{}
		}
		shape.ofOneHide[key] = id
	}
	return id
}

func (l *loader) readHideSize(length uint32) uint32 {
	l.closeHides(length)
	depth, size := 0, int64(0)
	if len(l.openHides) > 0 {
		depth = int(l.at(l.hideColumn(length)).uint(uint64(len(l.openHides))))
	}
	if depth == 0 {
		size = int64(length) + l.at(colHideSize).int()
	} else {
		size = int64(l.openHides[len(l.openHides)-depth].size)
	}
	if size < 1 || size > MaxTick {
		l.fail("a Hide's size is out of range")
	}
	l.enterHide(depth, uint32(size), length)
	return uint32(size)
}

// check reports what makes a logged fate impossible.
func (f *fate) check() error {
	if f.blank && !f.hidden() || (f.age > 0 || f.hidIn.number > 0) && !f.hidden() ||
		f.slot != "" && *f != (fate{slot: f.slot}) {
		return errors.New("a fate contradicts itself")
	}
	until := int32(never)
	for i, l := range f.lapses.slice() {
		if l.from >= l.to || l.to > until || l.to == never && i > 0 {
			return errors.New("lapses are out of order")
		}
		until = l.from
	}
	if len(f.hides.slice()) > 2*(maxHiders+1) {
		return errors.New("a character has too many Hides")
	}
	if !slices.IsSortedFunc(f.keeps.slice(), func(a, b keep) int { return int(b.window) - int(a.window) }) {
		return errors.New("the Keeps of a character are out of order")
	}
	if f.aliases.any(func(a alias) bool {
		return a.Number == 0 || a.Stamp.Tick == 0 || a.Stamp.Era == 0
	}) {
		return errors.New("an alias is malformed")
	}
	return nil
}

// fits reports what makes it impossible for a run to have a logged fate.
func (f *fate) fits(r *run, cut uint32) error {
	last, closed := f.closed()
	_, earlier := f.lapses.pop()
	before, _ := earlier.pop()
	switch {
	case f.slot != "" && r.length != 1:
		return errors.New("a slot is long")
	case r.deletionLogged() && (f.hidden() || !f.keeps.empty()):
		return errors.New("a deleted character is hidden or kept")
	case f.aliases.any(func(a alias) bool { return a.Number+r.length-1 > MaxText }):
		return errors.New("an alias is beyond the end of its Keep")
	case closed && (!f.blank || last < r.born || last < before.to || last >= int32(cut)):
		return errors.New("a character is closed at an impossible time")
	}
	return nil
}
