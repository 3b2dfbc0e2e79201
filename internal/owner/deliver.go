package owner

import (
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// Each delivery carries a MAC of the ledger at its end, and only a laptop that stands just there can offer its state after
// a restore. So a delivery ends wherever a laptop may have to stop reading.

// A stop is an index at which a delivery may end: the end of a commit, or the entry before one that a laptop may be unable
// to pass.
type stop struct {
	index  uint64
	ledger manuscriptlog.LedgerHash
	always bool // a delivery ends here even if more is ready to be sent
}

// mayStopBefore reports whether some laptop has to ask again when it meets an entry of this kind.
func mayStopBefore(kind manuscriptlog.Kind) bool {
	return kind == manuscriptlog.Cut || kind == manuscriptlog.Retire || kind == manuscriptlog.Erase || kind == manuscriptlog.Adopt
}

// addStop makes the end of the log a stop.
func (o *Owner) addStop(always bool) {
	if n := len(o.stops); n == 0 || o.stops[n-1].index != o.ledger.Index {
		o.stops = append(o.stops, stop{index: o.ledger.Index, ledger: o.hasher.Hash(o.ledger)})
	}
	if always {
		o.stops[len(o.stops)-1].always = true
	}
}

// forgetStops keeps those at which a delivery can still end.
func (o *Owner) forgetStops() {
	o.stops = slices.DeleteFunc(o.stops, func(s stop) bool { return s.index < o.saved && (!s.always || s.index < o.base) })
}

// typing is the latest run of entries that are all one session's edits: those with after < index <= last.
type typing struct {
	by          *Session
	after, last uint64
}

func (t *typing) note(s *Session, index uint64) {
	if t.by != s || t.last != index-1 {
		t.by, t.after = s, index-1
	}
	t.last = index
}

// deliverCommit sends the followers what has just been saved.
func (o *Owner) deliverCommit() {
	var echo *Session
	if t := o.typing; t.after <= o.saved && o.taken <= t.last {
		echo = t.by
	}
	o.deliver(o.saved, o.taken, func(msg []byte) { o.host.Laptops.SendToFollowers(msg, echo) })
}

// deliver sends the entries with after < index <= last. The last must be a stop.
func (o *Owner) deliver(after, last uint64, send func(msg []byte)) {
	for _, s := range o.stops {
		if after < s.index && (s.index == last || s.index < last && s.always) {
			follows := uint32(o.ledger.PositionAt(after).Term)
			send(protocol.Entries{Follows: follows, MAC: o.mac(s.index), Segment: o.between(after, s.index)}.Encode())
			after = s.index
		}
	}
}

// mac attests the ledger at a stop.
func (o *Owner) mac(index uint64) protocol.MAC {
	if o.host.Attester == nil {
		return protocol.MAC{}
	}
	return o.host.Attester.LedgerMAC(o.ledger.PositionAt(index), o.ledgerHashAt(index))
}

func (o *Owner) ledgerHashAt(index uint64) manuscriptlog.LedgerHash {
	return o.stops[slices.IndexFunc(o.stops, func(s stop) bool { return s.index == index })].ledger
}

// follow has a session sent each entry as soon as that is saved.
func (o *Owner) follow(s *Session) {
	s.following, s.followsFrom = true, o.mac(o.saved)
	enlist(&o.followers, s, placeOf)
	o.host.Laptops.SetFollowing(s, true)
	o.handRoster(s)
}

// stopFollowing ends that, for one that follows.
func (o *Owner) stopFollowing(s *Session) {
	s.following = false
	delist(&o.followers, s, placeOf)
	o.host.Laptops.SetFollowing(s, false)
}
