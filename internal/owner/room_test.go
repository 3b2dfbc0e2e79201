package owner

import (
	"fmt"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// Overlap is known only once a cut is sealed. Until then commenters must not get the room of the next window too, since two
// windows of theirs can bury a text so deep that its writers are stopped.
func TestCommentersGetNewRoomOnlyOnceTheirLastEditsAreWeighed(t *testing.T) {
	o, err := New(manuscriptlog.NewLedger(), manuscriptlog.Segment{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	expectRoom := func(when string, want int) {
		t.Helper()
		got := 0
		for i := range 5 {
			fit, _ := o.takeRoom(&Session{CommentOnly: true, Subject: fmt.Sprint(i)}, make([]text.Edit, 2000))
			got += fit
		}
		if got != want {
			t.Errorf("%s, five commenters make %d edits, and not %d", when, got, want)
		}
	}
	expectRoom("at first", manuscriptlog.WindowAnchors)
	o.Cut(text.Pinned, 0)
	o.Take(0, 0)
	o.Saved()
	expectRoom("during the cut", 0)
	o.Seal(manuscriptlog.Entry{Kind: manuscriptlog.Seal, Number: o.Unsealed()})
	expectRoom("after it", manuscriptlog.WindowAnchors)
}
