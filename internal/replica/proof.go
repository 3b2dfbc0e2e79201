package replica

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// ProofOf returns what shows which service a stored manuscript is from. There is none if it has never synced, or cannot be read.
func ProofOf(name string, writes [][]byte) (protocol.Proof, bool) {
	m := &Manuscript{state: manuscriptlog.NewState()}
	if m.load(writes) != nil || m.attestation.MAC == (protocol.MAC{}) {
		return protocol.Proof{}, false
	}
	return protocol.Proof{Bucket: protocol.BucketOf(name), Attestation: m.attestation, Ledger: m.state.Ledger.Hash()}, true
}
