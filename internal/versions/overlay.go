package versions

import (
	"unicode"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/align"
	"github.com/stetsync/stet/internal/wordbreak"
)

// An overlay is the two sides of a pair laid over each other, so that any of their differences can be undone.
type overlay struct {
	letters [2][]rune
	marks   [2][]*delta.Attributes
	undone  [2][]bool
	steps   [][2]int32 // each a position in both sides, or in one and absent
}

const absent = -1

// overlayOf returns a pair's. It takes no letter of a thing for one of the other side.
func (t ties) overlayOf(index int) (o overlay) {
	p, things := t.pairs[index], t.in[index]
	var apart [2][]bool
	var rest [2][]rune
	var inRest [2][]int32
	for side := range 2 {
		for _, op := range p.side(side) {
			for _, r := range op.Insert {
				o.letters[side], o.marks[side] = append(o.letters[side], r), append(o.marks[side], &op.Attributes)
			}
		}
		o.undone[side], apart[side] = make([]bool, len(o.letters[side])), make([]bool, len(o.letters[side])+1)
	}
	for _, h := range things {
		for i := h.from; i < h.to && !h.inPlace; i++ {
			apart[h.side][i] = true
		}
	}
	for side, all := range o.letters {
		for i, r := range all {
			if inRest[side] = append(inRest[side], int32(len(rest[side]))); !apart[side][i] {
				rest[side] = append(rest[side], r)
			}
		}
	}
	var stay []align.Match
	for _, m := range within(t.stay, p.at, p.to()) {
		for i, j := m.A-p.at, m.B-t.seconds[index]; i < m.A+m.N-p.at; i, j = i+1, j+1 {
			isHere := min(i, j) >= 0 && i < len(o.letters[0]) && j < len(o.letters[1])
			if isHere && !apart[0][i] && !apart[1][j] && o.letters[0][i] == o.letters[1][j] {
				stay = align.Append(stay, align.Match{A: int(inRest[0][i]), B: int(inRest[1][j]), N: 1})
			}
		}
	}
	var at [2]int32
	step := func(sides ...int) {
		next := [2]int32{absent, absent}
		for _, side := range sides {
			next[side] = at[side]
			at[side]++
		}
		o.steps = append(o.steps, next)
	}
	passThings := func(sides ...int) {
		for apart[0][at[0]] && o.letters[0][at[0]] != '\n' { // words come back before what was typed in their place, and blocks after it
			step(0)
		}
		for _, side := range sides {
			for apart[side][at[side]] {
				step(side)
			}
		}
	}
	for _, op := range diffAsShown(rest[0], rest[1], stay) {
		sides := []int{1, 0}
		if op.Insert != "" {
			sides = sides[:1]
		} else if op.Delete > 0 {
			sides = sides[1:]
		}
		for range op.Len() {
			passThings(sides...)
			step(sides...)
		}
	}
	passThings(1, 0)
	return o
}

// diffAsShown is the diff that a comparison shows, in which a person selects a passage. But if that passes over words which the
// texts are known to share, restoring the passage would lose them, so it then goes around those.
func diffAsShown(a, b []rune, shared []align.Match) []delta.Op {
	shown := diffAround(a, b, nil)
	partners, i, j := make([]int32, len(a)), 0, 0 // each is one more than a position in b
	for _, op := range shown {
		for range op.Retain {
			partners[i], i, j = int32(j+1), i+1, j+1
		}
		i, j = i+op.Delete, j+utf8.RuneCountInString(op.Insert)
	}
	for _, m := range shared {
		for n := range m.N {
			if !unicode.IsSpace(a[m.A+n]) && partners[m.A+n] != int32(m.B+n+1) {
				return diffAround(a, b, shared)
			}
		}
	}
	return shown
}

// diffAround compares what two texts have between some letters that they are known to share. Its ops cover all of both.
func diffAround(a, b []rune, shared []align.Match) (ops []delta.Op) {
	align.Each(align.Gap{A1: len(a), B1: len(b)}, shared, func(g align.Gap, m align.Match) {
		left := g.A1 - g.A0
		if was, is := string(a[g.A0:g.A1]), string(b[g.B0:g.B1]); was != is {
			for _, op := range delta.Diff(new(delta.Builder).Insert(was, nil).Delta(), new(delta.Builder).Insert(is, nil).Delta()) {
				ops, left = append(ops, op), left-op.Retain-op.Delete
			}
		}
		ops = append(ops, delta.Op{Retain: left + m.N})
	})
	return ops
}

func (o overlay) undo(s span) {
	for i := s.from; i < s.to; i++ {
		o.undone[s.side][i] = true
	}
}

// withDeletedWords widens a footnote's reference to the words that were deleted with it, or it would come back on others.
func (o overlay) withDeletedWords(s span) span {
	letters := o.letters[0]
	if s.side != 0 || letters[s.from] == '\n' {
		return s
	}
	gone := make([]bool, len(letters)+1)
	for _, step := range o.steps {
		if step[1] == absent {
			gone[step[0]] = letters[step[0]] != '\n'
		}
	}
	isBetweenWords := func(i int) bool {
		return i == 0 || i == len(letters) || !wordbreak.IsSpaced(letters[i-1]) || !wordbreak.IsSpaced(letters[i])
	}
	for i := s.from - 1; i >= 0 && gone[i]; i-- {
		if isBetweenWords(i) {
			s.from = i
		}
	}
	for i := s.to; gone[i]; i++ {
		if isBetweenWords(i + 1) {
			s.to = i + 1
		}
	}
	return s
}

// undoPassage undoes the changes between two positions in the first side, and what was added at either.
func (o overlay) undoPassage(from, to int) {
	at := 0
	for _, s := range o.steps {
		within := from <= at && (at < to || at == to && s[0] == absent)
		if s[1] != absent {
			o.undone[1][s[1]] = within
		}
		if s[0] != absent {
			o.undone[0][at] = within
			at++
		}
	}
}

// has reports whether a span has anything that is undone, or else any word that is not.
func (o overlay) has(s span, undone bool) bool {
	for i := s.from; i < s.to; i++ {
		if r := o.letters[s.side][i]; o.undone[s.side][i] == undone && (undone || r != ' ' && r != '\n') {
			return true
		}
	}
	return false
}

// text returns the second side, with the first's wherever that is undone.
func (o overlay) text() delta.Delta {
	var out delta.Builder
	var marker delta.Op // one that was left out, and is needed after all if any of its block's words follow
	for _, s := range o.steps {
		side, undone := 1, s[0] != absent && o.undone[0][s[0]] || s[1] != absent && o.undone[1][s[1]]
		if s[1] == absent || s[0] != absent && undone {
			side = 0
		}
		letter := delta.Op{Insert: string(o.letters[side][s[side]]), Attributes: *o.marks[side][s[side]]}
		shows := undone == (side == 0)
		switch {
		case shows && letter.Insert != "\n":
			out.Push(marker)
			fallthrough
		case shows:
			out.Push(letter)
			marker = delta.Op{}
		case letter.Insert == "\n" && (s[side] == 0 || len(o.letters[1-side]) == 0):
			marker = letter
		}
	}
	return out.Delta()
}
