package text

import (
	"iter"
	"slices"

	"github.com/stetsync/stet/internal/timeslice"
)

// A node starts with up to fill children or runs, and is halved when it reaches twice that.
const fill = 16

// A tree holds the runs in reading order, in a B+tree. It only grows; a cut builds a new one.
//
// The records that it was built from have ids below base, in reading order, so counting finds them. Each later record
// takes the next id, and home remembers its leaf.
type tree struct {
	root   *node
	leaves []*node // in order of creation, so the first is the leftmost
	base   uint32
	home   []uint32 // by id - base: an index into leaves
	text   []byte   // only ever appended to, so that copies can share it
	newest uint32   // the highest cut in the stamps that it was built from
	finger *node    // the leaf last visited, where the next edit is likely to be
	pause  func()   // only within Cut.Step
}

// breathe is called at the i-th leaf of a long pass, and now and then lets Cut.Step return.
func (t *tree) breathe(i uint32) {
	if t.pause != nil && i%256 == 255 {
		t.pause()
	}
}

type node struct {
	sum
	parent *node
	kids   []*node
	runs   []run  // a leaf has these instead, and never none
	next   *node  // the following leaf
	index  uint32 // in tree.leaves

	// While a cut is unfinished:
	origin uint32 // the one of Cut.leaves that this leaf comes from
	shared bool   // it still has the same runs
}

// own lets a leaf's runs be changed. Every change starts with this, or with split.
func (n *node) own() {
	if n.shared {
		n.runs, n.shared = append(make([]run, 0, len(n.runs)+2), n.runs...), false
	}
}

// A sum describes all the records below a node.
type sum struct {
	visible, wide uint32 // characters shown, and those of them that take two UTF-16 units
	base          uint32 // records with ids below tree.base
	logged        uint32 // records that are not unsent
	low           Stamp  // the lowest stamp
}

// A spot is one record. It stays valid until its leaf changes.
type spot struct {
	leaf *node
	i    int
	off  uint32
}

func (s spot) run() *run  { return &s.leaf.runs[s.i] }
func (s spot) id() uint32 { return s.run().id + s.off }

// following returns the start of the next run. Its leaf is nil after the last.
func (s spot) following() spot {
	if s.i+1 < len(s.leaf.runs) {
		return spot{s.leaf, s.i + 1, 0}
	}
	return spot{leaf: s.leaf.next}
}

// A builder makes a tree from runs in reading order, and gives them new ids.
type builder struct {
	tree
	last   *run
	blocks [][]run // which the leaves will share
	expect int     // at most how many more runs will come
}

func newBuilder(expect int, text []byte) *builder {
	b := &builder{tree: tree{text: text}, expect: expect + 1}
	b.add(&start)
	return b
}

func (b *builder) add(r *run) {
	timeslice.Check()
	n := len(b.blocks) - 1
	if n < 0 || len(b.blocks[n]) == cap(b.blocks[n]) {
		b.blocks = append(b.blocks, make([]run, 0, max(1, min(b.expect, 32*fill))))
		n++
	}
	b.blocks[n] = append(b.blocks[n], *r)
	b.last, b.expect = &b.blocks[n][len(b.blocks[n])-1], b.expect-1
}

// empty reports whether last is still start.
func (b *builder) empty() bool { return b.last == &b.blocks[0][0] }

func (b *builder) build() tree {
	t := b.tree
	for _, block := range b.blocks {
		for i := range block {
			r := &block[i]
			r.id, t.base, t.newest = t.base, t.base+r.n, max(t.newest, r.stamp.Cut)
		}
		nodes := make([]node, (len(block)+fill-1)/fill)
		for i := range nodes {
			leaf := &nodes[i]
			leaf.runs, leaf.index = slices.Clip(block[i*fill:min((i+1)*fill, len(block))]), uint32(len(t.leaves))
			if leaf.sum = t.total(leaf); leaf.index > 0 {
				t.leaves[leaf.index-1].next = leaf
			}
			t.leaves = append(t.leaves, leaf)
			t.breathe(leaf.index)
		}
	}
	level := slices.Clone(t.leaves)
	for len(level) > 1 {
		var above []*node
		for kids := range slices.Chunk(level, fill) {
			above = append(above, t.adopt(kids))
		}
		level = above
	}
	t.root = level[0]
	return t
}

func (t *tree) adopt(kids []*node) *node {
	n := &node{kids: kids}
	for _, kid := range kids {
		kid.parent = n
	}
	n.sum = t.total(n)
	return n
}

