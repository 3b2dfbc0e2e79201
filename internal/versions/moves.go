package versions

import (
	"iter"
	"slices"
	"sort"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/align"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// An Order is a reading's text.Doc.StoredOrder, or nil if that is not known. It is how a version records its moves:
//
//	the version reads   ¶One.¶Two.¶End.    and is stored as   ¶One.¶Two.¶End.
//	the present reads   ¶Two.¶End.¶One!    and is stored as   ¶One!¶Two.¶End.
//
// In that order nothing has moved, so a plain comparison finds which words are which. Words that were deleted in one place and
// typed in another are far apart in it too.
type Order []text.Stretch

// Ordered is a reading with its Order.
type Ordered struct {
	Reading
	Order Order
}

// Orders are those of two readings.
type Orders [2]Order

func (o Order) encode() (w wire.Writer) {
	for _, s := range o {
		w.Int(s.At)
		w.Int(s.Len)
	}
	return w
}

// Order returns the version's. Releases before 1.3 stored none, and the body of an import has none.
func (v Version) Order() (o Order) {
	for r := (&wire.Reader{Rest: v.order}); r.More(); {
		o = append(o, text.Stretch{At: r.Int(), Len: r.Int()})
	}
	return o
}

// An arranged text is one side of some pairs, in its Order.
type arranged struct {
	letters []rune
	at      []int32 // where each is read
	read    []rune
	starts  []int // of each pair in that, and the end
}

// arrange fails if the order is that of another text. One that is not known is taken to have no moves.
func (o Order) arrange(pairs []pair, side int) (a arranged, ok bool) {
	a.starts = []int{0}
	for _, p := range pairs {
		a.read = append(a.read, []rune(p.side(side).Text())...)
		a.starts = append(a.starts, len(a.read))
	}
	if o == nil {
		o = Order{{Len: len(a.read)}}
	}
	for _, s := range o {
		if max(s.At, len(a.letters))+s.Len > len(a.read) {
			return a, false
		}
		a.letters = append(a.letters, a.read[s.At:s.At+s.Len]...)
		for i := range s.Len {
			a.at = append(a.at, int32(s.At+i))
		}
	}
	return a, len(a.letters) == len(a.read)
}

// placeOf is the same for the letters of one pair that no move has parted.
func (a arranged) placeOf(i int) [2]int {
	if i < 0 || i >= len(a.at) {
		return [2]int{absent}
	}
	return [2]int{sort.SearchInts(a.starts, int(a.at[i])+1) - 1, int(a.at[i]) - i}
}

// A passage is some words that are together in two arranged texts: the positions of its first and last letters in each.
type passage struct{ first, last [2]int }

// moves returns the passages that have gone to another pair, or to another place in theirs.
func (orders Orders) moves(pairs []pair) (moves []thing) {
	if len(orders[0]) <= 1 && len(orders[1]) <= 1 {
		return nil
	}
	a, knowsA := orders[0].arrange(pairs, 0)
	b, knowsB := orders[1].arrange(pairs, 1)
	if !knowsA || !knowsB {
		return nil
	}
	var passages []passage
	var places [2][2]int // of the last
	for kept := range keptLetters(a.letters, b.letters) {
		if unicode.IsSpace(a.letters[kept[0]]) {
			continue
		} else if here := [2][2]int{a.placeOf(kept[0]), b.placeOf(kept[1])}; passages == nil || here != places {
			passages, places = append(passages, passage{first: kept}), here
		}
		passages[len(passages)-1].last = kept
	}
	isWord := func(r rune) bool { return !unicode.IsSpace(r) && !unicode.IsPunct(r) }
	slices.SortFunc(passages, func(p, q passage) int { return int(a.at[p.first[0]] - a.at[q.first[0]]) })
	within := slices.DeleteFunc(slices.Clone(passages), func(p passage) bool { return a.placeOf(p.first[0])[0] != b.placeOf(p.first[1])[0] })
	stays := map[passage]bool{}
	for _, p := range align.Chain(within, func(p passage) int { return int(b.at[p.first[1]]) }, func(p passage) int64 { return int64(p.last[0] - p.first[0] + 1) }) {
		stays[p] = true
	}
	for _, p := range passages {
		from, to, words := a.placeOf(p.first[0])[0], b.placeOf(p.first[1])[0], a.letters[p.first[0]:p.last[0]+1]
		if !stays[p] && slices.ContainsFunc(words, isWord) && pairs[from].differs() && pairs[to].differs() {
			moves = append(moves, thing{spans: p.spans(a, b), reworded: !slices.Equal(words, b.letters[p.first[1]:p.last[1]+1])})
		}
	}
	return moves
}

// spans returns a passage's two ends, with the spaces and markers that go with its words.
func (p passage) spans(a, b arranged) (both []span) {
	widen := func(end [2]int, step int) (_ [2]int, toTheEdge bool) {
		for {
			i, j := end[0]+step, end[1]+step
			if a.placeOf(i) != a.placeOf(end[0]) || b.placeOf(j) != b.placeOf(end[1]) {
				return end, true
			} else if a.letters[i] != b.letters[j] || !unicode.IsSpace(a.letters[i]) {
				return end, false
			}
			end = [2]int{i, j}
		}
	}
	first, _ := widen(p.first, -1)
	last, toTheEdge := widen(p.last, 1)
	if !toTheEdge && first != p.first { // or the words on either side would be joined
		last = p.last
	}
	var lines []span // the same with their line breaks, where they are whole ones
	for side, t := range []arranged{a, b} {
		from, to, pair := int(t.at[first[side]]), int(t.at[last[side]])+1, t.placeOf(first[side])[0]
		s := span{pair, side, from - t.starts[pair], to - t.starts[pair]}
		both = append(both, s)
		switch endsLine := to == len(t.read) || t.read[to] == '\n'; {
		case !endsLine || t.read[from] == '\n':
		case s.from > 0 && t.read[from-1] == '\n':
			lines = append(lines, span{pair, side, s.from - 1, s.to})
		case from == 0 && to+1 == t.starts[pair+1]: // see cedeMarker
			lines = append(lines, span{pair, side, s.from, s.to + 1})
		}
	}
	if len(lines) == len(both) {
		return lines
	}
	return both
}

// keptLetters yields the positions in both texts of each letter that they share.
func keptLetters(a, b []rune) iter.Seq[[2]int] {
	return func(yield func([2]int) bool) {
		words := func(s []rune) delta.Delta { // markers, like spaces, have no say in which words are paired
			return new(delta.Builder).Insert(strings.ReplaceAll(string(s), "\n", " "), nil).Delta()
		}
		i, j := 0, 0
		for _, op := range append(delta.DiffWords(words(a), words(b)), delta.Op{Retain: len(a)}) {
			i, j = i+op.Delete, j+utf8.RuneCountInString(op.Insert)
			for end := min(i+op.Retain, len(a)); i < end; i, j = i+1, j+1 {
				if !yield([2]int{i, j}) {
					return
				}
			}
		}
	}
}
