package replica

// A service that has never heard of a laptop's manuscript may be its own, reinstalled, and then needs all that the laptop has.
// Or it may be another, which must get none of it. Only the address tells, so the laptop stores that.

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

func (m *Manuscript) noteAddresses() {
	if now := strings.Join(m.options.Addresses, " "); now != m.addresses {
		m.addresses = now
		m.disk.identityChanged = true
	}
}

// isAtAnotherService reports whether a log is at a new address, has no history in common with the laptop's, and has not
// recognised its attestation.
func (m *Manuscript) isAtAnotherService(next *manuscriptlog.Ledger) bool {
	old, known := m.state.Ledger, strings.Fields(m.addresses)
	if len(known) == 0 || slices.ContainsFunc(m.options.Addresses, func(a string) bool { return slices.Contains(known, a) }) {
		return false
	}
	isUnattested := m.declined == old.Place() && (m.reason == protocol.NeverAttested || strings.HasSuffix(m.reason, protocol.Unattested))
	return isUnattested && !old.Has(next.PositionAt(1))
}

func (m *Manuscript) refuseAnotherService() *protocol.Refusal {
	return protocol.Refuse(protocol.Incompatible,
		"this laptop's copy is from another service, at %s; give each service its own database, or discard this copy", m.addresses)
}
