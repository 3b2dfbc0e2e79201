package textdiff

import (
	"slices"

	"github.com/stetsync/stet/delta"
)

// A differ builds a Change. It is told, in order, which stretches of the two texts belong together, and replaces the rest.
type differ struct {
	Change
	byIDs    bool    // the two texts give their containers the same ids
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
	pushWhole(&d.out, patch, lengthOf(a))
	d.atA, d.atB = a[len(a)-1].End, b[len(b)-1].End
}

// keep compares some blocks word by word.
func (d *differ) keep(a, b []Block) {
	if len(a) > 0 && len(b) > 0 && !d.keepIfEqual(a, b) {
		d.add(a, b, InOrder(textOf(a), textOf(b)))
	}
}

func (d *differ) keepIfEqual(a, b []Block) bool {
	equal := slices.EqualFunc(a, b, func(x, y Block) bool { return x.Text.Equal(y.Text) && !d.strangers(x, y) })
	if equal && len(a) > 0 {
		d.add(a, b, nil)
	}
	return equal
}

func (d *differ) keepOrMove(a, b []Block, moved bool) {
	// If as many blocks are left, each is still itself, unless only the breaks between them have shifted.
	if !moved && (len(a) != len(b) || len(a) > 1 && sameWords(a, b)) && d.sameLabels(a, b) {
		d.keep(a, b)
		return
	}
	for i := range min(len(a), len(b)) {
		switch {
		case d.strangers(a[i], b[i]):
		case moved:
			d.Moves = append(d.Moves, Move{a[i].span(), b[i].span()})
		default:
			d.keep(a[i:i+1], b[i:i+1])
		}
	}
}

func sameWords(a, b []Block) bool { return slices.Equal(wordsIn(wordsOf(a)), wordsIn(wordsOf(b))) }

func (d *differ) doubt(all []Block) {
	d.Doubtful = append(d.Doubtful, Span{all[0].Start, all[len(all)-1].End})
}

// blocks compares a text, or the content of a cell that is within so many tables, and may have moved.
func (d *differ) blocks(was, is []Block, outer int, moved bool) {
	if len(was) == 0 || len(is) == 0 || !moved && d.keepIfEqual(was, is) {
		return
	} else if len(was) == 1 && len(is) == 1 {
		d.keepOrMove(was, is, moved)
		return
	}
	a, b := d.unitsOf(was, outer), d.unitsOf(is, outer)
	matches, doubtful := Pair(itemsOf(a), itemsOf(b))
	columns := d.pairColumns(a, b, matches)
	doubtSwaps(a, b, matches, columns, doubtful)
	doubtStrays(a, b, matches, doubtful)
	for i, u := range a {
		if doubtful[i] {
			d.doubt(u.blocks)
		}
	}

	// A table's end goes with its last row, and with the last that stays if any does.
	lastA, lastB := map[*table]Match{}, map[*table]Match{}
	for _, m := range matches {
		x, y := a[m.A.Start].table, b[m.B.Start].table
		if last, seen := lastA[x]; !seen || last.Moved || !m.Moved {
			lastA[x] = m
		}
		if last, seen := lastB[y]; !seen || last.Moved || !m.Moved {
			lastB[y] = m
		}
	}
	var from Match // the last that has not moved
	for _, m := range matches {
		x, y := a[m.A.Start], b[m.B.Start]
		if !m.Moved && !moved {
			d.converted(a[from.A.End:m.A.Start], b[from.B.End:m.B.Start], lastA, lastB)
			from = m
		}
		if x.table == nil {
			d.keepOrMove(blocksOf(a[m.A.Start:m.A.End]), blocksOf(b[m.B.Start:m.B.End]), moved || m.Moved)
			continue
		}
		d.rows(x.row, y.row, columns[[2]*table{x.table, y.table}], outer, moved || m.Moved)
		if lastA[x.table] == m && lastB[y.table] == m {
			d.keepOrMove(x.table.end, y.table.end, moved || m.Moved)
		}
	}
	if !moved {
		d.converted(a[from.A.End:], b[from.B.End:], lastA, lastB)
	}
}

// converted compares the words of a table that has become paragraphs, or was made of some, if that is all a gap has.
func (d *differ) converted(a, b []unit, pairedA, pairedB map[*table]Match) {
	isTable := func(all []unit, paired map[*table]Match) bool {
		_, known := paired[all[0].table]
		return all[0].table != nil && all[0].table == all[len(all)-1].table && !known
	}
	switch {
	case len(a) == 0 || len(b) == 0 || !sameWords(blocksOf(a), blocksOf(b)):
	case isTable(a, pairedA) && !slices.ContainsFunc(b, isRow):
		d.keep(a[0].table.all, blocksOf(b))
	case isTable(b, pairedB) && !slices.ContainsFunc(a, isRow):
		d.keep(blocksOf(a), b[0].table.all)
	}
}

func isRow(u unit) bool { return u.table != nil }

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

func (b Block) span() Span { return Span{b.Start, b.End} }
