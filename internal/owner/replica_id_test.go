package owner

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

func TestAReplicaIDThatAnotherLaptopHasUsedIsRefused(t *testing.T) { takeReplicaID(t, 0) }

// Mallory has searched for a nonce that gives her laptop Ann's replica id. No test has the time, so Ann is given hers.
func takeReplicaID(t *testing.T, restartsSince uint64) {
	d := newDesk(t, 0)
	ann, mallory := d.join("ann"), d.join("mallory")
	const nonce = 7
	stolen := protocol.ReplicaID(mallory.session.id, nonce)
	d.ledger.Member(ann.session.id).Extend(&manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Replica: stolen})
	for run := range restartsSince {
		d.ledger.Member(ann.session.id).Extend(&manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Replica: protocol.ReplicaID(ann.session.id, 1+run)})
	}

	var refusal *protocol.Refusal
	d.hear = func(msg []byte) {
		if why := protocol.DecodeRefusal(msg); why != nil {
			refusal = why
		}
	}
	entry := manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Replica: stolen}
	push := protocol.Push{At: d.ledger.Place(), Number: 2, Starts: true, After: mallory.replica, Nonce: nonce, Entry: entry}
	d.Receive(mallory.session, push.Encode())
	d.pass(time.Second)
	if refusal == nil || refusal.Code != protocol.Invalid || d.ledger.Member(mallory.session.id).LastWriter() == stolen {
		t.Errorf("the refusal is %v", refusal)
	}
}

func TestAReplicaIDIsRefusedThoughItsLaptopHasRestartedOftenSince(t *testing.T) {
	knownbug.Open(t, "AX2", "the refusal is <nil>")
	takeReplicaID(t, manuscriptlog.KeptWriters)
}
