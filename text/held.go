package text

import (
	"container/heap"
	"slices"
	"sort"
)

// Batch calls f, which is to apply a long stretch of the log. Marks that cover the same text over and over then cost
// about as much as short ones, for they are held back and painted in one pass. So until f returns, formats must not be
// read or saved, nor unsent edits made: f may call only Apply, Compact, Replace and Digest.
func (d *Doc) Batch(f func() error) error {
	if d.held != nil || d.watch != nil || d.cutting != nil || d.outbox.waiting > 0 {
		return f()
	}
	d.held = new(held)
	err := f()
	d.paintHeld()
	d.held = nil
	return err
}

// held is the marks that a Batch has yet to paint.
type held struct {
	strokes int // what those that it has painted took, beyond a short mark's share
	marks   []heldMark
}

type heldMark struct {
	write
	first, last uint32 // ids
	through     bool
}

// shortMark is how many formats a mark may paint for nothing. Tests lower it.
var shortMark = 32

// hold keeps a mark for later, once painting them one by one has cost a few passes over the document. From then on it
// keeps them all, since of two with one stamp the earlier must win.
func (d *Doc) hold(m heldMark) bool {
	h := d.held
	if h == nil || len(h.marks) == 0 && h.strokes < 4*shortMark*len(d.leaves) {
		return false
	}
	h.marks = append(h.marks, m)
	return true
}

// paintHeld gives each character and gap the format that it would have had from the held marks one by one.
func (d *Doc) paintHeld() {
	if d.held == nil {
		return
	}
	marks := d.held.marks
	if *d.held = (held{}); len(marks) == 0 {
		return
	}
	slices.SortStableFunc(marks, func(a, b heldMark) int { return b.stamp.Compare(a.stamp) })
	starts, before, after := map[uint32][]int{}, map[uint32][]int{}, map[uint32][]int{} // by id
	for i, m := range marks {
		d.splitAtEnds(m.first, d.find(m.last), m.through)
		starts[m.first] = append(starts[m.first], i)
		if m.through {
			after[m.last] = append(after[m.last], i)
		} else {
			before[m.last] = append(before[m.last], i)
		}
	}
	w := wash{palette: &d.palette, marks: marks, ended: make([]bool, len(marks)), rivals: map[Key]*rivals{}}
	for _, leaf := range d.leaves {
		leaf.own()
	}
	for r := range d.all() {
		w.end(before[r.id])
		w.begin(starts[r.id])
		r.on = w.over(r.on)
		w.end(after[r.id+r.n-1])
		r.gap = w.over(r.gap)
	}
	d.showing = nil
	d.sweep()
}

// A wash lays many marks over formats in reading order. It makes each from the one before, by what has changed.
type wash struct {
	*palette
	marks  []heldMark // the strongest first
	ended  []bool
	open   int
	rivals map[Key]*rivals

	under, result format  // the last that it was given, and made
	changed       []write // since then; only their keys matter
}

// rivals is a heap of the marks that have begun on one key. Those that have ended are removed when they reach the top.
type rivals struct{ sort.IntSlice }

func (r *rivals) Push(i any) { r.IntSlice = append(r.IntSlice, i.(int)) }
func (r *rivals) Pop() any   { r.IntSlice = r.IntSlice[:r.Len()-1]; return nil }

func (w *wash) begin(marks []int) {
	for _, i := range marks {
		key := w.key(w.marks[i].attr)
		if w.rivals[key] == nil {
			w.rivals[key] = new(rivals)
		}
		heap.Push(w.rivals[key], i)
		w.changed = append(w.changed, w.marks[i].write)
	}
	w.open += len(marks)
}

func (w *wash) end(marks []int) {
	for _, i := range marks {
		w.ended[i], w.changed = true, append(w.changed, w.marks[i].write)
	}
	w.open -= len(marks)
}

// over returns a format with the open marks laid over it.
func (w *wash) over(f format) format {
	if w.open == 0 {
		w.under, w.result, w.changed = f, f, w.changed[:0]
		return f
	}
	changed, come := w.differences(w.changed, nil, w.under, f)
	for _, c := range append(changed, come...) {
		best := w.winner(f, c.attr)
		if r := w.rivals[w.key(c.attr)]; r != nil {
			for r.Len() > 0 && w.ended[r.IntSlice[0]] {
				heap.Pop(r)
			}
			if r.Len() > 0 && (best == nil || best.stamp.less(w.marks[r.IntSlice[0]].stamp)) {
				best = &w.marks[r.IntSlice[0]].write
			}
		}
		switch old := w.winner(w.result, c.attr); {
		case best == nil && old != nil:
			w.result = w.drop(w.result, *old, nil)
		case best != nil && (old == nil || *old != *best):
			w.result = w.put(w.result, *best, nil)
		}
	}
	w.under, w.changed = f, changed[:0]
	return w.result
}
