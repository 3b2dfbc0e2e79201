package versions

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/knownbug"
)

func TestEachLargeDeletionGetsAVersionHoweverManyThereAre(t *testing.T) {
	knownbug.Open(t, "LD4", "drafts were deleted, and")
	const drafts = maxSteps + 100
	l := newDraftedLog("ann")
	for i := range drafts {
		l.draft(0, pageNumbered(i))
	}
	if kept := len(keptByAPoorCut(t, l).List()); kept != drafts {
		t.Errorf("%d drafts were deleted, and %d have a version", drafts, kept)
	}
}

func TestEveryAutomaticVersionLastsItsTimeThoughTheRoomIsFull(t *testing.T) {
	knownbug.Open(t, "BB3", "have been pushed out")
	set := new(Set)
	for i := range roomful + 10 {
		must(set.Add(madeAt(Deletion, time.Duration(i)*time.Minute), delta.Delta{{Insert: fmt.Sprint("Draft ", i)}}))
	}
	if gone := set.lastID - len(set.List()); gone > 0 {
		t.Errorf("%d versions have been pushed out", gone)
	}
}

func TestRestoringOneEndOfAMoveBackFromAnOldVersionRestoresBoth(t *testing.T) {
	knownbug.Open(t, "ER8", "the owls are there 0 times")
	d := newDraft(t, perch).move(owls, "$").keep().move(owls, " Beta")
	d.order = nil // as before release 1.3
	if times := strings.Count(must(d.restore(Choice{Changes: []string{d.changes()[0].ID}})), "owls"); times != 1 {
		t.Errorf("the owls are there %d times", times)
	}
}

func TestRestoringAParagraphSparesNewWordsThatRepeatIt(t *testing.T) {
	knownbug.Open(t, "ED1", "his sentence is gone")
	const hers = "\nThe dog slept by the fire all day."
	d := newDraft(t, "\nThe fox ran."+hers+"\nThe end.").drop(hers).add(" It hid by the fire all night.", "\nThe end")
	if got := must(d.restore(groupWith(d.changes(), Removed, "dog slept"))); !strings.Contains(got, "It hid") {
		t.Errorf("his sentence is gone: %q", got)
	}
}
