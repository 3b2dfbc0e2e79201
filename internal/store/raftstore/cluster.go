package raftstore

import (
	"cmp"
	"slices"

	"github.com/stetsync/stet/internal/wire"
)

// Two clusters can have the same secret, shape and addresses: a restored one and the one before it, or a cluster and
// the one that its removed founders start when they are reinstalled. Raft would let either overwrite the other. So each
// has an id, Layout.Cluster, which is on every disk and in every connection. Nodes and clients of different clusters
// ignore each other. naming.go says how a cluster from before there were ids gets one.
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
	} else if n.unnamed() {
		n.proposed = append(n.proposed, id)
		n.saveIdentity()
	}
	n.reconnect()
}

// settle puts the cluster's id on the disk.
func (n *Node) settle() {
	n.unsettled, n.proposed = false, nil
	n.saveIdentity()
}

// saveIdentity writes the format and the cluster's id. At a start, nothing reaches either disk before they do.
func (n *Node) saveIdentity() {
	n.saveNode(cmp.Or(n.saved, n.layout))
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
	electors := n.electors()
	missing := len(g.unheard(electors))
	if missing > 0 && !(g.trusted() && 2*missing < len(electors)) {
		return false
	}
	n.settle()
	n.reconnect()
	return true
}

// foundGroup has a founder start a group in the same state as the others do. If the cluster is not new after all, this
// is just the oldest disk that there can be, and the restart check deals with it. Once the nodes have changed, no group is new.
func (n *Node) foundGroup(group int) {
	founding := n.layout.Version == 1 && n.Layout.Shape() == n.layout.Shape() && !n.Repairing
	if founding && slices.Contains(n.Layout.homesOf(group), n.ID) {
		n.createReplica(group, snapshotMeta{position: position{1, 1}, members: members{index: 1, voters: n.Layout.homesOf(group)}})
	}
}

// takePartitions changes the first layout to that of an existing cluster, if Config.AnyPartitions allows it and nothing else differs.
func (n *Node) takePartitions(existing *Layout) (changed bool) {
	if !n.AnyPartitions || len(existing.Homes) == len(n.Layout.Homes) {
		return false
	}
	first, err := NewLayout(n.Layout.founderAddrs(), n.Layout.FoundingReplicas(), len(existing.Homes))
	if changed = err == nil && first.Shape() == existing.Shape(); changed {
		n.Layout = first
	}
	return changed
}

// refound starts a node again on another first layout. It has yet to write anything, or to run Raft.
func (n *Node) refound() {
	layout := *n.Layout
	layout.Cluster = n.layout.Cluster
	n.layout = &layout
	for i, lane := range n.lanes {
		n.lanes[i] = writeQueue{disk: lane.disk, held: true}
	}
	n.replicas, n.tombstones = make([]*replica, layout.groups()), make([]members, layout.groups())
	for group := range n.replicas {
		n.foundGroup(group)
	}
	n.reconnect()
}

// unfound drops the replicas that the node has made as a founder, once it knows that the cluster has changed since.
// If all of a group's first members had such replicas, they would start the group again beside the real one.
func (n *Node) unfound() {
	for group, g := range n.replicas {
		if g != nil && g.blank() && g.end().index == 1 {
			g.queue.put(Change{Key: key(group, 0), End: key(group+1, 0)})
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

	proposed, voters []uint64 // of an unnamed node; see naming.go
}

func (h hello) encode() []byte {
	var w wire.Writer
	w.Uint(h.from)
	w.Uint(h.to)
	w.Raw(h.layout.encode())
	w.Bool(h.unsettled)
	writeIDs(&w, h.proposed)
	writeIDs(&w, h.voters)
	return w
}

func readHello(r *wire.Reader) hello {
	return hello{r.Uint(), r.Uint(), readLayout(r), r.Bool(), readIDs(r), readIDs(r)}
}

// CallersLayout returns the layout in the first message of a connection, if that is from a node that has a member at an address.
// Otherwise it returns nil. An id that the caller has only proposed for the cluster is left out.
func CallersLayout(msg []byte, addr string) (layout *Layout) {
	eachFrame(msg, func(kind byte, r *wire.Reader) {
		if kind != frameHello {
			return
		}
		if h := readHello(r); r.Err == nil && h.to != 0 && h.to == h.layout.Find(addr) {
			if layout = h.layout; h.unsettled {
				layout.Cluster = 0
			}
		}
	})
	return layout
}

// greet decides whether the node at the other end is a peer. If not, its connection is ignored, and later closed.
func (c *inbound) greet(h hello) {
	n, theirs := c.n, h.layout
	isEmpty, hasData := n.unsettled && !n.unnamed(), !h.unsettled || len(h.proposed) > 0
	if isEmpty && hasData && h.to == n.ID && n.takePartitions(theirs) {
		n.refound()
	}
	if h.to != n.ID || theirs.Shape() != n.layout.Shape() {
		n.logRefusal(h, "refusing a node that disagrees about the cluster; check where the names lead, and --peers, --index, --replicas and --partitions",
			"node", h.from, "it expects node", h.to, "it has", theirs.Shape(), "this is node", n.ID, "this has", n.layout.Shape())
		c.refuse(&hello{})
		return
	}
	if n.unsettled && !n.unnamed() && theirs.Version > 1 {
		n.unfound()
	}
	if n.unsettled && n.mayTake(h) {
		n.takeCluster(theirs.Cluster, !h.unsettled)
	}
	if theirs.Cluster != n.layout.Cluster {
		if !h.unsettled {
			n.logRefusal(h, "refusing a node of another cluster, such as one from before a restore", "address", theirs.Addr(h.from))
		}
		c.refuse(&h)
		return
	}
	n.adopt(theirs) // this node may not even know the sender's address
	c.peer = n.peer(h.from)
	c.peer.founders, c.peer.voters = theirs.founderAddrs(), h.voters
}

// hearStranger notes that a node of another cluster runs in a member's place.
//
// If that cluster is the older, the member has a disk from before a restore. It then has none of this cluster's data,
// so the restart check need not wait for its report. If that cluster is the newer, it may be this node that has the wrong disk.
//
// An older cluster may also call this node as one that it has removed. Then this one was probably founded by mistake,
// and takes no new client. If the caller has a leader, and so is no stray old disk, the node stops serving those that it has.
func (n *Node) hearStranger(h *hello, hasLeader bool) {
	leftOut := len(h.proposed) > 0 && !n.unsettled && !slices.Contains(h.proposed, n.layout.Cluster)
	if h.layout == nil || h.unsettled && !leftOut {
		return
	}
	isOlder := leftOut || !n.unnamed() && h.layout.Cluster < n.layout.Cluster
	if isOlder && h.layout.HasRemoved(n.layout.Addr(n.ID)) {
		n.disownedUntil = n.ticks + 3*callRemovedEvery
		if hasLeader {
			n.oustedUntil = n.disownedUntil
		}
	}
	if h.layout.Addr(h.from) != n.layout.Addr(h.from) {
		return
	}
	n.peer(h.from).displaced = n.ticks
	if !isOlder {
		return
	}
	for _, g := range n.replicas {
		if g != nil && g.inquiry != nil {
			g.inquiry.reports[h.from] = report{blank: true}
		}
	}
}
