package text

import (
	"cmp"
	"slices"

	"github.com/stetsync/stet/internal/flaw"
)

// Next applies a window's edits in order, and takes the cut that ends it, which is shelved whatever the rule says. It lists
// the edits that were invalid. The rule's pins are all that the shelf is to keep.
//
// It rewrites a block's cells only from the lowest layer that changes there. A layer whose first pin is released is
// joined to the one below, or dropped if it is the oldest.
func (s *Shelf) Next(edits []Edit, rule CutRule, effort Effort) (next *Shelf, invalid []int, err error) {
	keep, err := pins(s.Pins()).next(rule.Keep)
	if err != nil {
		return nil, nil, err
	}
	w, err := s.apply(edits, &rule, effort)
	if err != nil {
		return nil, nil, err
	}
	if joined, err := s.joinedUnderLongLabels(w, effort); err != nil {
		return nil, nil, err
	} else if joined != s {
		return joined.Next(edits, rule, effort)
	}
	p := s.plan(keep, s.counted+one(!rule.Early && !flaw.Planted(flaw.FrozenGrace)), len(edits) == 0, effort)
	lowest := w.lowest
	for i := range s.blocks {
		lowest = min(lowest, p.lowest(i, len(s.layers)))
	}
	blocks := make([]stack, len(s.blocks))
	p.erases, p.unsettled = rule.Erasure != SparesWording, slices.Repeat([]bool{rule.Erasure == BeginsErasing}, len(blocks))
	limited := s.limited(effort, lowest)
	p.cores = make(chan struct{}, max(1, limited.Cores))
	err = limited.each(len(blocks), func(i int) (err error) {
		p.cores <- struct{}{}
		defer func() { <-p.cores }()
		blocks[i], err = p.rewrite(w.take(i))
		return err
	})
	if err == nil {
		next, err = p.shelve(blocks)
	}
	if err == nil {
		next, err = next.withWordingSettled(p.unsettled, p.erases, effort)
	}
	if err == nil {
		next, err = next.rebalanced(effort)
	}
	return next, w.invalid, err
}

// A plan says which layers a new shelf has.
type plan struct {
	from   *Shelf // nil if there is no old one
	groups []layerGroup
	effort Effort
	cores  chan struct{} // holds one for each that is rewriting

	undivided bool // blocks that it joins stay one, however large

	erases    bool
	unsettled []bool // by block; see shelf_wording.go
}

// A layerGroup is some old layers that become one, where the old top's index stands for the window's own. The last is the
// new top, and has none.
type layerGroup struct {
	frame
	from, to int
	released bool // as in layer
}

// plan groups the layers for a cut that keeps some pins.
func (s *Shelf) plan(keep pins, counted uint32, quiet bool, effort Effort) *plan {
	p, items := &plan{from: s, effort: effort}, 0
	for i, l := range s.layers {
		kept := slices.DeleteFunc(slices.Clone(l.pins), func(pin uint32) bool { return !keep.has(pin) })
		own, n := l.items(), len(p.groups)
		light := l != s.top() && items+own <= effort.size().lightLayer
		switch {
		case n > 0 && (!light || effort.Loose) && !quiet && !p.groups[n-1].released && s.mayWait(i, keep, items, effort) && !s.mayHoldUnseenLabel(p.groups[n-1].from, i):
			p.groups = append(p.groups, layerGroup{frame{pins: pins{l.pins[0]}}, i, i + 1, true})
		case n > 0 && (light || !keep.has(l.pins[0])):
			g := &p.groups[n-1]
			g.pins, g.to, items = append(g.pins, kept...), i+1, items+own
		case len(kept) > 0:
			p.groups, items = append(p.groups, layerGroup{frame{pins: kept}, i, i + 1, false}), own
		}
	}
	p.finish(s.Cut()+1, counted)
	return p
}

// items returns how many strips and writes the layer has.
func (l *layer) items() (n int) {
	for _, c := range l.cells {
		n += int(c.strips) + int(c.writes)
	}
	return n
}

