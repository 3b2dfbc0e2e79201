package raftstore

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/wire"
)

// Raft assumes that a node remembers what it has synced, and a node cannot tell its disk from an old copy of it. Say
// that A and B have confirmed a write while C was cut off. A dies, and B comes back with yesterday's disk. Then B and C
// would elect each other, and the write would be lost.
//
// So at every start a replica stays silent until it knows two things: a term at least as high as any that it has
// voted in, and a floor, which is a position in the log that covers all that it has acknowledged. From then on it votes
// only in later terms, and only for a log that reaches the floor, its own included. It learns them in one of two ways.
//
//   - Every other member reports its term and where its log ends, and it takes the highest. Whatever it acknowledged
//     came from one of them. Most of them would not do: the absent one may be a leader that still counts on it.
//   - A leader commits a new entry, which is the floor. The replica was silent, so a quorum of others has that entry.
//     Every election must now pass that quorum, and so no forgotten vote or acknowledgement can decide one.
//
// The first serves when all start at once. The second serves when one of five is dead.
type guard struct {
	floor   position
	inquiry *inquiry
}

// An inquiry collects reports. A replica that has no leader for long makes them too, as it may have been removed
// from its group, or its floor may have been an uncommitted entry that has since been lost.
type inquiry struct {
	nonce   uint64
	began   int // the tick
	reports map[uint64]report
}

const (
	inquireAfter = 20 // ticks without a leader; and how long such an inquiry lasts
	trustAfter   = 20 // ticks for which even a trusted disk waits for the others
)

// A report is what one node knows of a group.
type report struct {
	term    uint64
	end     position
	applied position
	members members
	blank   bool     // it has never been through the guard, so its disk is new or has been emptied
	proof   position // from a leader: an entry that it has proposed and committed since the inquiry began
}

func (r report) write(w *wire.Writer) {
	w.Uint(r.term)
	r.end.write(w)
	r.applied.write(w)
	r.members.write(w)
	w.Bool(r.blank)
	r.proof.write(w)
}

func readReport(r *wire.Reader) report {
	return report{r.Uint(), readPosition(r), readPosition(r), readMembers(r), r.Bool(), readPosition(r)}
}

// A proof is the entry that a leader has proposed for one inquiry.
type proof struct {
	nonce uint64
	at    position
}

func (n *Node) report(group int) report {
	r := report{members: n.tombstones[group], blank: true}
	if g := n.replicas[group]; g != nil {
		r.term, r.end, r.applied = g.term, g.end(), g.applied
		r.blank = g.term <= 1 && g.vote == 0
		if g.members.index > r.members.index {
			r.members = g.members
		}
	}
	return r
}

// inquire asks the other nodes for their reports, if it needs them.
func (g *replica) inquire() {
	n := g.n
	if g.raft != nil && g.silence < inquireAfter {
		return
	}
	if g.inquiry == nil || g.raft != nil && n.ticks-g.inquiry.began >= inquireAfter {
		g.inquiry = &inquiry{nonce: n.env.Random(), began: n.ticks, reports: map[uint64]report{}}
	}
	var w wire.Writer
	w.Int(g.group)
	w.Fixed(g.inquiry.nonce)
	w.Bool(g.raft == nil)
	// Nodes that are not members are asked too, since this disk's idea of the members may be old.
	for _, id := range n.others(g.newestMembers().all()...) {
		n.peer(id).send(Urgent, frameAsk, w)
	}
	g.conclude()
}

func (n *Node) answerAsk(from *peer, group int, r *wire.Reader) {
	nonce, guarded := r.Fixed(), r.Bool()
	g := n.replicas[group]
	if g != nil && g.raft != nil {
		g.handleReady() // so that the report covers all the messages before this one
		g.doubt(from.id)
	}
	report := n.report(group)
	if g != nil && guarded && g.leader == n.ID {
		report.proof = g.prove(from.id, nonce)
	}
	var w wire.Writer
	w.Int(group)
	w.Fixed(nonce)
	report.write(&w)
	from.send(Urgent, frameReport, w)
}

// prove proposes an empty entry for an inquiry, and returns its position once it is committed.
func (g *replica) prove(asker, nonce uint64) position {
	p, proposed := g.proofs[asker]
	if proposed && p.nonce == nonce && p.at.term == g.term {
		if g.applied.index < p.at.index {
			return position{}
		}
		return p.at
	}
	if g.touch().Propose(nil) == nil {
		if g.proofs == nil {
			g.proofs = map[uint64]proof{}
		}
		g.proofs[asker] = proof{nonce, position{g.term, g.end().index + 1}}
	}
	return position{}
}

func (g *replica) hearReport(from uint64, r *wire.Reader) {
	nonce := r.Fixed()
	heard := readReport(r)
	if r.Err != nil || g.inquiry == nil || g.inquiry.nonce != nonce {
		return
	}
	if g.raft != nil && heard.members.index > g.members.index {
		g.learnCommit(from, heard.applied)
	}
	g.inquiry.reports[from] = heard
	g.conclude()
}

// learnCommit applies the log up to an entry that another node has applied, if this log has that entry.
//
// Say that A removes B from the group {A, B}, and crashes before it has written down that this is committed. Then A
// needs B's vote, which B refuses if its log is longer, and B knows that it may not stand itself.
func (g *replica) learnCommit(from uint64, at position) {
	_ = g.touch().Step(&pb.Message{
		Type: pb.MsgApp.Enum(), From: &from, To: new(g.n.ID), Term: new(g.term), LogTerm: &at.term, Index: &at.index, Commit: &at.index,
	})
}

