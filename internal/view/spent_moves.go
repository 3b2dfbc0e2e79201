package view

import (
	"slices"

	"github.com/stetsync/stet/text"
)

// maxCancelled is how many of a stack's moves are taken back by cancelling them. Each keeps in the text all that it has moved
// before, so older ones are moved back by position. Only steps that group many moves get this far.
const maxCancelled = maxSteps

// dropSpentMoves ends the first step under each cut that may have left a move with nothing to hold. No key is such a step.
func (g *Generations) dropSpentMoves(d *doing) {
	spends := func(e text.Edit) bool { return e.Kind == text.Move || e.Kind == text.Hide && e.Claim.Size > 1 }
	if d.err != nil || d.by.Coeditors == nil || g.droppedUnder == d.doc.Cut() || !slices.ContainsFunc(d.edits, spends) {
		return
	}
	g.droppedUnder = d.doc.Cut()
	var revocable map[text.Stamp]bool
	d.wrote(d.by.Coeditors.DropSpentMoves(d.by, func(move text.Stamp) bool {
		if revocable == nil {
			revocable = g.revocableMoves(d.back)
		}
		return !revocable[move]
	}))
}

// revocableMoves returns the moves that some step would cancel or make again, once each stack has given up its oldest.
func (g *Generations) revocableMoves(newest step) map[text.Stamp]bool {
	moves, stacks := map[text.Stamp]bool{}, []stack{{{step: newest}}}
	for _, w := range g.writers {
		stacks = append(stacks, w.undo, w.redo)
	}
	for _, steps := range stacks {
		count := 0
		for _, s := range slices.Backward(steps) {
			for i := range slices.Backward(s.step) {
				a := &s.step[i]
				if a.kind != move {
					continue
				} else if count++; count > maxCancelled {
					a.cancels, a.repeats = nil, nil
				}
				for _, stamp := range a.reversedMoves() {
					moves[stamp] = true
				}
			}
		}
	}
	return moves
}

// reversedMoves returns the moves that an action cancels or makes again.
func (a *action) reversedMoves() (moves []text.Stamp) {
	for _, e := range a.cancels {
		moves = append(moves, e.Stamp)
	}
	for _, c := range a.repeats {
		moves = append(moves, c.Stamp)
	}
	return moves
}
