package text

import (
	"encoding/binary"
	"slices"
)

// An encoder writes the events of a snapshot.
type encoder struct {
	*table
	snapshotContext
	counts
	from *state
	why  purpose

	format      format       // the marks in force
	last        *run         // the last that has been written, or nil
	length      uint32       // of the piece that is not finished
	died        int32        // of that piece, for which a closing counts as a death
	pieceFate   *fate        // of that piece's first record; nil for none
	pieceFateID fateID       // of its run
	shapeOf     []uint32     // by fate: the number that stands for its shape, if that is known
	numbers     []attrNumber // by attr
	listSizes   []uint32     // by list: its attrs so far

	types        dictionary[string] // of all the attrs, used or not
	kindOf       []int              // by those: its index among the kinds that have appeared, plus 1
	classNumbers [][]int            // by class.number: those of the few classes that differ only in their cuts

	bareHides map[list[hide]]list[hide] // see withoutSizes

	// Scratch space:
	gone, come []write
	unsets     []uint32
	sets       []setting
}

// A setting is a mark that starts, perhaps in place of another with its key.
type setting struct {
	*write
	replaces *write
}

// An attrNumber says where an attr is in the lists; see attrList.
type attrNumber struct {
	list  uint32 // until it has appeared, its type's index in encoder.types
	place uint32 // from 1; 0 until it has appeared
}

// encodeBody writes all but the counts, which it returns.
func (s *state) encodeBody(t *table, why purpose) counts {
	e := encoder{table: t, from: s, why: why, numbers: make([]attrNumber, len(s.attrs)), shapeOf: make([]uint32, len(s.fates)+1)}
	for id := range s.attrs {
		i := e.types.index(s.attrs[id].Type)
		if i == len(e.types.values) {
			e.types.add(s.attrs[id].Type)
		}
		e.numbers[id].list = uint32(i)
	}
	e.kindOf = make([]int, len(e.types.values))
	e.lastDied = -1
	e.header()
	text := t.at(colText)
	*text = slices.Grow(*text, int(s.root.visible))
	for r := range s.all() {
		*text = append(*text, s.content(r)...)
		e.text += int(r.bytes)
		e.counts.records += int(r.length)
		e.fated = e.fated || r.fate != 0
	}
	for r := range s.all() {
		switch {
		case r.format == r.gapFormat:
			e.records(r, 0, r.length, r.format)
		case r.deletionLogged(): // a deleted character never shows, so it is stored with the marks of the gap after it
			e.records(r, 0, r.length-1, r.format)
			e.records(r, r.length-1, 1, r.gapFormat)
		default:
			e.records(r, 0, r.length, r.format)
			if e.moveTo(r.gapFormat) {
				e.event(eventGap)
			}
		}
	}
	e.event(eventEnd)
	return e.counts
}

func (e *encoder) header() {
	s, header := e.from, e.at(colHeader)
	e.count(colHeader, len(s.pins), pinMemory)
	previous := uint32(0)
	for _, pin := range s.pins {
		header.uint(uint64(pin - previous))
		previous = pin
	}
	ticks := s.clock.ticks()
	e.count(colHeader, len(ticks), tickMemory)
	for _, last := range ticks {
		e.replicaIDs.write(header, header, last.replica)
		header.uint(uint64(last.tick))
	}
	if len(ticks) > 0 {
		header.uint(uint64(s.clock.highest.Era))
		e.replicaIDs.write(header, header, s.clock.highest.Replica)
	}
	if e.digestAt = len(*header); s.cut > 0 && e.why == toStore {
		*header = append(*header, s.digest[:]...)
	}
}

// event finishes the current piece, if there is one, and writes an event.
func (e *encoder) event(event int) {
	e.finishPiece()
	e.at(colEvents).uint(uint64(event))
}

func (e *encoder) finishPiece() {
	if e.length == 0 {
		return
	}
	if e.fated {
		e.fate()
	}
	if e.last.visible() {
		e.at(colLiveLength).uint(uint64(e.length))
	} else {
		e.at(colDeadLength).uint(uint64(e.length))
	}
	if e.pieceFate != nil {
		e.hideSizes(e.pieceFate, e.length)
	}
	e.advance(e.length)
	e.sameRun = true
	e.length = 0
	e.pieces++
}

