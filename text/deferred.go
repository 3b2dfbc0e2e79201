package text

import (
	"container/heap"
	"slices"
	"sort"
)

// Batch calls f, which is to apply several of the log's edits. Marks that cover the same text over and over then cost
// about as much as short ones: they are deferred, applied together in one pass, and reach the watcher as one patch.
//
// That is just another order of delivery. Until f returns, the document may read as if those marks had not arrived.
// The same goes for moves.
func (d *Doc) Batch(f func() error) error {
	if d.deferred.batching {
		return f()
	}
	d.deferred.batching = true
	err := f()
	d.applyDeferred()
	d.deferred.batching = false
	return err
}

// deferredMarks is the state of a Batch.
type deferredMarks struct {
	batching bool        // a Batch is running
	effort   int         // what the marks that it did not defer have cost, beyond shortMark for each
	marks    []rangeMark // yet to be applied; all are logged, and none is an echo
	moves    bool        // some of them are those of a Move
}

// shortMark is how many formats a mark may change without adding to a Batch's effort. Tests lower it.
var shortMark = 32

// deferMark keeps a mark for later, and reports whether it did. It starts to once applying marks one by one has cost
// about a pass over the document. From then on it keeps them all, since of two with one stamp the earlier must win.
func (d *Doc) deferMark(m rangeMark) bool {
	h := &d.deferred
	if !h.batching || len(h.marks) == 0 && h.effort < shortMark*len(d.leaves) {
		return false
	}
	h.marks = append(h.marks, m)
	return true
}

// applyDeferred gives each character and gap the format that it would have had from the deferred marks one by one.
func (d *Doc) applyDeferred() {
	marks, moves := d.deferred.marks, d.deferred.moves
	d.deferred.marks, d.deferred.moves = nil, false
	d.deferred.effort = 0
	if len(marks) == 0 {
		return
	}
	slices.SortStableFunc(marks, func(a, b rangeMark) int { return b.stamp.Compare(a.stamp) })
	starts := map[uint32][]int{}
	before := map[uint32][]int{}
	after := map[uint32][]int{} // by id
	for i, m := range marks {
		d.splitAtEnds(m.first, d.find(m.last), m.through)
		starts[m.first] = append(starts[m.first], i)
		if m.through {
			after[m.last] = append(after[m.last], i)
		} else {
			before[m.last] = append(before[m.last], i)
		}
	}
	w := markOverlay{formatTable: &d.formatTable, marks: marks, ended: make([]bool, len(marks)), begun: map[Key]*markHeap{}}
	for _, leaf := range d.leaves {
		leaf.unshare()
	}
	patch := d.restylingFrom(d.find(sentinel.id))
	reader := d.patchReader()
	for r := range d.all() {
		w.end(before[r.id])
		w.begin(starts[r.id])
		old := r.format
		r.format = w.over(old)
		if d.watch != nil && r.visible() {
			patch.add(r, reader.change(old, r.format))
		}
		w.end(after[r.id+r.length-1])
		r.gapFormat = w.over(r.gapFormat)
	}
	d.visibleCounts = nil
	d.collectGarbage()
	d.notify(patch.delta())
	if moves {
		d.rearrange()
		d.deferred.effort = 0
	}
}

// A markOverlay applies many marks in one sweep through the text. It is told where each begins and ends, and is given the
// formats in reading order. It makes each result from the one before, by revisiting only the keys that have changed.
type markOverlay struct {
	*formatTable
	marks []rangeMark       // the highest stamp first
	ended []bool            // by index in marks
	open  int               // how many have begun and not ended
	begun map[Key]*markHeap // the marks that have begun, by key

	lastInput, result format  // the last format that it was given, and what it made of that
	changed           []write // those of the marks that have begun or ended since; only their keys matter
}

// A markHeap holds indexes into markOverlay.marks, so the highest mark is on top. Marks that have ended are removed when
// they reach the top.
type markHeap struct{ sort.IntSlice }

func (r *markHeap) Push(i any) { r.IntSlice = append(r.IntSlice, i.(int)) }

// Pop returns nothing, since callers read the top first.
func (r *markHeap) Pop() any {
	r.IntSlice = r.IntSlice[:r.Len()-1]
	return nil
}

func (w *markOverlay) begin(marks []int) {
	for _, i := range marks {
		key := w.key(w.marks[i].attr)
		if w.begun[key] == nil {
			w.begun[key] = new(markHeap)
		}
		heap.Push(w.begun[key], i)
		w.changed = append(w.changed, w.marks[i].write)
	}
	w.open += len(marks)
}

func (w *markOverlay) end(marks []int) {
	for _, i := range marks {
		w.ended[i] = true
		w.changed = append(w.changed, w.marks[i].write)
	}
	w.open -= len(marks)
}

// over returns a format with the open marks laid over it.
func (w *markOverlay) over(f format) format {
	if w.open == 0 {
		w.lastInput = f
		w.result = f
		w.changed = w.changed[:0]
		return f
	}
	changed, come := w.differences(w.changed, nil, w.lastInput, f)
	changed = append(changed, come...)
	for _, c := range changed {
		logged, unsent := w.writesFor(f, c.attr)
		if strongest := w.strongest(w.key(c.attr)); strongest != nil && (logged == nil || logged.stamp.less(strongest.stamp)) {
			logged = strongest
			if unsent != nil && !logged.stamp.less(unsent.stamp) {
				unsent = nil
			}
		}
		hadLogged, hadUnsent := w.writesFor(w.result, c.attr)
		w.replace(hadLogged, logged)
		w.replace(hadUnsent, unsent)
	}
	w.lastInput = f
	w.changed = changed[:0]
	return w.result
}

// strongest returns the highest of the open marks on a key, or nil.
func (w *markOverlay) strongest(key Key) *write {
	r := w.begun[key]
	for r != nil && r.Len() > 0 {
		if top := r.IntSlice[0]; !w.ended[top] {
			return &w.marks[top].write
		}
		heap.Pop(r)
	}
	return nil
}

// replace swaps one write of the result for another of the same key. Either may be nil.
func (w *markOverlay) replace(old, next *write) {
	switch {
	case next == nil && old != nil:
		w.result = w.drop(w.result, *old, nil)
	case next != nil && (old == nil || *old != *next):
		w.result = w.put(w.result, *next, nil)
	}
}
