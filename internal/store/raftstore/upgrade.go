package raftstore

import (
	"slices"

	"github.com/stetsync/stet/internal/wire"
)

// Every cluster that release 1.0 founded has the id 0, and keeps it, so that it can be taken back to that release.
// This file tells such a cluster from its namesakes: the one before a restore, and the one that its removed founders start
// if they are reinstalled with 1.0. Nodes go by a group's history, and clients by the word of a node that they believe.

// upgraded reports whether this release runs the node, in a cluster that 1.0 founded.
func (n *Node) upgraded() bool { return n.layout.Cluster == 0 && n.NewCluster != 0 }

// leaveFirstHistory makes the leader of a group that release 1.0 founded stand again, in a new history. From then on, a disk
// that 1.0 wrote for another cluster is merely one of a lost history. It waits until all the members keep up, which such a
// disk would not, and until every node has been upgraded; see dateTombstones.
func (g *replica) leaveFirstHistory(keepsUp func(id uint64) bool) (left bool) {
	n := g.n
	if !n.upgraded() || historyOf(g.term) > 0 || len(n.layout.Nodes) == 1 || g.tooSoonToHandOver() || !g.steady() {
		return false
	}
	absent := func(id uint64) bool { return id != n.ID && !(n.peer(id).alive() && keepsUp(id)) }
	older := func(id uint64) bool { return !n.peer(id).upgraded }
	if slices.ContainsFunc(g.members.all(), absent) || slices.ContainsFunc(n.others(g.members.all()...), older) {
		return false
	}
	g.paceHandOvers()
	n.Logger.Info("moving a group that release 1.0 founded to a new range of terms", "group", g.group)
	g.standAgain(firstTermOf(upgradedHistory))
	return true
}

// A tombstone tells where a group went when the node dropped its replica.
type tombstone struct {
	members
	dated bool // release 1.0 does not say in which history that was
	early bool // it was certainly in the first, so it says nothing of a group that has left that
}

func readTombstone(r *wire.Reader) tombstone {
	t := tombstone{members: readMembers(r), dated: r.More()}
	t.early = t.dated && r.Bool()
	return t
}

func (n *Node) saveTombstone(group int, t tombstone) {
	var w wire.Writer
	if t.members.write(&w); t.dated {
		w.Bool(t.early)
	}
	n.tombstones[group] = t
	n.lanes[n.layout.laneOf(group)].put(Change{Key: key(group, tagTombstone), Value: w})
}

// dateTombstones marks those of release 1.0 as early, if the disk has replicas and all of them are in the first history.
// No group leaves that while a node still runs 1.0. Otherwise the node may have been taken back to 1.0 since, so its
// tombstones are believed: to ignore a true one could start a group twice.
func (n *Node) dateTombstones() {
	used := func(g *replica) bool { return g != nil && g.applied.index > 1 }
	later := func(g *replica) bool { return g != nil && historyOf(g.term) > 0 }
	if !n.upgraded() || !slices.ContainsFunc(n.replicas, used) || slices.ContainsFunc(n.replicas, later) {
		return
	}
	for group, t := range n.tombstones {
		if t.index > 0 && !t.dated {
			n.saveTombstone(group, tombstone{members: t.members, dated: true, early: true})
		}
	}
}

// doubts reports whether a node may be a founder that has been reinstalled, and so would answer as if the store were
// empty. That is so of a node that has been removed, or has gone back to release 1.0. Either may also be sound, and hold
// the group. So its answer counts if a node that is not in doubt has just named it; see findHolder too.
func (c *Client) doubts(addr string, upgraded bool) bool {
	if c.layout == nil || c.layout.Cluster != 0 || addr == c.near {
		return false
	}
	removed := c.layout.Find(addr) == 0 && slices.Contains(c.layout.Nodes, Member{addr, true})
	return removed || c.contact(addr).wasUpgraded && !upgraded
}

// A holder is a node of release 1.0 that has reported a replica of a group of which this node has none.
type holder struct {
	id     uint64
	asked  int // the tick of the question that it answered
	asking int // the tick of the last question
}

// findHolder returns a node of release 1.0 that has just shown that it holds a group, or 0. On the way back to that release
// all of a group's members may run it, and then none of them can name another for a client that doubts them.
func (n *Node) findHolder(group int) uint64 {
	h := &n.holders[group]
	if n.upgraded() && h.asking < n.ticks {
		h.asking = n.ticks
		var w wire.Writer
		w.Int(group)
		w.Fixed(uint64(n.ticks))
		w.Bool(false)
		for _, p := range n.peers {
			if p.alive() && !p.upgraded {
				p.send(Urgent, frameAsk, w)
			}
		}
	}
	if n.ticks-h.asked > aliveWithin {
		return 0
	}
	return h.id
}

// hearHolder takes a report for findHolder. Reinstalled founders never leave the first history. Until this node's own
// groups have, that tells nothing, and it can go only by its layout.
func (n *Node) hearHolder(from uint64, group int, r *wire.Reader) {
	asked, heard := r.Fixed(), readReport(r)
	h := &n.holders[group]
	if r.Err != nil || asked <= uint64(h.asked) || asked > uint64(h.asking) || heard.applied.index <= 1 || !heard.members.votes(from) {
		return
	}
	first := func(g *replica) bool { return g != nil && g.applied.index > 1 && historyOf(g.term) == 0 }
	if historyOf(heard.applied.term) > 0 || slices.ContainsFunc(n.replicas, first) && slices.Contains(n.layout.Active(), from) {
		h.id, h.asked = from, int(asked)
	}
}