// records writes n records of a run, from the given offset on, with a format.
func (e *encoder) records(r *run, offset, n uint32, f format) {
	if n == 0 {
		return
	}
	e.moveTo(f)
	died := e.from.lastNamed(r)
	if offset == 0 && (e.last == nil || !e.last.continuedBy(r) || died != e.died) {
		e.run(r, died)
	} else if e.length == 0 {
		e.event(eventMore)
	} else if offset == 0 && !e.from.sameFateAcross(e.last, r) {
		e.event(eventMore)
		e.fates++
	}
	if e.fated && e.length == 0 {
		e.pieceFateID = r.fate
		if e.pieceFate = e.from.fate(r.fate); r.fate == 0 || *e.pieceFate == noFate {
			e.pieceFate = nil
		} else if offset > 0 {
			e.pieceFate = new(e.pieceFate.shifted(offset))
		}
	}
	e.last = r
	e.length += n
}

// run starts a run.
func (e *encoder) run(r *run, died int32) {
	e.finishPiece()
	e.died = died
	origin := e.origin(r)
	death := e.death(r)
	pins := e.from.pins
	e.event(eventRun + origin*deaths + death)
	switch {
	case origin < originNear:
		e.at(colBorn).int(int64(pins.countUpTo(r.born) - pins.countUpTo(e.previousBirth())))
		e.at(colLag).int(int64(r.born) - int64(r.stamp.Cut) + int64(originFar-origin))
		if origin == originFar {
			e.stamp(colRunReplica, r.stamp)
		}
	case origin == originNear:
		e.at(colNearEra).int(int64(r.stamp.Era) - int64(e.current().next.Era))
		e.at(colNearTick).int(int64(r.stamp.Tick) - int64(e.current().next.Tick))
	case r.stamp.Tick != 0:
		e.at(colNearEra).int(int64(r.stamp.Era) - int64(e.open[len(e.open)-1-(origin-originResumed)].next.Era))
	}
	if death == deathGiven {
		e.at(colDied).int(int64(pins.countUpTo(died) - pins.countUpTo(max(r.born, e.lastDied))))
		e.lastDied = died
	}
	e.begin(r.stamp, r.born, origin)
	e.runs++
}

func (e *encoder) origin(r *run) int {
	sameWriter := func(o *openRun) bool {
		return o.born == r.born && o.next.Cut == r.stamp.Cut && o.next.Replica == r.stamp.Replica
	}
	for i := len(e.open) - 1; i >= 0; i-- {
		if o := &e.open[i]; o.next.Tick == r.stamp.Tick && sameWriter(o) {
			return originResumed + len(e.open) - 1 - i
		}
	}
	switch {
	case r.stamp.Tick == 0:
		return originRankOnly
	case len(e.open) > 0 && e.current().next.Tick != 0 && sameWriter(e.current()):
		return originNear
	}
	return originFar
}

func (e *encoder) death(r *run) int {
	switch e.died {
	case never:
		return deathNone
	case r.born:
		return deathAtBirth
	case e.lastDied:
		return deathAsLast
	}
	return deathGiven
}

// stamp writes a stamp's replica, era and tick to three columns.
func (e *encoder) stamp(first int, s Stamp) {
	e.replicaIDs.write(e.at(first), e.at(colHeader), s.Replica)
	expected := e.expected(writer{s.Cut, s.Replica})
	if e.fated {
		t := e.recentOf(writer{s.Cut, s.Replica}, expected)
		i := t.nearest(s)
		e.at(recentColumn(first)).uint(uint64(i))
		expected = t[i]
		t.follow(s)
	}
	e.at(first + 1).int(int64(s.Era) - int64(expected.Era))
	e.at(first + 2).int(int64(s.Tick) - int64(expected.Tick))
}

// moveTo writes the events that bring another format into force, and reports whether it took any.
func (e *encoder) moveTo(f format) bool {
	if f == e.format {
		return false
	}
	e.gone, e.come = e.from.differences(e.gone[:0], e.come[:0], e.format, f)
	e.format = f
	e.unsets = e.unsets[:0]
	e.sets = e.sets[:0]

	// Both are in order of key. A write that is in both has not changed, and one that is replaced needs no event.
	for gone, come := e.gone, e.come; len(gone) > 0 || len(come) > 0; {
		order := len(come) - len(gone)
		if len(gone) > 0 && len(come) > 0 {
			order = e.from.compareKeys(gone[0].attr, come[0].attr)
		}
		switch {
		case order < 0:
			e.unsets = append(e.unsets, gone[0].attr)
			gone = gone[1:]
		case order > 0:
			e.sets = append(e.sets, setting{write: &come[0]})
			come = come[1:]
		default:
			if !gone[0].same(&come[0]) {
				e.sets = append(e.sets, setting{&come[0], &gone[0]})
			}
			gone = gone[1:]
			come = come[1:]
		}
	}
	changed := len(e.unsets)+len(e.sets) > 0
	e.unset(e.unsets)
	for _, s := range e.sets {
		e.set(s)
	}
	return changed
}

