package owner

import (
	"testing"

	"github.com/stetsync/stet/text"
)

// Many batches may wait for one core, and a decoded edit is 40 times its size.
func TestABatchIsNotDecodedUntilItsJobRuns(t *testing.T) {
	d := newDesk(t, usualBook)
	w := d.join("ann")
	d.join("ben")
	w.Cut(text.Pinned, 0)
	w.ledger.Shelving.HotFrom = w.ledger.Newest().Cut
	keys := make([]text.Edit, 2000)
	for i := range keys {
		keys[i] = w.keystroke()
	}
	w.send(keys...)
	w.Take(1<<20, 0)
	w.Start(Graft)
	b := w.returns.batch
	if len(b.parts) != 1 || len(b.edits()) > 0 {
		t.Fatalf("it has %d parts, and %d edits", len(b.parts), len(b.edits()))
	}
	if b.decode(); len(b.edits()) != len(keys) {
		t.Errorf("its job finds %d edits", len(b.edits()))
	}
}
