package versions

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/knownbug"
)

// A version from before 1.3 has no Orders.
func TestRestoringOneEndOfARewordedMoveFromAnOldVersionRestoresBoth(t *testing.T) {
	knownbug.Open(t, "ER8", "the owls are there 2 times")
	version := delta.Delta{{Insert: "\nAlpha is first. Two blue owls sat.\nMiddle one stays.\nDelta is last."}}
	present := delta.Delta{{Insert: "\nAlpha is first.\nMiddle one stays.\nDelta is last. Two grey owls sat."}}
	back, err := ChangeBack(version, present, Orders{}, nil, Choice{Changes: []string{Compare(version, present, Orders{})[0].ID}})
	if err != nil {
		t.Fatal(err)
	}
	if times := strings.Count(delta.Compose(present, back.Patch).Text(), "owls"); times != 1 {
		t.Errorf("the owls are there %d times", times)
	}
}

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
