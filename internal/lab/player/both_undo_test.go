package player

import (
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
)

func TestALinkGoesOnceBothOfItsWritersHaveUndoneIt(t *testing.T) {
	knownbug.Open(t, "QX6", "all read ¶One {link")
	b := newTable(0, "¶One two")
	b.ann.on("two", "mark", "link=ann")
	b.ann.sync()
	b.ben.on("two", "mark", "link=ben")
	b.ben.sync()
	b.ann.undo()
	b.ben.undo()
	b.ann.sync()
	b.ben.sync()
	if got := b.merge(); got != "¶One two" {
		t.Errorf("all read %s", got)
	}
}
