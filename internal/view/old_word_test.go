package view

import (
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func TestALetterOfTheOldWordStaysThoughATieHasMovedIt(t *testing.T) {
	t.Parallel()
	for _, swapped := range []bool{false, true} { // one of the two has the letter after the new lines
		w, ann, ben := twoPeople(t, "\nFb")
		if swapped {
			ann, ben = ben, ann
		}
		ann.did(ann.Edit(Change{Patch: at(1, delta.Op{Insert: "Za\nZb"}, delta.Op{Delete: 2})}, Manner{}))
		ben.did(ben.Insert(2, "_", Manner{}))
		if w.sync(ann.laptop, ben.laptop); ben.Doc().Text() == "\nZa\nZb_" {
			ben.did(ben.Act(false, func(by text.Author) ([]text.Edit, error) { return ben.Doc().ShiftWords(by, 6, 1, 3) }))
			w.sync(ben.laptop, ann.laptop)
		}
		ann.did(ann.Undo())
		ann.reads("\nF_b")
	}
}

func TestWhatIsAddedToAnOldWordAfterTheUndoStays(t *testing.T) {
	t.Parallel()
	_, ann, _ := twoPeople(t, "\n$500 dog")
	ann.did(ann.Edit(Change{Patch: at(1, delta.Op{Insert: "nothing"}, delta.Op{Delete: 4})}, Manner{}))
	ann.did(ann.Undo())
	ann.did(ann.Insert(2, "1,", Manner{}))
	ann.did(ann.Edit(Change{Patch: at(8, delta.Op{Insert: "cat"}, delta.Op{Delete: 3})}, Manner{}))
	ann.did(ann.Undo())
	ann.reads("\n$1,500 dog")
}
