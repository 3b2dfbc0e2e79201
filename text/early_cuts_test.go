package text_test

import (
	"testing"

	"github.com/stetsync/stet/text"
)

func TestAnEarlyCutThatClosesAHideCostsNoUndoAndNoLateEdit(t *testing.T) {
	t.Parallel()
	for _, cuts := range []int{0, 1, 2 * text.Grace} {
		// Only a move that is no longer than the Hide brings its text back.
		for moved, want := range map[int]string{2: "cYdef.aXb", 3: "Ydef.Xc"} {
			d, ann, ben := text.New(), text.Author{Replica: 1}, text.Author{Replica: 2}
			log := func(edits []text.Edit, err error) {
				for _, e := range sure(edits, err) {
					sure(0, d.Apply(e))
				}
			}
			log(d.Insert(ann, 0, "abcdef."))
			sure(d.Compact(nil))
			absent := d.Clone()
			var hidden []text.Passage
			for ann.Generation = 1; ann.Generation <= 3; ann.Generation++ {
				hidden = append(hidden, d.Passage(0, 2))
				log(d.Hide(ann, 0, 2, text.Claim{}))
			}
			for range cuts {
				sure(d.CompactBy(text.CutRule{Early: true, Keep: d.Pins()}))
				for i := range hidden {
					hidden[i] = d.Renew(hidden[i])
				}
			}
			log(d.Unhide(ann, hidden[2], ann.Replica, text.Claim{}))
			log(d.Unhide(ann, hidden[1], ann.Replica, text.Claim{}))
			log(absent.Insert(ben, 3, "Y"))
			log(absent.Move(ben, 0, moved, absent.Len()))
			log(absent.Insert(ben, absent.Len()-moved+1, "X"))
			if got := d.Text(); got != want {
				t.Errorf("after %d cuts it reads %q, not %q", cuts, got, want)
			}
		}
	}
}
