package player

import "testing"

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