// mayWait reports whether the newest layers, from one on, are all released, and too small to be worth joining to one that
// has so many items. Each cut releases the writers' pin on the one before. Without this, each would rewrite the cells of the
// laptop that left last, however much those hold. A cut that ends an empty window never waits.
//
// While layers wait, each cut rewrites them. Loose cuts care less for bytes, so they wait until that has cost as much as joining would.
func (s *Shelf) mayWait(from int, keep pins, items int, effort Effort) bool {
	const share, tightCost = 32, 4 // of an item, over a loose one
	waiting, newest := 0, 0
	for _, l := range s.layers[from : len(s.layers)-1] {
		newest = l.items()
		waiting += newest
	}
	isSmall := share*waiting < items
	if effort.Loose {
		isSmall = 2*waiting < items && waiting*waiting < 2*tightCost*items*newest
	}
	return isSmall && from < len(s.layers)-1 && !keep.anyIn(int32(s.layers[from].pins[0]), int32(s.Cut())-1)
}

// mayHoldUnseenLabel reports whether the layers from one on may spell a name or a value that has gone from the text, and was
// written since an older layer's pin. No pin has seen that, so it must be erased now, as joining the layers does.
func (s *Shelf) mayHoldUnseenLabel(older, from int) bool {
	for block := range s.blocks {
		written := false
		for i := older; i < len(s.layers)-1; i++ {
			traits := s.layers[i].cells[block].traits
			if written = written || traits&writesTelling != 0; written && i >= from && traits&spellsTelling != 0 {
				return true
			}
		}
	}
	return false
}

// unchanged returns the plan for a shelf with the same layers, at the same cut.
func (s *Shelf) unchanged(effort Effort) *plan {
	p := &plan{from: s, effort: effort}
	for i, l := range s.layers[:len(s.layers)-1] {
		p.groups = append(p.groups, layerGroup{frame{pins: l.pins}, i, i + 1, l.released})
	}
	p.finish(s.Cut(), s.counted)
	return p
}

// finish adds the top, and completes the frames.
func (p *plan) finish(cut, counted uint32) {
	top := layerGroup{frame: frame{pins{cut}, never, counted}}
	if p.from != nil {
		top.from, top.to = len(p.from.layers), len(p.from.layers)
	}
	p.groups = append(p.groups, top)
	for i := range p.groups[1:] {
		p.groups[i].end, p.groups[i].counted = p.groups[i+1].pins[0], counted
	}
}

// stays reports whether a group's cell in a block is that of its first layer, given the lowest layer that edits change.
func (p *plan) stays(g *layerGroup, block, changed int) bool {
	layers := p.from.layers
	mustTighten := func(l *layer) bool { return !p.effort.Loose && l.cells[block].traits&isLoose != 0 }
	if changed < g.to || g.isTop() && mustTighten(p.from.top()) {
		return false
	}
	for i := g.from; i < min(g.to, len(layers)-1); i++ {
		old := layers[i].pins
		if mustTighten(layers[i]) || len(layers[i].cells[block].bytes) > 0 && !slices.Equal(old, g.pins[:min(len(old), len(g.pins))]) {
			return false
		}
	}
	return true
}

// lowest returns the lowest layer that has to be read in a block, or one more than the top.
func (p *plan) lowest(block, changed int) int {
	for i := range p.groups {
		if g := &p.groups[i]; !p.stays(g, block, changed) {
			return min(g.from, changed, len(p.from.layers)-1)
		}
	}
	return changed
}

// A stack is one block of a new shelf.
type stack struct {
	summary
	cells []placed // by group
}

// placed is a cell with its words, or else with where they are.
type placed struct {
	cell
	words words
	layer *layer
	block int
}

