package raftstore

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/stetsync/stet/internal/wire"
)

// This file is about what the restart check cannot prevent: a second disk that forgets, and an operator who trusts a disk.
// The store then goes on with what is left. But it says so first, and lets no replica of the lost history back in.

// A debt is what a replica knows that its own log lacks. It is on the disk until the log has caught up, since the
// only other copy may be lost meanwhile.
type debt struct {
	refilling bool     // the disk was empty, and the log has not yet reached the floor
	owed      position // another member has applied this
}

func readDebt(r *wire.Reader) debt { return debt{r.Bool(), readPosition(r)} }

func (g *replica) setDebt(d debt) {
	if d != g.debt {
		refilled := g.refilling && !d.refilling
		g.debt = d
		g.queue.put(d.change(g.group))
		if refilled {
			g.blankOnDisk = true
			g.queue.whenDurable(func() { g.blankOnDisk = false })
		}
	}
}

func (d debt) change(group int) Change {
	var w wire.Writer
	if d != (debt{}) {
		w.Bool(d.refilling)
		d.owed.write(&w)
	}
	return Change{Key: key(group, tagDebt), Value: w}
}

// repay forgets the part of the debt that the log has reached. That goes into the same write as the entries, so no crash
// leaves a disk that has acknowledged its floor and still counts as blank.
func (g *replica) repay() {
	d, end := g.debt, g.end()
	if !end.before(g.floor) {
		d.refilling = false
	}
	if !end.before(d.owed) {
		d.owed = position{}
	}
	g.setDebt(d)
}

// blank reports whether the replica's disk is new or has been emptied, and it has not made up for that.
func (g *replica) blank() bool { return g.refilling || g.term <= 1 && g.vote == 0 }

// A lossState says whether Config.OnLoss has yet to be answered.
type lossState int

const (
	noLoss lossState = iota
	lossSuspected
)

func (n *Node) suspectLoss() {
	if n.loss == noLoss && n.OnLoss != nil {
		n.loss = lossSuspected
		n.env.Go(n.OnLoss)
	}
}

// suspectLoss tells the node's user, once until the group has a leader again.
func (g *replica) suspectLoss(t tally) {
	if !g.lossReported {
		g.n.Logger.Warn("a group may have lost confirmed writes", "group", g.group, "empty disks", t.blank, "logs end at", t.furthest, "committed", t.committed)
		g.lossReported = true
		g.n.suspectLoss()
	}
}

// AcceptLoss lets the node into the partitions' groups after Config.OnLoss.
func (n *Node) AcceptLoss() { n.do(func() { n.loss = noLoss }) }

func (n *Node) awaitsAcceptance(group int) bool {
	return n.loss == lossSuspected && n.layout.laneOf(group) == Urgent
}

// A term's upper half numbers the group's histories. A replica that goes on without a member, because its disk is
// trusted, begins a new one. So the absent member's terms are never used again, and its log never wins an election.
const historyShift = 32

func historyOf(term uint64) uint64 { return term >> historyShift }

func firstTermOf(history uint64) uint64 { return history << historyShift }

// newHistory returns the first term of a history after a term's. Their numbers follow the clock, since an old or empty
// disk does not know which the absent members have used.
func (n *Node) newHistory(after uint64) uint64 {
	return firstTermOf(max(historyOf(after), historyOf(n.NewCluster)) + 1)
}

// mayHaveDiverged reports whether a leader of a later history sends what may differ from entries that the replica has
// applied. The library would take those for the leader's own, and acknowledge them.
//
// Once the logs are known to agree, that holds for the whole history. A copy may well end with an entry of an earlier
// one, and late messages must not make the replica give that up again.
func (g *replica) mayHaveDiverged(m *pb.Message) bool {
	history, isCopy := historyOf(m.GetTerm()), m.GetType() == pb.MsgSnap
	if !isCopy && m.GetType() != pb.MsgApp || m.GetTerm() < g.term || history <= max(g.agreesWith, historyOf(g.applied.term)) {
		return false
	}
	term, err := g.log.Term(m.GetIndex())
	matches := !isCopy && m.GetIndex() >= g.applied.index && err == nil && term == m.GetLogTerm()
	if matches || g.applied.index <= 1 {
		g.agreesWith = history
		return false
	}
	return isCopy || m.GetIndex() <= g.applied.index
}

// leaveLostHistory empties the replica, so that it copies the leader's. It may hold the only copy of confirmed writes,
// so it does nothing until the node's files have been kept.
func (g *replica) leaveLostHistory(term uint64) {
	if !g.n.filesKept() {
		return
	}
	g.n.Logger.Warn("the others have gone on without this node's replica; copying theirs", "group", g.group)
	g.handleReady()
	g.endCopy()
	g.setLeader(0)
	g.floor = latest(g.floor, g.end(), position{term: firstTermOf(historyOf(term))})
	g.queue.put(deleteGeneration(g.group, g.snapshotMeta.generation))
	g.startAt(snapshotMeta{generation: g.snapshotMeta.generation}, noContents())
	g.saveDirectory()
	g.saveSnapshotMeta()
	g.saveHardState(0)
	g.setDebt(debt{refilling: true})
	g.acked = position{}
	g.startRaft()
}

// filesKept reports whether Config.KeepFiles has succeeded since the node started. If not, it sees that it is tried.
func (n *Node) filesKept() bool {
	if n.kept || n.KeepFiles == nil {
		return true
	}
	if !n.keeping {
		n.keeping = true
		n.env.Go(func() {
			err := n.KeepFiles()
			n.do(func() { n.keeping, n.kept = false, err == nil })
		})
	}
	return false
}
