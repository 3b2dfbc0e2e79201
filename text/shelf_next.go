package text

import (
	"errors"
	"fmt"
	"slices"
	"sort"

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
	w, err := s.apply(edits, effort)
	if err != nil {
		return nil, nil, err
	}
	w.fateTable = w.expired(s.Cut()+1, rule.Early)
	p := s.plan(keep, s.counted+one(!rule.Early && !flaw.Planted(flaw.FrozenGrace)), effort)
	lowest := w.lowest
	for i := range s.blocks {
		lowest = min(lowest, p.lowest(i, len(s.layers)))
	}
	blocks := make([][]stack, len(s.blocks))
	err = s.limited(effort, lowest).each(len(blocks), func(i int) (err error) {
		blocks[i], err = p.rewrite(w.revise(i))
		return err
	})
	if err == nil {
		next, err = p.shelve(slices.Concat(blocks...))
	}
	if err == nil {
		next, err = next.withoutSmallBlocks(effort)
	}
	return next, w.invalid, err
}

// A plan says which layers a new shelf has.
type plan struct {
	from   *Shelf // nil if there is no old one
	groups []layerGroup
	effort Effort
}

// A layerGroup is some old layers that become one, where the old top's index stands for the window's own. The last is the
// new top, and has none.
type layerGroup struct {
	frame
	from, to int
}

func (s *Shelf) plan(keep pins, counted uint32, effort Effort) *plan {
	p, items := &plan{from: s, effort: effort}, 0
	for i, l := range s.layers {
		kept := slices.DeleteFunc(slices.Clone(l.pins), func(pin uint32) bool { return !keep.has(pin) })
		own := 0
		for _, c := range l.cells {
			own += int(c.strips) + int(c.writes)
		}
		light := l != s.top() && items+own <= effort.size().lightLayer
		if n := len(p.groups); n > 0 && (light || !keep.has(l.pins[0])) {
			g := &p.groups[n-1]
			g.pins, g.to, items = append(g.pins, kept...), i+1, items+own
		} else if len(kept) > 0 {
			p.groups, items = append(p.groups, layerGroup{frame{pins: kept}, i, i + 1}), own
		}
	}
	p.finish(s.Cut()+1, counted)
	return p
}

// unchanged returns the plan for a shelf with the same layers, at the same cut.
func (s *Shelf) unchanged(effort Effort) *plan {
	p := &plan{from: s, effort: effort}
	for i, l := range s.layers[:len(s.layers)-1] {
		p.groups = append(p.groups, layerGroup{frame{pins: l.pins}, i, i + 1})
	}
	p.finish(s.Cut(), s.counted)
	return p
}

// finish adds the top, and completes the frames.
func (p *plan) finish(cut, counted uint32) {
	p.groups = append(p.groups, layerGroup{frame: frame{pins{cut}, never, counted}})
	for i := range p.groups[1:] {
		p.groups[i].end, p.groups[i].counted = p.groups[i+1].pins[0], counted
	}
}

// stays reports whether a group's cell in a block is that of its first layer, given the lowest layer that edits change.
func (p *plan) stays(g *layerGroup, block, changed int) bool {
	layers := p.from.layers
	if changed < g.to {
		return false
	}
	for i := g.from; i < min(g.to, len(layers)-1); i++ {
		old := layers[i].pins
		if len(layers[i].cells[block].bytes) > 0 && !slices.Equal(old, g.pins[:min(len(old), len(g.pins))]) {
			return false
		}
	}
	return true
}