func (g *replica) newestMembers() members {
	newest := g.n.report(g.group).members
	if g.inquiry != nil {
		for _, r := range g.inquiry.reports {
			if r.members.index > newest.index {
				newest = r.members
			}
		}
	}
	return newest
}

// unheard returns the members that have not reported.
func (g *replica) unheard(m members) []uint64 {
	return slices.DeleteFunc(m.all(), func(id uint64) bool {
		_, heard := g.inquiry.reports[id]
		return heard || id == g.n.ID
	})
}

// conclude acts on the reports, if there are enough of them.
func (g *replica) conclude() {
	n, newest := g.n, g.newestMembers()
	if newest.index == 0 {
		return // nobody has heard of the group
	}
	var term uint64
	var floor, proof position
	agreeing := 0
	for id, r := range g.inquiry.reports {
		term = max(term, r.term)
		// One that does not know itself as a voter has never led, and could not stand if the floor were its log's end.
		if newest.votes(id) && r.members.votes(id) && floor.before(r.end) {
			floor = r.end
		}
		if newest.votes(id) && r.members.index == newest.index {
			agreeing++
		}
		if proof.before(r.proof) {
			proof = r.proof
		}
	}
	if !newest.has(n.ID) && agreeing > len(newest.voters)/2 {
		g.drop(newest) // it has been removed, and the others can do without it
		return
	}
	missing := len(g.unheard(newest))
	if g.raft != nil {
		if missing == 0 && floor.before(g.floor) {
			g.floor = floor // no log reaches the old one, so that was never committed
		}
		return
	}

	if newest.has(n.ID) && g.mostAreBlank(newest) && floor.index > 1 {
		n.suspectLoss()
	}
	excused := n.TrustDisk && n.ticks-g.inquiry.began >= trustAfter || flaw.Planted(flaw.GuardByQuorum) && missing <= len(newest.voters)/2
	switch {
	case n.loss == lossSuspected && n.layout.laneOf(g.group) == Urgent:
	case flaw.Planted(flaw.NoGuard):
		g.endGuard(0, position{})
	case missing == 0 || excused:
		g.endGuard(term, floor)
	case proof.index > 0:
		g.endGuard(term, proof)
	}
}

// mostAreBlank reports whether a majority of the voters have empty disks. In a group that has had entries, they may have
// been the only ones with the last of those.
func (g *replica) mostAreBlank(m members) bool {
	blank := 0
	for _, id := range m.voters {
		if g.inquiry.reports[id].blank || id == g.n.ID && g.n.report(g.group).blank {
			blank++
		}
	}
	return blank > len(m.voters)/2
}

// A lossState only moves down this list. See Config.OnLoss.
type lossState int

const (
	noLoss lossState = iota
	lossSuspected
	lossAccepted
)

func (n *Node) suspectLoss() {
	if n.loss == noLoss && n.OnLoss != nil {
		n.loss = lossSuspected
		n.env.Go(n.OnLoss)
	}
}

// AcceptLoss lets the node into the partitions' groups after Config.OnLoss.
func (n *Node) AcceptLoss() { n.do(func() { n.loss = lossAccepted }) }

func (g *replica) endGuard(term uint64, floor position) {
	if term > g.term || g.vote == 0 {
		g.term, g.vote = max(term, g.term), g.n.ID // its vote in this term may have been given already
		g.saveHardState(g.applied.index)
	}
	g.floor, g.inquiry = floor, nil
	g.startRaft()
}

func (g *replica) guardProblem() string {
	if g.inquiry == nil {
		return "is starting"
	}
	var addrs []string
	for _, id := range g.unheard(g.newestMembers()) {
		addrs = append(addrs, g.n.layout.Addr(id))
	}
	return fmt.Sprint("waits to hear from its other members ", addrs)
}

// mayElect reports whether a log that ends at a position has all that this replica may have forgotten.
func (g *replica) mayElect(end position) bool {
	return !end.before(g.floor) || flaw.Planted(flaw.NoFloor)
}

// checkHeartbeat protects a replica from a leader that remembers more of its log than it does. A heartbeat says "commit
// up to what you have acknowledged", unchecked, but an old disk may hold other entries there, or none.
func (g *replica) checkHeartbeat(m *pb.Message) {
	var acked uint64
	if g.acked.term == m.GetTerm() {
		acked = g.acked.index
	}
	if m.GetCommit() <= acked || flaw.Planted(flaw.BelieveCommits) {
		return
	}
	if m.GetCommit() > g.applied.index {
		_ = g.touch().Propose(nil) // so that the leader sends an entry, and with it compares their logs
	}
	m.Commit = &acked
}

// checkRejection is the leader's side of that. Within a term, the library never goes back below what a follower has
// acknowledged. So if a follower turns out to lack that, the leader starts a new term.
func (g *replica) checkRejection(m *pb.Message) {
	s := g.raft.BasicStatus()
	if s.Lead != g.n.ID || s.GetTerm() != m.GetTerm() || m.GetIndex() > g.progress()[m.GetFrom()].Match {
		return
	}
	g.n.Logger.Warn("a member has lost entries that it had acknowledged", "group", g.group, "node", m.GetFrom())
	_ = g.touch().Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: m.From, To: m.To, Term: new(m.GetTerm() + 1)})
	g.silence = standAfter
	_ = g.raft.Campaign()
}

func (g *replica) progress() map[uint64]tracker.Progress {
	all := map[uint64]tracker.Progress{}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { all[id] = p })
	return all
}