// total works out a node's sum afresh.
func (t *tree) total(n *node) (s sum) {
	for i, kid := range n.kids {
		s.visible, s.wide, s.base = s.visible+kid.visible, s.wide+kid.wide, s.base+kid.base
		s.logged += kid.logged
		if i == 0 || kid.low.less(s.low) {
			s.low = kid.low
		}
	}
	for i := range n.runs {
		r := &n.runs[i]
		if r.visible() {
			s.visible, s.wide = s.visible+r.n, s.wide+uint32(r.wide)
		}
		if r.id < t.base {
			s.base += r.n
		}
		if r.born != never {
			s.logged += r.n
		}
		if i == 0 || r.stamp.less(s.low) {
			s.low = r.stamp
		}
	}
	return s
}

// all yields every run but start, in order.
func (t *tree) all() iter.Seq[*run] {
	return func(yield func(*run) bool) {
		for leaf, i := t.leaves[0], 1; leaf != nil; leaf, i = leaf.next, 0 {
			for t.breathe(leaf.index); i < len(leaf.runs); i++ {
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

func (t *tree) content(r *run) []byte { return t.text[r.text : r.text+uint32(r.size)] }

// prefix measures the first n characters of a run.
func (t *tree) prefix(r *run, n uint32) (size, wide int) {
	switch {
	case r.size == 0:
		return 0, 0
	case n == r.n:
		return int(r.size), int(r.wide)
	case uint32(r.size) == r.n:
		return int(n), 0
	}
	return measure(t.content(r), n)
}

// find returns the record with the given id, which must exist.
func (t *tree) find(id uint32) spot {
	if id >= t.base {
		return t.leaves[t.home[id-t.base]].find(id)
	}
	if t.finger != nil {
		if s := t.finger.find(id); s.leaf != nil {
			return s
		}
	}
	n := t.root
	for rest := id; n.kids != nil; {
		i := 0
		for ; rest >= n.kids[i].base; i++ {
			rest -= n.kids[i].base
		}
		n = n.kids[i]
	}
	t.finger = n
	return n.find(id)
}

func (n *node) find(id uint32) spot {
	for i := range n.runs {
		if r := &n.runs[i]; id-r.id < r.n {
			return spot{n, i, id - r.id}
		}
	}
	return spot{}
}

// seek returns the visible character at a position, or start if there is none.
func (t *tree) seek(pos int) spot {
	if pos < 0 || pos >= int(t.root.visible) {
		return spot{leaf: t.leaves[0]}
	}
	n, rest := t.root, uint32(pos)
	for n.kids != nil {
		i := 0
		for ; rest >= n.kids[i].visible; i++ {
			rest -= n.kids[i].visible
		}
		n = n.kids[i]
	}
	for i := 0; ; i++ {
		if r := &n.runs[i]; r.visible() {
			if rest < r.n {
				return spot{n, i, rest}
			}
			rest -= r.n
		}
	}
}

// shown yields the visible characters from position at to at+n, as the first of each stretch within one run and the
// stretch's length.
func (t *tree) shown(at, n int) iter.Seq2[spot, uint32] {
	return func(yield func(spot, uint32) bool) {
		pos, end := at, min(at+n, int(t.root.visible))
		for s := t.seek(pos); pos < end; {
			if r := s.run(); r.visible() {
				k := min(r.n-s.off, uint32(end-pos))
				if pos += int(k); !yield(s, k) || pos == end {
					return
				}
			}
			if s = s.following(); s.leaf.visible == 0 {
				s = t.seek(pos)
			}
		}
	}
}

// before counts the visible characters before a record, and the wide ones among them.
func (t *tree) before(s spot) (visible, wide int) {
	if r := s.run(); r.visible() {
		_, wide = t.prefix(r, s.off)
		visible = int(s.off)
	}
	for i := range s.i {
		if r := &s.leaf.runs[i]; r.visible() {
			visible, wide = visible+int(r.n), wide+int(r.wide)
		}
	}
	for n := s.leaf; n.parent != nil; n = n.parent {
		for _, kid := range n.parent.kids {
			if kid == n {
				break
			}
			visible, wide = visible+int(kid.visible), wide+int(kid.wide)
		}
	}
	return visible, wide
}

func (t *tree) position(s spot) int {
	pos, _ := t.before(s)
	return pos
}

// earlier reports whether a comes before b.
func earlier(a, b spot) bool {
	if a.leaf == b.leaf {
		return a.i < b.i || a.i == b.i && a.off < b.off
	}
	x, y := a.leaf, b.leaf
	for x.parent != y.parent {
		x, y = x.parent, y.parent
	}
	return slices.Index(x.parent.kids, x) < slices.Index(x.parent.kids, y)
}

// landing returns the record that an insert goes directly after: the one it names, or the last of those behind it that
// outrank the insert. Whole subtrees of those are passed at once.
func landing(s spot, stamp Stamp) spot {
	if r := s.run(); s.off+1 < r.n && r.stampAt(s.off+1).less(stamp) {
		return s
	}
	for next := s.following(); next.leaf != nil && !next.run().stamp.less(stamp); next = s.following() {
		if s = next; s.i > 0 || s.leaf.low.less(stamp) {
			continue
		}
		n := s.leaf
		for n.parent != nil && n.parent.kids[0] == n && !n.parent.low.less(stamp) {
			n = n.parent
		}
		for n.kids != nil {
			n = n.kids[len(n.kids)-1]
		}
		s = spot{leaf: n, i: len(n.runs) - 1}
	}
	s.off = s.run().n - 1
	return s
}

// split makes s, which may be just past the end of its run, the start of a run. Call balance when done with the leaf.
func (t *tree) split(s spot) spot {
	s.leaf.own()
	r := s.run()
	if s.off == 0 {
		return s
	}
	if s.off < r.n {
		size, wide := t.prefix(r, s.off)
		right := *r
		right.stamp, right.id, right.n = r.stampAt(s.off), r.id+s.off, r.n-s.off
		right.text, right.size, right.wide = r.text+uint32(size), r.size-uint16(size), r.wide-uint16(wide)
		r.n, r.size, r.wide, r.gap = s.off, uint16(size), uint16(wide), r.on
		s.leaf.runs = slices.Insert(s.leaf.runs, s.i+1, right)
	}
	return spot{s.leaf, s.i + 1, 0}
}

// isolate returns a run that starts with the record at s and has at most n records.
func (t *tree) isolate(s spot, n uint32) spot {
	if s = t.split(s); n < s.run().n {
		t.split(spot{s.leaf, s.i, n})
	}
	return s
}

// place puts a new, visible, unsent run after the record at s, and gives it the next ids.
func (t *tree) place(s spot, r run) spot {
	r.id = t.base + uint32(len(t.home))
	for range r.n {
		t.home = append(t.home, s.leaf.index)
	}
	s.off++
	s = t.split(s)
	s.leaf.runs = slices.Insert(s.leaf.runs, s.i, r)
	for n := s.leaf; n != nil; n = n.parent {
		n.visible, n.wide = n.visible+r.n, n.wide+uint32(r.wide)
		if r.stamp.less(n.low) {
			n.low = r.stamp
		}
	}
	return s
}

// log records that the log holds the insert of the run at s.
func (s spot) log(window uint32) {
	r := s.run()
	r.born = int32(window)
	for n := s.leaf; n != nil; n = n.parent {
		n.logged += r.n
	}
}

// nearestLogged returns the closest run after s (step 1) or before it (step -1) that is not unsent. Its leaf is nil
// if there is none.
func (s spot) nearestLogged(step int) spot {
	n, i := s.leaf, s.i+step
	for {
		switch {
		case i < 0 || i >= len(n.runs)+len(n.kids):
			if n.parent == nil {
				return spot{}
			}
			n, i = n.parent, slices.Index(n.parent.kids, n)+step
		case n.kids == nil && n.runs[i].born != never:
			return spot{n, i, 0}
		case n.kids == nil || n.kids[i].logged == 0:
			i += step
		default:
			if n, i = n.kids[i], 0; step < 0 {
				i = len(n.runs) + len(n.kids) - 1
			}
		}
	}
}

// hide takes the run at s out of the counts of visible characters.
func hide(s spot) {
	r := s.run()
	for n := s.leaf; n != nil; n = n.parent {
		n.visible, n.wide = n.visible-r.n, n.wide-uint32(r.wide)
	}
}

// balance halves a leaf that is full, and then any ancestor that this fills.
func (t *tree) balance(n *node) {
	if len(n.runs) < 2*fill-2 { // one edit may add two runs
		return
	}
	half := len(n.runs) / 2
	right := &node{runs: append(make([]run, 0, 2*fill), n.runs[half:]...), next: n.next, index: uint32(len(t.leaves))}
	right.origin = n.origin
	n.runs, n.next, t.leaves = n.runs[:half], right, append(t.leaves, right)
	for i := range right.runs {
		if r := &right.runs[i]; r.id >= t.base {
			for id := r.id; id < r.id+r.n; id++ {
				t.home[id-t.base] = right.index
			}
		}
	}
	right.sum = t.total(right)
	for {
		n.sum = t.total(n)
		p := n.parent
		if p == nil {
			t.root = t.adopt([]*node{n, right})
			return
		}
		right.parent, p.kids = p, slices.Insert(p.kids, slices.Index(p.kids, n)+1, right)
		if len(p.kids) < 2*fill {
			return
		}
		n, right = p, t.adopt(slices.Clone(p.kids[fill:]))
		p.kids = p.kids[:fill]
	}
}
