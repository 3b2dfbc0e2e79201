package raftstore

import (
	"testing"

	"github.com/stetsync/stet/internal/store"
)

func TestLagAndStoredBytesGoByEachGroupsFurthestReplica(t *testing.T) {
	replica := func(group int, applied uint64, bytes int) GroupStatus {
		return GroupStatus{Group: group, Applied: applied, LiveBytes: [store.Kinds]int{store.Manuscript: bytes}}
	}
	nodes := []NodeState{
		{groups: []GroupStatus{replica(0, 10, 100), replica(1, 5, 900)}},
		{groups: []GroupStatus{replica(0, 3, 30), replica(1, 7, 20)}}, // it has applied a trim in group 1
		{groups: []GroupStatus{replica(1, 7, 20)}},                    // group 0 does not live here
		{}, // it did not answer
	}
	addUpGroups(nodes)
	for i, want := range []struct{ behind, bytes int }{{2, 1000}, {7, 50}, {0, 20}, {0, 0}} {
		if n := nodes[i]; n.Behind != want.behind || n.Bytes != want.bytes {
			t.Errorf("node %d is %d behind with %d bytes; want %v", i, n.Behind, n.Bytes, want)
		}
	}
	if got := StoredBytes(nodes)[store.Manuscript]; got != 120 {
		t.Errorf("one copy has %d bytes; want 120", got)
	}
}
