package text

import (
	"fmt"
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// Compact takes the next cut and returns its digest. Edits can afterwards be applied under the new cut and under keep,
// an ascending subset of Pins; all that no such edit could tell is discarded. The document reads the same as before.
//
// The result depends only on the log: unsent edits are taken off, and then laid over again. If keep leaves out the
// cut of one, Compact changes nothing and returns ErrReleased.
func (d *Doc) Compact(keep []uint32) (Digest, error) {
	p, err := d.nextPins(keep)
	if err != nil {
		return Digest{}, err
	}
	d.FinishCut()
	d.swap(d.compacted(p))
	return d.digest, nil
}

func (d *Doc) nextPins(keep []uint32) (pins, error) {
	for i, cut := range keep {
		if cut > d.cut || !d.pins.has(cut) || i > 0 && cut <= keep[i-1] {
			return nil, fmt.Errorf("cannot keep cut %d: it is out of order or not held", cut)
		}
	}
	for e := range d.outbox.all() {
		if !pins(keep).has(e.Stamp.Cut) {
			return nil, fmt.Errorf("%w: %v is still unsent", ErrReleased, e.Stamp)
		}
	}
	if d.cut >= maxCut {
		return nil, fmt.Errorf("cut %d is the last", d.cut)
	}
	return append(slices.Clone(keep), d.cut+1), nil
}

// swap takes over a logged state that reads as d's does, and lays the unsent edits over it.
func (d *Doc) swap(next *Doc) {
	d.layOver(next)
	d.become(next, (*Cursor).Pos)
}

func (d *Doc) layOver(next *Doc) {
	for e := range d.outbox.all() {
		_ = next.overlay(e) // cannot fail, for its pin has kept all that it names
	}
}

// StartCut is Compact without the wait. It takes the cut at once, in a step for each 16 to 32 runs, but discards
// nothing yet: a document that keeps too much reads and merges just the same. The discarding and the digest are left to
// the Cut's Work, and FinishCut takes the result.
//
// Meanwhile the document can be used in every way. Whatever needs the result, such as Digest, Snapshot or the next
// cut, waits for the work or does it.
func (d *Doc) StartCut(keep []uint32) (*Cut, error) {
	p, err := d.nextPins(keep)
	if err != nil {
		return nil, err
	}
	d.FinishCut()
	c := &Cut{pins: p, marked: d.ids != nil, leaves: make([]frozenLeaf, 0, len(d.leaves))}
	c.from = state{history: d.history, tree: tree{text: d.text}, palette: d.share(), sweptAttrs: d.sweptAttrs}
	c.freeze(d.root, d.outbox.waiting > 0)
	d.history, d.seen, d.cutting = history{cut: d.cut + 1, pins: p}, clock{}, c
	return c, nil
}

// FinishCut completes the cut that has been started, if there is one. It is quick once that is Ready.
func (d *Doc) FinishCut() {
	d.paintHeld()
	if c := d.cutting; c != nil {
		next := c.result()
		next.seen.merge(&d.seen)
		d.swap(next)
	}
}

// A Cut is the work that StartCut has left. Its methods may be called from any goroutine, while its document is in use.
type Cut struct {
	// The document at the cut. It shares its runs with the live one, which copies a leaf's before changing them.
	from     state // without nodes
	leaves   []frozenLeaf
	numbered uint32
	pins     pins
	marked   bool // the index of attrs was in use

	working sync.Mutex
	resume  func() (struct{}, bool) // the compaction that Step has begun
	next    *Doc
	ready   atomic.Bool

	mu    sync.Mutex
	since []Edit // logged after the cut, and not yet applied to next
}

type frozenLeaf struct {
	runs  []run
	first uint32 // the new cut's number for the first of its records that has one
}

// freeze notes the leaves below n, in order. It need not look at their runs unless some edits are unsent.
func (c *Cut) freeze(n *node, unsent bool) {
	for _, kid := range n.kids {
		c.freeze(kid, unsent)
	}
	if n.kids != nil {
		return
	}
	n.origin, n.shared = uint32(len(c.leaves)), true
	c.leaves = append(c.leaves, frozenLeaf{n.runs, c.numbered + 1})
	if !unsent {
		c.numbered += n.visible
		return
	}
	for i := range n.runs {
		if r := &n.runs[i]; r.numberedIn(c.cut()) {
			c.numbered += r.n
		}
	}
}

func (c *Cut) cut() uint32 { return c.pins[len(c.pins)-1] }

// numbering returns the part of the new cut's numbering that has the n numbers from first on.
func (c *Cut) numbering(first, n uint32) (x index) {
	from := sort.Search(len(c.leaves), func(i int) bool { return c.leaves[i].first > first }) - 1
	for _, leaf := range c.leaves[from:] {
		number := leaf.first
		for i := range leaf.runs {
			if number >= first+n {
				return x
			}
			if r := &leaf.runs[i]; r.numberedIn(c.cut()) {
				if number+r.n > first {
					x = append(x, segment{number, r.id, r.n})
				}
				number += r.n
			}
		}
	}
	return x
}

// number returns the new cut's number for a record that has one.
func (c *Cut) number(at spot) uint32 {
	leaf, id := c.leaves[at.leaf.origin], at.id()
	number := leaf.first
	for i := 0; ; i++ {
		if r := &leaf.runs[i]; id-r.id < r.n {
			return number + id - r.id
		} else if r.numberedIn(c.cut()) {
			number += r.n
		}
	}
}

// note keeps an edit that the log holds after the cut.
func (c *Cut) note(e Edit) {
	e.Spans = slices.Clone(e.Spans)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.since = append(c.since, e)
}

// Work compacts the document as it was at the cut, digests it, and applies the edits that have been logged since.
func (c *Cut) Work() {
	c.working.Lock()
	defer c.working.Unlock()
	if c.next == nil && c.resume == nil {
		c.compact(nil)
	}
	for c.next == nil {
		c.resume()
	}
	c.mu.Lock()
	edits := c.since
	c.since = nil
	c.mu.Unlock()
	_ = c.next.Batch(func() error {
		for _, e := range edits {
			_ = c.next.Apply(e) // an invalid one did nothing to the live document either
		}
		return nil
	})
	c.ready.Store(true)
}

// Step does a small part of Work, for a host that has no threads. Call it until it reports that all is done.
func (c *Cut) Step() bool {
	c.working.Lock()
	if c.next == nil && c.resume == nil {
		c.resume, _ = iter.Pull(func(yield func(struct{}) bool) { c.compact(func() { yield(struct{}{}) }) })
	}
	more := c.next == nil
	if more {
		_, more = c.resume()
	}
	if c.working.Unlock(); !more {
		c.Work()
	}
	return !more
}

func (c *Cut) compact(pause func()) {
	c.from.pause = pause
	next := c.thaw().compacted(c.pins)
	next.numbering(c.cut()) // or the next keystroke would wait for it
	if c.marked {
		next.indexAttrs()
	}
	c.next, next.pause = next, nil
}

// Ready reports whether Work has been done.
func (c *Cut) Ready() bool { return c.ready.Load() }

// result returns the document's logged state, compacted. No Work changes it until the document notes another edit.
func (c *Cut) result() *Doc {
	c.Work()
	return c.next
}

// thaw returns as much of the state at the cut as it takes to go through its runs.
func (c *Cut) thaw() *state {
	s, nodes := c.from, make([]node, len(c.leaves))
	s.root, s.leaves = &node{sum: sum{visible: c.numbered}}, make([]*node, len(nodes))
	for i := range nodes {
		nodes[i].runs, nodes[i].index = c.leaves[i].runs, uint32(i)
		if s.leaves[i] = &nodes[i]; i > 0 {
			nodes[i-1].next = &nodes[i]
		}
	}
	return &s
}
