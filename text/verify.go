package text

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// Verify checks the document's structure in depth, so that a fuzzer meets damage near its cause. It is slow.
func (d *Doc) Verify() error {
	if len(d.pins) == 0 || d.pins[len(d.pins)-1] != d.cut || !slices.IsSorted(d.pins) || d.seen.highest.less(d.clock.highest) {
		return fmt.Errorf("cut %d has pins %v, and has logged %v but only seen %v", d.cut, d.pins, d.clock.highest, d.seen.highest)
	}
	if first := d.leaves[0].runs[0]; first != sentinel {
		return fmt.Errorf("the text starts with %+v", first)
	}
	var leaves []*node
	if err := d.verifyNode(d.root, &leaves); err != nil {
		return err
	}
	records := uint32(0)
	for i, leaf := range leaves {
		if d.leaves[leaf.index] != leaf || (i+1 < len(leaves)) != (leaf.next != nil) || leaf.next != nil && leaf.next != leaves[i+1] {
			return fmt.Errorf("leaf %d is linked wrongly", i)
		}
		for j := range leaf.runs {
			if err := d.verifyRun(location{leaf, j, 0}); err != nil {
				return fmt.Errorf("run %+v: %w", leaf.runs[j], err)
			}
			records += leaf.runs[j].length
		}
	}
	if len(leaves) != len(d.leaves) || records != d.base+uint32(len(d.leafOf)) {
		return errors.New("a leaf or a record is missing")
	}
	return d.verifyCaches()
}

func (d *Doc) verifyNode(n *node, leaves *[]*node) error {
	if size := len(n.children) + len(n.runs); size == 0 || size >= 2*fanout || n.subtreeSum != d.total(n) {
		return fmt.Errorf("a node of %d has the sum %+v, not %+v", size, n.subtreeSum, d.total(n))
	}
	if n.children == nil {
		*leaves = append(*leaves, n)
	}
	for _, child := range n.children {
		if child.parent != n {
			return errors.New("a node has the wrong parent")
		}
		if err := d.verifyNode(child, leaves); err != nil {
			return err
		}
	}
	return nil
}

func (d *Doc) verifyRun(s location) error {
	r := s.run()
	if r.length == 0 || d.find(r.id) != s || d.find(r.id+r.length-1) != (location{s.leaf, s.runIndex, r.length - 1}) {
		return errors.New("its ids lead elsewhere")
	}
	if r.deletionLogged() {
		if r.bytes != 0 || r.born > r.died || r.died > int32(d.cut) {
			return errors.New("it is wrongly deleted")
		}
	} else {
		content := d.content(r)
		size, wide := measure(content, r.length)
		if size != int(r.bytes) || wide != int(r.wide) || r.length > maxRun || !utf8.Valid(content) {
			return errors.New("its content does not fit it")
		}
	}
	if (r.born == never || r.died == unsent) && d.outbox.count == 0 {
		return errors.New("it is unsent, but no edit is")
	}
	if r.stamp.Tick != 0 {
		x, first := d.lookup(Name{Stamp: r.stamp}, r.length, d.cut)
		id := r.id
		for seg := range x.within(first, r.length) {
			if seg.id == id {
				id += seg.n
			}
		}
		if id != r.id+r.length {
			return errors.New("its stamps lead elsewhere")
		}
	}
	stale := r.born == never && d.outbox.staleFormats
	return errors.Join(d.verifyFormat(r.format, stale), d.verifyFormat(r.gapFormat, stale))
}

func (d *Doc) verifyFormat(f format, stale bool) error {
	writes := d.writes(nil, f)
	if !d.isHeap(f) {
		return fmt.Errorf("the marks %v are in the wrong shape", writes)
	}
	for i, w := range writes {
		if w.unsent && !stale && d.outbox.find(w.stamp) == nil {
			return fmt.Errorf("mark %v is unsent, but its edit is not", w.stamp)
		}
		if i == 0 {
			continue
		}
		last := writes[i-1]
		if c := d.compareKeys(last.attr, w.attr); c > 0 || c == 0 && (last.unsent || !w.unsent || !last.stamp.less(w.stamp)) {
			return fmt.Errorf("the marks %v are out of order", writes)
		}
	}
	return nil
}

func (p *formatTable) isHeap(f format) bool {
	n := p.nodes[f]
	return (n.left == 0 || p.nodes[n.left].priority < n.priority && p.isHeap(n.left)) &&
		(n.right == 0 || p.nodes[n.right].priority <= n.priority && p.isHeap(n.right))
}

// verifyCaches compares what was built when first needed, and kept up since, with what would be built now.
func (d *Doc) verifyCaches() error {
	fresh := state{tree: d.tree, formatTable: d.formatTable}
	for cut, x := range d.numberings {
		if !slices.Equal(x, fresh.numbering(cut)) {
			return fmt.Errorf("the numbering of cut %d has changed", cut)
		}
	}
	for id, n := range d.visibleCounts {
		fresh.shows(uint32(id))
		if n != fresh.visibleCounts[id] && d.attrs[id].Name != "" {
			return fmt.Errorf("%v shows on %d characters, not %d", d.attrs[id], fresh.visibleCounts[id], n)
		}
	}
	return nil
}
