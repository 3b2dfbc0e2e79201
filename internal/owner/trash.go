package owner

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

func refuseTrashed() *protocol.Refusal {
	return protocol.Refuse(protocol.Deleted, protocol.InTrash)
}

// Trash puts the manuscript in the trash until a time, or with 0 takes it out. One that is there already keeps its time, and one
// that is doomed stays. Any receipts are logged even if nothing changes, so that a late repeat undoes no later call.
func (o *Owner) Trash(until uint64, receipts ...manuscriptlog.Receipt) {
	was := o.ledger.TrashedUntil
	if was != 0 && until > manuscriptlog.Doomed {
		until = was
	}
	if o.ledger.Exists() && was != manuscriptlog.Doomed && (until != was || len(receipts) > 0) {
		o.log(&manuscriptlog.Entry{Kind: manuscriptlog.Trash, Number: until, Receipts: receipts})
	}
}
