package raftstore

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/store"
)

// The restart check makes up for one old disk. If most are old, only something outside the store can tell: a witness, which
// knows how far the store had got. But the witness may be out of reach, and that must not make an outage of each failover.
//
// A disk can be swapped only while its node is down. So a group needs no witness for as long as most of its voters have kept
// running. Each replica has one bit for that, in memory only, and serves clients while it is set. It is *vouched for*:
//
//   - at a start, if most of the voters report that they are, or if the leader that gives it a proof is;
//   - as a leader, if it was, and so was each voter that elected it; or once the witness has accepted its epoch;
//   - as a follower, while its leader is.
//
// A replica that starts without the bit forces an election. Otherwise a leader that was paused while the others went on,
// and that finds them back on old disks, would carry on as if nothing had happened.

// A testimony is what the witness has last said, unless it accepted the store.
type testimony struct {
	problem string
	refused bool // no replica is then vouched for, whatever the others say
}

// NeedsWitness reports whether the node leads a group that serves nothing until Vouch is called, or has been refused.
func (n *Node) NeedsWitness() (needs bool) {
	n.do(func() {
		needs = n.testimony.refused || slices.ContainsFunc(n.replicas, func(g *replica) bool { return g != nil && g.leader == n.ID && !g.vouched })
	})
	return needs
}

// Vouch says that the witness accepts a history of the store. It covers the groups that the node still leads in one of those epochs.
func (n *Node) Vouch(h store.History) {
	n.do(func() {
		n.testimony = testimony{}
		for _, g := range n.replicas {
			if g != nil && g.leader == n.ID && g.inEpoch() && h[g.point().epoch] > 0 {
				g.setVouched(true)
			}
		}
	})
}

// Refuse says that the witness knows of more than the store has. The node then serves nothing, and gives the reason.
func (n *Node) Refuse(reason string) {
	n.do(func() {
		n.testimony = testimony{reason, true}
		for _, g := range n.replicas {
			if g != nil {
				g.setVouched(false)
			}
		}
	})
}

// Unheard says why the witness gives no answer. It changes only what a group that needs one tells its clients.
func (n *Node) Unheard(reason string) {
	n.do(func() {
		if !n.testimony.refused {
			n.testimony.problem = reason
		}
	})
}

func (t testimony) String() string {
	return cmp.Or(t.problem, "it has yet to be compared with the archive")
}

func (g *replica) setVouched(vouched bool) {
	if vouched = vouched && !g.n.testimony.refused || !g.n.Witnessed; vouched == g.vouched {
		return
	}
	if g.vouched = vouched; !vouched {
		g.refuseRequests()
	}
	if g.leader == g.n.ID {
		g.n.leadershipChanged()
	}
}

// startVouched ends a restart check, and returns the term in which to go on.
func (g *replica) startVouched(t tally) uint64 {
	g.setVouched(t.vouched > len(t.members.voters)/2 || t.vouchedProof || flaw.Planted(flaw.OneVoucher) && t.vouched > 0)
	if g.vouched || flaw.Planted(flaw.NoColdElection) {
		return t.term
	}
	return max(t.term, g.term) + 1
}

// noteVote is called before the library counts a vote.
func (g *replica) noteVote(m *pb.Message, voterVouched bool) {
	if s := g.raft.BasicStatus(); !voterVouched && !m.GetReject() && s.RaftState == raft.StateCandidate && s.GetTerm() == m.GetTerm() {
		g.setVouched(false)
	}
}
