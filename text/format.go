package text

import (
	"cmp"
	"hash/maphash"
	"runtime"
	"slices"

	"github.com/stetsync/stet/delta"
)

// A format is the winning write for each key on some character or gap. Where an unsent write beats the log's winner
// both are kept, the unsent one after it, so that the logged state can always be recovered.
//
// It is a treap that never changes, given by the index of its root in a palette, and 0 is plain. Most have a write or
// two. But under many comments a format shares nearly all its nodes with its neighbour, and a mark copies only a path.
type format uint32

type write struct {
	stamp   Stamp
	attr    uint32 // the key and value, as an index into palette.attrs
	weight  uint16 // a hash of the key; the heaviest write is the root, or the first of those that tie
	removal bool   // the value is empty
	unsent  bool
}

var weightSeed = maphash.MakeSeed()

func newWrite(id uint32, a attr) write {
	return write{attr: id, weight: uint16(maphash.Comparable(weightSeed, a.key)), removal: a.value == ""}
}

type formatNode struct {
	write
	left, right format
}

// A palette holds a document's formats. Its slices are only appended to, so that copies can share them.
type palette struct {
	nodes  []formatNode // by format
	recent [64]format   // by hash, so that a node just made is not made again
	attrTable

	censuses []census // by format, as far as they have been needed
}

func newPalette(attrs attrTable, nodes int) palette {
	return palette{nodes: make([]formatNode, 1, nodes+1), attrTable: attrs}
}

// share returns a palette that starts with the same formats and can grow separately.
func (p *palette) share() palette {
	attrs := attrTable{attrs: slices.Clip(p.attrs), since: slices.Clip(p.since), sums: slices.Clip(p.sums)}
	return palette{nodes: slices.Clip(p.nodes), attrTable: attrs}
}

func (p *palette) node(w write, left, right format) format {
	n := formatNode{w, left, right}
	known := &p.recent[(w.attr+w.stamp.Tick*31+uint32(left)*0x85EBCA6B+uint32(right)*0xC2B2AE35)*0x9E3779B1>>26]
	if *known == 0 || p.nodes[*known] != n {
		if len(p.nodes) == cap(p.nodes) && len(p.nodes) > nodesAtOnce {
			p.grow()
		}
		*known, p.nodes = format(len(p.nodes)), append(p.nodes, n)
	}
	return *known
}

const nodesAtOnce = 1 << 14

// grow makes room in a large palette. Append would copy it in one step that cannot be interrupted, and a garbage
// collection that starts meanwhile stops every other goroutine until that ends: 0.3 s under 100,000 nested comments.
func (p *palette) grow() {
	grown := make([]formatNode, 0, len(p.nodes)+len(p.nodes)/2)
	for part := range slices.Chunk(p.nodes, nodesAtOnce) {
		grown = append(grown, part...)
		runtime.Gosched()
	}
	p.nodes = grown
}

// join returns the writes of a followed by those of b.
func (p *palette) join(a, b format) format {
	if a == 0 || b == 0 {
		return a | b
	}
	x, y := p.nodes[a], p.nodes[b]
	if x.weight >= y.weight {
		return p.node(x.write, x.left, p.join(x.right, b))
	}
	return p.node(y.write, p.join(a, y.left), y.right)
}

// equal relies on the writes deciding a treap's shape.
func (p *palette) equal(a, b format) bool {
	if a == b || a == 0 || b == 0 {
		return a == b
	}
	x, y := &p.nodes[a], &p.nodes[b]
	return x.write == y.write && p.equal(x.left, y.left) && p.equal(x.right, y.right)
}

// continues reports whether one format covers a, the gap after it and b.
func (p *palette) continues(a, b *run) bool { return p.equal(a.on, b.on) && p.equal(a.on, a.gap) }

// order sorts writes by key, and then the logged one first.
func (p *palette) order(a, b *write) int {
	switch c := p.compareKeys(a.attr, b.attr); {
	case c != 0 || a.unsent == b.unsent:
		return c
	case a.unsent:
		return 1
	}
	return -1
}

// written returns the format's writes for an attr's key. Either may be nil.
func (p *palette) written(f format, attr uint32) (logged, unsent *write) {
	for f != 0 {
		n := &p.nodes[f]
		c := p.compareKeys(attr, n.attr)
		if c == 0 && n.unsent {
			return logged, &n.write // the two weigh the same, so the logged one is above
		} else if c == 0 {
			logged = &n.write
		}
		if f = n.right; c < 0 {
			f = n.left
		}
	}
	return logged, nil
}

// winner returns the write that decides an attr's key, or nil.
func (p *palette) winner(f format, attr uint32) *write {
	logged, unsent := p.written(f, attr)
	return cmp.Or(unsent, logged)
}

// writes appends all of a format's writes, in order.
func (p *palette) writes(all []write, f format) []write {
	for ; f != 0; f = p.nodes[f].right {
		if left := p.nodes[f].left; left != 0 {
			all = p.writes(all, left)
		}
		all = append(all, p.nodes[f].write)
	}
	return all
}

