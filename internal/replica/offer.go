package replica

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// An offer is the laptop's logged state on its way to a service that has been restored from an older one.
// recovery.go in package owner is the other end.
type offer struct {
	snapshot       []byte
	sent, received int // bytes
}

// canOffer reports whether the laptop's state is worth offering, should the service lack it.
func (m *Manuscript) canOffer() bool {
	at := m.state.Ledger.Place()
	return m.condition == sound && m.attestation.Covers(at.Position) && at != m.declined
}

// beginOffer answers the refusal that asks for the laptop's state.
//
// Once its state is adopted, others write under its newest cut, and a further state must keep that. A laptop that only
// read has no pin to see to it. So unless the service is at that cut already, it waits for a state that includes its own, or
// for the recovery to end.
func (m *Manuscript) beginOffer(why *protocol.Refusal) {
	cut := m.state.Ledger.Newest().Cut
	switch {
	case m.phase != asking:
	case !m.newestCutIsKept() && why.Number != 0 && why.Number != uint64(cut)+1:
		m.stop(protocol.Refuse(why.Code, "the service is recovering from a backup; this laptop can write once that has got further"))
	default:
		m.startOffering()
	}
}

func (m *Manuscript) newestCutIsKept() bool {
	return m.cutIsKept || m.heldCut == m.state.Ledger.Newest().Cut && !m.typedUnaware
}

func (m *Manuscript) startOffering() {
	if m.fail(m.finishCut()) == nil {
		m.enter(offering)
		m.offer.snapshot = m.state.Snapshot()
	}
}

// offersLate reports whether the laptop should offer its state unasked, to a restored service that no longer adopts any.
// The service can still merge it, as it knows where the two parted.
func (m *Manuscript) offersLate(next *manuscriptlog.Ledger) bool {
	old := m.state.Ledger
	lost := next.Branch != old.Branch && (next.TakesTextOf(old) || next.ShutsOut(old)) && !next.Descends(old.Place()) || next.MayInherit(old)
	return (lost || m.isInDoubt(next)) && m.isWriter() && !m.commentOnly && !m.options.NoFallback && m.canOffer()
}

// isInDoubt reports whether a log forgot the laptop's place in format 3, and does not go on with its stream. Either the laptop was
// retired long ago, or what it has saved is lost. The service answers an offer with which, if the MAC is of this very ledger.
func (m *Manuscript) isInDoubt(next *manuscriptlog.Ledger) bool {
	at, was, row := m.state.Ledger.Place(), m.member(m.state.Ledger), m.member(next)
	return next.Forgets(at) && was.Count > 0 && row.Writer(was.Count) != was.LastWriter() && m.attestation.Position == at.Position
}

// isForeign reports whether the service has said that the laptop's state is from another cluster, or from a lost log.
func (m *Manuscript) isForeign() bool {
	return m.isDeclinedAs(protocol.NeverAttested) || m.isDeclinedAs(protocol.LostLongAgo)
}

func (m *Manuscript) isDeclinedAs(reason string) bool {
	return m.reason == reason && m.declined == m.state.Ledger.Place()
}

// isMerged reports whether the service has merged all that the laptop has read.
func (m *Manuscript) isMerged() bool { return m.merged != nil && m.declined == m.state.Ledger.Place() }

// countMerged returns how many items of the outbox the lost log had, as far as the service has merged that.
func (m *Manuscript) countMerged() int {
	if !m.isMerged() || m.formerID != 0 {
		return 0
	}
	merged, items := protocol.MergedOf(m.merged.Number), m.outbox.items
	if n := int(merged.Items); n > 0 && n <= len(items) && uint32(items[n-1].replica) == merged.Writer {
		return n
	}
	return 0
}

// sendOffer sends what fits in the window beyond the acknowledged bytes.
func (m *Manuscript) sendOffer() {
	o := &m.offer
	total := len(o.snapshot)
	for o.sent < min(total, o.received+protocol.PushWindow) {
		data := o.snapshot[o.sent:min(total, o.sent+protocol.PieceBytes)]
		part := protocol.Part{Ask: m.asks, Offset: o.sent, Total: total, Data: data}
		m.out = append(m.out, protocol.Offer{Attestation: m.attestation, Part: part}.Encode())
		o.sent += len(data)
	}
}

func (m *Manuscript) receiveMore(more protocol.More) {
	m.outbox.long.acknowledge(more)
	if m.phase == offering && more.Ask == m.asks {
		m.offer.received = max(m.offer.received, min(more.Received, m.offer.sent))
	}
}