// unset ends some marks, the most recent first.
func (e *encoder) unset(attrs []uint32) {
	for i := len(e.latest) - 1; i >= 0 && len(attrs) > 0; i-- {
		if j := slices.Index(attrs, e.latest[i]); j >= 0 {
			e.event(eventUnsetRecent + len(e.latest) - 1 - i)
			e.memory += changeMemory(e.inForce)
			e.ended(attrs[j])
			attrs = without(attrs, j)
		}
	}
	for _, attr := range attrs {
		number := e.numbers[attr]
		e.event(eventUnset)
		e.at(colEvents).uint(uint64(number.list))
		e.at(group(number.list) + colAttr).uint(uint64(e.listSizes[number.list] - number.place))
		e.memory += changeMemory(e.inForce)
		e.ended(attr)
	}
}

// set starts a mark.
func (e *encoder) set(s setting) {
	number := &e.numbers[s.attr]
	fresh := number.place == 0
	if fresh {
		kind := &e.kindOf[number.list]
		if *kind == 0 {
			*kind = len(e.listSizes)/2 + 1
		}
		number.list = attrList(*kind-1, s.removal)
	}
	class := markClass{list: number.list, fresh: fresh, stamped: s.stamp.Tick != 0}
	if len(e.from.pins) <= fewPins {
		class.cut = s.stamp.Cut + 1
	}
	classNumber := e.classNumber(class)
	e.event(eventSet + classNumber)
	if classNumber == 0 {
		e.defineClass(class, e.from.attrs[s.attr].Type)
	}

	g := group(class.list)
	if fresh {
		e.listSizes[class.list]++
		number.place = e.listSizes[class.list]
		e.defineAttr(g, s.attr)
	} else {
		e.at(g + colAttr).uint(uint64(e.listSizes[class.list] - number.place))
	}
	if class.cut == 0 {
		e.at(g + colCut).uint(uint64(s.stamp.Cut))
	}
	if class.stamped {
		e.stamp(colMarkReplica, s.stamp)
	}

	if s.replaces != nil {
		e.ended(s.replaces.attr)
	}
	e.memory += changeMemory(e.inForce)
	e.started(s.attr)
	e.marks++
	e.overlap += overlapWeight(e.inForce)
	e.depth = max(e.depth, e.inForce)
}

// classNumber returns a class's number, from 1, or 0 if it has not appeared.
func (e *encoder) classNumber(s markClass) int {
	if n := s.number(); n < uint64(len(e.classNumbers)) {
		for _, number := range e.classNumbers[n] {
			if e.classes[number-1].cut == s.cut {
				return number
			}
		}
	}
	return 0
}

func (e *encoder) defineClass(s markClass, kind string) {
	e.classes = append(e.classes, s)
	for uint64(len(e.classNumbers)) <= s.number() {
		e.classNumbers = append(e.classNumbers, nil)
	}
	e.classNumbers[s.number()] = append(e.classNumbers[s.number()], len(e.classes))
	header := e.at(colHeader)
	header.uint(s.number())
	header.uint(uint64(s.cut))
	if int(s.list) >= len(e.listSizes) {
		header.string(kind)
		e.listSizes = append(e.listSizes, 0, 0)
	}
}

func (e *encoder) defineAttr(group int, id uint32) {
	if e.attrs++; e.checksummed != nil {
		e.checksummed = append(e.checksummed, groupedAttr{uint32(group), id})
	}
	if e.from.attrs[id].Type == moveType {
		e.defineMove(group, id)
		return
	}
	if e.why != toStore {
		values := e.at(group + colValue)
		*values = binary.LittleEndian.AppendUint64(*values, e.from.checksums()[id])
		return
	}
	e.spellAttr(group, id)
}

type groupedAttr struct{ group, id uint32 }

// storeDigested turns the columns of a state's digest into those of its snapshot.
func (s *state) storeDigested(t *table, c counts) counts {
	e := encoder{table: t, counts: c, from: s}
	t.columns[colHeader] = slices.Insert(t.columns[colHeader], t.digestAt, s.digest[:]...)
	for g := colGroups; g < plainColumns; g += groupColumns {
		t.columns[g+colValue] = t.columns[g+colValue][:0]
	}
	for _, a := range t.checksummed {
		if s.attrs[a.id].Type == moveType {
			e.pieceNumber(int(a.group), a.id)
		} else {
			e.spellAttr(int(a.group), a.id)
		}
	}
	return e.counts
}

func (e *encoder) spellAttr(group int, id uint32) {
	a := &e.from.attrs[id]
	e.at(group + colName).string(a.Name)
	if a.Name != "" {
		e.at(group + colSince).uint(uint64(e.from.since[id]))
	}
	if a.Value != "" {
		e.at(group + colValue).string(a.Value)
	}
	e.labels += len(a.Type) + len(a.Name) + len(a.Value)
}
