package versions

import (
	"iter"
	"slices"
	"sort"
	"unicode"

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
type Order []text.StoredStretch

// Ordered is a reading with its Order.
type Ordered struct {
	Reading
	Order Order
}

// Orders are those of two readings.
type Orders [2]Order

// encode writes a change of slot as a stretch of no length.
func (o Order) encode() (w wire.Writer) {
	slot := uint32(0)
	for _, s := range o {
		if s.Slot != slot {
			slot = s.Slot
			w.Int(int(slot))
			w.Int(0)
		}
		w.Int(s.At)
		w.Int(s.Len)
	}
	return w
}

// Order returns the version's. Releases before 1.3 stored none, that one stored no slots, and the body of an import has none.
func (v Version) Order() (o Order) {
	for r, slot := (&wire.Reader{Rest: v.order}), uint32(0); r.More(); {
		if s := (text.Stretch{At: r.Int(), Len: r.Int()}); s.Len == 0 {
			slot = uint32(s.At)
		} else {
			o = append(o, text.StoredStretch{Stretch: s, Slot: slot})
		}
	}
	return o
}

// An arranged text is a reading, both as it reads and in its Order.
type arranged struct {
	read    []rune
	blocks  []delta.Delta
	opens   []int // where each of those is read
	seating seating

	order   Order
	stored  []int // where each of its stretches is in letters, and the end
	letters []rune
	at      []int32 // where each is read

	starts []int // where each pair is read, and the end
}

// fits reports whether the order can be that of a text with a length.
func (o Order) fits(length int) bool {
	sum := 0
	for _, s := range o {
		if sum += s.Len; s.At+s.Len > length {
			return false
		}
	}
	return o == nil || sum == length
}

// arrange takes an order that is not known to have no moves. It takes both so if one is that of another text.
func (orders Orders) arrange(first, second delta.Delta) (a, b *arranged) {
	if !orders[0].fits(first.Len()) || !orders[1].fits(second.Len()) {
		orders = Orders{}
	}
	return orders[0].arrange(first), orders[1].arrange(second)
}

func (o Order) arrange(reading delta.Delta) *arranged {
	a := &arranged{read: []rune(reading.Text()), blocks: paragraphsOf(reading), order: o, stored: []int{0}}
	a.seating = seatingOf(a.blocks)
	for at, r := range a.read {
		if r == '\n' || at == 0 {
			a.opens = append(a.opens, at)
		}
	}
	if o == nil {
		a.order = Order{{Stretch: text.Stretch{Len: len(a.read)}}}
	}
	a.letters, a.at = make([]rune, 0, len(a.read)), make([]int32, 0, len(a.read))
	for _, s := range a.order {
		a.letters = append(a.letters, a.read[s.At:s.At+s.Len]...)
		for i := range s.Len {
			a.at = append(a.at, int32(s.At+i))
		}
		a.stored = append(a.stored, len(a.letters))
	}
	return a
}

// blockAt returns the index of the block in which one of the letters is read.
func (a *arranged) blockAt(i int) int { return indexIn(a.opens, int(a.at[i])) }

func (a *arranged) seatAt(i int) seat { return a.seating.seats[a.blockAt(i)] }

// divide notes where the pairs are, of which the text is one side.
func (a *arranged) divide(pairs []pair, side int) {
	a.starts = []int{0}
	for i, p := range pairs {
		a.starts = append(a.starts, a.starts[i]+p.side(side).Len())
	}
}

// placeOf is the same for the letters of one pair that no move has parted.
func (a *arranged) placeOf(i int) [2]int {
	if i < 0 || i >= len(a.at) {
		return [2]int{absent}
	}
	return [2]int{sort.SearchInts(a.starts, int(a.at[i])+1) - 1, int(a.at[i]) - i}
}

// A passage is some words that are together in two arranged texts: the positions of its first and last letters in each.
type passage struct{ first, last [2]int }

// movesIn returns the passages that have gone to another pair, or to another place in theirs.
func movesIn(pairs []pair, a, b *arranged, pieces []piece, stay []align.Match) (moves []thing) {
	if len(a.order) <= 1 && len(b.order) <= 1 {
		return nil
	}
	var passages []passage
	var places [2][2]int // of the last
	for kept := range lettersOf(pieces) {
		if unicode.IsSpace(a.letters[kept[0]]) {
			continue
		} else if here := [2][2]int{a.placeOf(kept[0]), b.placeOf(kept[1])}; passages == nil || here != places {
			passages, places = append(passages, passage{first: kept}), here
		}
		passages[len(passages)-1].last = kept
	}
	slices.SortFunc(passages, func(p, q passage) int { return int(a.at[p.first[0]] - a.at[q.first[0]]) })
	for _, p := range passages {
		from, to, words := a.placeOf(p.first[0])[0], b.placeOf(p.first[1])[0], a.letters[p.first[0]:p.last[0]+1]
		if len(within(stay, int(a.at[p.first[0]]), int(a.at[p.last[0]])+1)) == 0 && hasAWord(words) && pairs[from].differs() && pairs[to].differs() {
			moves = append(moves, thing{spans: p.spans(a, b), reworded: !slices.Equal(words, b.letters[p.first[1]:p.last[1]+1])})
		}
	}
	return moves
}

// within returns those of some matches that have any of a stretch of the first text.
func within(all []align.Match, from, to int) []align.Match {
	all = all[sort.Search(len(all), func(i int) bool { return all[i].A+all[i].N > from }):]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].A >= to })]
}

// spans returns a passage's two ends, with the spaces and markers that go with its words.
func (p passage) spans(a, b *arranged) (both []span) {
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
	for side, t := range []*arranged{a, b} {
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

// lettersOf yields the positions in both texts of each letter that they share.
func lettersOf(pieces []piece) iter.Seq[[2]int] {
	return func(yield func([2]int) bool) {
		for _, p := range pieces {
			for i := range p.N {
				if !yield([2]int{p.A + i, p.B + i}) {
					return
				}
			}
		}
	}
}
