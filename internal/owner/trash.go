package owner

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

func refuseTrashed() *protocol.Refusal {
	return protocol.Refuse(protocol.Deleted, protocol.InTrash)
}

// Trash puts the manuscript in the trash until a time, dooms one that is there, or with 0 takes it out. It reports whether it could.
// One that is there already keeps its time, and one that is doomed stays. Any receipts are logged even if nothing changes, so
// that a late repeat undoes no later call.
func (o *Owner) Trash(until uint64, receipts ...manuscriptlog.Receipt) bool {
	was := o.ledger.TrashedUntil
	switch {
	case !o.ledger.Exists(), was == 0 && until == manuscriptlog.Doomed:
		return false
	case was == manuscriptlog.Doomed:
		return until != 0
	case was != 0 && until > manuscriptlog.Doomed:
		until = was
	}
	if until != was || len(receipts) > 0 {
		o.log(&manuscriptlog.Entry{Kind: manuscriptlog.Trash, Number: until, Receipts: receipts})
	}
	return true
}

// Postpone gives a manuscript in the trash a later time. An adoption does not log that again, since nobody has asked for it.
func (o *Owner) Postpone(until uint64) {
	e := manuscriptlog.Entry{Kind: manuscriptlog.Trash, Number: max(until, o.ledger.TrashedUntil+1)}
	if o.ledger.Postpones(&e) {
		o.log(&e)
	}
}

// noteBackInTrash counts a writer as back in a recovery, though its ask is refused. It has read no further than the log.
func (o *Owner) noteBackInTrash(m *manuscriptlog.Member, a protocol.Ask, now uint64) {
	isAway := !o.ledger.HasBranch(o.restoreID()) || m.Seen <= o.host.LastRestore.Began
	if o.Recovering() && isAway && !m.Gone() && a.Number > m.Ask && !o.waitsForLaptops(m, a) {
		o.renewPin(m, min(m.Held, m.Granted), o.grantTime(now))
		o.noteWaitIsOver(now)
	}
}
