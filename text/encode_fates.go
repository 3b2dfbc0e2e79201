package text

import (
	"errors"
	"math"
	"slices"
)

// A snapshot gives each piece's fate in two parts. Its shape is all but the sizes of its Hides and the name of its slot,
// so that there are few, and each is spelled out only once. docs/formats.md has the details.

// A fateContext is what both the encoder and the loader know of the fates so far.
type fateContext struct {
	shapeNumbers dictionary[fateShape] // only the encoder uses it
	slotNames    dictionary[slotName]
	lastSize     uint32 // of a Hide
}

type fateShape struct {
	fate
	isSlot bool
}

// How a Hide's size is given.
const (
	sizeAsLast   = iota
	sizeAsPiece  // it is the piece's length
	sizeExplicit // plus how much more than that it is, less 1, times 2; or how much less, times 2, less 1
)

// The flags of a shape. Its age is stored above them.
const (
	shapeSlot = 1 << iota
	shapeBlank
	shapeAge
)

// fate writes the shape of a piece's fate, and the name of its slot if it is one.
func (e *encoder) fate(f *fate) {
	if *f == noFate {
		e.at(colFate).uint(0)
		return
	}
	shape := fateShape{*f, f.slot != ""}
	shape.slot, shape.hides = "", e.withoutSizes(f.hides)
	number := e.shapeNumbers.index(shape)
	if number < len(e.shapeNumbers.values) {
		e.at(colFate).uint(uint64(number + 2))
	} else {
		e.shapeNumbers.add(shape)
		e.at(colFate).uint(1)
		e.defineShape(&shape)
	}
	if shape.isSlot {
		e.slotName(f.slot)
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
		if l.to == never {
			c.uint(0)
		} else {
			c.uint(uint64(pins.countUpTo(l.to) - pins.countUpTo(l.from)))
		}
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
	e.fates += len(items)
	for _, item := range items {
		write(item)
	}
}

// hideSizes writes what a piece's shape lacks of its Hides.
func (e *encoder) hideSizes(f *fate, length uint32) {
	if *f == noFate {
		return
	}
	e.memory += fateMemory + aliasMemory(f, 1+length/maxRun)
	for h := range f.hides.all() {
		e.memory += hideMemory
		switch c := e.at(colHideSize); {
		case h.Size == length:
			c.uint(sizeAsPiece)
		case h.Size == e.lastSize:
			c.uint(sizeAsLast)
		case h.Size > length:
			c.uint(sizeExplicit + 2*uint64(h.Size-length-1))
		default:
			c.uint(sizeExplicit + 2*uint64(length-h.Size) - 1)
		}
		e.lastSize = h.Size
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
	size, s := name.parts()
	e.at(colSlotSize).uint(uint64(size))
	e.at(colSlotCut).uint(uint64(s.Cut))
	e.replicaIDs.write(e.at(colSlotReplica), e.at(colHeader), s.Replica)
	e.at(colSlotEra).uint(uint64(s.Era))
	e.at(colSlotTick).uint(uint64(s.Tick))
}

// defineMove is defineAttr for a piece or a release.
func (e *encoder) defineMove(group int, id uint32) {
	slot, piece := e.from.pieceOf(id)
	e.slotName(slot)
	if e.from.attrs[id].Value != "" {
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
	size := uint32(l.at(colSlotSize).uint(MaxTick))
	s := Stamp{Cut: uint32(l.at(colSlotCut).uint(uint64(l.cut)))}
	s.Replica, _ = l.replicaIDs.read(l.at(colSlotReplica), l.at(colHeader))
	s.Era = uint32(l.at(colSlotEra).uint(MaxEra))
	s.Tick = uint32(l.at(colSlotTick).uint(MaxTick))
	l.checkClock(s)
	*names = append(*names, newSlotName(size, s))
	return (*names)[len(*names)-1]
}

// A loadedShape is a shape, and the fate that it was last given to.
type loadedShape struct {
	fateShape
	bare    []hide // its Hides, with the sizes that they had then
	id      fateID
	checked bool // it has passed check
}

// plainShape is that of a record without a fate.
var plainShape loadedShape

// readShape reads what encoder.fate wrote.
func (l *loader) readShape() *loadedShape {
	number := int(l.at(colFate).uint(uint64(len(l.shapes) + 1)))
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
	s.hides = readList(l, func() hide { return hide{c.claim(), replica()} })
	s.keeps = readList(l, func() keep {
		k := keep{Claim: c.claim(), window: window(), tick: number()}
		if k.tick != 0 {
			k.writer = writer{number(), replica()}
		}
		return k
	})
	s.lapses = readList(l, func() lapse {
		from := window()
		place := l.pins.countUpTo(from)
		if n := int(c.uint(uint64(len(l.pins) - place))); n > 0 {
			return lapse{from, l.pins.nth(place + n)}
		}
		return lapse{from, never}
	})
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
	}
	return listOf(items)
}

// readFate reads what encoder.hideSizes wrote for a piece, and returns the piece's fate.
func (l *loader) readFate(shape *loadedShape, piece *run) fateID {
	l.charge(fateMemory + hideMemory*int64(len(shape.bare)) + aliasMemory(&shape.fate, 1))
	changed := shape.id == 0 || shape.isSlot
	for i := range shape.bare {
		size := int64(piece.length)
		switch n := int64(l.at(colHideSize).uint(math.MaxUint32 + sizeExplicit)); {
		case n == sizeAsLast:
			size = int64(l.lastSize)
		case n >= sizeExplicit && (n-sizeExplicit)%2 == 0:
			size += (n-sizeExplicit)/2 + 1
		case n >= sizeExplicit:
			size -= (n - sizeExplicit + 1) / 2
		}
		if size < 1 || size > MaxTick {
			l.fail("a Hide's size is out of range")
		}
		l.lastSize = uint32(size)
		changed = changed || shape.bare[i].Size != l.lastSize
		shape.bare[i].Size = l.lastSize
	}
	if changed {
		shape.hides = listOf(shape.bare)
		shape.id = l.runs.internFate(shape.fate)
	}
	err := shape.fits(piece, l.cut)
	if !shape.checked && err == nil {
		err, shape.checked = shape.check(), true
	}
	if err != nil {
		l.fail("%v", err)
	}
	return shape.id
}

// check reports what makes a logged fate impossible.
func (f *fate) check() error {
	_, closed := f.closed()
	if f.blank && !f.hidden() || closed && !f.blank || f.age > 0 && !f.hidden() || f.slot != "" && *f != (fate{slot: f.slot}) {
		return errors.New("a fate contradicts itself")
	}
	until := int32(never)
	for i, l := range f.lapses.slice() {
		if l.from >= l.to || l.to > until || l.to == never && i > 0 {
			return errors.New("lapses are out of order")
		}
		until = l.from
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
	switch {
	case f.slot != "" && (r.length != 1 || r.died != never):
		return errors.New("a slot is long or deleted")
	case r.deletionLogged() && (f.hidden() || !f.keeps.empty()):
		return errors.New("a deleted character is hidden or kept")
	case f.aliases.any(func(a alias) bool { return a.Number+r.length-1 > MaxText }):
		return errors.New("an alias is beyond the end of its Keep")
	case closed && (last < r.born || last >= int32(cut)):
		return errors.New("a character is closed at an impossible time")
	}
	return nil
}
