package raftstore

import (
	"log/slog"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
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
	n := &Node{env: new(countingEnv), layout: &Layout{Homes: [][]uint64{all.voters}}, loss: lossSuspected} // so the restart check goes on
	n.ID, n.Logger = 1, slog.New(slog.DiscardHandler)
	n.replicas, n.tombstones = make([]*replica, 1), make([]members, 1)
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

// Nodes 1 and 2 were replaced long ago. The others have lost the ends of their logs, and so count as blank.
func TestSalvagedReplicasDoNotWaitForRemovedNodes(t *testing.T) {
	all := members{index: 9, voters: []uint64{3, 4, 5}}
	nodes := []Member{{Addr: "a", Removed: true}, {Addr: "b", Removed: true}, {Addr: "c"}, {Addr: "d"}, {Addr: "e"}}
	n := &Node{layout: &Layout{Version: 3, Nodes: nodes, Homes: [][]uint64{all.voters}}}
	n.ID, n.replicas, n.tombstones = 3, make([]*replica, 1), make([]members, 1)
	salvaged := report{members: all, applied: position{3, 20}, end: position{3, 20}, blank: true, steady: true}
	g := &replica{n: n}
	g.inquiry = &inquiry{reports: map[uint64]report{4: salvaged, 5: salvaged}}
	if missing := g.tally().missing; len(missing) > 0 {
		t.Errorf("the restart check waits for %v", missing)
	}
}

// Nodes 4 and 5 were added and never started. The founders have lost the ends of their logs, and the two have been removed since.
func TestSalvagedReplicasDoNotWaitForRemovedNodesThatNeverStarted(t *testing.T) {
	knownbug.Open(t, "YF1", "the restart check waits for [4 5]")
	all := members{index: 1, voters: []uint64{1, 2, 3}}
	layout := func(version uint64, removed bool) *Layout {
		nodes := []Member{{Addr: "a"}, {Addr: "b"}, {Addr: "c"}, {Addr: "d", Removed: removed}, {Addr: "e", Removed: removed}}
		return &Layout{Version: version, Nodes: nodes, Homes: [][]uint64{all.voters}}
	}
	n := &Node{layout: layout(3, true), saved: layout(2, false)}
	n.ID, n.replicas, n.tombstones = 1, make([]*replica, 1), make([]members, 1)
	salvaged := report{members: all, applied: position{3, 20}, end: position{3, 20}, blank: true, steady: true}
	g := &replica{n: n}
	g.applied, g.inquiry = salvaged.applied, &inquiry{reports: map[uint64]report{2: salvaged, 3: salvaged}}
	if missing := g.tally().missing; len(missing) > 0 {
		t.Errorf("the restart check waits for %v", missing)
	}
}
