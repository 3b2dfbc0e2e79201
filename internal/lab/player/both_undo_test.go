package player

import (
	"testing"

	"github.com/stetsync/stet/text"
)

func TestALinkGoesOnceBothOfItsWritersHaveUndoneIt(t *testing.T) {
	t.Parallel()
	for _, isAnnFirst := range []bool{true, false} {
		b := newTable(0, "¶One two")
		b.ann.on("two", "mark", "link=ann")
		b.ann.sync()
		b.ben.on("two", "mark", "link=ben")
		b.ben.sync()
		b.ann.undo()
		b.ben.undo()
		if !isAnnFirst {
			b.ben.sync()
		}
		b.ann.sync()
		b.ben.sync()
		if got := b.merge(); got != "¶One two" {
			t.Errorf("all read %s", got)
		}
	}
}

// Ben's undo and redo change nothing on his screen, as Ann has deleted the letter too. But his last word is that it should go.
func TestARedoDeletesALetterThatItsUndoCouldNotShow(t *testing.T) {
	for again, want := range map[string]string{"redo": "AC", "read": "ABC"} {
		w := newWorld(text.Pinned)
		err := w.take(parseSteps("ann: insert 0 ABC; ann: sync; ben: erase 1 1; ann: erase 1 1; ann: sync; ben: sync; " +
			"ben: undo; ben: " + again + "; ann: undo; settle")...)
		if got := w.devices["ben"].Doc().Text(); err != nil || got != want {
			t.Errorf("after his %s, all read %q: %v", again, got, err)
		}
	}
}
