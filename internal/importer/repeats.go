package importer

import (
	"sync/atomic"

	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// Only its sender can tell the repeat of a call from a second call. It does that with a key. The call's receipt has a hash of
// that, and what was answered.

// Effects say what has come of a request so far, in all of its steps.
type Effects struct{ saved, repeats atomic.Bool }

// HasSaved reports whether any of its edits are known to be saved.
func (e *Effects) HasSaved() bool { return e.saved.Load() }

// IsRepeat reports whether an earlier call with its key has left it nothing to do.
func (e *Effects) IsRepeat() bool { return e != nil && e.repeats.Load() && !e.saved.Load() }

// NoteRepeat says that such a call has been found, if it has. It returns the same.
func (e *Effects) NoteRepeat(isFound bool) bool {
	if isFound && e != nil {
		e.repeats.Store(true)
	}
	return isFound
}

// Earlier returns the receipt that a ledger has of such a call, or nil.
func (e *Effects) Earlier(l *manuscriptlog.Ledger, key uint64) *manuscriptlog.Receipt {
	first := l.ReceiptOf(key)
	e.NoteRepeat(first != nil)
	return first
}

// Once makes the laptop's edits those of its request's call. If that has been made, it returns what was answered, and nothing may be
// edited. Of two calls on one topic, which may be "", the later is planned again once the earlier is saved.
func (v *Laptop) Once(topic string) (first *manuscriptlog.Outcome) {
	key := v.request.Key
	if made := v.request.Effects.Earlier(v.Ledger(), key); made != nil {
		return &made.Outcome
	}
	v.call, v.logsAnyway = manuscriptlog.Call{Key: key, Topic: key}, key != 0
	if topic != "" {
		v.call.Topic = hashOf(topic)
	}
	return nil
}

// Answer follows Once, and says what a repeat is to be told.
func (v *Laptop) Answer(o manuscriptlog.Outcome) {
	if o.Incarnation = v.Ledger().Incarnation(); v.call.Key != 0 {
		v.call.Outcome = o
	}
}

// Creation returns the body of a link.Create that logs the receipt of a call, or nil if that has no key.
func (im *Importer) Creation(subject string, key uint64) []byte {
	if key == 0 {
		return nil
	}
	receipt := manuscriptlog.Receipt{Laptop: newMember(), Expires: im.receiptExpiry(), Call: manuscriptlog.Call{Key: key, Topic: key, Minor: true}}
	entry := manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Replica: protocol.ReplicaID(receipt.Laptop, 0), Receipts: []manuscriptlog.Receipt{receipt}}
	return link.Opening{Member: manuscriptlog.MemberName(subject, manuscriptlog.Annotator), Entry: entry}.Encode()
}

// Retirement returns the body of a link.Retire with a key, or nil. One call may retire several laptops, so each has a receipt of its own.
func (im *Importer) Retirement(laptop, key uint64) []byte {
	if key == 0 {
		return nil
	}
	receipt := manuscriptlog.Receipt{Expires: im.receiptExpiry(), Call: manuscriptlog.Call{Key: hashOf(key, laptop), Minor: true}}
	return link.Opening{Entry: manuscriptlog.Entry{Kind: manuscriptlog.Retire, Receipts: []manuscriptlog.Receipt{receipt}}}.Encode()
}

func (r Restored) outcome() manuscriptlog.Outcome {
	return manuscriptlog.Outcome{
		Length: uint64(r.Length), Inserted: uint64(r.Inserted), Deleted: uint64(r.Deleted), Formatted: uint64(r.Formatted), Before: uint64(r.Before),
	}
}

// RestoredBefore returns the answer to the repeat of a restore.
func RestoredBefore(o manuscriptlog.Outcome) Restored {
	return Restored{int(o.Length), int(o.Inserted), int(o.Deleted), int(o.Formatted), int(o.Before), true}
}

func (r *Result) outcome() manuscriptlog.Outcome {
	o := Restored{Length: r.Length, Inserted: r.Inserted, Deleted: r.Deleted, Formatted: r.Formatted}.outcome()
	o.Created, o.Merged = r.Created, r.Merged
	return o
}

// repeat makes the result that of an import's repeat.
func (r *Result) repeat(o manuscriptlog.Outcome) {
	r.Length, r.Inserted, r.Deleted, r.Formatted = int(o.Length), int(o.Inserted), int(o.Deleted), int(o.Formatted)
	r.Created, r.Merged, r.Repeated = o.Created, o.Merged, true
}
