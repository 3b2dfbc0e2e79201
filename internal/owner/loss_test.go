package owner

import (
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

func TestTheNextOwnerKnowsThatAWaitEndedInItsFirstSecond(t *testing.T) {
	checkWaitStaysOver(t, 0)
	checkWaitStaysOver(t, 2) // by another node's clock
}

func TestTheNextOwnerKnowsThatAWaitEndedThoughTheLossIsDatedFarAhead(t *testing.T) {
	checkWaitStaysOver(t, 3600)
}

// checkWaitStaysOver has all grants fall in one second, and dates a loss so many seconds later. Those that came before it must
// not end the wait, and Ann's return must.
func checkWaitStaysOver(t *testing.T, ahead uint64) {
	const now, ann, ben, carl = 1000, 1 << 40, 1 << 41, 1 << 42
	began := now + ahead
	ledger, term := manuscriptlog.NewLedger(), uint64(0)
	takeOver := func(r Restore) *Owner {
		term++
		o, err := New(ledger, manuscriptlog.Segment{}, nil, term, newHost())
		if err != nil {
			t.Fatal(err)
		}
		o.host.LastRestore = r
		return o
	}
	isGranted := func(o *Owner, laptop uint64, holds uint32) bool {
		ask := protocol.Ask{Number: ledger.Member(laptop).Ask + 1, Write: true, Holds: holds, At: ledger.Place()}
		return o.handleAsk(&Session{Write: true, id: laptop, name: "laptop"}, ask, now) == nil
	}
	o := takeOver(Restore{})
	if !isGranted(o, ann, manuscriptlog.NoCut) || !isGranted(o, ben, manuscriptlog.NoCut) {
		t.Fatal("writers wait before the loss")
	}
	loss := Restore{ID: 7, Recovering: true, Loss: true, Began: began}
	takeOver(loss).LogRestore()
	if o = takeOver(loss); isGranted(o, carl, manuscriptlog.NoCut) {
		t.Fatal("Carl need not wait, though nobody is back")
	}
	if !isGranted(o, ann, 0) {
		t.Fatal("Ann waits")
	}
	if !isGranted(takeOver(loss), carl, manuscriptlog.NoCut) {
		t.Errorf("Carl waits again, after a loss that is dated %d", began)
	}
}
