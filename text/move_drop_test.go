package text_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stetsync/stet/text"
)

func TestRandomDropsOfSpentMovesChangeNoReading(t *testing.T) {
	t.Parallel()
	trySeeds(t, *histories/2, playDropping)
}

func TestSpentMovesGo(t *testing.T) {
	w := newWorld(text.Pinned)
	ann := w.join()
	ann.insert(0, "\nOne.\nTwo.\nSix.")
	for range 30 {
		ann.move(0, 5, 15, true)
		ann.move(0, 10, 15, true)
	}
	for range 3 {
		ann.move(0, 5, 15, true)
	}
	w.settle()
	ann.wrote(ann.DropSpentMoves(ann.author, ann.held, func(text.Stamp) bool { return true }))
	w.settle()
	if ann.check(); w.doc.Stats() != (text.Stats{Live: 15, Slots: 3, MarkRuns: 3}) {
		t.Errorf("three moved paragraphs take %+v", w.doc.Stats())
	}
}

// Ben's paragraph is stored among words that a second move has taken, and he releases it from that one to the first.
func TestAMoveStaysForALaptopThatHasNotSeenItsSuccessor(t *testing.T) {
	w := newWorld(text.Pinned)
	ann, ben := w.join(), w.join()
	ann.insert(0, "\nOne two\nSix\nTen\nEnd")
	ann.move(0, 12, 16, true)
	ann.move(8, 4, 20, true)
	w.settle()
	ben.insert(8, "\nNew")
	for i := range 4 {
		if i == 1 {
			ann.move(8, 4, 20, true)
			ann.move(4, 3, 20, true)
			ann.move(4, 1, 20, true)
		}
		ann.push(all)
		w.cut()
		ann.pull(all)
	}
	w.checkDropsAgainstWaitingEdits(func(text.Stamp) bool { return true })
}

func playDropping(seed int) error {
	var shelf *shelving
	if seed%3 == 2 {
		shelf = newShelving(seed)
	}
	return playDroppingOn(shelf, seed)
}

func playDroppingOn(shelf *shelving, seed int) error {
	cancelled := map[text.Stamp]bool{} // only its writer can tell when the log has heard of that
	return playWith(shelf, 50*(seed/49)+seed%49, seed%4 == 0, true, func(h *randomHistory, l *laptop, hostile bool) {
		finalFor := func(replica uint64) func(text.Stamp) bool {
			return func(move text.Stamp) bool { return h.isFinal(move) && (!cancelled[move] || move.Replica == replica) }
		}
		if last := l.lastMove(); h.IntN(6) == 0 && last != nil {
			_, edits, err := l.Cancel(l.author, last)
			l.wrote(edits, err)
			cancelled[last[0].Stamp] = true
		}
		if h.IntN(12) == 0 {
			before := l.Delta()
			l.wrote(l.DropSpentMoves(l.author, l.Pins(), finalFor(l.author.Replica)))
			require(l.Delta().Equal(before), "dropping spent moves has turned %v into %v", before, l.Delta())
		}
		if !hostile {
			h.checkDropsAgainstWaitingEdits(finalFor(0))
		} else if h.IntN(4) == 0 {
			h.forgeDrop(l)
		}
	})
}

// lastMove returns the one move that the laptop may cancel, if it has made any.
func (l *laptop) lastMove() []text.Edit {
	for i, e := range slices.Backward(l.edits) {
		if e.Kind == text.Move {
			return l.edits[i : i+1]
		}
	}
	return nil
}

func (w *world) isFinal(move text.Stamp) bool {
	return !slices.ContainsFunc(w.laptops, func(l *laptop) bool {
		last := l.lastMove()
		return len(last) > 0 && last[0].Stamp == move
	})
}

// checkDropsAgainstWaitingEdits logs all that laptops have yet to send, on one copy after a drop and on another without.
func (w *world) checkDropsAgainstWaitingEdits(isFinal func(text.Stamp) bool) {
	with, without := w.doc.Clone(), w.doc.Clone()
	drops, err := with.DropSpentMoves(text.Author{Replica: 99}, w.held(), isFinal)
	if must(err); len(drops) == 0 {
		return
	}
	must(with.ApplyAll(drops))
	for _, l := range w.laptops {
		must(errors.Join(with.ApplyAll(l.edits[l.pushed:]), without.ApplyAll(l.edits[l.pushed:])))
		if !with.Delta().Equal(without.Delta()) {
			must(fmt.Errorf("%w: after a drop, the edits of %s give\n%v, not\n%v", errMisread, l.name, with.Delta(), without.Delta()))
		}
	}
}

// forgeDrop logs a drop of whatever some numbers name.
func (h *randomHistory) forgeDrop(l *laptop) {
	h.attacks += 4
	e := text.Edit{Stamp: text.Stamp{Cut: l.held[0], Era: 1, Tick: 1, Replica: 1000 + h.attacks + 2}, Kind: text.Move, Claim: text.Claim{Size: 1}}
	for range 1 + h.IntN(4) {
		e.Ranges = append(e.Ranges, text.Range{From: text.Name{Number: uint32(1 + h.IntN(20))}})
	}
	_ = h.append("attacker", e)
}
