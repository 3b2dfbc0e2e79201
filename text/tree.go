package text

import (
	"iter"
	"slices"

	"github.com/stetsync/stet/internal/timeslice"
)

// A node starts with up to fanout children or runs, and is halved when it reaches twice that.
const fanout = 16

// A tree holds the runs in stored order, in a B+tree. It only grows; a cut builds a new one. The stored order is RGA's,
// and is the reading order too unless some text has been moved; see order.go.
//
// It finds a record by position (seekStored) or by id (find). The records that it was built from have the ids below base,
// in order, so counting finds them. Each later record takes the next id, and leafOf remembers where it is.
type tree struct {
	root     *node
	leaves   []*node  // in order of creation, so the first is the leftmost
	base     uint32   // how many records it was built from, the sentinel included
	leafOf   []uint32 // by id - base: an index into leaves
	text     []byte   // the runs' content; only ever appended to, so that copies can share it
	newest   uint32   // the highest cut in the stamps that it was built from
	lastLeaf *node    // the leaf last visited, where the next edit is likely to be
	pause    func()   // set only within Cut.Step

	fateTable        // the fates that the runs refer to
	slots     int    // how many of the runs are slots
	order     *order // nil until it is needed, and whenever moves have changed; see state.arranged
}

// nextID returns the id that the next character to be inserted will take.
func (t *tree) nextID() uint32 { return t.base + uint32(len(t.leafOf)) }

// maybePause is called at the i-th leaf of a long pass, and now and then lets Cut.Step return.
func (t *tree) maybePause(i uint32) {
	if t.pause != nil && i%256 == 255 {
		t.pause()
	}
}

// A node is an inner node, which has children, or a leaf, which has runs. Neither is ever empty.
type node struct {
	subtreeSum
	parent   *node // nil at the root
	children []*node

	// Only in a leaf:
	runs  []run
	next  *node  // the following leaf
	index uint32 // in tree.leaves

	// Only in a leaf, while a cut is unfinished:
	origin uint32 // the one of Cut.leaves that this leaf comes from
	shared bool   // it still has the same array of runs as that one
}

// unshare gives a leaf its own copy of its runs, if a cut is still reading them. Every change to a run starts with this.
func (n *node) unshare() {
	if n.shared {
		n.runs = append(make([]run, 0, len(n.runs)+2), n.runs...)
		n.shared = false
	}
}

// A subtreeSum describes all the records below a node.
type subtreeSum struct {
	visible, wide uint32 // characters shown, and those of them that take two UTF-16 units
	base          uint32 // records with ids below tree.base
	logged        uint32 // records that are not unsent
	lowest        Stamp  // the lowest stamp
}

// A location is one record in the tree. It stays valid until its leaf changes.
type location struct {
	leaf     *node
	runIndex int    // in leaf.runs
	offset   uint32 // within that run
}

// gapFormat returns the format of the gap after the record, which text that lands there takes.
func (s location) gapFormat() format {
	r := s.run()
	if s.offset+1 == r.length {
		return r.gapFormat
	}
	return r.format
}

func (s location) run() *run  { return &s.leaf.runs[s.runIndex] }
func (s location) id() uint32 { return s.run().id + s.offset }

// following returns the start of the next run. Its leaf is nil after the last.
func (s location) following() location {
	if s.runIndex+1 < len(s.leaf.runs) {
		return location{s.leaf, s.runIndex + 1, 0}
	}
	return location{leaf: s.leaf.next}
}

// preceding returns the start of the run before. Its leaf is nil before the first.
func (s location) preceding() location {
	n, i := s.leaf, s.runIndex
	for i == 0 {
		if n.parent == nil {
			return location{}
		}
		n, i = n.parent, slices.Index(n.parent.children, n)
	}
	for n.children != nil {
		n = n.children[i-1]
		i = len(n.children) + len(n.runs)
	}
	return location{n, i - 1, 0}
}

