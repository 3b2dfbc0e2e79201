package text

import (
	"cmp"
	"runtime"
	"slices"

	"github.com/stetsync/stet/delta"
)

// A format is the set of marks on some character or gap: for each key, the write with the highest stamp. Where an unsent
// write beats the log's winner both are kept, the unsent one after it, so that the logged state can always be recovered.
//
// It is stored as an immutable treap: a binary search tree by key, which is also a heap by priority. The value of a
// format is the index of its root in a formatTable, and 0 is plain text. Most formats have a write or two. But under
// many comments a format shares nearly all its nodes with its neighbour, and adding a mark copies only one path.
type format uint32

// A write is what one mark leaves in a format: it gives a key a value, or removes it.
type write struct {
	stamp    Stamp
	attr     uint32 // the key and value, as an index into attrTable.attrs
	priority uint16 // a hash of the key; a treap's root has the highest, and is the first of those that tie
	removal  bool   // the value is empty
	unsent   bool   // the log does not hold its edit yet
}

func newWrite(id uint32, a attr) write {
	priority := uint16(a.key.hash()) &^ (moveBit | anchorBit)
	switch a.key.Type {
	case moveType:
		priority |= moveBit
	case AnchorType:
		priority |= anchorBit
	}
	return write{attr: id, priority: priority, removal: a.value == ""}
}

// A write's priority says if it is of a kind that no reading shows, since readers ask that of every write.
const (
	moveBit   = 1 << iota // it is a piece or a release
	anchorBit             // see anchors.go
)

func (w *write) isMove() bool   { return w.priority&moveBit != 0 }
func (w *write) isAnchor() bool { return w.priority&anchorBit != 0 }
func (w *write) isUnseen() bool { return w.priority&(moveBit|anchorBit) != 0 }

// same is ==, but is compiled inline. The attr settles the other fields.
func (w *write) same(other *write) bool {
	return w.attr == other.attr && w.unsent == other.unsent && w.stamp == other.stamp
}

type formatNode struct {
	write
	left, right format
}

// A formatTable holds a document's formats. Its slices are only appended to, so that copies can share them.
type formatTable struct {
	nodes  []formatNode // by format
	recent [64]format   // by hash, so that a node just made is not made again
	attrTable

	summaries []formatSummary // by format, as far as they have been needed
	holders   []uint32        // by format: its holder plus 1, or 0 if that has not been needed
	maxNodes  int             // if not 0, growing beyond it panics; see Trial
}

func newFormatTable(attrs attrTable, nodes int) formatTable {
	return formatTable{nodes: make([]formatNode, 1, nodes+1), attrTable: attrs}
}

// share returns a table that starts with the same formats and can grow separately.
func (p *formatTable) share() formatTable {
	attrs := attrTable{attrs: slices.Clip(p.attrs), since: slices.Clip(p.since), sums: slices.Clip(p.sums)}
	return formatTable{nodes: slices.Clip(p.nodes), attrTable: attrs}
}

// node returns the format with the given root and subtrees.
func (p *formatTable) node(w *write, left, right format) format {
	slot := (w.attr + w.stamp.Tick*31 + uint32(left)*0x85EBCA6B + uint32(right)*0xC2B2AE35) * 0x9E3779B1 >> 26
	known := &p.recent[slot]
	if n := &p.nodes[*known]; n.attr != w.attr || n.left != left || n.right != right || *known == 0 || !n.same(w) {
		if len(p.nodes) == cap(p.nodes) && len(p.nodes) > nodesAtOnce {
			p.grow()
		}
		*known = format(len(p.nodes))
		p.nodes = append(p.nodes, formatNode{})
		n := &p.nodes[*known]
		n.write, n.left, n.right = *w, left, right
	}
	return *known
}

const nodesAtOnce = 1 << 14

// grow makes room in a large table. Append would copy it in one step that cannot be interrupted, and a garbage
// collection that starts meanwhile stops every other goroutine until that ends: 0.3 s under 100,000 nested comments.
func (p *formatTable) grow() {
	if p.maxNodes > 0 && len(p.nodes) > p.maxNodes {
		panic(ErrTooManyFormats)
	}
	grown := make([]formatNode, 0, len(p.nodes)+len(p.nodes)/2)
	for part := range slices.Chunk(p.nodes, nodesAtOnce) {
		grown = append(grown, part...)
		runtime.Gosched()
	}
	p.nodes = grown
}

// join returns the writes of a followed by those of b.
func (p *formatTable) join(a, b format) format {
	if a == 0 || b == 0 {
		return a | b
	}
	x, y := p.nodes[a], p.nodes[b]
	if x.priority >= y.priority {
		return p.node(&x.write, x.left, p.join(x.right, b))
	}
	return p.node(&y.write, p.join(a, y.left), y.right)
}

