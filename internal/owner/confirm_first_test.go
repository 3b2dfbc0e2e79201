package owner

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

func TestALaptopThatCannotConfirmIsNotTakenForSilent(t *testing.T) {
	d := newDesk(t, 0)
	ann := d.join("ann")
	for now := range uint64(2) {
		d.Cut(text.Pinned, now)
		d.pass(time.Second)
		d.Seal(manuscriptlog.Entry{Kind: manuscriptlog.Seal, Number: d.Unsealed()})
		d.pass(time.Second)
	}
	const limit = 100
	ask := protocol.Ask{Number: 2, At: d.ledger.Place(), Write: true, Holds: 1, Count: ann.sent, Confirms: ann.sent + 2}
	if refusal := d.handleAsk(ann.session, ask, 10*limit); refusal == nil || refusal.Code != protocol.ConfirmFirst {
		t.Fatalf("her ask got %v", refusal)
	}
	d.RefreshPins(10*limit, limit)
	d.pass(time.Second)
	if d.ExpirePins(11*limit, limit) != 0 {
		t.Error("she is retired, though she has just asked")
	} else if d.ExpirePins(13*limit, limit) != 1 {
		t.Error("she is never retired")
	}
}
