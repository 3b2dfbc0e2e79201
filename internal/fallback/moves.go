package fallback

import (
	"cmp"
	"slices"
	"sort"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// A patch can say a move only as a deletion and a copy, which would leave co-editors' edits behind. So moves come first. Each
// is made in the base and in the current text alike, and what remains to be merged is a change without moves:
//
//	base     laptop     current          base     current     result
//	One.     Two!       One...           Two.     Two.        Two!
//	Two.     One.       Two.       →     One.     One...      One...
//
// A move is made only if the current text surely has both ends of its passage, and its destination. Any other stays a deletion
// and a copy.

// MaxTraced is the length of the longest text in which moves are made and words compared. Both take tens of bytes for each
// character, and a text may be far longer than any book. In such a text, what they would have found is typed anew.
const MaxTraced = 4 << 20

// Rearranged is the base and the current text, after the laptop's moves.
type Rearranged struct {
	Base, Current delta.Delta
	Shifts        []textdiff.Shift // which make those moves in the current text

	mine    delta.Delta
	sources []int // of the characters of mine, in Base; see trace
	byWords bool  // some of those were found by comparing words
}

// Retrace finds the moves in a version whose edits are not known. Origins, if given, are those of its characters.
func Retrace(base, mine, current delta.Delta, origins []text.Origin) Rearranged {
	sources := trace(base.Text(), mine.Text(), origins)
	if max(base.Len(), mine.Len()) > MaxTraced {
		return Rearranged{Base: base, Current: current, mine: mine, sources: sources}
	}
	traced := slices.Clone(sources)
	traceWords(base.Text(), mine.Text(), sources)
	r := rearrange(base, mine, current, sources, func(at int) bool { return at == 0 || traced[at] >= 0 && origins[at-1] < text.Displaced })
	r.byWords = !slices.Equal(sources, traced)
	return r
}

// Rearrange is for a version whose edits are known. It is given all the characters that the base shares with that, and returns
// the patch from the new base to it too.
func Rearrange(base, mine, current delta.Delta, shared []view.Move) (r Rearranged, change delta.Delta) {
	sources := slices.Repeat([]int{typedSince}, 1+mine.Len())
	sources[0] = 0
	for _, m := range shared {
		for i := range m.Length {
			sources[1+m.To+i] = 1 + m.From + i
		}
	}
	r = rearrange(base, mine, current, sources, func(at int) bool { return at == 0 })

	var table interner
	c := newComparison(table.split(r.Base), table.split(mine), r.sources)
	var patch delta.Builder
	for i, s := range c.steps(passage{to: len(c.base), result: c.mine}, func(i int) int { return r.sources[i] }) {
		if i == 0 {
			s.Retain-- // the line break that split puts first
		}
		patch.Push(s.Op)
	}
	return r, patch.Delta()
}

// Apply makes the moves in a document that has the current text, and then a patch to what they leave.
func (r Rearranged) Apply(doc *text.Doc, by text.Author, patch delta.Delta) (all []text.Edit, _ error) {
	for _, s := range r.Shifts {
		edits, err := doc.Move(by, s.At, s.N, s.To)
		if all = append(all, edits...); err != nil {
			return all, err
		}
	}
	edits, err := doc.Edit(by, patch)
	return append(all, edits...), err
}

// A move takes the characters from one offset up to another, and puts them before a third.
type move struct{ from, to, before int }

// rearrange makes the moves that some sources show.
func rearrange(base, mine, current delta.Delta, sources []int, hasStayed func(at int) bool) Rearranged {
	before := Rearranged{Base: base, Current: current, mine: mine, sources: sources}
	moves := movesIn([]rune("\n"+base.Text()), sources, hasStayed)
	if len(moves) == 0 {
		return before
	}
	m := newMerger(base, current)
	copies, isMade := copiesIn(m.out.current), mine.Equal(current)
	located := map[move]move{}
	for _, mv := range moves {
		if there, ok := m.locateMove(mv, copies); ok && !isMade && len(located) < textdiff.MaxShifts {
			located[mv] = there
		}
	}

	// A move that divides a paragraph is a part of the change to that. If others have changed it too, that could leave a
	// paragraph that nobody has written. Should giving up such moves cause more conflicts, none divides one.
	for round := 0; ; round++ {
		after, offsets := before.with(moves, located)
		var conflicts, changed []bool
		isSettled := true
		for mv := range located {
			if m.startsParagraph(mv.from) && m.startsParagraph(mv.to) && m.startsParagraph(mv.before) {
				continue
			}
			if conflicts == nil {
				conflicts, changed = after.conflicts()
			}
			isBadSeam := func(at int) bool {
				return conflicts[offsets[at-1]] || at < len(offsets) && (conflicts[offsets[at]] || changed[offsets[at]])
			}
			if round > 1 || isBadSeam(mv.from) || isBadSeam(mv.to) || isBadSeam(mv.before) {
				delete(located, mv)
				isSettled = false
			}
		}
		if isSettled {
			return after
		}
	}
}

// with makes those of some moves that have been located in the current text. It returns the new offsets of the base's characters too.
func (r Rearranged) with(moves []move, located map[move]move) (_ Rearranged, offsets []int) {
	var inBase, inCurrent []move
	isCopied := make([]bool, 1+r.Base.Len())
	for _, mv := range moves {
		there, ok := located[mv]
		if ok {
			inBase, inCurrent = append(inBase, mv), append(inCurrent, there)
			r.Shifts = append(r.Shifts, textdiff.Shift{At: there.from - 1, N: there.to - there.from, To: there.before - 1})
		}
		for at := mv.from; at < mv.to; at++ {
			isCopied[at] = !ok
		}
	}
	r.Shifts, r.sources = textdiff.InTurn(r.Shifts), slices.Clone(r.sources)
	r.Current, _ = moved(r.Current, inCurrent)
	r.Base, offsets = moved(r.Base, inBase)
	for at, source := range r.sources {
		if source >= 0 && isCopied[source] {
			r.sources[at] = untraced
		} else if source >= 0 {
			r.sources[at] = offsets[source]
		}
	}
	return r, offsets
}

// conflicts reports, for each offset of the base, whether both sides have changed its passage, and whether it is among the words
// of a paragraph that others have changed.
func (r Rearranged) conflicts() (conflicts, changed []bool) {
	m, n := newMerger(r.Base, r.Current), 1+r.Base.Len()
	conflicts, changed = make([]bool, n), make([]bool, n)
	for _, p := range m.compare(m.table.split(r.mine), r.sources) {
		for at, isIntact := m.baseStarts[p.from], m.isIntact(p); at < m.baseStarts[p.to]; at++ {
			conflicts[at] = !isIntact
		}
	}
	for i, c := range m.inCurrent {
		for at := m.baseStarts[i] + 1; at < m.baseStarts[i+1]; at++ {
			changed[at] = c == unmatched
		}
	}
	return conflicts, changed
}

// startsParagraph reports whether an offset of the base does, or is its end.
func (m *merger) startsParagraph(offset int) bool {
	_, found := slices.BinarySearch(m.baseStarts, offset)
	return found
}

// movesIn returns moves that put the base's characters in the order of some sources, in the order in which they arrive. What is
// known to have stayed does, and besides that as much as possible.
func movesIn(base []rune, sources []int, hasStayed func(at int) bool) (moves []move) {
	isKept := make([]bool, len(base))
	var runs []view.Move // from mine to the base
	isFixed := map[int]bool{}
	for at, source := range sources {
		if source < 0 {
			continue
		}
		if at == 0 || sources[at-1] != source-1 {
			runs = append(runs, view.Move{From: at, To: source})
		}
		runs[len(runs)-1].Length++
		if isKept[source] = true; hasStayed(at) {
			isFixed[len(runs)-1] = true
		}
	}
	var candidates []view.Move // those that are in order with all that are fixed
	for from := 0; from < len(runs); {
		to, limit := from+1, len(base)
		for to < len(runs) && !isFixed[to] {
			to++
		}
		if to < len(runs) {
			limit = runs[to].To
		}
		for _, run := range runs[from:to] {
			if runs[from].To <= run.To && run.To < limit {
				candidates = append(candidates, run)
			}
		}
		from = to
	}
	stay, _ := view.LongestInOrder(candidates)

	before, joins := 0, false
	for _, run := range runs {
		end := run.To + run.Length
		for end < len(base) && !isKept[end] && base[end] != '\n' { // deleted words belong to their paragraph
			end++
		}
		last := len(moves) - 1
		switch {
		case len(stay) > 0 && stay[0] == run:
			stay, before, joins = stay[1:], end, false
		case joins && moves[last].to <= run.To && !slices.Contains(isKept[moves[last].to:run.To], true):
			moves[last].to = end
		default:
			moves, joins = append(moves, move{run.To, end, before}), true
		}
	}
	return moves
}

// locateMove returns a move of the base as one of the current text, given the copies that this has of each paragraph.
// It fails if others have deleted the passage, or have moved a paragraph out of it.
func (m *merger) locateMove(mv move, copies map[rune]int) (_ move, ok bool) {
	there := move{m.locate(mv.from), m.locate(mv.to), m.locate(mv.before)}
	if min(there.from, there.before) < 1 || there.to <= there.from { // the first line break is not really there
		return there, false
	}
	if min(mv.from, mv.before) == 1 && m.inCurrent[0] > 0 { // but others have put a real one in its place
		return there, false
	}
	within := func(paragraphs []paragraph, starts []int, mv move) (first int, _ []paragraph) {
		first = sort.SearchInts(starts, mv.from)
		return first, paragraphs[first:sort.SearchInts(starts, mv.to)]
	}
	first, had := within(m.base, m.baseStarts, mv)
	_, has := within(m.out.current, m.out.starts, there)
	here := copiesIn(has)
	for i, par := range had {
		if m.inCurrent[first+i] == unmatched && copies[par.id] == 1 && here[par.id] == 0 {
			return there, false
		}
	}
	return there, true
}

// locate returns where the current text has an offset of the base. That must be in a paragraph which others have left alone, or at
// the end of one. Otherwise it returns unmatched.
func (m *merger) locate(offset int) int {
	for _, at := range []int{offset, offset - 1} {
		if i := sort.SearchInts(m.baseStarts, at+1) - 1; i == len(m.base) {
			return m.out.starts[len(m.out.current)]
		} else if c := m.inCurrent[i]; c != unmatched {
			return m.out.starts[c] + offset - m.baseStarts[i]
		}
	}
	return unmatched
}

// moved returns a text after some moves, and the new offset of each character.
func moved(doc delta.Delta, moves []move) (_ delta.Delta, offsets []int) {
	type letter struct {
		r  rune
		op int32
	}
	letters := make([]letter, 1, 1+doc.Len()) // offsets count the line break that split puts first
	for i, op := range doc {
		for _, r := range op.Insert {
			letters = append(letters, letter{r, int32(i)})
		}
	}
	var out delta.Builder
	offsets, length := make([]int, len(letters)), 1
	emit := func(from, to int) {
		for from < to {
			var words []rune
			op := letters[from].op
			for ; from < to && letters[from].op == op; from, length = from+1, length+1 {
				words, offsets[from] = append(words, letters[from].r), length
			}
			out.Insert(string(words), doc[op].Attributes)
		}
	}
	leaving := slices.SortedFunc(slices.Values(moves), func(a, b move) int { return cmp.Compare(a.from, b.from) })
	done := 1
	for _, arriving := range append(slices.Clip(moves), move{before: len(letters)}) {
		for ; len(leaving) > 0 && leaving[0].from < arriving.before; leaving = leaving[1:] {
			emit(done, leaving[0].from)
			done = leaving[0].to
		}
		emit(done, arriving.before)
		emit(arriving.from, arriving.to)
		done = arriving.before
	}
	return out.Delta(), offsets
}