// A builder makes a tree from runs in order, and gives them new ids.
type builder struct {
	tree
	last   *run
	blocks [][]run // which the leaves will share
	expect int     // at most how many more runs will come
}

func newBuilder(expect int, text []byte) *builder {
	b := &builder{tree: tree{text: text}, expect: expect + 1}
	b.add(&sentinel)
	return b
}

func (b *builder) add(r *run) {
	timeslice.Check()
	n := len(b.blocks) - 1
	if n < 0 || len(b.blocks[n]) == cap(b.blocks[n]) {
		b.blocks = append(b.blocks, make([]run, 0, max(1, min(b.expect, 32*fanout))))
		n++
	}
	b.blocks[n] = append(b.blocks[n], *r)
	b.last = &b.blocks[n][len(b.blocks[n])-1]
	b.expect--
}

// empty reports whether nothing but the sentinel has been added.
func (b *builder) empty() bool { return b.last == &b.blocks[0][0] }

func (b *builder) build() tree {
	t := b.tree
	for _, block := range b.blocks {
		for i := range block {
			r := &block[i]
			r.id, r.stretch = t.base, 0
			if r.isSlot() {
				t.slots++
			}
			t.base += r.length
			t.newest = max(t.newest, r.stamp.Cut)
		}
		nodes := make([]node, (len(block)+fanout-1)/fanout)
		for i := range nodes {
			leaf := &nodes[i]
			leaf.runs = slices.Clip(block[i*fanout : min((i+1)*fanout, len(block))])
			leaf.index = uint32(len(t.leaves))
			leaf.subtreeSum = t.total(leaf)
			if leaf.index > 0 {
				t.leaves[leaf.index-1].next = leaf
			}
			t.leaves = append(t.leaves, leaf)
			t.maybePause(leaf.index)
		}
	}
	level := slices.Clone(t.leaves)
	for len(level) > 1 {
		var above []*node
		for children := range slices.Chunk(level, fanout) {
			above = append(above, t.newParent(children))
		}
		level = above
	}
	t.root = level[0]
	return t
}

func (t *tree) newParent(children []*node) *node {
	n := &node{children: children}
	for _, child := range children {
		child.parent = n
	}
	n.subtreeSum = t.total(n)
	return n
}

// total works out a node's sum afresh.
func (t *tree) total(n *node) (s subtreeSum) {
	for i, child := range n.children {
		s.visible += child.visible
		s.wide += child.wide
		s.base += child.base
		s.logged += child.logged
		if i == 0 || child.lowest.less(s.lowest) {
			s.lowest = child.lowest
		}
	}
	for i := range n.runs {
		r := &n.runs[i]
		if r.visible() {
			s.visible += r.length
			s.wide += uint32(r.wide)
		}
		if r.id < t.base {
			s.base += r.length
		}
		if r.born != never {
			s.logged += r.length
		}
		if i == 0 || r.stamp.less(s.lowest) {
			s.lowest = r.stamp
		}
	}
	return s
}

// all yields every run but the sentinel, in order.
func (t *tree) all() iter.Seq[*run] {
	return func(yield func(*run) bool) {
		for leaf, i := t.leaves[0], 1; leaf != nil; leaf, i = leaf.next, 0 {
			for t.maybePause(leaf.index); i < len(leaf.runs); i++ {
				timeslice.Check()
				if !yield(&leaf.runs[i]) {
					return
				}
			}
		}
	}
}

// countRuns returns how many runs all yields.
func (t *tree) countRuns() int {
	n := -1
	for _, leaf := range t.leaves {
		n += len(leaf.runs)
	}
	return n
}

func (t *tree) content(r *run) []byte { return t.text[r.text : r.text+uint32(r.bytes)] }

// prefix measures the first n characters of a run.
func (t *tree) prefix(r *run, n uint32) (size, wide int) {
	switch {
	case r.bytes == 0:
		return 0, 0
	case n == r.length:
		return int(r.bytes), int(r.wide)
	case uint32(r.bytes) == r.length:
		return int(n), 0
	}
	return measure(t.content(r), n)
}

