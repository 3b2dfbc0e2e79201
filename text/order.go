package text

import (
	"iter"
	"math/bits"
)

// An order turns positions in the reading order into those in the stored order, which the tree finds, and back. It is only
// a cache, which arrange builds. A text without slots has none.
type order struct {
	stretches []stretch // in stored order; each run says which it is in
	read      []int32   // their indexes, in reading order
	slots     map[slotName]int32
	freed     []int32 // the slots at which a cycle was broken

	stored, shown sums // of the stretches' sizes, in each order

	// The stretch last used, where the next key is likely to be. It takes no search and no update of the sums.
	focus                   int32
	storedStart, shownStart extent
	unsummed                extent // what the sums lack of its size
}

// An extent counts visible characters, and those of them that take two UTF-16 units.
type extent struct{ visible, wide int32 }

func (e *extent) add(other extent) {
	e.visible += other.visible
	e.wide += other.wide
}

// in returns the extent in characters if wide is 0, and in UTF-16 units if it is 1.
func (e extent) in(wide int32) int { return int(e.visible + wide*e.wide) }

// sums is a Fenwick tree: item i, from 1, has the sum of the i&-i values that end with the i-th.
type sums []extent

func (s sums) add(i int32, e extent) {
	for i++; int(i) < len(s); i += i & -i {
		s[i].add(e)
	}
}

// before returns the sum of the first i values.
func (s sums) before(i int32) (sum extent) {
	for ; i > 0; i -= i & -i {
		sum.add(s[i])
	}
	return sum
}

// search returns the index of the value within which a count falls. See extent.in for its unit.
func (s sums) search(count int, wide int32) (i int) {
	for step := 1 << bits.Len(uint(len(s))); step > 0; step /= 2 {
		if i+step < len(s) && s[i+step].in(wide) <= count {
			i += step
			count -= s[i].in(wide)
		}
	}
	return i
}

// count fills in the sums.
func (o *order) count() {
	o.stored, o.shown = make(sums, len(o.read)+1), make(sums, len(o.read)+1)
	for i, st := range o.stretches {
		o.stored[i+1], o.shown[st.place+1] = st.size, st.size
	}
	for i := 1; i < len(o.stored); i++ {
		if up := i + i&-i; up < len(o.stored) {
			o.stored[up].add(o.stored[i])
			o.shown[up].add(o.shown[i])
		}
	}
}

func (o *order) isSlot(stretch uint32) bool { return o.stretches[stretch].end != 0 }

// flush brings the sums up to date.
func (o *order) flush() {
	if o.unsummed != (extent{}) {
		o.stored.add(o.focus, o.unsummed)
		o.shown.add(o.stretches[o.focus].place, o.unsummed)
		o.unsummed = extent{}
	}
}

// turnTo moves the focus to a stretch.
func (o *order) turnTo(stretch uint32) {
	if int32(stretch) != o.focus {
		o.flush()
		o.focus = int32(stretch)
		o.storedStart, o.shownStart = o.stored.before(o.focus), o.shown.before(o.stretches[stretch].place)
	}
}

// resize records that a stretch has more visible characters, or fewer.
func (o *order) resize(stretch uint32, by extent) {
	o.turnTo(stretch)
	o.stretches[stretch].size.add(by)
	o.unsummed.add(by)
}

// toStored turns a position within the text into one in stored order, and leaves the focus on its stretch. See extent.in
// for the unit.
func (o *order) toStored(pos int, wide int32) int {
	if within := pos - o.shownStart.in(wide); within < 0 || within >= o.stretches[o.focus].size.in(wide) {
		o.flush()
		o.turnTo(uint32(o.read[o.shown.search(pos, wide)]))
	}
	return pos - o.shownStart.in(wide) + o.storedStart.in(wide)
}

// toShown turns a position in stored order, within a stretch, into one in reading order.
func (o *order) toShown(stretch uint32, pos int) int {
	o.turnTo(stretch)
	return pos + int(o.shownStart.visible-o.storedStart.visible)
}

