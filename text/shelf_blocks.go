package text

import (
	"cmp"
	"errors"
	"slices"
	"sort"
)

// This file decides where a shelf's blocks begin and end. That changes only what things cost.

// A pile is all of one block, before it is coded.
type pile struct {
	*symbols
	floor  plane
	sheets []sheet // by group, so the last is the top
	text   []byte
}

// parts returns into how many blocks a top should be divided, given the most marks that are in force at once.
func (e Effort) parts(top tally, depth uint32) int {
	items, most := top.items()+int(top.records)/recordsPerItem, e.size().block
	if items <= most {
		return 1
	}
	// Each block starts with all the marks in force. Under very many, that must stay a small share of it.
	return max(1, min(1+items*4/(3*most), int(top.records), items/(e.size().perMarkInForce*int(depth)+1)))
}

// split codes a whole pile as blocks of about equal size. In each layer, a block ends directly after a record that lives.
// If there would be only one, it returns orElse, unless that is nil.
func (p *plan) split(whole pile, newest plane, orElse []stack) ([]stack, error) {
	top := whole.sheets[len(whole.sheets)-1]
	size := tally{records: newest.records, strips: uint32(len(top.strips)), marks: uint32(len(newest.marks))}
	n := p.effort.parts(size, whole.summarize(top, newest, nil).depth)
	if p.undivided {
		n = 1
	}
	ends := make([]uint32, n) // in the plane above
	starts := make([]int, len(top.strips))
	for i := 1; i < len(starts); i++ {
		starts[i] = starts[i-1] + int(top.strips[i-1].length)
	}
	items := func(records int) int {
		return newest.marks.before(2*uint32(records)+1) + sort.SearchInts(starts, records) + records/recordsPerItem
	}
	for i := range ends {
		share := items(0) + (items(int(newest.records))-items(0))*(i+1)/n
		ends[i] = uint32(sort.Search(int(newest.records), func(records int) bool { return items(records) >= share }))
	}
	ends = p.withoutLongLabels(whole, ends)
	if n = len(ends); n == 1 && orElse != nil {
		return orElse, nil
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
		part, y := piles[i], newSymbols()
		below := plane{part.floor.records, y.translated(part.floor.marks, whole.symbols)}
		out[i].cells = make([]placed, len(p.groups))
		for j, g := range p.groups {
			s := sheet{part.sheets[j].strips, y.translated(part.sheets[j].writes, whole.symbols)}
			above := y.above(below, s, g.frame)
			if err := out[i].encode(j, g.frame, thawed{y, s, part.text}, below, above, p.effort); err != nil {
				return err
			}
			below, part.sheets[j] = above, sheet{}
		}
		return nil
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
	return p.split(whole, newest, nil)
}

var (
	errNoHistory    = corrupt("no history leads to that state")
	errWithinWindow = errors.New("cannot shelve a document within a window")
)

// Shelve converts a document that has logged nothing since its cut, and checks that it thaws as it was. A forged
// snapshot can hold a state that no history leads to, and that a shelf cannot tell. The error then wraps ErrCorrupt.
func Shelve(d *Doc, effort Effort) (*Shelf, error) {
	from := d.logged()
	s, err := sliceState(from, effort)
	if err != nil {
		return nil, err
	}
	again, err := s.Thaw(from.pins, effort)
	if err != nil || again.hash() != from.hash() {
		return nil, cmp.Or(err, errNoHistory)
	}
	return s, nil
}

func sliceState(from *state, effort Effort) (*Shelf, error) {
	y := newSymbols()
	if from.clock.highest != (Stamp{}) {
		return nil, errWithinWindow
	}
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
	if items[len(from.pins)] > 0 { // by an edit under an older cut
		return nil, errWithinWindow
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
	return p.shelve(blocks)
}

// rebalanced divides the blocks that have grown too large, and joins neighbours that have little in all their layers.
func (s *Shelf) rebalanced(effort Effort) (*Shelf, error) {
	p, changed := s.unchanged(effort), false
	var blocks []stack
	for first, end := 0, 0; first < len(s.blocks); first = end {
		for sum := 0; end < len(s.blocks); end++ {
			if sum += s.itemsOf(end); end > first && sum > effort.size().block/2 {
				break
			}
		}
		next, err := []stack{p.kept(first)}, error(nil)
		if end > first+1 {
			next, err = p.merged(first, end)
		} else if effort.parts(s.top().cells[first].tally, s.blocks[first].depth) > 1 {
			next, err = p.divided(first)
		}
		if err != nil {
			return nil, err
		}
		blocks, changed = append(blocks, next...), changed || len(next) != end-first
	}
	if !changed {
		return s, nil
	}
	return p.shelve(blocks)
}

func (s *Shelf) itemsOf(block int) int {
	items := int(s.blocks[block].records) / recordsPerItem
	for _, l := range s.layers {
		items += l.cells[block].items()
	}
	return items
}

func (p *plan) divided(block int) ([]stack, error) {
	d, err := p.from.descend(block, newSymbols())
	newest, sheets := d.plane, []sheet{d.top}
	for err == nil && d.layer > 0 {
		sheets = append(sheets, sheet{})
		sheets[len(sheets)-1], err = d.next()
	}
	if err != nil {
		return nil, err
	}
	slices.Reverse(sheets)
	return p.split(pile{d.symbols, d.plane, sheets, d.text}, newest, []stack{p.kept(block)})
}

// merged joins some blocks. It thaws them first, since their layers may differ about writes that have been overwritten.
func (p *plan) merged(first, end int) ([]stack, error) {
	w, err := p.from.apply(nil, nil, p.effort)
	if err != nil {
		return nil, err
	}
	whole := thawed{symbols: newSymbols()}
	var parts []sheet
	for block := first; block < end; block++ {
		t, err := p.from.thawBlock(w, block, p.from.boundaries())
		if err != nil {
			return nil, err
		}
		parts = append(parts, sheet{t.sheet.strips, whole.translated(t.sheet.writes, t.symbols)})
		whole.text = append(whole.text, t.text...)
	}
	whole.sheet = whole.concat(parts)
	return p.slice(whole)
}
