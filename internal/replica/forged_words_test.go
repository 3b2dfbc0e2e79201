package replica

import (
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

func TestACommenterOffersOnlyTheWordsThatTheyHaveRead(t *testing.T) {
	knownbug.Open(t, "X26", "the forged words were adopted")
	f := newForger(t)
	stamp := f.ledger.Member(f.bob.id).Last
	stamp.Replica, stamp.Tick = stamp.Replica+1, 1
	f.ok(f.doc.Apply(text.Edit{Stamp: stamp, Kind: text.Delete, Spans: f.doc.Passage(0, 3).Spans}))
	snapshot := manuscriptlog.State{Ledger: f.ledger, Doc: f.doc}.Snapshot()
	offer := protocol.Offer{Attestation: f.attestation, Part: protocol.Part{Ask: 1, Total: len(snapshot), Data: snapshot}}
	f.service.ConnectAdder().Send(protocol.Hello{Key: protocol.Key{9}}.Encode(), offer.Encode())
	if f.service.Ledger().Recovery.Adoptions > 0 {
		t.Error("the forged words were adopted")
	}
}