// kept returns a block as the old shelf has it, which is right for those of its cells that stay.
func (p *plan) kept(block int) stack {
	s := p.from
	out := stack{s.blocks[block], make([]placed, len(p.groups))}
	for i, g := range p.groups {
		switch l := s.layers[min(g.from, len(s.layers)-1)]; {
		case g.isTop():
			out.cells[i] = placed{cell: s.top().cells[block], layer: s.top(), block: block}
		case l == s.top():
			out.cells[i].cell = idleCell(l.cells[block].records)
		default:
			out.cells[i] = placed{cell: l.cells[block], layer: l, block: block}
		}
	}
	return out
}

// rewrite returns a block as the new shelf has it.
func (p *plan) rewrite(b *revision) (stack, error) {
	s, out := p.from, p.kept(b.block)
	lowest := p.lowest(b.block, b.changed)
	if lowest == len(s.layers) {
		return out, nil
	}
	if err := b.load(s.Cut()+1, p.groups[0].counted); err != nil {
		return out, err
	} else if err := b.loadDownTo(lowest); err != nil {
		return out, err
	}
	unsettled := &p.unsettled[b.block]
	*unsettled = *unsettled || b.touchesErased()
	var others helpers
	errs := make([]error, len(p.groups))
	for i := range p.groups {
		g := &p.groups[i]
		if g.from < b.layer {
			continue
		}
		for b.layer < g.from { // the oldest pins have been released
			pin := s.layers[b.layer].pins[0]
			b.plane = b.lift(b.plane, b.takeLowest(), pin)
		}
		// Where a write has been overwritten, it does not matter what a layer has. So rewriting one may change the plane above it.
		if p.stays(g, b.block, b.changed) && b.plane.equal(b.planes[g.from]) {
			b.layer, b.plane = g.to, b.planes[g.to]
			continue
		}
		t := thawed{b.symbols, p.joined(b, g), b.text}
		below, above := b.plane, b.above(b.plane, t.sheet, g.frame)
		b.plane, *unsettled = above, *unsettled || p.erases && b.mayBeUnsettled(below, t.sheet, g.pins[0])
		select { // a return to one chapter rewrites many layers of few blocks
		case p.cores <- struct{}{}:
			t.symbols = b.fork()
			others.start(func() {
				defer func() { <-p.cores }()
				errs[i] = out.encode(i, g.frame, t, below, above, p.effort)
			})
		default:
			errs[i] = out.encode(i, g.frame, t, below, above, p.effort)
		}
	}
	others.wait()
	return out, cmp.Or(errs...)
}

// takeLowest takes the lowest sheet that is left.
func (b *revision) takeLowest() sheet {
	b.layer++
	return b.take(b.layer - 1)
}

// joined takes the sheets of a group, and returns them as one. If that starts at a later pin, it raises the plane to there.
func (p *plan) joined(b *revision, g *layerGroup) sheet {
	if g.isTop() {
		return b.restrict(b.part(sheet{strips: b.fresh.strips}, g.pins[0], never), g.pins)
	}
	first := p.from.layers[g.from].pins[0]
	all := b.takeLowest()
	for b.layer < g.to {
		boundary := p.from.layers[b.layer].pins[0]
		if all = b.join(all, b.takeLowest(), boundary); b.layer < g.to { // or releasing many at once would hold all that they kept
			all = b.restrict(all, slices.Compact(append(pins{first}, g.pins...)))
		}
	}
	if first < g.pins[0] {
		b.plane = b.lift(b.plane, b.part(all, first, g.pins[0]), first)
		all = b.part(all, g.pins[0], g.end)
	}
	return b.restrict(all, g.pins)
}

// above is lift, for any layer or the top, which has nothing above it.
func (y *symbols) above(below plane, s sheet, f frame) plane {
	if f.isTop() {
		return plane{}
	}
	return y.lift(below, s, f.pins[0])
}

// encode codes one of the block's cells.
func (out *stack) encode(group int, f frame, t thawed, below, above plane, effort Effort) error {
	c, spelled, err := t.encodeCell(f, below, t.sheet, above, effort)
	if f.isTop() {
		spelled[wordText], out.summary = t.text, t.summarize(t.sheet, below, t.text)
	}
	out.cells[group] = placed{cell: c, words: spelled}
	return err
}
