package owner

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// A server may reach the new owner only after an operator has.
func TestNoSessionGoesOnInAManuscriptThatHasGoneToTheTrash(t *testing.T) {
	for _, isSaved := range []bool{false, true} {
		d := newDesk(t, 0)
		d.host.Attester = protocol.NewAttester([]byte("a key"), "book")
		w := d.join("ann")
		w.send(w.keystroke())
		d.pass(time.Second)
		bookmark := w.session.Bookmark()
		bookmark.MAC = d.mac(d.saved)

		next, _ := New(d.ledger.Clone(), manuscriptlog.Segment{}, nil, 2, d.host)
		if !next.Resume(&Session{Write: true}, bookmark) {
			t.Fatal("it does not go on even in an ordinary manuscript")
		}
		if next.Trash(1000); isSaved {
			next.Take(1<<20, 0)
			next.Saved()
		}
		if !next.ledger.InTrash() || next.Resume(&Session{Write: true}, bookmark) {
			t.Errorf("with the entry saved: %v, the session goes on", isSaved)
		}
	}
}
