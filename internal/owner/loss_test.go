package owner

import (
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// Ann and Ben were last granted a cut in the very second of the loss. That must not end the wait, and Ann's return must.
func TestTheNextOwnerKnowsThatAWaitEndedInItsFirstSecond(t *testing.T) {
	const now, ann, ben, carl = 1000, 1 << 40, 1 << 41, 1 << 42
	for _, began := range []uint64{now, now + 2} { // the second is by another node's clock
		ledger, term := manuscriptlog.NewLedger(), uint64(0)
		takeOver := func(r Restore) *Owner {
			term++
			o, err := New(ledger, manuscriptlog.Segment{}, term)
			if err != nil {
				t.Fatal(err)
			}
			o.LastRestore = r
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
		takeOver(loss).BeginBackup(now) // which logs the start of the recovery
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
}
