package player

import (
	"errors"
	"slices"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

const (
	graftsTaken    = "grafts taken by a thin laptop"
	graftsOnUnsent = "grafts taken under unsent edits"
	sharedGrafts   = "grafts of several laptops' edits"
	ownGrafts      = "batches taken by a laptop that had edits in them, as others had"
	sentBack       = "pushes under a cold pin that were sent back"
	failedGrafts   = "grafts that could not be made"
	graftsCutShort = "owners lost while they made a graft"
	coldCuts       = "cuts with cold pins"
	coldEdits      = "entries with edits under a cold pin"
	thinReadings   = "readings checked on a laptop that lacks pins"
	unshelved      = "manuscripts taken off their shelves"
	warmedUp       = "cuts that made cold pins hot again"
	thinAdoptions  = "thin states adopted"
	trailsOverCuts = "thin states adopted whose trails had cuts"
)

// cutAndArchive takes a cut, which the archive has before it is sealed. The newest backup stands for the archive.
func (w *world) cutAndArchive(cut func() error) error {
	w.service.Archives = func() bool {
		w.fail(w.backUp())
		return true
	}
	defer func() { w.service.Archives = nil }()
	return cut()
}

// noteShelving is told each entry that is logged.
func (w *world) noteShelving(e *manuscriptlog.Entry) {
	l := w.service.Ledger()
	isThin := e.Kind == manuscriptlog.Adopt && manuscriptlog.StoredLog{Snapshot: e.Snapshot}.HoldsShelf()
	w.seen.note(coldCuts, e.Shelving.HotFrom > 0)
	w.seen.note(coldEdits, l.IsCold(e))
	if w.seen.note(sharedGrafts, e.Kind == manuscriptlog.Graft && len(w.returners) > 1); l.IsCold(e) {
		w.returners = slices.Compact(append(w.returners, e.Member))
	} else {
		w.returners = nil
	}
	w.seen.note(thinAdoptions, isThin)
	w.seen.note(trailsOverCuts, isThin && l.Newest().Cut > w.newestCut)
	w.seen.note(unshelved, e.Kind == manuscriptlog.Cut && w.shelving.Stage != manuscriptlog.Plain && e.Shelving.Stage == manuscriptlog.Plain)
	w.seen.note(warmedUp, e.Kind == manuscriptlog.Cut && l.Pins[0].Cut < w.shelving.HotFrom && e.Shelving.HotFrom == 0)
	if e.Kind != manuscriptlog.Term && e.Kind != manuscriptlog.Restore { // which come in the same commit as an Adopt
		w.shelving, w.newestCut = l.Shelving, l.Newest().Cut
	}
}

// noteTaken is told each entry that a laptop stores.
func (w *world) noteTaken(d *device, e *manuscriptlog.Entry) {
	isThin := e.Kind == manuscriptlog.Graft && d.Doc().Pins()[0] >= d.Ledger().Shelving.HotFrom
	w.seen.note(graftsTaken, isThin)
	w.seen.note(graftsOnUnsent, isThin && d.Doc().Unsent() > 0)
	w.seen.note(ownGrafts, e.Kind == manuscriptlog.Graft && !isThin && d.ownInBatch && d.othersInBatch)
	isCold := d.Ledger().IsCold(e)
	isOwn := isCold && e.Member == d.Ledger().Find(d.ID())
	d.ownInBatch, d.othersInBatch = isCold && (d.ownInBatch || isOwn), isCold && (d.othersInBatch || !isOwn)
}

// newColdAuthor has pins go cold almost at once. Two in three histories have moves and undos.
func newColdAuthor(seed int, disastrous bool) *author {
	a := newAuthor(seed, disastrous)
	if !a.oneIn(3) {
		a.startMoving()
	}
	a.archiveEvery, a.cutEvery = pick(a, 1, 2, 3, 6), min(a.cutEvery, 4)
	a.do("", "shelve", "archive")
	return a
}

func (a *author) cut() {
	args := []any{}
	if a.earlyCuts && a.oneIn(2) {
		args = append(args, "early")
	}
	if a.archiveEvery > 0 && a.oneIn(a.archiveEvery) {
		args = append(args, "archived")
	}
	if a.archiveEvery > 0 && a.oneIn(10) {
		a.do("", "shelve", pick(a, "archive", "archive", "archive", "archive", "alone", "never"))
	}
	a.do("", "cut", args...)
}

func TestRandomHistoriesWithColdPinsReadAsTheReplay(t *testing.T) {
	t.Parallel()
	history := func(seed int) (*world, []step) { return randomHistory(newColdAuthor(seed, false)) }
	playRandom(t, 400, history, coldEdits, graftsTaken, thinReadings, unshelved, warmedUp, forgedInvalid, undosAfterCuts, droppedAtEnd)
}

func TestRandomDisastersWithColdPinsDropNoText(t *testing.T) {
	t.Parallel()
	history := func(seed int) (*world, []step) { return randomHistory(newColdAuthor(seed, true)) }
	playRandom(t, 150, history, coldEdits, fallbacks, adoptions)
}

func TestRandomRestoresWithColdPinsAreExact(t *testing.T) {
	t.Parallel()
	history := func(seed int) (*world, []step) {
		w, steps := restoredHistory(newColdAuthor(seed, false), 1)
		if w.disaster {
			w.fail(errors.New("the history was not held to the strict checks"))
		}
		return w, steps
	}
	playRandom(t, 200, history, thinAdoptions, trailsOverCuts, laterAdoptions, loggedAgain)
}

func TestRandomRestoresOfAnOlderBackupWithColdPinsDropNoText(t *testing.T) {
	t.Parallel()
	history := func(seed int) (*world, []step) { return restoredHistory(newColdAuthor(seed, false), 2) }
	playRandom(t, 100, history, mergedEdits, fallbacks)
}

func TestRandomHistoriesOfBooksThatAreShelvedForBeingBusy(t *testing.T) {
	t.Parallel()
	history := func(seed int) (*world, []step) {
		a := newColdAuthor(seed, false)
		if a.do("", "shelve", "busy"); seed%2 == 0 {
			return randomHistory(a)
		}
		return restoredHistory(a, 1)
	}
	playRandom(t, 100, history, unshelved, coldEdits, adoptions)
}

// The first backup's pin stays hot, so that a restore of it is still exact.
func TestABusyBookIsShelvedUntilItRests(t *testing.T) {
	w := newWorld(text.Pinned)
	check(w.take(do("", "shelve", "busy"), do("ann", "live"), do("", "backup")))
	w.service.Archives = func() bool { return true }
	var shelved []bool
	for _, types := range []bool{true, true, false, true, true, true, true, true, true, true, false, true} {
		if types {
			check(w.take(do("ann", "insert", 0, "word "), do("ann", "live")))
		}
		check(w.take(do("", "cut"), do("ann", "live")))
		l := w.service.Ledger()
		if shelved = append(shelved, l.Shelving.Stage != manuscriptlog.Plain); l.Shelving.HotFrom > 0 {
			t.Fatalf("pins are cold at cut %d", l.Newest().Cut)
		}
	}
	if want := []bool{7: true, true, true, false, false}; !slices.Equal(shelved, want) {
		t.Errorf("the cuts were shelved thus: %v", shelved)
	}
	check(w.take(do("", "settle")))
}