// equal reports whether two formats have the same writes. Priorities depend only on keys, so then they have one shape.
func (p *formatTable) equal(a, b format) bool {
	if a == b || a == 0 || b == 0 {
		return a == b
	}
	x, y := &p.nodes[a], &p.nodes[b]
	return x.same(&y.write) && p.equal(x.left, y.left) && p.equal(x.right, y.right)
}

// sameFormatAcross reports whether one format covers a, the gap after it and b.
func (p *formatTable) sameFormatAcross(a, b *run) bool {
	return p.equal(a.format, b.format) && p.equal(a.format, a.gapFormat)
}

// compareWrites sorts writes by key, and then the logged one first.
func (p *formatTable) compareWrites(a, b *write) int {
	switch c := p.compareKeys(a.attr, b.attr); {
	case c != 0 || a.unsent == b.unsent:
		return c
	case a.unsent:
		return 1
	}
	return -1
}

// writesFor returns the format's writes for an attr's key. Either may be nil.
func (p *formatTable) writesFor(f format, attr uint32) (logged, unsent *write) {
	for f != 0 {
		n := &p.nodes[f]
		order := p.compareKeys(attr, n.attr)
		switch {
		case order < 0:
			f = n.left
		case order > 0:
			f = n.right
		case n.unsent:
			return logged, &n.write // the two have the same priority, so any logged one was above this
		default:
			logged = &n.write
			f = n.right
		}
	}
	return logged, nil
}

// winner returns the write that decides an attr's key, or nil.
func (p *formatTable) winner(f format, attr uint32) *write {
	logged, unsent := p.writesFor(f, attr)
	return cmp.Or(unsent, logged)
}

// writes appends all of a format's writes, in order.
func (p *formatTable) writes(all []write, f format) []write {
	for ; f != 0; f = p.nodes[f].right {
		if left := p.nodes[f].left; left != 0 {
			all = p.writes(all, left)
		}
		all = append(all, p.nodes[f].write)
	}
	return all
}

// differences appends to gone the writes that only a has, and to come those that only b has, in order. Where the two
// treaps differ in shape it lists some common writes on both sides too. It skips the subtrees that they share, so for
// neighbours it takes time in the logarithm of their size.
func (p *formatTable) differences(gone, come []write, a, b format) (_, _ []write) {
	for a != b {
		x, y := &p.nodes[a], &p.nodes[b]
		if a == 0 || b == 0 || x.priority != y.priority || p.compareWrites(&x.write, &y.write) != 0 {
			return p.writes(gone, a), p.writes(come, b)
		}
		if x.left != y.left {
			gone, come = p.differences(gone, come, x.left, y.left)
		}
		if !x.same(&y.write) {
			gone = append(gone, x.write)
			come = append(come, y.write)
		}
		a, b = x.right, y.right
	}
	return gone, come
}

// winners appends the attrs that give a key of the format a value, in order. Moves are not among them.
func (p *formatTable) winners(ids []uint32, f format) []uint32 {
	for ; f != 0; f = p.nodes[f].right {
		n := &p.nodes[f]
		if n.isMove() {
			continue // and so is all that sorts before it
		}
		if n.left != 0 {
			ids = p.winners(ids, n.left)
		}
		if last := len(ids) - 1; n.unsent && last >= 0 && p.compareKeys(ids[last], n.attr) == 0 {
			ids = ids[:last]
		}
		if !n.removal && !n.isAnchor() {
			ids = append(ids, n.attr)
		}
	}
	return ids
}

// value returns what a reader sees for the type and name of a, which is empty if there is no such mark.
func (p *formatTable) value(f format, a *delta.Attribute) string {
	var last func(format) string // of keys that differ only in Since, the last with a value gives it
	last = func(g format) string {
		if g == 0 {
			return ""
		}
		n := &p.nodes[g]
		c := compareLabels(a, &p.attrs[n.attr])
		if c >= 0 {
			if v := last(n.right); v != "" || c > 0 {
				return v
			}
			if !n.removal && *p.winner(f, n.attr) == n.write {
				return p.attrs[n.attr].Value
			}
		}
		return last(n.left)
	}
	return last(f)
}

// A markWriter applies one write to many formats in turn.
type markWriter struct {
	*formatTable
	write
	applied     int   // to how many formats so far
	puts, drops *memo // nil until the mark has proved to be a long one
}

// A memo remembers what one change made of recent subtrees, so that neighbours go on sharing them. It may be nil.
type memo [509]struct{ from, to format }

func (m *memo) recall(from format) format {
	if m == nil || m[int(from)%len(m)].from != from {
		return 0
	}
	return m[int(from)%len(m)].to
}

func (m *memo) note(from, to format) format {
	if m != nil {
		slot := &m[int(from)%len(m)]
		slot.from = from
		slot.to = to
	}
	return to
}

