package raftstore

import (
	"slices"

	"github.com/stetsync/stet/internal/wire"
)

// Two clusters can have the same secret, shape and addresses: a restored one and the one before it, or a cluster and
// the one that its removed founders start when they are reinstalled. Raft would let either overwrite the other. So each
// has an id, Layout.Cluster, which is on every disk and in every connection. Nodes and clients of different clusters
// ignore each other. Release 1.0 had no ids, so every cluster that it founded has the id 0; see
// upgrade.go for how those are told apart.
//
// A node with an empty disk cannot know whether its cluster is new. It makes up an id, and is unsettled: it writes
// nothing and runs no Raft. It takes the id of the first settled node that calls it, and until then the highest that
// any unsettled one has. If every founder reports under one id, none of them has ever had data, and that id is the
// cluster's.

// takeCluster changes the node's id for the cluster. Every connection was made under the old one, and so ends.
func (n *Node) takeCluster(id uint64, settled bool) {
	layout := *n.layout
	layout.Cluster = id
	n.layout = &layout
	for _, g := range n.replicas {
		if g != nil {
			g.inquiry = nil
		}
	}
	if settled {
		n.settle()
	}
	n.reconnect()
}

// settle puts the cluster's id on the disk.
func (n *Node) settle() {
	n.unsettled = false
	n.saveNode()
	n.lanes[Urgent].held = false
	n.lanes[Urgent].whenDurable(func() { n.lanes[Bulk].held = false })
}

// reconnect makes the node and its peers greet each other again.
func (n *Node) reconnect() {
	for _, p := range n.peers {
		p.disconnect()
	}
	for _, c := range n.conns {
		if c.peer != nil || c.stranger != nil {
			c.peer, c.stranger = nil, nil
			c.conn.Close()
		}
	}
}

// found settles a new cluster's id, if enough of the founders have reported under it. It reports whether it has.
func (g *replica) found() bool {
	n := g.n
	founders := n.layout.Active()
	missing := len(g.unheard(founders))
	if missing > 0 && !(g.trusted() && 2*missing < len(founders)) {
		return false
	}
	n.settle()
	n.reconnect()
	return true
}

// unfound drops the replicas that the node has made as a founder, once it knows that the cluster has changed since.
// If all of a group's first members had such replicas, they would start the group again beside the real one.
func (n *Node) unfound() {
	for group, g := range n.replicas {
		if g != nil && g.blank() && g.end().index == 1 {
			g.lane.put(Change{Key: key(group, 0), End: key(group+1, 0)})
			n.replicas[group] = nil
		}
	}
}

// established reports whether the cluster's id is on enough disks to last, so that clients may rely on it.
func (n *Node) established() bool {
	exists := func(g *replica) bool { return g != nil }
	hasCommitted := func(g *replica) bool { return g != nil && g.applied.index > 1 }
	isOwn := !n.unsettled && !n.disowned() && n.ticks >= n.mayBeCalled
	return isOwn && (n.layout.Version > 1 || !slices.ContainsFunc(n.replicas, exists) || slices.ContainsFunc(n.replicas, hasCommitted))
}

// disowned reports whether an older cluster is running that has had this node. A new client may mean that one.
func (n *Node) disowned() bool { return n.ticks < n.disownedUntil }

// A hello is the first frame on a connection between nodes.
type hello struct {
	from, to  uint64
	layout    *Layout
	unsettled bool
}

func (h hello) encode() []byte {
	var w wire.Writer
	w.Uint(h.from)
	w.Uint(h.to)
	w.Raw(h.layout.encodePlaces())
	w.Fixed(h.layout.Cluster)
	w.Bool(h.unsettled)
	return w
}

func readHello(r *wire.Reader) hello {
	h := hello{from: r.Uint(), to: r.Uint(), layout: readLayout(r)}
	h.unsettled = r.More() && r.Bool()
	return h
}

// greet decides whether the node at the other end is a peer. If not, its connection stays open, and is ignored.
func (c *inbound) greet(h hello) {
	n, theirs := c.n, h.layout
	if h.to != n.ID || theirs.Shape() != n.layout.Shape() {
		n.Logger.Error("refusing a node that disagrees about the cluster; check --peers, --index, --replicas and --partitions",
			"node", h.from, "it expects node", h.to, "it has", theirs.Shape(), "this is node", n.ID, "this has", n.layout.Shape())
		c.stranger = &hello{}
		return
	}
	if n.unsettled && !h.unsettled && theirs.Version > 1 {
		n.unfound()
	}
	if n.unsettled && (!h.unsettled || theirs.Cluster > n.layout.Cluster) {
		n.takeCluster(theirs.Cluster, !h.unsettled)
	}
	if theirs.Cluster != n.layout.Cluster {
		if !h.unsettled {
			n.Logger.Error("refusing a node of another cluster, such as one from before a restore", "address", theirs.Addr(h.from))
		}
		c.stranger = &h
		return
	}
	n.adopt(theirs) // this node may not even know the sender's address
	c.peer = n.peer(h.from)
	c.peer.founders = theirs.founderAddrs()
}

// hearStranger notes that a node of another cluster runs in a member's place.
//
// If that cluster is the older, the member has a disk from before a restore. It then has none of this cluster's data,
// so the guard need not wait for its report. If that cluster is the newer, it may be this node that has the wrong disk.
//
// An older cluster may also call this node as one that it has removed. Then this one was probably founded by mistake,
// and takes no new client. If the caller has a leader, and so is no stray old disk, the node stops serving those that it has.
func (n *Node) hearStranger(h *hello, hasLeader bool) {
	if h.layout == nil || h.unsettled {
		return
	}
	if h.layout.Cluster < n.layout.Cluster && slices.Contains(h.layout.Nodes, Member{n.layout.Addr(n.ID), true}) {
		n.disownedUntil = n.ticks + 3*callRemovedEvery
		if hasLeader {
			n.oustedUntil = n.disownedUntil
		}
	}
	if h.layout.Addr(h.from) != n.layout.Addr(h.from) {
		return
	}
	n.peer(h.from).displaced = n.ticks
	if h.layout.Cluster > n.layout.Cluster {
		return
	}
	for _, g := range n.replicas {
		if g != nil && g.inquiry != nil {
			g.inquiry.reports[h.from] = report{blank: true}
		}
	}
}
