package textdiff

import (
	"slices"

	"github.com/stetsync/stet/delta"
)

// A differ builds a Change. It is told, in order, which stretches of the two texts belong together, and replaces the rest.
type differ struct {
	Change
	target   []Block // all of the second text
	out      delta.Builder
	atA, atB int // how far the patch has come in each text
}

// replaceUpTo deletes and inserts whatever has been passed over.
func (d *differ) replaceUpTo(a, b int) {
	for i := blockAt(d.target, d.atB); i < len(d.target) && d.target[i].Start < b; i++ {
		for _, op := range d.target[i].Text {
			d.out.Push(op)
		}
	}
	d.out.Delete(a - d.atA)
	d.atA, d.atB = a, b
}

// add appends the patch from some blocks to some others. Neither may be none.
func (d *differ) add(a, b []Block, patch delta.Delta) {
	d.replaceUpTo(a[0].Start, b[0].Start)
	rest := lengthOf(a)
	for _, op := range patch {
		d.out.Push(op)
		rest -= op.Retain + op.Delete
	}
	d.out.Retain(rest, nil)
	d.atA, d.atB = a[len(a)-1].End, b[len(b)-1].End
}

// keep compares some blocks word by word.
func (d *differ) keep(a, b []Block) {
	if len(a) > 0 && len(b) > 0 && !d.keepIfEqual(a, b) {
		d.add(a, b, InOrder(textOf(a), textOf(b)))
	}
}

func (d *differ) keepIfEqual(a, b []Block) bool {
	equal := slices.EqualFunc(a, b, func(x, y Block) bool { return x.Text.Equal(y.Text) })
	if equal && len(a) > 0 {
		d.add(a, b, nil)
	}
	return equal
}

func (d *differ) doubt(all []Block, cause Block) {
	d.Doubtful = append(d.Doubtful, Doubt{Block{Start: all[0].Start, End: all[len(all)-1].End}, cause})
}

// blocks compares a text, or the content of a cell that is within so many tables.
func (d *differ) blocks(was, is []Block, outer int) {
	if len(was) == 0 || len(is) == 0 || d.keepIfEqual(was, is) {
		return
	}
	a, b := unitsOf(was, outer), unitsOf(is, outer)
	if len(a) == 1 && len(b) == 1 && !a[0].isTable && !b[0].isTable {
		d.keep(was, is)
		return
	}
	var from pair      // the first units after the last table
	var anchors []pair // the unchanged blocks since, counted from there
	matches := matchUnits(a, b)
	doubtRivals(a, b, matches, outer)
	for _, m := range matches {
		x, y := a[m.a], b[m.b]
		if m.doubtful {
			d.doubt(x.blocks, spanOf(a))
		}
		switch {
		case m.moved && x.isTable:
			d.tables([]unit{x}, []unit{y}, outer, true)
		case m.moved:
			d.Moves = append(d.Moves, Move{x.blocks[0], y.blocks[0]})
		case x.isTable:
			startA, endA := pieces(a, from.a, m.a, y, outer)
			startB, endB := pieces(b, from.b, m.b, x, outer)
			d.prose(a[from.a:startA], b[from.b:startB], anchors)
			d.tables(a[startA:endA], b[startB:endB], outer, false)
			from, anchors = pair{endA, endB}, nil
		case x.text == y.text:
			anchors = append(anchors, pair{m.a - from.a, m.b - from.b})
		}
	}
	d.prose(a[from.a:], b[from.b:], anchors)
}

