package versions

import (
	"strings"
	"testing"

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
