package replica

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
)

// The answer is from before what a laptop pushes first. A fallback that went by it would make those edits again.
func TestAPasteThatCanNeverFitLeavesNothingWhenItsPinIsCold(t *testing.T) {
	slow.Test(t)
	lines := func(letter string, bytes int) string {
		return strings.Repeat("\n"+strings.Repeat(letter, 1023), bytes/1024)
	}
	for name, c := range map[string]struct{ at, filled int }{
		"the laptop can tell":                  {},
		"a co-editor has used the room for it": {at: 101 + len(thinEnding), filled: manuscriptlog.MaxWeight * 3 / 4},
	} {
		t.Run(name, func(t *testing.T) {
			s := newThinScene(t, 1)
			ben, paste := s.away[0], lines("Q", manuscriptlog.LateWeight+4<<20-c.filled)
			s.ok(s.ann.Insert(s.ann.Doc().Len()-len("\nTwo"), lines("b", c.filled)))
			s.talk(s.ann)
			s.ok(ben.Insert(c.at, "WORDS"))
			s.ok(ben.Insert(c.at+5, paste))
			s.ok(ben.Delete(c.at+5, len(paste)))
			s.Slow = true
			s.talk(ben)
			s.Finish(owner.Graft)
			s.Finish(owner.Thaw)
			if got := s.settle(); strings.Count(got, "WORDS") != 1 || strings.Contains(got, "Q") {
				t.Errorf("the text has his words %d times, and %d letters of the paste", strings.Count(got, "WORDS"), strings.Count(got, "Q"))
			}
		})
	}
}
