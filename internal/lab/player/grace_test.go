package player

import (
	"fmt"
	"testing"

	"github.com/stetsync/stet/text"
)

// However often a book is cut, a Hide can be undone for ten minutes, and its text is closed within fifteen.
func TestAnUndoIsExactForTenMinutes(t *testing.T) {
	for _, cutEvery := range []uint64{1, 7, 60, 199} {
		for _, wait := range []uint64{599, 900 + 4*cutEvery} {
			t.Run(fmt.Sprintf("cut every %d s, undone after %d s", cutEvery, wait), func(t *testing.T) {
				t.Parallel()
				c := newCalendar(t)
				c.service.Now = day
				ann := c.visit("ann")
				act := func(edit func(by text.Author) ([]text.Edit, error)) {
					_, err := ann.Act(false, edit)
					c.ok(err)
					c.ok(c.sync(ann))
				}
				act(func(by text.Author) ([]text.Edit, error) { return ann.Doc().Insert(by, 0, "The fee is 100.") })
				passage := ann.Doc().Passage(0, 11)
				act(func(by text.Author) ([]text.Edit, error) { return ann.Doc().Hide(by, 0, 11, text.Claim{}) })
				for waited := uint64(0); waited <= wait; waited += cutEvery {
					c.service.Now = day + waited
					c.ok(c.service.CutNow())
					c.ok(c.sync(ann))
					passage = ann.Doc().Renew(passage)
				}
				act(func(by text.Author) ([]text.Edit, error) {
					return ann.Doc().Unhide(by, passage, by.Replica, text.Claim{})
				})

				want, left := "The fee is 100.", c.service.Ledger().Hiding.CutsLeft
				if wait > 600 {
					want = "100."
				}
				if got := ann.Doc().Text(); got != want || c.replay.Read().Text() != want || (left == 0) != (wait > 600) {
					t.Errorf("it reads %q, the replay %q, and %d cuts are left", got, c.replay.Read().Text(), left)
				}
			})
		}
	}
}
