package versions

import (
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// A pair is some whole paragraphs of one reading, and what stands in their place in another. Either may be empty. A comparison
// shows the pairs that differ, and a restore takes one side of each. So it changes just what was shown.
type pair struct {
	at            int // in the first reading
	first, second delta.Delta
}

func (p pair) side(i int) delta.Delta { return [2]delta.Delta{p.first, p.second}[i] }

func (p pair) differs() bool { return !p.first.Equal(p.second) }

// pairParagraphs divides two readings into pairs, in order. Paragraphs are together if the one has kept a word of the other. Those
// that are left between are paired from the top, and any that remain are a pair of their own.
func pairParagraphs(first, second delta.Delta) (pairs []pair) {
	a, b := paragraphsOf(first), paragraphsOf(second)
	at, i, j := 0, 0, 0
	emit := func(toI, toJ int) {
		if toI > i || toJ > j {
			p := pair{at, joined(a[i:toI]), joined(b[j:toJ])}
			if len(pairs) > 0 {
				p.cedeMarker(&pairs[len(pairs)-1])
			}
			pairs, at, i, j = append(pairs, p), p.to(), toI, toJ
		}
	}
	for _, g := range append(groupsOf(a, b), group{len(a), len(b), len(a), len(b)}) {
		for i < g.i && j < g.j && a[i].Equal(b[j]) { // such as blank ones, and the ends of a table's cells
			emit(i+1, j+1)
		}
		alike := 0
		for alike < min(g.i-i, g.j-j) && a[g.i-1-alike].Equal(b[g.j-1-alike]) {
			alike++
		}
		both := min(g.i-i, g.j-j) - alike
		emit(i+both, j+both)
		emit(g.i-alike, g.j-alike)
		emit(g.i, g.j)
		emit(g.toI, g.toJ)
	}
	return pairs
}

// cedeMarker is for a pair that has a reading's first line, if that has no marker. The other side's goes with the lines before it.
func (p *pair) cedeMarker(before *pair) {
	isOpened := func(text delta.Delta) bool { return text[0].Insert[0] == '\n' }
	if len(p.first) == 0 || len(p.second) == 0 || isOpened(p.first) == isOpened(p.second) {
		return
	}
	from, to := &p.second, &before.second
	if isOpened(p.first) {
		from, to = &p.first, &before.first
		p.at++
	}
	text := newCursor(*from)
	*to = joined([]delta.Delta{*to, text.take(1)})
	*from = text.rest()
}

// A group is paragraphs that share words: from i and j in the two readings, up to toI and toJ.
type group struct{ i, j, toI, toJ int }

func groupsOf(a, b []delta.Delta) (groups []group) {
	first, second := plain(slices.Concat(a...)), plain(slices.Concat(b...))
	rest, i, j := first.Text(), -1, -1
	enter := func(paragraph *int, char rune) {
		if char == '\n' || *paragraph < 0 {
			*paragraph++
		}
	}
	for _, op := range append(delta.DiffWords(first, second), delta.Op{Retain: len(rest)}) {
		for _, char := range op.Insert {
			enter(&j, char)
		}
		for n := op.Retain + op.Delete; n > 0 && rest != ""; n-- {
			char, size := utf8.DecodeRuneInString(rest)
			rest = rest[size:]
			if enter(&i, char); op.Delete > 0 {
				continue
			}
			if enter(&j, char); !unicode.IsLetter(char) && !unicode.IsDigit(char) {
				continue
			}
			if last := len(groups) - 1; last < 0 || groups[last].toI <= i && groups[last].toJ <= j {
				groups = append(groups, group{i: i, j: j})
			}
			groups[len(groups)-1].toI, groups[len(groups)-1].toJ = i+1, j+1
		}
	}
	return groups
}

// paragraphsOf cuts a text before each line break, since that opens the next block.
func paragraphsOf(text delta.Delta) (paragraphs []delta.Delta) {
	for _, op := range text {
		for rest := op.Insert; rest != ""; {
			end := len(rest)
			if next := strings.IndexByte(rest[1:], '\n'); next >= 0 {
				end = next + 1
			}
			if rest[0] == '\n' || len(paragraphs) == 0 {
				paragraphs = append(paragraphs, nil)
			}
			last := &paragraphs[len(paragraphs)-1]
			*last, rest = append(*last, delta.Op{Insert: rest[:end], Attributes: op.Attributes}), rest[end:]
		}
	}
	return paragraphs
}

func joined(texts []delta.Delta) delta.Delta {
	var all delta.Builder
	for _, text := range texts {
		for _, op := range text {
			all.Push(op)
		}
	}
	return all.Delta()
}

// A cursor reads a text from its start.
type cursor struct {
	ops  delta.Delta
	read int // bytes of the first of those
}

func newCursor(text delta.Delta) *cursor { return &cursor{ops: text} }

// take returns the next n characters, or all that are left.
func (c *cursor) take(n int) (taken delta.Delta) {
	for n > 0 && len(c.ops) > 0 {
		op, from := c.ops[0], c.read
		for ; n > 0 && c.read < len(op.Insert); n-- {
			_, size := utf8.DecodeRuneInString(op.Insert[c.read:])
			c.read += size
		}
		taken = append(taken, delta.Op{Insert: op.Insert[from:c.read], Attributes: op.Attributes})
		if c.read == len(op.Insert) {
			c.ops, c.read = c.ops[1:], 0
		}
	}
	return taken
}

func (c cursor) rest() delta.Delta { return c.take(math.MaxInt) }
