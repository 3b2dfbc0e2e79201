package text

import (
	"cmp"
	"slices"
	"sort"
)

// An Arrival says which of the log's text has only just come: all that was logged since a cut, but for what was known.
type Arrival struct {
	Cut   uint32
	IsNew func(Stamp) bool // is asked about stamps of that cut or older; of one writer's, it is true of the latest

	Own []Span // by their stamps, logged characters that Crossings is to count as unsent
}

func (a Arrival) isOwn(r *run) bool {
	last := r.stampAt(r.length - 1)
	return r.born == never || slices.ContainsFunc(a.Own, func(s Span) bool {
		from := s.From.Stamp
		return from.Cut == last.Cut && from.Replica == last.Replica && from.Tick <= last.Tick && last.Tick < from.Tick+s.Len
	})
}

// splitKey is that of an unseen removal, which says that somebody who saw some words has put a marker before them. Like any removal, it is
// kept for just as long as some laptop may not have seen it.
var splitKey = Key{Type: AnchorType, Name: "split"}

// NoteSplit records so, if the n characters from position at have a marker, and words follow. It returns the unsent edits that do so.
func (d *Doc) NoteSplit(by Author, at, n int) ([]Edit, error) {
	p := d.writerFor(by)
	if words := d.beforeMarker(at, n); words < n && !p.endsBlock(at+n) {
		p.mark(at+n, 1, splitKey, "", true)
	}
	return p.edits, p.err
}

// HasPassedOver reports whether the words at a position were typed at an earlier one, and only rank has put the text between before them.
func (d *Doc) HasPassedOver(from, pos int) bool {
	words := d.seek(pos)
	for at := range d.visibleRange(from, pos-from) {
		if d.level(at) != d.level(words) || !words.run().stamp.less(at.run().stamp) {
			return false
		}
	}
	return d.winner(words.run().format, d.intern(attr{key: splitKey})) == nil
}

// NextArrival returns the Arrival of all that the text lacks now. It takes one pass over the runs.
func (d *Doc) NextArrival() Arrival {
	known := map[writer]uint32{}
	for r := range d.all() {
		if w := (writer{r.stamp.Cut, r.stamp.Replica}); r.born >= int32(d.cut) {
			known[w] = max(known[w], r.stampAt(r.length-1).Tick)
		}
	}
	return Arrival{Cut: d.cut, IsNew: func(s Stamp) bool { return s.Tick > known[writer{s.Cut, s.Replica}] }}
}

// A Crossing is a stretch in which text that has just arrived lies beside unsent text, so neither writer had seen the
// other's. The two take turns: each turn ends at the next of Ends, and the first starts at From.
type Crossing struct {
	From int
	Ends []int

	level, piece int32 // the stretch of the slot that holds it, or 0; and the piece, or -1 if it is in several
}

// Crossings returns the crossings that have any of some inserted characters or slots in them, in order of their starts.
//
// A crossing lies within what one slot holds, or what none does. A slot there counts as the text that it shows. So words
// that are typed in a paragraph do not cross the move of that paragraph, but words at its destination do.
func (d *Doc) Crossings(a Arrival, inserted []Span) (found []Crossing) {
	d.applyDeferred()
	c := crossingFinder{Doc: d, arrival: a, met: map[uint32]bool{}}
	for _, span := range inserted {
		x, first := d.lookup(span.From, span.Len, span.From.Stamp.Cut)
		for seg := range x.within(first, span.Len) {
			for at := range d.locations(seg) {
				if r := at.run(); !c.met[r.id] && (r.visible() || r.isSlot()) {
					found = c.around(at, found)
				}
			}
		}
	}
	slices.SortFunc(found, func(a, b Crossing) int { return cmp.Compare(a.From, b.From) })
	return found
}

// Origin is for a character that starts a turn. If a move has parted it from the one that it was typed after, and from that
// alone, Origin returns the position just after that one. The text must be as Crossings found it.
func (d *Doc) Origin(c Crossing, pos int) (origin int, parted bool) {
	o, at := d.arranged(), d.seek(pos)
	inCrossing := func(r *run) bool {
		return o.stretches[r.stretch].holder == c.level && o.stretches[r.stretch].piece == c.piece
	}
	if o == nil || at.offset > 0 || !inCrossing(at.run()) {
		return 0, false
	}
	typed := at.run().stamp
	for at = at.preceding(); at.run().id != sentinel.id && (typed.less(at.run().stamp) || !d.isNamed(at.run())); { // it has passed over these, or a cut may drop them
		at = at.preceding()
	}
	r := at.run()
	if r.id == sentinel.id || r.isSlot() || inCrossing(r) {
		return 0, false
	}
	if slot, held := d.slotOf(at); held {
		if move := d.fate(slot.run().fate).slot.stamp(); move.Replica == typed.Replica && typed.less(move) {
			return 0, false // their own writer has parted the two
		}
	}
	at.offset = r.length - 1
	return d.positionAfter(at), true
}

