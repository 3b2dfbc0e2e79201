package raftstore

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/tracker"

	"github.com/stetsync/stet/internal/wire"
)

// A member that lacks what the Raft log no longer has must copy the whole group. But the log is in memory, and holds trimmed data.
// So the leader keeps what a member lacks within these bounds, and the followers truncate as far as it does:
//
//	the member                        bytes                                                age
//	is silent                         maxRaftLog                                           Config.Retain
//	is heard, and can use the log     as many as a copy has, within the node's budget      Config.Retain
//	is taking a copy                  as many as a copy has, and copySlack                 any
//
// A copy includes what was logged while it was made. Without that the member would need another, and so on for ever. It tells
// the leader at each tick, so that neither a stalled disk nor a change of leader wastes the copy.
const (
	maxRaftLog    = 8 << 20
	raftLogBudget = 256 << 20
	copySlack     = 64 << 20
)

// needless returns how far the Raft log can go.
func (g *replica) needless(progress map[uint64]tracker.Progress) uint64 {
	index := g.applied.index
	for id, p := range progress {
		index = min(index, g.needlessFor(id, p.Match))
	}
	return index
}

func (g *replica) needlessFor(member, has uint64) uint64 {
	n := g.n
	most, oldest := maxRaftLog, int(n.Retain/tick)
	switch {
	case g.isCopier(member):
		most, oldest = g.liveBytes()+copySlack, math.MaxInt
	case g.stepBytes > most && has >= g.snapshotMeta.index && (member == n.ID || n.peer(member).alive()) && n.raftLogBytes() < raftLogBudget:
		most = max(most, g.liveBytes())
	}
	index, size := g.applied.index, 0
	for _, s := range slices.Backward(g.steps) {
		if size += s.size; index <= has || size > most || n.ticks-s.tick > oldest {
			break
		}
		index--
	}
	return index
}

func (g *replica) liveBytes() (all int) {
	for _, bytes := range g.logs.bytes {
		all += bytes
	}
	return all
}

func (n *Node) raftLogBytes() (all int) {
	for _, g := range n.replicas {
		if g != nil {
			all += g.stepBytes
		}
	}
	return all
}

// noteCopier follows any sign that a member is taking a copy.
func (g *replica) noteCopier(id uint64) {
	if g.copyingUntil == nil {
		g.copyingUntil = map[uint64]int{}
	}
	g.copyingUntil[id] = g.n.ticks + copyPatience/4
}

// isCopier is false for a member that has joined since the base. Its copy can begin only once the log is truncated.
func (g *replica) isCopier(id uint64) bool {
	return g.n.ticks < g.copyingUntil[id] && g.snapshotMeta.members.has(id)
}

// A sequel is the second part of a copy, in which the member gets the log that follows it. It ends when the member has all that
// the leader has applied, or has not gained on that for copyPatience. One that is slower than the load would otherwise keep
// trimmed data on the others for ever.
type sequel struct {
	leastLag uint64 // in entries, so far
	until    int    // the tick
}

func (g *replica) beginSequel() { g.sequel = sequel{math.MaxUint64, g.n.ticks + copyPatience} }

// followSequel is told how far the leader is.
func (g *replica) followSequel(leaderHas uint64) {
	switch now, end := g.n.ticks, g.end().index; {
	case now >= g.sequel.until || end >= leaderHas:
		g.sequel = sequel{}
	case leaderHas-end < g.sequel.leastLag:
		g.sequel = sequel{leaderHas - end, now + copyPatience}
	}
}

// tellOfCopy is called at each tick.
func (g *replica) tellOfCopy() {
	n := g.n
	if (g.copy != nil || n.ticks < g.sequel.until) && g.leader != 0 && g.leader != n.ID {
		var w wire.Writer
		w.Int(g.group)
		n.peer(g.leader).send(Urgent, frameCopying, w)
	}
}
