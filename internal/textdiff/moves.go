package textdiff

import (
	"slices"
	"strconv"

	"github.com/stetsync/stet/delta"
)

// While a patch is rewritten, the marker that each move inserts has this mark, with the move's number. It never leaves this package.
const moveMark = "block.$move"

// tagging returns the patch that gives a marker that mark.
func tagging(after, move int) delta.Delta {
	return new(delta.Builder).Retain(after, nil).Retain(1, delta.Attributes{{Type: moveMark, Name: endMark, Value: strconv.Itoa(move)}}).Delta()
}

// untag returns a patch without those marks, and its moves, given where each is from.
func untag(patch delta.Delta, from []Span) (_ delta.Delta, moves []Move) {
	var out delta.Builder
	at, open := 0, false
	for _, op := range patch {
		if op.Insert == "" {
			at, open = at+op.Retain, false
			out.Push(op)
			continue
		}
		for _, b := range splitBlocks(delta.Delta{op}) {
			for _, piece := range b.Text {
				if n, err := strconv.Atoi(piece.Attributes.Get(moveMark, endMark)); err == nil && 0 <= n && n < len(from) {
					moves, open = append(moves, Move{from[n], Span{at, at}}), true
					piece.Attributes = piece.Attributes.Apply(delta.Attributes{{Type: moveMark, Name: endMark}})
				} else if piece.Insert == marker {
					open = false
				}
				if at += piece.Len(); open {
					moves[len(moves)-1].To.End = at
				}
				out.Push(piece)
			}
		}
	}
	slices.SortFunc(moves, func(x, y Move) int { return x.From.Start - y.From.Start })
	return out.Delta(), moves
}

// Rebase returns the change as one to another text. Across is the patch from the change's first text to that one, and
// rewrite makes a patch to the one into a patch to the other. The result cannot be carried.
func (c Change) Rebase(across delta.Delta, rewrite func(delta.Delta) delta.Delta) Change {
	var tags delta.Builder
	at, byArrival := 0, slices.Clone(c.Moves)
	slices.SortFunc(byArrival, func(x, y Move) int { return x.To.Start - y.To.Start })
	var from []Span
	for n, m := range byArrival {
		from = append(from, m.From)
		for _, op := range tagging(m.To.Start-at, n) {
			tags.Push(op)
		}
		at = m.To.Start + 1
	}
	positions := mappingOf(across)
	rebased := Change{Doubtful: positions.spans(c.Doubtful)}
	rebased.Patch, rebased.Moves = untag(rewrite(delta.Compose(c.Patch, tags.Delta())), positions.spans(from))
	return rebased
}

// spans returns where some spans are after the patch: from their first character to their last.
func (m mapping) spans(all []Span) (after []Span) {
	for _, s := range all {
		start, _ := m.follow(s.Start)
		last, _ := m.follow(s.End - 1)
		after = append(after, Span{start, max(last+1, start)})
	}
	return after
}

// A Shift moves N characters from At to To. Both positions are from before it.
type Shift struct{ At, N, To int }

// MaxShifts bounds the work, here and in every replica. Beyond it a patch stays as it is.
const MaxShifts = 4096

// Shifts returns a patch to a text as some shifts, to be made in order, and a patch to what they leave. Neighbours that
// move together take one shift. A move that the patch does not delete and insert whole is ignored.
func Shifts(text, patch delta.Delta, moves []Move) (shifts []Shift, rest delta.Delta) {
	if len(moves) == 0 {
		return nil, patch
	}
	steps, was := StepsByBlock([]rune(text.Text()), patch), splitBlocks(text)
	deletions := mapping{steps: steps}
	byArrival, leaving := map[int]Span{}, map[int]bool{}
	for _, m := range moves {
		i, s := blockAt(was, m.From.Start), deletions.on(m.From.Start)
		if i < len(was) && was[i].span() == m.From && was[i].Text[0].Insert == marker && s.Whole && m.From.End <= s.To && !leaving[m.From.Start] {
			byArrival[m.To.Start], leaving[m.From.Start] = m.From, true
		}
	}
	clear(leaving)
	arrivals, grown := map[[2]int]Span{}, 0 // by the step, and the place in what that inserts
	for n, s := range steps {
		for _, b := range splitBlocks(s.Insert) {
			if from, ok := byArrival[s.From+grown+b.Start]; ok && s.Whole {
				arrivals[[2]int{n, b.Start}], leaving[from.Start] = from, true
			}
		}
		if s.Format == nil {
			grown += s.Insert.Len() - (s.To - s.From)
		}
	}
	var out delta.Builder
	at := 0
	for n, s := range steps {
		out.Retain(s.From-at, nil)
		for _, b := range splitBlocks(s.Insert) {
			from, arrives := arrivals[[2]int{n, b.Start}]
			if !arrives {
				pushText(&out, []Block{b})
				continue
			}
			pushWhole(&out, InOrder(was[blockAt(was, from.Start)].Text, b.Text), from.End-from.Start)
			if last := len(shifts) - 1; last >= 0 && shifts[last].To == s.From && shifts[last].At+shifts[last].N == from.Start {
				shifts[last].N += from.End - from.Start
			} else {
				shifts = append(shifts, Shift{from.Start, from.End - from.Start, s.From})
			}
		}
		switch at = s.To; {
		case s.Format != nil:
			out.Retain(s.To-s.From, s.Format)
		case !s.Whole:
			out.Delete(s.To - s.From)
		default:
			for i := blockAt(was, s.From); i < len(was) && was[i].Start < s.To; i++ {
				if !leaving[was[i].Start] {
					out.Delete(was[i].End - was[i].Start)
				}
			}
		}
	}
	if len(shifts) > MaxShifts {
		return nil, patch
	}
	return InTurn(shifts), out.Delta()
}

// InTurn takes shifts whose positions are all in the first text, and gives each those after the ones before it.
func InTurn(shifts []Shift) []Shift {
	for n, s := range shifts {
		after := func(at int) int { // what arrives at a place comes before what was there, and before what arrives later
			moved := at
			if at >= s.At+s.N {
				moved -= s.N
			}
			if at >= s.To {
				moved += s.N
			}
			return moved
		}
		for i := range shifts[n+1:] {
			later := &shifts[n+1+i]
			later.At, later.To = after(later.At), after(later.To)
		}
	}
	return shifts
}

// pushWhole appends a patch to so many characters, and retains what it leaves of them.
func pushWhole(out *delta.Builder, patch delta.Delta, length int) {
	for _, op := range patch {
		out.Push(op)
		length -= op.Retain + op.Delete
	}
	out.Retain(length, nil)
}