// differences appends, in order, the writes of a to gone and those of b to come, less most that both have. It passes
// over what they share, so for neighbours it takes time in the logarithm of their size.
func (p *palette) differences(gone, come []write, a, b format) (_, _ []write) {
	for a != b {
		x, y := &p.nodes[a], &p.nodes[b]
		if a == 0 || b == 0 || x.weight != y.weight || p.order(&x.write, &y.write) != 0 {
			return p.writes(gone, a), p.writes(come, b)
		}
		if gone, come = p.differences(gone, come, x.left, y.left); x.write != y.write {
			gone, come = append(gone, x.write), append(come, y.write)
		}
		a, b = x.right, y.right
	}
	return gone, come
}

// winners appends the attrs that give a key of the format a value, in order.
func (p *palette) winners(ids []uint32, f format) []uint32 {
	for ; f != 0; f = p.nodes[f].right {
		n := &p.nodes[f]
		if n.left != 0 {
			ids = p.winners(ids, n.left)
		}
		if last := len(ids) - 1; n.unsent && last >= 0 && p.compareKeys(ids[last], n.attr) == 0 {
			ids = ids[:last]
		}
		if !n.removal {
			ids = append(ids, n.attr)
		}
	}
	return ids
}

// value returns what a reader sees for the type and name of a, which is empty if there is no such mark.
func (p *palette) value(f format, a *delta.Attribute) string {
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

// A brush adds one write to formats.
type brush struct {
	*palette
	write
	strokes     int
	puts, drops *memo // only for a long mark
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
		m[int(from)%len(m)].from, m[int(from)%len(m)].to = from, to
	}
	return to
}

// paint returns the format that f becomes under the write.
func (b *brush) paint(f format) format {
	if b.strokes++; b.strokes == 16 {
		b.puts, b.drops = new(memo), new(memo)
	}
	logged, unsent := b.written(f, b.attr)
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
func (p *palette) put(f format, w write, m *memo) format {
	if to := m.recall(f); to != 0 {
		return to
	}
	n := p.nodes[f]
	if f == 0 {
		return m.note(f, p.node(w, 0, 0))
	}
	switch c := p.order(&w, &n.write); {
	case c == 0:
		n.write = w
	case w.weight > n.weight || w.weight == n.weight && c < 0:
		n.left, n.right = p.divide(f, w)
		n.write = w
	case c < 0:
		n.left = p.put(n.left, w, m)
	default:
		n.right = p.put(n.right, w, m)
	}
	return m.note(f, p.node(n.write, n.left, n.right))
}

// divide returns the writes of f that sort before w, and those that sort after it.
func (p *palette) divide(f format, w write) (before, after format) {
	if f == 0 {
		return 0, 0
	}
	n := p.nodes[f]
	if p.order(&w, &n.write) < 0 {
		if before, after = p.divide(n.left, w); before == 0 {
			return 0, f
		}
		return before, p.node(n.write, after, n.right)
	}
	if before, after = p.divide(n.right, w); after == 0 {
		return f, 0
	}
	return p.node(n.write, n.left, before), after
}

// drop returns f without the write that sorts the same as w.
func (p *palette) drop(f format, w write, m *memo) format {
	if to := m.recall(f); to != 0 || f == 0 {
		return to
	}
	n := p.nodes[f]
	switch c := p.order(&w, &n.write); {
	case c == 0:
		return m.note(f, p.join(n.left, n.right))
	case c < 0:
		n.left = p.drop(n.left, w, m)
	default:
		n.right = p.drop(n.right, w, m)
	}
	return m.note(f, p.node(n.write, n.left, n.right))
}

// A recolouring copies the formats in use to a new palette, passing each write through a filter.
type recolouring struct {
	from   *palette
	to     palette
	done   []format // by old format: the new one, plus 1
	filter func(w write) (_ write, keep bool)
}

func (p *palette) recolour(attrs attrTable, filter func(write) (write, bool)) *recolouring {
	return &recolouring{p, newPalette(attrs, len(p.nodes)-1), make([]format, len(p.nodes)), filter}
}

func (c *recolouring) format(f format) format {
	if f == 0 {
		return 0
	}
	if c.done[f] == 0 {
		c.done[f] = c.copy(&c.from.nodes[f]) + 1
	}
	return c.done[f] - 1
}

func (c *recolouring) copy(n *formatNode) format {
	left, right := c.format(n.left), c.format(n.right)
	if w, keep := c.filter(n.write); keep {
		return c.to.node(w, left, right)
	}
	return c.to.join(left, right)
}

// sweep frees unused formats and attrs, once there may be enough of them to pay for a pass over the document.
func (s *state) sweep() {
	slack := 256 + fill*len(s.leaves)
	if len(s.nodes) < 2*s.sweptNodes+4*slack && len(s.attrs) < 2*s.sweptAttrs+slack {
		return
	}
	var attrs attrTable
	moved := make([]uint32, len(s.attrs))
	c := s.recolour(attrTable{}, func(w write) (write, bool) {
		if moved[w.attr] == 0 {
			moved[w.attr] = attrs.add(attr{s.key(w.attr), s.attrs[w.attr].Value}) + 1
		}
		w.attr = moved[w.attr] - 1
		return w, true
	})
	for _, leaf := range s.leaves {
		leaf.own()
	}
	for r := range s.all() {
		r.on, r.gap = c.format(r.on), c.format(r.gap)
	}
	c.to.attrTable = attrs
	s.palette, s.showing = c.to, nil
	s.sweptNodes, s.sweptAttrs = len(s.nodes), len(s.attrs)
}