// apply returns the format that f becomes under the write.
func (b *markWriter) apply(f format) format {
	b.applied++
	if b.applied == 16 {
		b.puts = new(memo)
		b.drops = new(memo)
	}
	logged, unsent := b.writesFor(f, b.attr)
	beats := func(w *write) bool { return w == nil || w.stamp.less(b.stamp) }
	switch {
	case !beats(logged) || b.unsent && !beats(unsent):
		return f
	case !b.unsent && unsent != nil && !b.stamp.less(unsent.stamp):
		f = b.drop(f, *unsent, b.drops) // this is its echo, or beats it
	}
	return b.put(f, b.write, b.puts)
}

// put returns f with w, in place of any write that sorts the same.
func (p *formatTable) put(f format, w write, m *memo) format {
	if to := m.recall(f); to != 0 {
		return to
	} else if f == 0 {
		return m.note(f, p.node(&w, 0, 0))
	}
	n := &p.nodes[f]
	root, left, right := &n.write, n.left, n.right
	switch c := p.compareWrites(&w, &n.write); {
	case c == 0:
		root = &w
	case w.priority > n.priority || w.priority == n.priority && c < 0:
		left, right = p.splitAround(f, &w)
		root = &w
	case c < 0:
		left = p.put(left, w, m)
	default:
		right = p.put(right, w, m)
	}
	return m.note(f, p.node(root, left, right))
}

// splitAround returns the writes of f that sort before w, and those that sort after it.
func (p *formatTable) splitAround(f format, w *write) (before, after format) {
	if f == 0 {
		return 0, 0
	}
	n := &p.nodes[f]
	if p.compareWrites(w, &n.write) < 0 {
		before, after = p.splitAround(n.left, w)
		if before == 0 {
			return 0, f
		}
		return before, p.node(&n.write, after, n.right)
	}
	before, after = p.splitAround(n.right, w)
	if after == 0 {
		return f, 0
	}
	return p.node(&n.write, n.left, before), after
}

// drop returns f without the write that sorts the same as w.
func (p *formatTable) drop(f format, w write, m *memo) format {
	if to := m.recall(f); to != 0 || f == 0 {
		return to
	}
	n := &p.nodes[f]
	left, right := n.left, n.right
	switch c := p.compareWrites(&w, &n.write); {
	case c == 0:
		return m.note(f, p.join(n.left, n.right))
	case c < 0:
		left = p.drop(left, w, m)
	default:
		right = p.drop(right, w, m)
	}
	return m.note(f, p.node(&n.write, left, right))
}

// A formatCopier copies the formats in use to a new table, passing each write through a filter.
type formatCopier struct {
	from   *formatTable
	to     formatTable
	done   []format // by old format: the new one, plus 1
	filter func(w write) (_ write, keep bool)
}

func (p *formatTable) newCopier(attrs attrTable, filter func(write) (write, bool)) *formatCopier {
	to := newFormatTable(attrs, len(p.nodes)-1)
	to.maxNodes = p.maxNodes
	return &formatCopier{p, to, make([]format, len(p.nodes)), filter}
}

// format returns the copy of f, which it makes only once.
func (c *formatCopier) format(f format) format {
	if f == 0 {
		return 0
	}
	if c.done[f] == 0 {
		c.done[f] = c.copy(&c.from.nodes[f]) + 1
	}
	return c.done[f] - 1
}

func (c *formatCopier) copy(n *formatNode) format {
	left := c.format(n.left)
	right := c.format(n.right)
	if w, keep := c.filter(n.write); keep {
		return c.to.node(&w, left, right)
	}
	return c.to.join(left, right)
}

// collectGarbage frees unused formats and attrs, once there may be enough of them to pay for a pass over the document.
func (s *state) collectGarbage() {
	slack := 256 + fanout*len(s.leaves)
	if len(s.nodes) < 2*s.collectedNodes+4*slack && len(s.attrs) < 2*s.collectedAttrs+slack {
		return
	}
	var attrs attrTable
	moved := make([]uint32, len(s.attrs))
	c := s.newCopier(attrTable{}, func(w write) (write, bool) {
		if moved[w.attr] == 0 {
			moved[w.attr] = attrs.add(attr{s.key(w.attr), s.attrs[w.attr].Value}) + 1
		}
		w.attr = moved[w.attr] - 1
		return w, true
	})
	for _, leaf := range s.leaves {
		leaf.unshare()
	}
	for r := range s.all() {
		r.format = c.format(r.format)
		r.gapFormat = c.format(r.gapFormat)
	}
	c.to.attrTable = attrs
	s.formatTable = c.to
	s.visibleCounts = nil
	s.collectedNodes = len(s.nodes)
	s.collectedAttrs = len(s.attrs)
}