// find returns the record with the given id, which must exist.
func (t *tree) find(id uint32) location {
	if id >= t.base {
		return t.leaves[t.leafOf[id-t.base]].find(id)
	}
	if t.lastLeaf != nil {
		if s := t.lastLeaf.find(id); s.leaf != nil {
			return s
		}
	}
	n := t.root
	for rest := id; n.children != nil; {
		i := 0
		for ; rest >= n.children[i].base; i++ {
			rest -= n.children[i].base
		}
		n = n.children[i]
	}
	t.lastLeaf = n
	return n.find(id)
}

func (n *node) find(id uint32) location {
	for i := range n.runs {
		if r := &n.runs[i]; id-r.id < r.length {
			return location{n, i, id - r.id}
		}
	}
	return location{}
}

// seekStored returns the visible character that has so many before it in stored order. There must be one.
func (t *tree) seekStored(pos int) location {
	n, rest := t.root, uint32(pos)
	for n.children != nil {
		i := 0
		for ; rest >= n.children[i].visible; i++ {
			rest -= n.children[i].visible
		}
		n = n.children[i]
	}
	for i := 0; ; i++ {
		if r := &n.runs[i]; r.visible() {
			if rest < r.length {
				return location{n, i, rest}
			}
			rest -= r.length
		}
	}
}

// storedBefore counts the visible characters that are stored before a record, and the wide ones among them.
func (t *tree) storedBefore(s location) (visible, wide int) {
	if r := s.run(); r.visible() {
		_, wide = t.prefix(r, s.offset)
		visible = int(s.offset)
	}
	for i := range s.runIndex {
		if r := &s.leaf.runs[i]; r.visible() {
			visible += int(r.length)
			wide += int(r.wide)
		}
	}
	for n := s.leaf; n.parent != nil; n = n.parent {
		for _, child := range n.parent.children {
			if child == n {
				break
			}
			visible += int(child.visible)
			wide += int(child.wide)
		}
	}
	return visible, wide
}

// earlier reports whether a is stored before b.
func earlier(a, b location) bool {
	if a.leaf == b.leaf {
		return a.runIndex < b.runIndex || a.runIndex == b.runIndex && a.offset < b.offset
	}
	x, y := a.leaf, b.leaf
	for x.parent != y.parent {
		x = x.parent
		y = y.parent
	}
	return slices.Index(x.parent.children, x) < slices.Index(x.parent.children, y)
}

// insertionPoint returns the record that an insert goes directly after, given the one that it names. This is RGA's rule:
// it passes over the records that follow and outrank it, dead or alive, and stops before the first that does not.
//
//	a 9 7 3    the digits are characters of those ranks. An insert of rank 5 after "a" lands between 7 and 3.
//
// A whole subtree is passed at once if its lowest stamp outranks the insert.
func insertionPoint(s location, stamp Stamp) location {
	if r := s.run(); s.offset+1 < r.length && r.stampAt(s.offset+1).less(stamp) {
		return s
	}
	for next := s.following(); next.leaf != nil && !next.run().stamp.less(stamp); next = s.following() {
		s = next
		if s.runIndex > 0 || s.leaf.lowest.less(stamp) {
			continue
		}
		// Climb to the largest subtree that starts here and can be passed, and go down to its last run.
		n := s.leaf
		for n.parent != nil && n.parent.children[0] == n && !n.parent.lowest.less(stamp) {
			n = n.parent
		}
		for n.children != nil {
			n = n.children[len(n.children)-1]
		}
		s = location{leaf: n, runIndex: len(n.runs) - 1}
	}
	s.offset = s.run().length - 1
	return s
}

