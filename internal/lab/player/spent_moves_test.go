package player

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

const (
	thinDrops       = "drops of spent moves by a laptop that lacks a pin"
	dropsBeforeLate = "such drops while edits under a cold pin were waiting"
)

// dropSpent has a laptop drop the spent moves, as one does that can undo none of its own. All edits that have yet to be logged must then
// read as they would have without that.
func (w *world) dropSpent(d *device) error {
	edits := w.act(d, func(by text.Author) ([]text.Edit, error) {
		return d.DropSpentMoves(by, func(text.Stamp) bool { return true })
	})
	if len(edits) == 0 || w.disaster {
		return nil
	}
	isThin, isLate := d.Doc().Pins()[0] > d.Ledger().Held()[0], false
	with, without := w.replayAt(w.service.Ledger().Position()), w.replayAt(w.service.Ledger().Position())
	add := func(doc *replay.Doc, lines []replay.Line) {
		for i := range lines {
			w.fail(doc.Add(&lines[i]))
		}
	}
	add(with, d.wrote[d.logged:])
	add(without, d.wrote[d.logged:len(d.wrote)-len(edits)])
	for _, name := range slices.Sorted(maps.Keys(w.devices)) {
		if other := w.devices[name]; other != d {
			add(with, other.wrote[other.logged:])
			add(without, other.wrote[other.logged:])
			isLate = isLate || len(other.wrote) > other.logged && other.Doc().Cut() < d.Doc().Pins()[0]
		}
	}
	w.seen.note(thinDrops, isThin)
	w.seen.note(dropsBeforeLate, isThin && isLate)
	if got, want := with.Read(), without.Read(); !got.Equal(want) {
		return fmt.Errorf("%w: after %s's drop, the waiting edits give %s, not %s", errMisread, d.name, markUp(got), markUp(want))
	}
	return nil
}

// shuffles makes a history in which two writers move and delete for many cuts, while others leave with edits and return.
func shuffles(seed int, restores bool) (*world, []step) {
	a := newColdAuthor(seed, false)
	a.moves, a.length = []string{"move", "move", "move", "move", "shift", "hide", "replace"}, a.length+4
	if a.oneIn(2) {
		a.moves = append(a.moves, "unhide", "paste", "generation")
	}
	for range 3 + a.IntN(3) {
		a.join()
	}
	writers, absent := a.names[:1+a.IntN(2)], a.names[2:]
	for _, name := range a.names[len(writers):2] {
		a.do(name, "leave")
		a.do(name, "sync")
	}
	turns := 8 + a.IntN(16)
	lostAt := 4 + a.IntN(turns-4)
	for turn := range turns {
		if restores && turn == lostAt {
			a.do("", "restore")
			break
		}
		for _, name := range absent {
			if turn == 1 || a.oneIn(12) {
				a.do(name, "sync")
			}
			for range a.IntN(2) {
				a.edit(name)
			}
		}
		for range 1 + a.IntN(4) {
			a.edit(pick(a, writers...))
		}
		for range a.IntN(4) { // so that moves take each other's text
			by := pick(a, writers...)
			a.do(by, "move", 0, 1+a.IntN(2), a.w.devices[by].Doc().Len())
		}
		a.troubleAWriter(pick(a, writers...), turn)
		for _, name := range writers {
			a.do(name, "drop-spent")
			a.do(name, "live")
		}
		a.do("", "cut", "archived")
		for _, name := range writers {
			a.do(name, "live")
		}
	}
	if a.do("", "settle"); a.w.disaster {
		a.w.fail(errors.New("the history was not held to the strict checks"))
	}
	return a.w, a.steps
}

func (a *author) troubleAWriter(by string, turn int) {
	switch k := a.IntN(10); {
	case k == 0 && a.flaky:
		a.network(by, turn)
	case k == 1 && a.crashes:
		a.disk(by)
	case k == 2 && a.failovers:
		a.do("", "failover")
	}
}

func TestRandomDropsWhilePinsAreColdChangeNoReading(t *testing.T) {
	t.Parallel()
	playRandom(t, 100, func(seed int) (*world, []step) { return shuffles(seed, false) }, thinDrops, dropsBeforeLate, graftsTaken)
}

