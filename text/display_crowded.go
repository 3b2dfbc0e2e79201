package text

import "github.com/stetsync/stet/delta"

// changeWithinLimit is change for formats that differ only in the type and name of a, and of which the limit may hide some marks.
// It looks at just two places among the marks of that sort: at a, and at the end of the room. With room for three, and b removed:
//
//	from   a b c | d e
//	to     a c d | e      b has gone, and d has come
func (p *formatReader) changeWithinLimit(from, to format, a *delta.Attribute) delta.Attributes {
	p.makeRoomFor(to)
	p.effort += p.makeRoomFor(from) / 8
	sort := sortOf(a)
	room := p.room[sort]
	start := p.rank(from, sort, a, 0)
	if start >= room {
		return nil
	}
	endFrom, endTo := min(p.rank(from, sort, a, 1), room), min(p.rank(to, sort, a, 1), room)
	// Both show so many of the marks that follow. The last of those is looked at again, since the next may be another value of it.
	common := max(0, room-max(endFrom, endTo)-1)
	differing := func(into delta.Attributes, f format, end int) delta.Attributes {
		p.ids = p.ids[:0]
		p.collectRanks(f, sort, start, end)
		p.collectRanks(f, sort, end+common, room)
		return p.appendAttributes(into[:0], p.ids)
	}
	p.attributesBefore, p.attributesAfter = differing(p.attributesBefore, from, endFrom), differing(p.attributesAfter, to, endTo)
	change := p.attributesBefore.Diff(p.attributesAfter)
	p.listed += len(change)
	return change
}

// rank counts the marks of a sort that show, and whose order against the type and name of a is below a bound.
// As in a formatSummary, a count of 255 or more is not exact.
func (p *formatReader) rank(f format, sort int, a *delta.Attribute, bound int) (n int) {
	for f != 0 && n < 255 {
		node := &p.nodes[f]
		if compareLabels(&p.attrs[node.attr], a) >= bound {
			f = node.left
			continue
		}
		if n += int(p.summaries[node.left].showing[sort]); p.showsAs(f, sort) {
			n++
		}
		f = node.right
	}
	return n
}

func (p *formatReader) showsAs(f format, sort int) bool {
	return p.summaries[f].shows && sortOf(&p.attrs[p.nodes[f].attr]) == sort
}

// collectRanks appends to p.ids those of the marks of a sort that show whose ranks are from one up to another, which is below 255.
func (p *formatReader) collectRanks(f format, sort, from, to int) {
	for ; max(from, 0) < min(to, int(p.summaries[f].showing[sort])); f = p.nodes[f].right {
		node := &p.nodes[f]
		p.collectRanks(node.left, sort, from, to)
		passed := int(p.summaries[node.left].showing[sort])
		if p.showsAs(f, sort) {
			if from <= passed && passed < to {
				p.ids = append(p.ids, node.attr)
			}
			passed++
		}
		from, to = from-passed, to-passed
	}
}
