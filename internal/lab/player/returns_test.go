package player

import (
	"errors"
	"testing"
)

// mondays makes a history in which most laptops are away until their pins are cold, and then all return together, more than once.
// Thaws and grafts take a while, and whatever can go wrong meanwhile does. With restores, the log is lost at some point of a return.
func mondays(a *author, restores bool) (*world, []step) {
	a.do("", "slow")
	for range 3 + a.IntN(4) {
		a.join()
	}
	for monday := range 1 + a.IntN(2) {
		a.weekend()
		lostAt := -1
		if restores && monday == 0 {
			lostAt = a.IntN(30)
		}
		for turn := range 10 + a.IntN(40) {
			if turn == lostAt {
				a.do("", "restore")
			}
			a.returnOneStep(turn)
		}
		if lostAt >= 0 {
			break
		}
	}
	if a.do("", "settle"); a.w.disaster {
		a.w.fail(errors.New("the history was not held to the strict checks"))
	}
	return a.w, a.steps
}

// weekend has all but the first laptop leave one after another, and edit while it goes on.
func (a *author) weekend() {
	work := func() {
		for range 1 + a.IntN(3) {
			a.edit("a")
		}
		a.do("a", "live")
		a.do("", "cut", "archived")
		a.do("a", "live")
	}
	for _, name := range a.names[1:] {
		a.do(name, "sync")
		for range a.IntN(5) {
			a.edit(name)
		}
		if !a.oneIn(4) {
			work()
		}
	}
	for range 2 + a.IntN(4) {
		work()
	}
}

func (a *author) returnOneStep(turn int) {
	by := pick(a, a.names...)
	if a.oneIn(3) {
		a.edit(by)
	}
	switch k := a.IntN(20); {
	case k < 2 && a.flaky:
		a.network(by, turn)
	case k == 2 && a.crashes:
		a.disk(by)
	case k == 3 && a.failovers:
		a.do("", "failover")
	case k == 4 && a.oneIn(3):
		a.cut()
	case k == 5 && a.oneIn(3):
		a.do("", "graft-fails")
	case k < 10:
		a.do("", pick(a, "thawed", "grafted", "wait"))
	default:
		a.do(by, "live")
	}
	if a.oneIn(4) {
		a.do(by, "read")
	}
}

// newReturningAuthor has typists in the 40 seeds that follow each so many others. In so short a text nearly all other edits cross, and then
// share no graft.
func newReturningAuthor(seed, others int) *author {
	a := newColdAuthor(seed, false)
	a.typists = seed%(others+40) >= others
	return a
}

func TestRandomReturnsOfManyLaptopsReadAsTheReplay(t *testing.T) {
	history := func(seed int) (*world, []step) { return mondays(newReturningAuthor(seed, 100), false) }
	playRandom(t, 140, history, graftsTaken, graftsOnUnsent, sharedGrafts, ownGrafts, sentBack, failedGrafts, graftsCutShort)
}

func TestRandomRestoresDuringReturnsAreExact(t *testing.T) {
	history := func(seed int) (*world, []step) { return mondays(newReturningAuthor(seed, 60), true) }
	playRandom(t, 100, history, graftsTaken, sharedGrafts, graftsCutShort, thinAdoptions)
}

func TestRandomHistoriesThatAreTypedKeyByKey(t *testing.T) {
	history := func(seed int) (*world, []step) {
		a := newReturningAuthor(seed, 60)
		if a.keyByKey = true; seed%3 == 0 {
			return restoredHistory(a, 1)
		}
		return mondays(a, seed%3 == 1)
	}
	playRandom(t, 100, history, graftsTaken, sharedGrafts, thinAdoptions)
}
