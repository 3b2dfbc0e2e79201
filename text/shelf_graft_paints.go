package text

import (
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/flaw"
)

// This file finds a graft's paints in one block. It lifts the block's plane from the lowest layer that the edits change up to Q, as a cut
// would. That plane has the stock, with the winner among the old marks at each place. A replica differs from it only where one of the
// edits' own writes wins, and on the scions.

// isFresh reports whether a write is one of the edits'.
func (g *grafter) isFresh(y *symbols, k ink) bool { return k.tick != 0 && g.fresh[y.stamp(k)] }

// isNews reports whether replicas must be told of a change wherever it is. They keep no note of what a mark has covered, so a scion
// needs those of the window's earlier edits too.
func (g *grafter) isNews(y *symbols, c change) bool {
	_, isCovered := y.keys.all[c.key].noteOf(coveredPrefix)
	return isCovered && c.value != 0 || g.isFresh(y, c.ink)
}

func (g *grafter) paintBlock(out *graftBlock) (err error) {
	b, s := out.revision, out.shelf
	out.revision = nil
	if len(out.shoots) == 0 && !slices.ContainsFunc(b.fresh.writes, func(c change) bool { return g.isFresh(b.symbols, c.ink) }) {
		return nil
	}
	if err := b.loadLayers(never, s.counted); err != nil {
		return err
	}
	hot := idle(out.records) // what has happened from Q on
	for b.layer < len(s.layers)-1 {
		pin, end := s.layers[b.layer].pins[0], s.frame(b.layer).end
		own := b.takeLowest()
		if pin >= g.over {
			hot = b.join(hot, own, pin)
			continue
		} else if end > g.over {
			hot, own = b.part(own, g.over, end), b.part(own, pin, g.over)
		}
		b.plane = b.liftKeeping(b.plane, own, pin, func(k ink) bool { return g.isFresh(b.symbols, k) })
	}
	if b.plane.records != out.records {
		return corrupt("block %d has %d records at cut %d, not %d", b.block, b.plane.records, g.over, out.records)
	}
	p := painter{grafter: g, symbols: b.symbols, out: out, open: map[uint32]openPaint{}}
	p.list(b.plane.marks, hot)
	return nil
}

// A painter turns a block's plane into paints.
type painter struct {
	*grafter
	*symbols
	out   *graftBlock
	open  map[uint32]openPaint // by key
	brief []uint32             // the keys whose paints may end with the present shoot
}

// An openPaint has begun at a place of the block.
type openPaint struct {
	change
	isNews bool // or else it is a scion's own format
}

// list finds the places at which one of the edits' writes wins, and those at which a scion differs from the gap before it.
//
// A gap of the stock may reach over several blocks, with newer text in each. Where newer writes cover all of a block's share of it, the
// layers may say anything about the older ones; see symbols.part. So a block speaks for such a gap only on the other keys.
func (p *painter) list(marks track, hot sheet) {
	var all, leading, trailing uint32 // records
	for _, s := range hot.strips {
		if all, trailing = all+s.length, trailing+s.length; s.carried(p.over) {
			trailing = 0
		} else if trailing == all {
			leading = all
		}
	}
	coveredFirst, coveredLast := coveredKeys(hot.writes, 1, 2*leading), coveredKeys(hot.writes, 2*(all-trailing), 2*all)
	for _, c := range marks[:marks.before(1)] {
		if leading > 0 && p.out.first > 0 && p.isNews(p.symbols, c) && !coveredFirst[c.key] {
			p.add(openPaint{c, true}, 1)
		}
	}

	shoots := p.out.shoots
	passShoots := func(place uint32) {
		for ; len(shoots) > 0 && 2*(shoots[0].at+shoots[0].n)+1 <= place; shoots = shoots[1:] {
			for _, key := range p.brief {
				if !p.open[key].isNews {
					p.end(key, 2*(shoots[0].at+shoots[0].n)+1)
				}
			}
			p.brief = p.brief[:0]
		}
	}
	for _, c := range marks {
		c.place = max(c.place, 1) // the gap before belongs to another block
		passShoots(c.place)
		p.end(c.key, c.place)
		if p.isNews(p.symbols, c) {
			p.open[c.key] = openPaint{c, true}
		} else if len(shoots) > 0 && c.place > 2*shoots[0].at && !flaw.Planted(flaw.GraftInherits) {
			p.open[c.key], p.brief = openPaint{c, false}, append(p.brief, c.key)
		}
	}
	passShoots(2 * p.out.records)
	for _, key := range slices.Sorted(maps.Keys(p.open)) {
		p.end(key, 2*p.out.records+1-one(coveredLast[key] && !flaw.Planted(flaw.GraftTrustsEdges)))
	}
}

// end ends a key's paint, if it has one, before a place.
func (p *painter) end(key, place uint32) {
	if o, ok := p.open[key]; ok {
		delete(p.open, key)
		p.add(o, place)
	}
}

func (p *painter) add(o openPaint, to uint32) {
	next := paint{attr{key: p.keys.all[o.key]}, 2*p.out.first + o.place, 2*p.out.first + to}
	if o.shown() != 0 {
		next.value = p.values.all[o.value]
	}
	switch _, isCovered := next.key.noteOf(coveredPrefix); {
	case next.from >= next.to || isCovered && !o.isNews:
	case o.isNews:
		p.out.written = append(p.out.written, next)
	default:
		p.out.inherited = append(p.out.inherited, next)
	}
}

// coveredKeys returns those that have a write at every place from one up to and including another.
func coveredKeys(writes track, from, to uint32) map[uint32]bool {
	covered := map[uint32]bool{}
	for _, c := range writes[:writes.before(to+1)] {
		covered[c.key] = c.value != 0 && (c.place <= from || covered[c.key])
	}
	return covered
}