// prose compares the text between two tables word by word. The anchors are the blocks that have neither changed nor moved.
//
// That alone can keep the wrong ones of blocks that read the same. If the first of these sections is deleted and a third is
// added, it is shortest to make Boris of Anna and Hilde of Boris, who then has his notes:
//
//	Anna / To be written. / Boris / To be written.   ──▶   Boris / To be written. / Hilde / To be written.
//
// So where an anchor is lost, it compares again around the anchors, unless that keeps less of the blocks that occur once.
func (d *differ) prose(a, b []unit, anchors []pair) {
	if len(a) == 0 || len(b) == 0 {
		return
	}
	patch := byWords(a, b)
	m := mappingOf(patch)
	isLost := func(p pair) bool {
		for _, back := range []int{1, max(lengthOf(a[p.a].blocks)-1, 1)} { // its last character, and its first
			at, kept := m.follow(a[p.a].end() - back - a[0].start())
			if !kept || at != b[p.b].end()-back-b[0].start() {
				return true
			}
		}
		return false
	}
	if slices.ContainsFunc(anchors, isLost) {
		var out delta.Builder
		var from pair
		var lost []pair
		for _, p := range append(anchors, pair{len(a), len(b)}) {
			if p.a < len(a) && isLost(p) {
				lost = append(lost, pair{p.a - from.a, p.b - from.b})
				continue
			}
			to := pair{min(p.a+1, len(a)), min(p.b+1, len(b))}
			x, y := a[from.a:p.a], b[from.b:p.b]
			better := around(x, y, lost)
			if len(lost) > 0 {
				if plain := byWords(x, y); soleTextKept(x, plain) > soleTextKept(x, better) {
					better = plain
				}
			}
			pushWhole(&out, better, x)
			pushWhole(&out, byWords(a[p.a:to.a], b[p.b:to.b]), a[p.a:to.a])
			from, lost = to, nil
		}
		patch = out.Delta()
	}
	d.add([]Block{spanOf(a)}, []Block{spanOf(b)}, patch)
}

// around is byWords that keeps some anchors.
func around(a, b []unit, anchors []pair) delta.Delta {
	var out delta.Builder
	var from pair
	upTo := func(to pair) {
		pushWhole(&out, byWords(a[from.a:to.a], b[from.b:to.b]), a[from.a:to.a])
		from = to
	}
	for _, p := range anchors {
		upTo(p)
		upTo(pair{p.a + 1, p.b + 1})
	}
	upTo(pair{len(a), len(b)})
	return out.Delta()
}

// pushWhole appends a patch to some units, and retains what it leaves of them.
func pushWhole(out *delta.Builder, patch delta.Delta, to []unit) {
	rest := spanOf(to).End - spanOf(to).Start
	for _, op := range patch {
		out.Push(op)
		rest -= op.Retain + op.Delete
	}
	out.Retain(rest, nil)
}

// soleTextKept counts the characters that a patch keeps of the blocks that occur once, without their markers.
func soleTextKept(a []unit, patch delta.Delta) (n int) {
	m := mappingOf(patch)
	for _, u := range a {
		for at := u.start() + 1; at < u.end() && !u.repeated; at++ {
			if _, kept := m.follow(at - a[0].start()); kept {
				n++
			}
		}
	}
	return n
}

// byWords is InOrder for some units. Those that are apart are deleted or inserted whole.
func byWords(a, b []unit) delta.Delta {
	var restA, restB, takeOut, putIn delta.Builder
	for _, u := range a {
		if u.apart {
			takeOut.Delete(lengthOf(u.blocks))
		} else {
			takeOut.Retain(lengthOf(u.blocks), nil)
			pushText(&restA, u.blocks)
		}
	}
	for _, u := range b {
		if u.apart {
			pushText(&putIn, u.blocks)
		} else {
			putIn.Retain(lengthOf(u.blocks), nil)
			pushText(&restB, u.blocks)
		}
	}
	return delta.Compose(delta.Compose(takeOut.Delta(), InOrder(restA.Delta(), restB.Delta())), putIn.Delta())
}

func pushText(out *delta.Builder, all []Block) {
	for _, b := range all {
		for _, op := range b.Text {
			out.Push(op)
		}
	}
}

func textOf(all []Block) delta.Delta {
	var out delta.Builder
	pushText(&out, all)
	return out.Delta()
}

func lengthOf(all []Block) int { return all[len(all)-1].End - all[0].Start }

// spanOf returns the bounds of some units.
func spanOf(all []unit) Block {
	if len(all) == 0 {
		return Block{}
	}
	return Block{Start: all[0].start(), End: all[len(all)-1].end()}
}
