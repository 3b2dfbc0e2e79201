package text

import (
	"cmp"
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
	formats := formatCheck{Doc: d, checked: make([]checkedFormat, len(d.nodes))}
	for i, leaf := range leaves {
		if d.leaves[leaf.index] != leaf || (i+1 < len(leaves)) != (leaf.next != nil) || leaf.next != nil && leaf.next != leaves[i+1] {
			return fmt.Errorf("leaf %d is linked wrongly", i)
		}
		for j := range leaf.runs {
			if err := errors.Join(d.verifyRun(location{leaf, j, 0}), formats.ofRun(&leaf.runs[j])); err != nil {
				return fmt.Errorf("run %+v: %w", leaf.runs[j], err)
			}
			records += leaf.runs[j].length
		}
	}
	if len(leaves) != len(d.leaves) || records != d.base+uint32(len(d.leafOf)) {
		return errors.New("a leaf or a record is missing")
	}
	return errors.Join(d.verifyOrder(), d.verifyCaches())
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
	} else if r.bytes > 0 || r.visible() || !r.isSlot() && !d.fate(r.fate).blank {
		content := d.content(r)
		size, wide := measure(content, r.length)
		if size != int(r.bytes) || wide != int(r.wide) || r.length > maxRun || !utf8.Valid(content) {
			return errors.New("its content does not fit it")
		}
	}
	if (r.born == never || r.died == unsent) && d.outbox.count == 0 {
		return errors.New("it is unsent, but no edit is")
	}
	if err := d.verifyFate(r); err != nil {
		return err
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
	return nil
}

func (d *Doc) verifyFate(r *run) error {
	f := d.fate(r.fate)
	logged := f.logged()
	if err := errors.Join(logged.check(), logged.fits(r, d.cut)); err != nil {
		return err
	}
	shown := f.withUnsent()
	if r.isSlot() != (f.slot != "") || (r.fate&unshownFate != 0) != (r.isSlot() || shown.hidden()) || (r.fate&aliasedFate == 0) != f.aliases.empty() {
		return errors.New("its fate's id misleads")
	}
	if f.unsent.any(func(p *plea) bool { return d.outbox.find(p.stamp) == nil }) ||
		f.aliases.any(func(a alias) bool { return a.window == never && d.outbox.find(a.Stamp) == nil }) {
		return errors.New("a Hide or a Keep is unsent, but its edit is not")
	}
	if r.visible() && !d.isNamed(r) {
		return errors.New("it shows, but has no name")
	}
	return nil
}

// verifyOrder compares the reading order that has been kept up with one that is built afresh.
func (d *Doc) verifyOrder() error {
	slots := 0
	for r := range d.all() {
		if r.isSlot() {
			slots++
		}
	}
	if slots != d.slots {
		return fmt.Errorf("there are %d slots, not %d", slots, d.slots)
	}
	if d.order == nil {
		return nil
	}
	pos, records := 0, uint32(0)
	for at := range d.onwards(d.find(sentinel.id)) {
		if got := d.position(at); got != pos || at.run().visible() && d.seek(pos) != at {
			return fmt.Errorf("run %+v is read at %d, but found at %d", *at.run(), pos, got)
		}
		pos, records = d.positionAfter(location{at.leaf, at.runIndex, at.run().length - 1}), records+at.run().length
	}
	if pos != d.Len() || records != d.nextID() {
		return errors.New("the reading order leaves something out")
	}
	if d.cutting == nil && len(d.deferred.marks) == 0 && d.Clone().Text() != d.Text() {
		return errors.New("the reading order is out of date")
	}
	return nil
}

// A formatCheck verifies each node of the formats once, however many formats share it.
type formatCheck struct {
	*Doc
	checked []checkedFormat // by format
}

type checkedFormat struct {
	first, last format // the nodes of its first and last writes; 0 until it is checked
	orphan      bool   // one of its writes is unsent, but that write's edit is not
}

func (c *formatCheck) ofRun(r *run) error {
	if err := errors.Join(c.check(r.format), c.check(r.gapFormat)); err != nil {
		return err
	}
	stale := r.born == never && c.outbox.staleFormats
	if !stale && (c.checked[r.format].orphan || c.checked[r.gapFormat].orphan) {
		return errors.New("a mark is unsent, but its edit is not")
	}
	return nil
}

func (c *formatCheck) check(f format) error {
	if f == 0 || c.checked[f].first != 0 {
		return nil
	}
	n := c.nodes[f]
	if err := errors.Join(c.check(n.left), c.check(n.right)); err != nil {
		return err
	}
	if n.left != 0 && c.nodes[n.left].priority >= n.priority || n.right != 0 && c.nodes[n.right].priority > n.priority {
		return fmt.Errorf("the marks around %v are in the wrong shape", n.write)
	}
	left, right := c.checked[n.left], c.checked[n.right]
	if n.left != 0 && !c.inOrder(left.last, f) || n.right != 0 && !c.inOrder(f, right.first) {
		return fmt.Errorf("the marks around %v are out of order", n.write)
	}
	orphan := left.orphan || right.orphan || n.unsent && c.outbox.find(n.stamp) == nil
	c.checked[f] = checkedFormat{first: cmp.Or(left.first, f), last: cmp.Or(right.last, f), orphan: orphan}
	return nil
}

// inOrder reports whether the write of one node may come just before that of another.
func (c *formatCheck) inOrder(first, second format) bool {
	a, b := c.nodes[first], c.nodes[second]
	order := c.compareKeys(a.attr, b.attr)
	return order < 0 || order == 0 && !a.unsent && b.unsent && a.stamp.less(b.stamp)
}

// joined returns the index in as few segments as it takes.
func (x index) joined() (joined index) {
	for _, s := range x {
		if n := len(joined) - 1; n >= 0 && joined[n].first+joined[n].n == s.first && joined[n].id+joined[n].n == s.id {
			joined[n].n += s.n
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// verifyCaches compares what was built when first needed, and kept up since, with what would be built now.
func (d *Doc) verifyCaches() error {
	fresh := state{tree: d.tree, formatTable: d.formatTable}
	for cut, x := range d.numberings {
		if !slices.Equal(x, fresh.numbering(cut)) {
			return fmt.Errorf("the numbering of cut %d has changed", cut)
		}
	}
	for keep, x := range d.aliases {
		want := fresh.aliasesOf(keep)
		if x.window != want.window || !slices.Equal(x.joined(), want.joined()) {
			return fmt.Errorf("the aliases from %v are %v, not %v", keep, want, x)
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