// lowest returns the lowest layer that has to be read in a block, or one more than the top.
func (p *plan) lowest(block, changed int) int {
	for i := range p.groups[1:] {
		if g := &p.groups[i]; !p.stays(g, block, changed) {
			return min(g.from, changed)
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
		switch l := s.layers[g.from]; {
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

// A pile is one block of a new shelf before it is coded, from some group up.
type pile struct {
	*symbols
	floor  plane
	sheets []sheet // the last is the top
	text   []byte
}

// rewrite returns the block or blocks that take the place of one.
func (p *plan) rewrite(b *revision) ([]stack, error) {
	s, out := p.from, p.kept(b.block)
	lowest := p.lowest(b.block, b.changed)
	if lowest == len(s.layers) {
		return []stack{out}, nil
	}
	if err := b.load(s.Cut()+1, p.groups[0].counted); err != nil {
		return nil, err
	}
	top := b.restrict(b.part(sheet{strips: b.fresh.strips}, s.Cut()+1, never), pins{s.Cut() + 1})
	b.fresh = sheet{}
	planes := func(lowest int) (pile, []plane, error) {
		if err := b.loadDownTo(lowest); err != nil {
			return pile{}, nil, err
		}
		pile := p.regroup(b)
		pile.sheets = append(pile.sheets, top)
		return pile, p.planes(pile), nil
	}
	pile, between, err := planes(lowest)
	if err != nil {
		return nil, err
	}
	if newest := between[len(between)-1]; p.parts(top, newest) > 1 {
		if pile, _, err = planes(min(lowest, p.groups[0].from+len(s.layers)*int(one(len(p.groups) == 1)))); err != nil {
			return nil, err
		}
		return p.split(pile, newest)
	}
	stays := func(g *layerGroup) bool {
		return p.stays(g, b.block, b.changed) && (!g.isTop() || b.changed == len(s.layers))
	}
	err = p.encode(&out, pile, between, stays)
	return []stack{out}, err
}

// regroup joins the sheets that have been read into those of the groups.
func (p *plan) regroup(b *revision) pile {
	out, layers := pile{symbols: b.symbols, floor: b.plane, text: b.text}, p.from.layers
	next := b.layer
	dropUpTo := func(layer int) {
		for ; next < layer; next++ {
			out.floor = b.lift(out.floor, b.sheets[next], layers[next].pins[0])
		}
	}
	for _, g := range p.groups[:len(p.groups)-1] {
		if g.from < b.layer {
			continue
		}
		dropUpTo(g.from)
		joined := b.sheets[g.from]
		for next++; next < g.to; next++ {
			joined = b.join(joined, b.sheets[next], layers[next].pins[0])
			if next+1 < g.to { // or releasing many at once would hold all that they ever kept
				joined = b.restrict(joined, slices.Compact(append(pins{layers[g.from].pins[0]}, g.pins...)))
			}
		}
		if was := layers[g.from].pins[0]; was < g.pins[0] {
			out.floor = b.lift(out.floor, b.part(joined, was, g.pins[0]), was)
			joined = b.part(joined, g.pins[0], g.end)
		}
		out.sheets = append(out.sheets, b.restrict(joined, g.pins))
	}
	dropUpTo(len(layers))
	return out
}

// planes returns the plane below each of a pile's sheets.
func (p *plan) planes(from pile) []plane {
	planes, groups := []plane{from.floor}, p.groups[len(p.groups)-len(from.sheets):]
	for i, s := range from.sheets[:len(from.sheets)-1] {
		planes = append(planes, from.lift(planes[i], s, groups[i].pins[0]))
	}
	return planes
}

// encode codes the cells of a pile, but for those that stay.
func (p *plan) encode(out *stack, from pile, planes []plane, stays func(*layerGroup) bool) error {
	planes = append(planes, plane{})
	for i, s := range from.sheets {
		at := len(p.groups) - len(from.sheets) + i
		g := &p.groups[at]
		if stays(g) {
			continue
		}
		c, spelled, err := from.encodeCell(g.frame, planes[i], s, planes[i+1])
		if err != nil {
			return err
		}
		if g.isTop() {
			spelled[wordText], out.summary = from.text, from.summarize(s, planes[i], from.text)
		}
		out.cells[at] = placed{cell: c, words: spelled}
	}
	return nil
}

// parts returns into how many blocks a top should be divided.
func (p *plan) parts(top sheet, newest plane) int {
	items, most := len(top.strips)+len(newest.marks)+int(newest.records)/recordsPerItem, p.effort.size().block
	if items <= most {
		return 1
	}
	// Each block starts with all the marks in force. Under very many, that must not come to more than the rest.
	return min(1+items*4/(3*most), int(newest.records), items/(2*newest.depth()+1))
}

// depth returns the most marks that are in force at once.
func (p plane) depth() (most int) {
	inForce := map[uint32]bool{}
	for _, c := range p.marks {
		if inForce[c.key] = true; c.value == 0 {
			delete(inForce, c.key)
		}
		most = max(most, len(inForce))
	}
	return most
}

// split codes a whole pile as blocks of about equal size. In each layer, a block ends directly after a record that lives.
func (p *plan) split(whole pile, newest plane) ([]stack, error) {
	top := whole.sheets[len(whole.sheets)-1]
	n := max(1, p.parts(top, newest))
	ends := make([]uint32, n) // in the plane above
	items := func(records int) int { return newest.marks.before(2*uint32(records)+1) + records/recordsPerItem }
	for i := range ends {
		share := items(0) + (items(int(newest.records))-items(0))*(i+1)/n
		ends[i] = uint32(sort.Search(int(newest.records), func(records int) bool { return items(records) >= share }))
	}
	piles := make([]pile, n)
	for i := range piles {
		piles[i].sheets = make([]sheet, len(whole.sheets))
	}
	for at, s := range slices.Backward(whole.sheets) {
		var all []uint32
		all, ends = endsAfterLiving(s.strips, ends, p.groups[at].pins[0])
		for i, part := range whole.divide(s, all) {
			piles[i].sheets[at] = part
		}
		whole.sheets[at] = sheet{}
	}
	text := whole.text
	for i, part := range whole.divide(whole.floor.sheet(), ends) {
		records, _, _ := countRecords(part.strips, 0)
		size, _ := measure(text, countContent(piles[i].sheets[len(whole.sheets)-1].strips))
		piles[i].floor, piles[i].text, text = plane{records, part.writes}, text[:size], text[size:]
	}

	out := make([]stack, n)
	return out, p.effort.each(n, func(i int) error {
		part := piles[i]
		piles[i], part.symbols = pile{}, newSymbols()
		part.floor.marks = part.translated(part.floor.marks, whole.symbols)
		for j := range part.sheets {
			part.sheets[j].writes = part.translated(part.sheets[j].writes, whole.symbols)
		}
		out[i].cells = make([]placed, len(p.groups))
		return p.encode(&out[i], part, p.planes(part), func(*layerGroup) bool { return false })
	})
}

// endsAfterLiving returns how many records, and how many carried ones, there are up to each of so many that live. The last
// takes all the rest.
func endsAfterLiving(strips []strip, living []uint32, pin uint32) (all, carried []uint32) {
	var records, fromBelow, alive uint32
	var r strip
	for i, end := range living {
		for last := i == len(living)-1; (last || alive < end) && (r.length > 0 || len(strips) > 0); {
			if r.length == 0 {
				r, strips = strips[0], strips[1:]
			}
			n := r.length
			if r.lives() && !last {
				n = min(n, end-alive)
			}
			records, fromBelow, alive = records+n, fromBelow+n*one(r.carried(pin)), alive+n*one(r.lives())
			r.length -= n
		}
		all, carried = append(all, records), append(carried, fromBelow)
	}
	return all, carried
}

func countContent(strips []strip) (characters uint32) {
	for i := range strips {
		characters += strips[i].length * one(strips[i].hasContent())
	}
	return characters
}

// slice codes a sheet that has the whole history of some text.
func (p *plan) slice(t thawed) ([]stack, error) {
	whole := pile{symbols: t.symbols, floor: t.lift(plane{}, t.part(t.sheet, 0, p.groups[0].pins[0]), 0), text: t.text}
	var halve func(s sheet, groups []layerGroup)
	halve = func(s sheet, groups []layerGroup) {
		if s = t.part(s, groups[0].pins[0], groups[len(groups)-1].end); len(groups) == 1 {
			whole.sheets = append(whole.sheets, t.restrict(s, groups[0].pins))
			return
		}
		halve(s, groups[:len(groups)/2])
		halve(s, groups[len(groups)/2:])
	}
	halve(t.sheet, p.groups)
	newest := whole.floor
	for i, s := range whole.sheets {
		if _, carried, _ := countRecords(s.strips, p.groups[i].pins[0]); carried != newest.records {
			return nil, errNoHistory
		}
		newest = t.lift(newest, s, p.groups[i].pins[0])
	}
	return p.split(whole, newest)
}

var errNoHistory = fmt.Errorf("%w: no history leads to that state", ErrCorrupt)

// Shelve converts a document that has logged nothing since its cut.
func Shelve(d *Doc, effort Effort) (*Shelf, error) {
	from, y := d.logged(), newSymbols()
	f := y.newFlattener(from, 0)
	var text []byte
	for r := range from.all() {
		f.add(r, 0, r.length)
		text = append(text, from.content(r)...)
	}
	whole := f.sheet()

	items := make([]int, len(from.pins)+1) // by how many pins are no later
	for _, r := range whole.strips {
		if items[from.pins.countUpTo(r.born)]++; !r.lives() {
			items[from.pins.countUpTo(r.died)] += 2
		}
	}
	for _, c := range whole.writes {
		items[from.pins.countUpTo(int32(y.whos.all[c.who].Cut))] += 2 * int(one(c.value != 0))
	}
	if items[len(from.pins)] > 0 {
		return nil, errors.New("cannot shelve a document within a window")
	}
	p, sum := &plan{effort: effort}, 0
	for i, pin := range from.pins[:len(from.pins)-1] {
		if sum += items[i+1]; i == 0 || sum > effort.size().lightLayer {
			p.groups, sum = append(p.groups, layerGroup{}), items[i+1]
		}
		g := &p.groups[len(p.groups)-1]
		g.pins = append(g.pins, pin)
	}
	p.finish(from.cut, Grace)
	blocks, err := p.slice(thawed{y, whole, text})
	if err != nil {
		return nil, err
	}
	s, err := p.shelve(blocks)
	if err == nil && s.Digest() != from.topDigest() {
		return nil, errNoHistory
	}
	return s, err
}

// withoutSmallBlocks joins neighbouring blocks that have little in all their layers together.
func (s *Shelf) withoutSmallBlocks(effort Effort) (*Shelf, error) {
	var starts []int
	sum := 0
	for i, b := range s.blocks {
		items := int(b.records) / recordsPerItem
		for _, l := range s.layers {
			items += l.cells[i].items()
		}
		if sum += items; i == 0 || sum > effort.size().block/2 {
			starts, sum = append(starts, i), items
		}
	}
	if len(starts) == len(s.blocks) {
		return s, nil
	}
	w, err := s.apply(nil, effort)
	if err != nil {
		return nil, err
	}
	p := s.unchanged(effort)
	var blocks []stack
	for i, end := range append(starts[1:], len(s.blocks)) {
		if end == starts[i]+1 {
			blocks = append(blocks, p.kept(starts[i]))
			continue
		}
		whole := thawed{symbols: newSymbols()}
		var parts []sheet
		for block := starts[i]; block < end; block++ {
			t, err := s.thawBlock(w, block, s.Pins())
			if err != nil {
				return nil, err
			}
			parts, whole.text = append(parts, sheet{t.sheet.strips, whole.translated(t.sheet.writes, t.symbols)}), append(whole.text, t.text...)
		}
		whole.sheet = whole.concat(parts)
		joined, err := p.slice(whole)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, joined...)
	}
	return p.shelve(blocks)
}
