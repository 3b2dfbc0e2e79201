package text

import (
	"container/heap"
	"slices"
	"sort"

	"github.com/stetsync/stet/delta"
)

// Batch calls f, which is to apply several of the log's edits. Marks that cover the same text over and over then cost
// about as much as short ones: they are held back, painted in one pass, and reach the watcher as one patch.
//
// That is just another order of delivery. Until f returns, the document may read as if those marks had not arrived.
func (d *Doc) Batch(f func() error) error {
	if d.held.batching {
		return f()
	}
	d.held.batching = true
	err := f()
	d.paintHeld()
	d.held.batching = false
	return err
}

// held is the marks that a Batch has yet to paint. They are logged, and are not echoes.
type held struct {
	batching bool
	strokes  int // what those that it has painted took, beyond a short mark's share
	marks    []heldMark
}

type heldMark struct {
	write
	first, last uint32 // ids
	through     bool
}

// shortMark is how many formats a mark may paint for nothing. Tests lower it.
var shortMark = 32

// hold keeps a mark for later, once painting them one by one has cost about a pass over the document. From then on it
// keeps them all, since of two with one stamp the earlier must win.
func (d *Doc) hold(m heldMark) bool {
	h := &d.held
	if !h.batching || len(h.marks) == 0 && h.strokes < shortMark*len(d.leaves) {
		return false
	}
	h.marks = append(h.marks, m)
	return true
}

// paintHeld gives each character and gap the format that it would have had from the held marks one by one.
func (d *Doc) paintHeld() {
	marks := d.held.marks
	d.held.marks, d.held.strokes = nil, 0
	if len(marks) == 0 {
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
	var patch delta.Builder
	reader := d.patchPainter()
	for r := range d.all() {
		w.end(before[r.id])
		w.begin(starts[r.id])
		old := r.on
		r.on = w.over(old)
		if d.watch != nil && r.visible() {
			patch.Retain(int(r.n), reader.change(old, r.on))
		}
		w.end(after[r.id+r.n-1])
		r.gap = w.over(r.gap)
	}
	d.showing = nil
	d.sweep()
	d.tell(patch.Delta())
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
	changed = append(changed, come...)
	for _, c := range changed {
		logged, unsent := w.written(f, c.attr)
		if strongest := w.strongest(w.key(c.attr)); strongest != nil && (logged == nil || logged.stamp.less(strongest.stamp)) {
			logged = strongest
			if unsent != nil && !logged.stamp.less(unsent.stamp) {
				unsent = nil
			}
		}
		hadLogged, hadUnsent := w.written(w.result, c.attr)
		w.replace(hadLogged, logged)
		w.replace(hadUnsent, unsent)
	}
	w.under, w.changed = f, changed[:0]
	return w.result
}

// strongest returns the highest of the open marks on a key, or nil.
func (w *wash) strongest(key Key) *write {
	r := w.rivals[key]
	for r != nil && r.Len() > 0 {
		if top := r.IntSlice[0]; !w.ended[top] {
			return &w.marks[top].write
		}
		heap.Pop(r)
	}
	return nil
}

// replace swaps one write of the result for another of the same key. Either may be nil.
func (w *wash) replace(old, next *write) {
	switch {
	case next == nil && old != nil:
		w.result = w.drop(w.result, *old, nil)
	case next != nil && (old == nil || *old != *next):
		w.result = w.put(w.result, *next, nil)
	}
}
