package owner

import (
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

func TestACallThatAnOwnerCannotVouchForIsOvertaken(t *testing.T) {
	takeOver := func(l *manuscriptlog.Ledger) *Owner {
		o, err := New(l, manuscriptlog.Segment{}, nil, l.Index+1, &Host{BackupPoints: new(manuscriptlog.BackupPoints)})
		if err != nil {
			t.Fatal(err)
		}
		return o
	}
	o := takeOver(manuscriptlog.NewLedger())
	o.Create()
	call := func(topic uint64) {
		e := manuscriptlog.Entry{Kind: manuscriptlog.Trash, Receipts: []manuscriptlog.Receipt{{Call: manuscriptlog.Call{Topic: topic, Minor: true}}}}
		o.noteTopic(&e)
		o.log(&e)
	}
	expect := func(when string, topic, read uint64, want bool) {
		if o.overtakes(manuscriptlog.Call{Topic: topic}, read) != want {
			t.Errorf("%s, topic %d from index %d is overtaken: %v", when, topic, read, !want)
		}
	}
	read := o.ledger.Index
	call(1)
	expect("after one call", 1, read, true)
	expect("after one call", 1, o.ledger.Index, false)
	expect("after one call", 2, read, false)
	for topic := range uint64(maxTopics) {
		call(topic + 2)
	}
	expect("after many", 1, read, true)
	read = o.ledger.Index
	call(1)
	o = takeOver(o.ledger)
	expect("after a failover", 1, read, true)
	expect("after a failover", 1, o.ledger.Index, false)
}
