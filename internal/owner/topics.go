package owner

import "github.com/stetsync/stet/internal/manuscriptlog"

// Of two minor calls on one topic that are planned together, the later must be planned again. That matters only while they are
// under way, so it is known only in memory. A receipt is logged only for a key, or a stream of calls would push the keys out.

// maxTopics is how many an owner remembers before it starts afresh.
const maxTopics = 1000

// topics has the index of the last minor call on each.
type topics struct {
	last  map[uint64]uint64
	since uint64 // calls up to this index are forgotten
}

// overtakes reports whether the log may have a call with the same key or topic, beyond an index that its laptop has read.
func (o *Owner) overtakes(call manuscriptlog.Call, read uint64) bool {
	known := max(o.topics.since, o.inherited.index, o.ledger.Adopted)
	return call.Topic != 0 && (read < max(known, o.topics.last[call.Topic]) || o.ledger.ReceiptOf(call.Key) != nil)
}

// noteTopic is given an entry that is about to be logged.
func (o *Owner) noteTopic(e *manuscriptlog.Entry) {
	if len(e.Receipts) == 0 || !e.Receipts[0].Minor {
		return
	}
	if t := &o.topics; t.last == nil {
		t.last = map[uint64]uint64{}
	} else if len(t.last) >= maxTopics {
		clear(t.last)
		t.since = o.ledger.Index
	}
	o.prepareLog()
	if o.topics.last[e.Receipts[0].Topic] = o.ledger.Index + 1; e.Receipts[0].Key == 0 {
		e.Receipts = nil
	}
}