// seek returns the visible character at a position, or the sentinel if there is none.
func (s *state) seek(pos int) location {
	if pos < 0 || pos >= int(s.root.visible) {
		return location{leaf: s.leaves[0]}
	}
	if o := s.arranged(); o != nil {
		pos = o.toStored(pos, 0)
	}
	return s.seekStored(pos)
}

// before counts the visible characters that are read before a record, and the wide ones among them.
func (s *state) before(at location) (visible, wide int) {
	visible, wide = s.storedBefore(at)
	if o := s.arranged(); o != nil {
		visible = o.toShown(at.run().stretch, visible)
		wide += int(o.shownStart.wide - o.storedStart.wide)
	}
	return visible, wide
}

func (s *state) position(at location) int {
	pos, _ := s.before(at)
	return pos
}

// visibleRange yields the visible characters from position at to at+n, as the first of each series within one run and the
// length of that series.
func (s *state) visibleRange(at, n int) iter.Seq2[location, uint32] {
	return func(yield func(location, uint32) bool) {
		pos := at
		end := min(at+n, int(s.root.visible))
		for next := s.seek(pos); pos < end; {
			r := next.run()
			if r.visible() {
				k := min(r.length-next.offset, uint32(end-pos))
				pos += int(k)
				if !yield(next, k) || pos == end {
					return
				}
			}
			next = next.following()
			if next.leaf == nil || next.run().stretch != r.stretch {
				next = s.readAfter(r.stretch)
			}
			if next.leaf == nil || next.leaf.visible == 0 {
				next = s.seek(pos)
			}
		}
	}
}

// readAfter returns the start of the next stretch that shows anything. If that is not near, it gives up, and the leaf is nil.
func (s *state) readAfter(stretch uint32) location {
	const near = 8
	later := s.order.read[s.order.stretches[stretch].place+1:]
	for _, i := range later[:min(near, len(later))] {
		if s.order.stretches[i].size.visible > 0 {
			return s.startOf(uint32(i))
		}
	}
	return location{}
}

// startOf returns the first record of a stretch, or the one that follows it in stored order if it is empty.
func (s *state) startOf(stretch uint32) location {
	st := &s.order.stretches[stretch]
	at := s.leaves[st.leaf].find(st.first)
	if at.leaf == nil {
		at = s.find(st.first)
	}
	if at.run().stretch != stretch {
		return at.following() // that was the slot before it
	}
	return at
}

// shown yields the visible runs in reading order.
func (s *state) shown() iter.Seq[*run] {
	return func(yield func(*run) bool) {
		for at := range s.visibleRange(0, int(s.root.visible)) {
			if !yield(at.run()) {
				return
			}
		}
	}
}

// onwards yields a record, and then the start of each later run in reading order, visible or not.
func (s *state) onwards(from location) iter.Seq[location] {
	return func(yield func(location) bool) {
		o := s.arranged()
		for at, stretch := from, from.run().stretch; ; {
			for ; at.leaf != nil && at.run().stretch == stretch; at = at.following() {
				if !yield(at) {
					return
				}
			}
			if o == nil || int(o.stretches[stretch].place)+1 == len(o.read) {
				return
			}
			stretch = uint32(o.read[o.stretches[stretch].place+1])
			at = s.startOf(stretch)
		}
	}
}

// countShown adds the run at a location to the counts of visible characters if sign is 1, or takes it out if that is -1.
func (s *state) countShown(at location, sign int32) {
	r := at.run()
	by := extent{sign * int32(r.length), sign * int32(r.wide)}
	for n := at.leaf; n != nil; n = n.parent {
		n.visible += uint32(by.visible)
		n.wide += uint32(by.wide)
	}
	if s.order != nil {
		s.order.resize(r.stretch, by)
	}
	s.addVisible(r.format, int(by.visible))
}
