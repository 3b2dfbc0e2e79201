package raftstore

import (
	"log/slog"
	"testing"
)

// countingEnv has only what an inquiry needs.
type countingEnv struct {
	Env
	drawn uint64
}

func (e *countingEnv) Random() uint64 { e.drawn++; return e.drawn }

// Node 1 has just started, and node 4 is a new learner. It has heard of an entry that the voters got after their reports.
func TestReportsFromDifferentTimesShowNoLoss(t *testing.T) {
	all := members{index: 2, voters: []uint64{1, 2, 3}, learners: []uint64{4}}
	n := &Node{env: new(countingEnv), layout: &Layout{Homes: [][]uint64{all.voters}}, loss: lossSuspected} // so the guard goes on
	n.ID, n.Logger = 1, slog.New(slog.DiscardHandler)
	n.replicas, n.tombstones = make([]*replica, 1), make([]tombstone, 1)
	g := &replica{n: n}
	g.inquiry = new(inquiry)
	hear := func(end, owed uint64, blank bool) {
		voter := report{members: all, end: position{3, end}, steady: true}
		second := voter
		second.blank = blank
		g.inquiry.reports = map[uint64]report{2: voter, 3: second, 4: {members: all, owed: position{3, owed}, steady: true}}
		g.conclude()
	}

	hear(8, 0, true) // node 3's report is from before it had joined
	hear(15, 16, false)
	if hear(16, 17, false); g.lossReported {
		t.Fatal("a loss is reported, though the logs have reached all that was owed before")
	}
	if hear(16, 17, false); !g.lossReported {
		t.Error("no loss is reported, though the logs stay short of what is owed")
	}
}