// FirstPassedOver is for the words at a position, which are to go back before an earlier marker. It returns the position of the first
// marker that only its rank has put before them. That may be older than their crossing, and is the same for all who mend them.
func (d *Doc) FirstPassedOver(marker, pos int) int {
	words, first := d.seek(pos), marker
	typed, level := words.run().stamp, d.level(words)
	if words.offset > 0 || d.winner(words.run().format, d.intern(attr{key: splitKey})) != nil {
		return marker
	}
	at := words.preceding()
	for ; at.run().id != sentinel.id && (typed.less(at.run().stamp) || !d.isNamed(at.run())); at = at.preceding() {
		if r := at.run(); r.visible() && d.level(at) == level {
			from := d.position(at)
			if n := d.beforeMarker(from, int(r.length)); n < int(r.length) {
				first = min(first, from+n)
			}
		}
	}
	if start := d.positionAfter(at.end()); d.level(at) != level || start < first && (start == 0 || d.beforeMarker(start-1, 1) == 0) {
		return marker // a move has parted them, or both sides may have written whole lines
	}
	return first
}

// Unparted returns how many of the n characters from a position come before any older text that is hidden, counting from
// the earlier position to. What follows such text may have been typed in it, and must be there if that comes back. A slot
// goes whole, so what is hidden in one does not count.
func (d *Doc) Unparted(a Arrival, c Crossing, at, n, to int) int {
	count := to - at
	for from := range d.onwards(d.seek(to)) {
		switch r := from.run(); {
		case r.visible():
			count += int(r.length - from.offset)
		case r.died == never && !r.isSlot() && r.born != never && !a.has(r, 0) && d.isNamed(r) && d.level(from)[0] == c.level:
			return max(0, count)
		}
		if count >= n {
			break
		}
	}
	return n
}

type crossingFinder struct {
	*Doc
	arrival Arrival
	met     map[uint32]bool // the runs that are in some stretch already
}

// A turn is some unsent or new text that one run or one slot shows.
type turn struct {
	from, to int
	piece    int32
	unsent   bool
}

// around adds the crossing that a record is in, if there is one.
func (c *crossingFinder) around(at location, found []Crossing) []Crossing {
	level := int32(0)
	if o := c.arranged(); o != nil {
		level = o.stretches[at.run().stretch].holder
	}
	start := c.position(at)
	var turns []turn
	for t, ok := c.turnAt(start, level); ok; t, ok = c.turnAt(t.to, level) {
		turns = append(turns, t)
	}
	if len(turns) == 0 {
		return found
	}
	slices.Reverse(turns)
	for t, ok := c.turnAt(turns[len(turns)-1].from-1, level); ok; t, ok = c.turnAt(t.from-1, level) {
		turns = append(turns, t)
	}
	slices.Reverse(turns)

	next := Crossing{From: turns[0].from, level: level, piece: turns[0].piece}
	for i, t := range turns {
		if t.piece != next.piece {
			next.piece = -1
		}
		if i == len(turns)-1 || t.unsent != turns[i+1].unsent {
			next.Ends = append(next.Ends, t.to)
		}
	}
	if len(next.Ends) > 1 {
		found = append(found, next)
	}
	return found
}

// turnAt returns the turn at a position, among what the slot with a given stretch holds. There is none if the text there
// is old, or is not that slot's, or has been met before.
func (c *crossingFinder) turnAt(pos int, level int32) (t turn, ok bool) {
	if pos < 0 || pos >= c.Len() {
		return t, false
	}
	at := c.seek(pos)
	r := at.run()
	t.from = pos - int(at.offset)
	t.to = t.from + int(r.length)
	if o := c.arranged(); o != nil && o.stretches[r.stretch].holder != level {
		slot := o.stretches[r.stretch].holder
		for slot != 0 && o.stretches[slot].holder != level {
			slot = o.stretches[slot].holder
		}
		if slot == 0 {
			return t, false
		}
		o.flush()
		s := o.stretches[slot]
		r, t.from, t.to = c.find(s.first).run(), int(o.shown.before(s.place).visible), int(o.shown.before(s.end).visible)
	}
	if o := c.arranged(); o != nil {
		t.piece = o.stretches[r.stretch].piece
	}
	if t.unsent = c.arrival.isOwn(r); !t.unsent {
		old := int(c.arrival.firstIn(r))
		if t.from += old; old == int(r.length) || pos < t.from {
			return t, false
		}
	}
	ok, c.met[r.id] = !c.met[r.id], true
	return t, ok
}

// has reports whether a logged record has just arrived.
func (a Arrival) has(r *run, offset uint32) bool {
	return r.born >= int32(a.Cut) && (r.stamp.Cut > a.Cut || r.stamp.Tick != 0 && a.IsNew(r.stampAt(offset)))
}

// firstIn returns the offset in a logged run from which its records have just arrived, which may be its length.
func (a Arrival) firstIn(r *run) uint32 {
	return uint32(sort.Search(int(r.length), func(i int) bool { return a.has(r, uint32(i)) }))
}
