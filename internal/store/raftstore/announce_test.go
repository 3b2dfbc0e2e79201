package raftstore

import "testing"

func TestAZoneThatHasAMajorityIsNotCutOff(t *testing.T) {
	for _, c := range []struct {
		voters []uint64
		cutOff bool
	}{{[]uint64{1, 2, 3}, false}, {[]uint64{1, 3, 4}, true}, {[]uint64{1, 2, 3, 4}, true}} {
		n, g := &Node{ticks: 1000}, new(replica)
		n.ID, g.members.voters = 1, c.voters
		n.layout = &Layout{Nodes: []Member{{Addr: "a1", Zone: "a"}, {Addr: "a2", Zone: "a"}, {Addr: "b1", Zone: "b"}, {Addr: "c1", Zone: "c"}}}
		n.replicas = []*replica{nil, g}
		n.peers = []*peer{{n: n, id: 2, heard: n.ticks}, {n: n, id: 3, heard: 1}, {n: n, id: 4, heard: 1}}
		if n.zoneIsCutOff() != c.cutOff {
			t.Errorf("with the voters %v, of which 1 and 2 are up, it should be cut off: %v", c.voters, c.cutOff)
		}
	}
}
