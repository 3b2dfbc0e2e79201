package manuscriptlog

import (
	"slices"

	"github.com/stetsync/stet/internal/wire"
)

// A Call is the part of a Receipt that is about the request to the API.
type Call struct {
	Key   uint64 // a hash of the request with its Idempotency-Key, or 0
	Topic uint64 // a hash of what it changes, such as a thread, or 0

	// Minor means that it only comments, or sets a title or the like. That is no import: it overtakes none, and its receipt
	// is kept apart, so that it pushes none out.
	Minor bool

	Outcome
}

// An Outcome is what a call with a Key has answered, so that its repeat can answer the same.
type Outcome struct {
	Length, Inserted, Deleted, Formatted uint64
	Before                               uint64 // the ID of a version
	Incarnation                          uint64 // of the manuscript
	Created, Merged                      bool
}

// ReceiptOf returns that of the call with a Key, or nil.
func (l *Ledger) ReceiptOf(key uint64) *Receipt {
	for _, list := range [][]Receipt{l.Receipts, l.minor} {
		if i := slices.IndexFunc(list, func(r Receipt) bool { return r.Key == key }); i >= 0 && key != 0 {
			return &list[i]
		}
	}
	return nil
}

func (l *Ledger) addMinor(r Receipt) {
	l.MinorCalls++
	l.minor = lastOf(append(l.minor, Receipt{Expires: r.Expires, Call: r.Call}), MaxReceipts)
}

func (l *Ledger) hasReceipts() bool { return len(l.Receipts)+len(l.minor) > 0 }

func (o *Outcome) numbers() []*uint64 {
	return []*uint64{&o.Length, &o.Inserted, &o.Deleted, &o.Formatted, &o.Before, &o.Incarnation}
}

func (c *Call) write(w *wire.Writer) {
	w.Fixed(c.Key)
	w.Fixed(c.Topic)
	w.Flags(c.Minor, c.Created, c.Merged)
	for _, n := range c.numbers() {
		w.Uint(*n)
	}
}

func (c *Call) read(r *wire.Reader) {
	c.Key, c.Topic = r.Fixed(), r.Fixed()
	r.Flags(&c.Minor, &c.Created, &c.Merged)
	for _, n := range c.numbers() {
		*n = r.Uint()
	}
	r.Require(*c != Call{})
}

func (c *ledgerCodec) call(call *Call) {
	c.random(&call.Key, 8)
	c.random(&call.Topic, 8)
	c.flags(&call.Minor, &call.Created, &call.Merged)
	plain(c, call.numbers()...)
}

func (c *ledgerCodec) minor(l *Ledger) {
	plain(c, &l.MinorCalls)
	rows(c, &l.minor, MaxReceipts, func(r, before *Receipt) {
		offset(c, &r.Expires, before.Expires)
		c.call(&r.Call)
	})
	c.require(0 < l.MinorCalls && l.MinorCalls <= MaxNumber && uint64(len(l.minor)) <= l.MinorCalls)
}
