package replay

import (
	"slices"
	"sort"
)

// A char is a character, counted in the order of arrival.
type char = int32

// root is the start of the text: the parent of all that is typed there. It is nobody's child, so as a child it
// means "none".
const root char = 0

// A node is a character or a slot.
type node struct {
	letter rune
	edit   int32 // the insert that made it
	lowest char  // its child with the lowest stamp
	page   int32
	plea   int32 // the last Hide or Keep of it, or 0
	slot   bool

	dead, closed bool // no cut numbers it while either is so
}

// A tree holds every character ever typed. Walking it at each cut would be too slow for a book, so it also keeps
// its depth-first order written out on pages.
type tree struct {
	nodes    []node
	children map[char][]char // of those that have several, lowest stamp first
	pages    []page          // in the order made; the text starts on page 0
}

type page struct {
	chars []char
	next  int32  // the page that follows, or 0
	live  []char // those of chars that a cut would number, unless stale; replaced and never changed, because cuts share it
	stale bool
}

const pageSize = 512

func newTree() tree {
	return tree{nodes: []node{root: {dead: true}}, children: map[char][]char{}, pages: []page{{chars: []char{root}}}}
}

// add hangs a text under parent, among its siblings by rank. Each further character is the only child of the one
// before it.
func (t *tree) add(parent char, text string, edit int32, outranks func(sibling char) bool) {
	first, siblings := char(len(t.nodes)), t.children[parent]
	if only := t.nodes[parent].lowest; siblings == nil && only != root {
		siblings = []char{only}
	}
	rank := sort.Search(len(siblings), func(i int) bool { return outranks(siblings[i]) })
	if siblings != nil {
		t.children[parent] = slices.Insert(siblings, rank, first)
	}
	for _, letter := range text {
		t.nodes = append(t.nodes, node{letter: letter, edit: edit, lowest: char(len(t.nodes) + 1)})
	}
	t.nodes[len(t.nodes)-1].lowest = root

	// It is read just before its next lower sibling or, if it has none, after all else that descends from its parent.
	if rank > 0 {
		t.write(first, siblings[rank-1], before)
		return
	}
	last := parent
	for t.nodes[last].lowest != root {
		last = t.nodes[last].lowest
	}
	t.nodes[parent].lowest = first
	t.write(first, last, after)
}

const before, after = 0, 1

// write puts the newest characters, from first on, beside a neighbour, and splits their page if it overflows.
func (t *tree) write(first, neighbour char, side int) {
	at := t.nodes[neighbour].page
	added := make([]char, 0, 32)
	for c := first; c < char(len(t.nodes)); c++ {
		t.nodes[c].page = at
		added = append(added, c)
	}
	chars := t.pages[at].chars
	chars = slices.Insert(chars, slices.Index(chars, neighbour)+side, added...)
	for len(chars) > pageSize {
		rest := len(chars) - pageSize/2
		for _, c := range chars[rest:] {
			t.nodes[c].page = int32(len(t.pages))
		}
		t.pages = append(t.pages, page{chars: slices.Clone(chars[rest:]), next: t.pages[at].next, stale: true})
		t.pages[at].next, chars = int32(len(t.pages)-1), chars[:rest]
	}
	t.pages[at].chars, t.pages[at].stale = chars, true
}

func (t *tree) kill(c char) {
	t.nodes[c].dead = true
	t.pages[t.nodes[c].page].stale = true
}

func (t *tree) setClosed(c char, closed bool) {
	t.nodes[c].closed = closed
	t.pages[t.nodes[c].page].stale = true
}

// inOrder yields the pages in stored order.
func (t *tree) inOrder(yield func(*page) bool) {
	for p := &t.pages[0]; yield(p) && p.next != 0; {
		p = &t.pages[p.next]
	}
}

// A numbering is what a cut numbers, in stored order and in parts.
type numbering struct {
	parts [][]char
	ends  []int32 // the number that follows each part

	sorted []char // all of the parts, made when has first needs it
}

func (t *tree) number() (n numbering) {
	length := 0
	for p := range t.inOrder {
		if p.stale {
			p.live, p.stale = nil, false
			for _, c := range p.chars {
				if !t.nodes[c].dead && !t.nodes[c].closed {
					p.live = append(p.live, c)
				}
			}
		}
		if len(p.live) > 0 {
			length += len(p.live)
			n.parts, n.ends = append(n.parts, p.live), append(n.ends, int32(length))
		}
	}
	return n
}

func (n *numbering) has(c char) bool {
	if n.sorted == nil {
		n.sorted = slices.Concat(n.parts...)
		slices.Sort(n.sorted)
	}
	_, found := slices.BinarySearch(n.sorted, c)
	return found
}

func (n *numbering) at(number int64) (char, bool) {
	i := sort.Search(len(n.ends), func(i int) bool { return int64(n.ends[i]) > number })
	if number < 0 || i == len(n.ends) {
		return 0, false
	}
	part := n.parts[i]
	return part[len(part)-int(int64(n.ends[i])-number)], true
}