func TestRandomRestoresAfterDropsAreExact(t *testing.T) {
	t.Parallel()
	playRandom(t, 50, func(seed int) (*world, []step) { return shuffles(seed, true) }, thinDrops, thinAdoptions)
}

// moveAndCut has Ann move some letters, drop what is spent, and follow a cut.
func moveAndCut(at, n, to int) []step {
	return []step{do("ann", "move", at, n, to), do("ann", "drop-spent"), do("ann", "live"), do("", "cut", "archived"), do("ann", "live")}
}

func slotsOf(d *device) int { return d.Doc().Stats().Slots }

func TestSpentMovesGoWhileAPinIsCold(t *testing.T) {
	w := newWorld(text.Pinned)
	check(w.take(do("", "shelve", "archive"), do("ann", "insert", 0, "abcdef"), do("ann", "sync"), do("", "cut", "archived"), do("ben", "insert", 2, "X")))
	var slots []int
	for range 60 {
		check(w.take(moveAndCut(0, 2, 6)...))
		slots = append(slots, slotsOf(w.devices["ann"]))
	}
	if early, late := slices.Max(slots[:20]), slices.Max(slots[20:]); late > early || early > 12 || w.seen[thinDrops] < 20 {
		t.Errorf("after %d drops by a thin laptop, the slots have been %v", w.seen[thinDrops], slots)
	}
	check(w.take(do("", "settle")))
}

// Cy's letter passes over all of Ann's text, and lands after a spent slot.
func TestAMoveStaysForLateTextAfterASpentSlot(t *testing.T) {
	w := newWorld(text.Pinned)
	cut, live := do("", "cut", "archived"), do("ann", "live")
	err := w.take(do("ben", "sync"), do("ann", "insert", 0, "A"), do("cy", "sync"), cut, live, do("cy", "insert", 0, "X"),
		do("ann", "insert", 1, "CD"), do("ann", "move", 1, 1, 3), do("ann", "insert", 1, "E"), do("ann", "shift", 2, 2, 0),
		do("ann", "move", 0, 1, 4), do("ann", "move", 0, 1, 4), live, cut, cut, live, do("ann", "drop-spent"), do("", "settle"))
	if err != nil {
		t.Error(err)
	}
}

// Eve's mend must not give her line break back to the move that Ann drops at the same moment.
func TestAMendIsNotChangedByADropThatItHasNotSeen(t *testing.T) {
	w, cut, live := newWorld(text.Pinned), do("", "cut", "archived"), do("ann", "live")
	err := w.take(do("ann", "insert", 0, "\nB"), live, do("eve", "sync"), do("ann", "insert", 2, "C"), do("ann", "move", 0, 1, 3), cut, live,
		do("ann", "insert", 4, "F"), do("ann", "move", 0, 1, 5), do("ann", "insert", 1, "HIJ\n"), do("ann", "insert", 0, "\nK"), do("ann", "hide", 9, 2),
		do("eve", "insert", 2, "NO\n"), do("ann", "paste", 0, 2), live, cut, cut, live, do("eve", "sync"), do("ann", "drop-spent"))
	if ann := w.devices["ann"]; err != nil || len(ann.Unsent()) == 0 {
		t.Errorf("Ann's drop has %d edits: %v", len(ann.Unsent()), err)
	}
}

// Ann no longer has the words that her move holds, so by herself she would drop it.
func TestAMoveStaysForDeletedWordsThatOnlyAColdPinSees(t *testing.T) {
	w := newWorld(text.Pinned)
	check(w.take(do("", "shelve", "archive"), do("ann", "insert", 0, "abcdefgh"), do("ann", "sync"), do("", "cut", "archived"), do("ben", "insert", 1, "X")))
	check(w.take(slices.Concat(moveAndCut(0, 3, 8), []step{do("ann", "delete", 5, 3)})...))
	for range 20 {
		check(w.take(moveAndCut(0, 1, 2)...))
	}
	check(w.take(do("ben", "sync")))
	if got := w.devices["ben"].Doc().Text(); got != "defghX" || w.seen[thinDrops] == 0 {
		t.Errorf("after %d drops by a thin laptop, Ben reads %q", w.seen[thinDrops], got)
	}
}
