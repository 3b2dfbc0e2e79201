package importer

import (
	"context"
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// A call that replaces text starts from no version, so only its sender can tell its repeat from a second call. It does that with a
// key. The call's receipt has a hash of that in place of a stamp's.

// call returns that hash, given all that the call asks for, or 0 if it has no key.
func (r *Request) call(asked ...any) uint64 {
	if r.Key == "" {
		return 0
	}
	return hashOf("call", hashOf(r.Claims.Subject), hashOf(r.Key), asked)
}

// receiptOf returns that of a call, if it has been made.
func receiptOf(l *manuscriptlog.Ledger, call uint64) *manuscriptlog.Receipt {
	if i := slices.IndexFunc(l.Receipts, func(r manuscriptlog.Receipt) bool { return r.Stamp == call }); i >= 0 && call != 0 {
		return &l.Receipts[i]
	}
	return nil
}

// RestoredAlready returns the answer to a repeat of a restore. That is not Repeated if the ledger lacks the restore.
func (im *Importer) RestoredAlready(ctx context.Context, r *Request, l *manuscriptlog.Ledger, body Restoring) (Restored, error) {
	receipt := receiptOf(l, body.call(r))
	if receipt == nil {
		return Restored{}, nil
	}
	set, err := im.Server.Versions(r.Name).Load(ctx)
	if err != nil {
		return Restored{}, err
	}
	doc, err := im.Read(ctx, r)
	if err != nil {
		return Restored{}, err
	}
	file, _ := set.File(receipt.Laptop)
	before, _ := set.Find(file.Digest)
	return Restored{Repeated: true, Length: doc.Len(), Before: before.ID}, nil
}
