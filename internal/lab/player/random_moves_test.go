package player

import (
	"errors"
	"fmt"
	"testing"
)

// rearrange takes one random step that moves, hides or keeps text.
func (a *author) rearrange(by string) {
	n := a.w.devices[by].Doc().Len()
	at := a.IntN(n + 1)
	length := 1 + a.IntN(pick(a, 1, 2, 3, n+1))
	switch op := pick(a, a.moves...); op {
	case "move", "shift", "drag":
		a.do(by, op, at, length, a.IntN(n+1))
	case "hide", "drop":
		if a.do(by, op, at, length); a.oneIn(8) {
			a.take(pick(a, do(by, "unhide"), do(by, "paste", a.IntN(n+1))))
		}
	case "unhide", "revive":
		a.do(by, op, pick(a, 1, 1, 2, 3))
	case "paste":
		a.do(by, op, at, pick(a, 1, 1, 2, 3))
	case "replace":
		a.do(by, op, at, length, a.text())
	case "generation": // it is mostly the next, but only a hostile writer's need be
		a.do(by, op, pick(a, int(a.w.devices[by].generation)+pick(a, 1, 2), a.IntN(5)))
	case "write-in":
		a.do(by, op, at, a.text())
	case "put":
		a.do(by, op, at)
	case "undo", "redo":
		a.do(by, op)
	case "suggest":
		a.do(by, "mark", at, length, pick(a, insertion, deletion))
	default:
		a.do(by, op, at, length)
	}
}

// startMoving draws the ways in which a history's writers rearrange text.
func (a *author) startMoving() {
	moves, undos := []string{"move", "move", "move", "shift"}, []string{"hide", "hide", "unhide", "paste", "replace", "generation"}
	verdicts := []string{"drop", "drop", "keep", "keep", "unhide", "note", "revive", "suggest", "accept", "reject"}
	byHand := []string{"erase", "erase", "drag", "drag", "write-in", "cut-out", "put", "undo", "undo", "undo", "redo"}
	for _, some := range pick(a, [][]string{byHand}, [][]string{byHand, verdicts}, [][]string{moves}, [][]string{moves, undos}, [][]string{undos, verdicts}, [][]string{moves, undos, verdicts}) {
		a.moves = append(a.moves, some...)
	}
	a.length += 4
	a.earlyCuts, a.breaks = a.oneIn(3), a.oneIn(2)
	if a.oneIn(2) { // so that hidden text closes while a laptop is away
		a.cutEvery, a.absence = 1+a.IntN(2), 10+a.IntN(30)
	}
}

// forgeMove returns the arguments of a forged Move, Hide or Keep.
func (a *author) forgeMove(name func() string) []any {
	size := pick(a, 1, 1, 2, 3, 5, 0, 2_147_483_647)
	if !a.oneIn(4) { // names that are likely to be valid
		name = func() string { return fmt.Sprint("#", a.IntN(1+a.IntN(a.length))) }
	}
	if a.oneIn(3) {
		args := []any{"move", name(), size}
		for range pick(a, 1, 1, 2, 3) {
			at := name()
			args = append(args, at, pick(a, name(), name(), "edge", at), pick(a, "edge", "edge", name()))
		}
		return args
	}
	claim := fmt.Sprint(max(0, len(a.w.claims)-1-a.IntN(4)))
	args := []any{pick(a, "hide", "keep", "keep"), size, pick(a, "verdict", "plain"), pick(a, claim, claim, "none")}
	for range pick(a, 1, 1, 2) {
		args = append(args, name(), pick(a, 1, 1, 1, 2, 3))
	}
	return args
}

var rareInMoving = []string{
	lettersRescued, undosAfterCuts, pastesAfterCuts, movesInPieces, movesReleasing, cyclesWritten, hidesListing, verdictsKeeping,
	lateKeeps, aliasesUsed, undoneByHand, earlyCuts, tiesMended,
}

func TestRandomMovesReadAsTheReplay(t *testing.T) {
	t.Parallel()
	history := func(seed int) (*world, []step) { return randomHistory(newMovingAuthor(seed, false)) }
	playRandom(t, 1000, history, append(rareInMoving, lettersJudged, droppedAtEnd, rootsKept, cutWithUnsent, crashLostEdits,
		forgedRefused, forgedInvalid, forgedValid)...)
}

func TestRandomDisastersWithMovesDropNoText(t *testing.T) {
	t.Parallel()
	history := func(seed int) (*world, []step) { return randomHistory(newMovingAuthor(seed, true)) }
	playRandom(t, 300, history, fallbacks, adoptions, mergedEdits, changesMade, changesListed, undosAfterCuts)
}

func TestRandomRestoresWithMovesAreExact(t *testing.T) {
	t.Parallel()
	history := func(seed int) (*world, []step) {
		w, steps := restoredHistory(newMovingAuthor(seed, false), 1)
		if w.disaster {
			w.fail(errors.New("the history was not held to the strict checks"))
		}
		return w, steps
	}
	playRandom(t, 400, history, append(rareInMoving, adoptions, laterAdoptions, loggedAgain)...)
}

func TestRandomRestoresOfAnOlderBackupWithMovesDropNoText(t *testing.T) {
	t.Parallel()
	history := func(seed int) (*world, []step) { return restoredHistory(newMovingAuthor(seed, false), 2) }
	playRandom(t, 150, history, adoptions, mergedEdits, fallbacks, movesMade, hidesMade)
}

func newMovingAuthor(seed int, disastrous bool) *author {
	a := newAuthor(seed, disastrous)
	a.startMoving()
	return a
}