// split makes s, which may be just past the end of its run, the start of a run. Call balance when done with the leaf.
func (t *tree) split(s location) location {
	s.leaf.unshare()
	r := s.run()
	if s.offset == 0 {
		return s
	}
	if s.offset < r.length {
		size, wide := t.prefix(r, s.offset)
		right := *r
		right.stamp = r.stampAt(s.offset)
		right.id = r.id + s.offset
		right.length = r.length - s.offset
		right.text = r.text + uint32(size)
		right.bytes = r.bytes - uint16(size)
		right.wide = r.wide - uint16(wide)
		if r.fate&aliasedFate != 0 {
			right.fate = t.internFate(t.fate(r.fate).shifted(s.offset))
		}
		r.length = s.offset
		r.bytes = uint16(size)
		r.wide = uint16(wide)
		r.gapFormat = r.format
		s.leaf.runs = slices.Insert(s.leaf.runs, s.runIndex+1, right)
	}
	return location{s.leaf, s.runIndex + 1, 0}
}

// isolate returns a run that starts with the record at s and has at most n records.
func (t *tree) isolate(s location, n uint32) location {
	s = t.split(s)
	if n < s.run().length {
		t.split(location{s.leaf, s.runIndex, n})
	}
	return s
}

// insertRun puts a new, unsent run after the record at s, and gives it the next ids. It does not count it as visible.
func (t *tree) insertRun(s location, r run) location {
	r.id = t.nextID()
	for range r.length {
		t.leafOf = append(t.leafOf, s.leaf.index)
	}
	if r.stretch = s.run().stretch; t.order != nil && t.order.isSlot(r.stretch) {
		r.stretch++
	}
	s.offset++
	s = t.split(s)
	s.leaf.runs = slices.Insert(s.leaf.runs, s.runIndex, r)
	for n := s.leaf; n != nil; n = n.parent {
		if r.stamp.less(n.lowest) {
			n.lowest = r.stamp
		}
	}
	return s
}

// markLogged records that the log holds the insert of the run at s.
func (s location) markLogged(window uint32) {
	r := s.run()
	r.born = int32(window)
	for n := s.leaf; n != nil; n = n.parent {
		n.logged += r.length
	}
}

// The directions of nearestLogged.
const forwards, backwards = 1, -1

// nearestLogged returns the closest run after s, or before it, that is not unsent. Its leaf is nil if there is none.
func (s location) nearestLogged(step int) location {
	n, i := s.leaf, s.runIndex+step
	for {
		switch {
		case i < 0 || i >= len(n.runs)+len(n.children):
			if n.parent == nil {
				return location{}
			}
			i = slices.Index(n.parent.children, n) + step
			n = n.parent
		case n.children == nil && n.runs[i].born != never:
			return location{n, i, 0}
		case n.children == nil || n.children[i].logged == 0:
			i += step
		default:
			n, i = n.children[i], 0
			if step < 0 {
				i = len(n.runs) + len(n.children) - 1
			}
		}
	}
}

// balance halves a leaf that is full, and then any ancestor that this fills.
func (t *tree) balance(n *node) {
	if len(n.runs) < 2*fanout-2 { // one edit may add two runs
		return
	}
	half := len(n.runs) / 2
	right := &node{runs: append(make([]run, 0, 2*fanout), n.runs[half:]...), next: n.next, index: uint32(len(t.leaves))}
	right.origin = n.origin
	n.runs = n.runs[:half]
	n.next = right
	t.leaves = append(t.leaves, right)
	for i := range right.runs {
		if r := &right.runs[i]; r.id >= t.base {
			for id := r.id; id < r.id+r.length; id++ {
				t.leafOf[id-t.base] = right.index
			}
		}
	}
	right.subtreeSum = t.total(right)
	for {
		n.subtreeSum = t.total(n)
		p := n.parent
		if p == nil {
			t.root = t.newParent([]*node{n, right})
			return
		}
		right.parent = p
		p.children = slices.Insert(p.children, slices.Index(p.children, n)+1, right)
		if len(p.children) < 2*fanout {
			return
		}
		n = p
		right = t.newParent(slices.Clone(p.children[fanout:]))
		p.children = p.children[:fanout]
	}
}
