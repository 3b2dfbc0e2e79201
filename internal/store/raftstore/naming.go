package raftstore

import "slices"

// Release 1.0 gave clusters no id, and 1.1 left those that it had founded so. Such a cluster is named at its first start,
// in the way that a new one is (see cluster.go), with two differences. Both are because its disks have data.
//
//   - A node reports under an id only once its disk lists that id as proposed. So by the time that one node has settled,
//     every disk of the cluster lists the id, and a start that was cut short is finished by the next.
//   - A node takes a settled caller's id only if its disk lists it. Any other disk without an id is of another cluster, or is
//     a copy from before the upgrade, and takes no part.

// unnamed reports whether the node has data, and its cluster has no id yet as far as it knows.
func (n *Node) unnamed() bool { return n.unsettled && len(n.proposed) > 0 }

// mayTake reports whether an unsettled node should change to the id of the node that has sent a hello.
func (n *Node) mayTake(h hello) bool {
	if h.unsettled {
		return h.layout.Cluster > n.layout.Cluster
	}
	return !n.unnamed() || slices.Contains(n.proposed, h.layout.Cluster)
}

// voters returns those of an unnamed node's groups. One that has been removed may still hold the only copy of something.
func (n *Node) voters() (ids []uint64) {
	for _, g := range n.replicas {
		if g != nil && n.unnamed() {
			ids = append(ids, g.members.voters...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// electors returns the nodes that must report under an id before it is the cluster's.
func (n *Node) electors() []uint64 {
	ids := append(n.layout.Active(), n.voters()...)
	for _, p := range n.peers {
		ids = append(ids, p.voters...)
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}
