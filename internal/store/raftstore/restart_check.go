package raftstore

import (
	"cmp"
	"fmt"
	"maps"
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
// only in later terms, and only for a log that reaches the floor, its own included. It learns them in one of three ways.
//
//   - Every other voter reports its term and where its log ends, and it takes the highest. Whatever it acknowledged
//     came from one of them. Most of them would not do: the absent one may be a leader that still counts on it.
//     A learner can have led only if its promotion was committed, and then that is in some reporter's log. So
//     learners are waited for only while a log holds a change of members that is not applied.
//   - A leader commits a new entry, which is the floor. The replica was silent, so a quorum of others has that entry.
//     Every election must now pass that quorum, and so no forgotten vote or acknowledgement can decide one.
//   - In a group of four or more, all but one report, once they have fenced that one off. See mayDoWithout.
//
// The first serves when all start at once. The second serves when one of five is dead, and the third when both happen.
//
// The members that it knows of may all have left the group since. Usually they then say so; see elsewhere for when they cannot.
type restartCheck struct {
	floor   position
	inquiry *inquiry

	lossReported bool // since the group last had a leader
	blankOnDisk  bool // it has refilled, but a crash would undo that, so the node is not ready for another to be replaced
}

// An inquiry collects reports. A replica that has no leader for long makes them too, as it may have been removed
// from its group, or its floor may have been an uncommitted entry that has since been lost.
type inquiry struct {
	nonce   uint64
	began   int    // the tick
	fence   uint64 // the term that the others are asked to move to; or 0
	earlier tally  // of the one before it, if that showed a loss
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
	blank   bool     // see replica.blank
	proof   position // from a leader: an entry that it has proposed and committed since the inquiry began
	steady  bool     // its log has no change of members that is not applied
	owed    position // see debt
	fenced  bool     // it had synced the inquiry's fence, or a later term, when it made the report
	vouched bool     // it is, and its log has reached its floor; see witness.go

	since []uint64 // the nodes that have been active since its disk was written; see elsewhere
}

func (r report) write(w *wire.Writer) {
	w.Uint(r.term)
	r.end.write(w)
	r.applied.write(w)
	r.members.write(w)
	w.Bool(r.blank)
	r.proof.write(w)
	w.Bool(r.steady)
	r.owed.write(w)
	w.Bool(r.fenced)
	w.Bool(r.vouched)
	writeIDs(w, r.since)
}

func readReport(r *wire.Reader) report {
	return report{r.Uint(), readPosition(r), readPosition(r), readMembers(r), r.Bool(), readPosition(r), r.Bool(), readPosition(r), r.Bool(), r.Bool(), readIDs(r)}
}

// A proof is the entry that a leader has proposed for one inquiry.
type proof struct {
	nonce uint64
	at    position
}

func (n *Node) report(group int) report {
	r := report{members: n.tombstones[group], blank: true, steady: true}
	if g := n.replicas[group]; g != nil {
		r.term, r.end, r.applied = g.term, g.end(), g.applied
		r.blank, r.steady, r.owed = g.blank(), g.steady(), g.owed
		r.vouched = g.raft != nil && g.vouched && g.mayElect(g.end())
		if g.members.index > r.members.index {
			r.members = g.members
		}
	}
	return r
}

func (g *replica) steady() bool {
	unapplied, _ := g.log.Entries(g.applied.index+1, g.end().index+1, 1<<62)
	return !slices.ContainsFunc(unapplied, func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange })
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
	w.Uint(g.inquiry.fence)
	// Nodes that are not members are asked too, since this disk's idea of the members may be old.
	for _, id := range n.others(g.newestMembers().all()...) {
		n.peer(id).send(Urgent, frameAsk, w)
	}
	g.conclude()
}

func (n *Node) answerAsk(from *peer, group int, r *wire.Reader) {
	nonce, checking, fence := r.Fixed(), r.Bool(), r.Uint()
	if n.awaitsAcceptance(group) {
		return // or the others would go on before the loss has been allowed for
	}
	g := n.replicas[group]
	if g != nil && g.raft != nil {
		g.handleReady() // so that the report covers all the messages before this one
		g.doubt(from.id)
	}
	if g != nil {
		g.raiseTerm(fence)
	}
	report := n.report(group)
	report.since = n.layout.activeSince(cmp.Or(n.saved, n.layout))
	report.fenced = fence > 0 && report.term >= fence
	if g != nil && checking && g.leader == n.ID {
		report.proof = g.prove(from.id, nonce)
	}
	var w wire.Writer
	w.Int(group)
	w.Fixed(nonce)
	report.write(&w)
	send := func() { from.send(Urgent, frameReport, w) }
	switch {
	case n.unnamed():
		n.lanes[Urgent].whenDurable(send)
	case report.fenced:
		g.queue.whenDurable(send)
	default:
		send()
	}
}

// raiseTerm moves a replica that has no leader on to a later term, in which it has not voted.
func (g *replica) raiseTerm(term uint64) {
	if term <= g.term {
		return
	}
	if g.raft != nil {
		g.handleReady()
	}
	if term <= g.term || g.leader != 0 {
		return
	}
	g.setDebt(debt{g.blank(), g.owed})
	g.term, g.vote = term, 0
	g.saveHardState(g.applied.index)
	if g.raft != nil {
		silence := g.silence
		g.startRaft()
		g.silence = silence
	}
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
	if g.raft != nil && heard.members.index > g.members.index && heard.applied.index > g.applied.index {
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

// newestMembers returns the latest that any has reported. The indexes of a lost history say nothing about that.
func (g *replica) newestMembers() (newest members) {
	reports := []report{g.n.report(g.group)}
	if g.inquiry != nil {
		for _, id := range slices.Sorted(maps.Keys(g.inquiry.reports)) {
			reports = append(reports, g.inquiry.reports[id])
		}
	}
	var history uint64
	for _, r := range reports {
		history = max(history, historyOf(r.applied.term))
	}
	for _, r := range reports {
		superseded := r.applied.index > 0 && historyOf(r.applied.term) < history
		if !superseded && r.members.index > newest.index {
			newest = r.members
		}
	}
	return newest
}

// unheard returns those of some nodes that have not reported.
func (g *replica) unheard(ids []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool {
		_, heard := g.inquiry.reports[id]
		return heard || id == g.n.ID
	})
}

// A tally sums up an inquiry's reports, and the replica's own state.
type tally struct {
	members   members
	term      uint64   // the highest of the others'
	floor     position // the furthest end of another voter's log
	furthest  position // of any log
	committed position // the furthest that any knows to be
	proof     position
	agreeing  int // other voters that have these members
	blank     int // voters
	steady    bool
	missing   []uint64 // those that may have led, and have not reported
	moved     bool     // some of those are no members, so the group may have gone on without its blank voters

	vouched      int  // other voters that are; see witness.go
	vouchedProof bool // a leader that is has given a proof
}

func (g *replica) tally() tally {
	own := g.n.report(g.group)
	t := tally{members: g.newestMembers(), furthest: own.end, committed: own.owed, steady: own.steady}
	if own.blank && t.members.votes(g.n.ID) {
		t.blank++
	}
	for id, r := range g.inquiry.reports {
		t.term = max(t.term, r.term)
		t.furthest = latest(t.furthest, r.end)
		t.committed = latest(t.committed, r.applied, r.owed)
		t.proof = latest(t.proof, r.proof)
		t.vouchedProof = t.vouchedProof || r.vouched && r.proof.index > 0
		t.steady = t.steady && (r.steady || r.members.index == 0)
		if !t.members.votes(id) {
			continue
		}
		// One that does not know itself as a voter has never led, and could not stand if the floor were its log's end.
		if r.members.votes(id) {
			t.floor = latest(t.floor, r.end)
		}
		if r.members.index == t.members.index {
			t.agreeing++
		}
		if r.blank {
			t.blank++
		}
		if r.vouched {
			t.vouched++
		}
	}
	t.missing = g.unheard(t.members.all())
	if t.steady {
		t.missing = g.unheard(t.members.voters)
	}
	// One node cannot run the group by itself, but may alone have its last writes. So it is excused only where a loss is announced.
	excused := 0
	if t.blank > len(t.members.voters)/2 {
		excused = 1
	}
	if silent := slices.DeleteFunc(g.unheard(g.elsewhere(t)), t.members.votes); len(silent) > excused {
		t.missing, t.moved = slices.Compact(slices.Sorted(slices.Values(append(t.missing, silent...)))), true
	}
	return t
}

// elsewhere returns the nodes that the group may have moved to. A node that leaves a group keeps a
// tombstone which says where it went, but an emptied disk has none. So beside a blank voter, an old disk could start the group
// again next to the real one. If most voters are blank nobody may be left who knows, and the group may be on its way to its homes.
// It may then be on any node that has been active since this disk was written, and the layout on the disk tells which those are.
func (g *replica) elsewhere(t tally) []uint64 {
	switch layout := g.n.layout; {
	case len(t.members.voters) == 1 && layout.Replicas() > 1 && t.blank == 0 && !flaw.Planted(flaw.StillAlone):
		return layout.homesOf(g.group) // see growth.go
	case layout.Version == 1 || t.blank == 0 || t.proof.index > 0:
		return nil
	case t.blank <= len(t.members.voters)/2:
		return layout.homesOf(g.group)
	case g.remembers():
		return layout.activeSince(g.n.saved)
	case slices.ContainsFunc(layout.Active(), g.hasData): // so those disks tell
		ids := layout.Active()
		for _, id := range slices.DeleteFunc(layout.Active(), func(id uint64) bool { return !g.hasData(id) }) {
			ids = append(ids, g.inquiry.reports[id].since...)
		}
		return slices.Compact(slices.Sorted(slices.Values(ids)))
	default: // only a removed node has anything, which may have been cut off for any time, and so has no restart check
		return layout.activeSince(new(Layout))
	}
}

// remembers reports whether the replica has data. One that has been salvaged does, though it counts as blank.
func (g *replica) remembers() bool { return !g.blank() || g.applied.index > 1 }

// hasData is remembers for another node, by its report.
func (g *replica) hasData(id uint64) bool {
	r, heard := g.inquiry.reports[id]
	return heard && (!r.blank || r.applied.index > 1)
}

// showsLoss reports whether confirmed writes may be gone. If most of the voters have empty disks, in a group that has had
// entries, they may have been the only ones with the last of those.
func (t tally) showsLoss() bool { return t.confirms(t) }

func (t tally) mostAreBlank() bool {
	return t.blank > len(t.members.voters)/2 && t.furthest.index > 1 && !t.moved
}

// confirms reports whether a tally shows the same loss as an earlier one. One tally cannot be sure, since its reports are from
// different times. Every disk was empty once, and a log may have grown since its report, to an entry that another already owes.
func (t tally) confirms(earlier tally) bool {
	return t.mostAreBlank() && earlier.mostAreBlank() || len(t.missing) == 0 && t.furthest.before(earlier.committed)
}

func (g *replica) toldNotToWait() bool {
	return g.n.TrustDisk && g.n.ticks-g.inquiry.began >= trustAfter
}

func (g *replica) trusted() bool { return g.toldNotToWait() && !g.n.Repairing }

// trustedNotToHaveMoved holds even for a damaged disk. That needs every voter's report, but none from the nodes that elsewhere names.
func (g *replica) trustedNotToHaveMoved(t tally) bool {
	return g.toldNotToWait() && len(g.unheard(t.members.voters)) == 0
}

// conclude acts on the reports, if there are enough of them.
func (g *replica) conclude() {
	n, t := g.n, g.tally()
	if t.members.index == 0 {
		return // nobody has heard of the group
	}
	if n.awaitsCall() || n.unsettled && !g.found() {
		return
	}
	if !t.members.has(n.ID) && t.agreeing > len(t.members.voters)/2 {
		g.drop(t.members) // it has been removed, and the others can do without it
		return
	}
	if q := g.inquiry; t.showsLoss() && !t.confirms(q.earlier) {
		g.inquiry = &inquiry{nonce: n.env.Random(), began: q.began, earlier: t, reports: map[uint64]report{}}
		return
	}
	if g.raft != nil {
		g.lowerFloor(t)
		return
	}

	if t.members.has(n.ID) && t.showsLoss() {
		g.suspectLoss(t)
	}
	switch {
	case n.awaitsAcceptance(g.group):
	case flaw.Planted(flaw.NoRestartCheck):
		g.endRestartCheck(tally{})
	case len(t.missing) == 0 || flaw.Planted(flaw.RestartCheckByQuorum) && len(t.missing) <= len(t.members.voters)/2:
		g.endRestartCheck(t)
	case t.proof.index > 0:
		t.floor = t.proof
		g.endRestartCheck(t)
	case g.mayDoWithout(t):
		g.endRestartCheck(t)
	case g.trusted() || g.trustedNotToHaveMoved(t):
		t.term = n.newHistory(max(t.term, g.term))
		g.endRestartCheck(t)
	}
}

// lowerFloor gives up a floor that no log reaches. It was never committed, or else it has been lost.
func (g *replica) lowerFloor(t tally) {
	if len(t.missing) > 0 || !t.floor.before(g.floor) {
		return
	}
	if t.furthest.before(g.floor) && t.showsLoss() {
		g.suspectLoss(t)
	}
	if !g.n.awaitsAcceptance(g.group) {
		g.floor = t.floor
		g.setVouched(false)
		g.repay()
	}
}

// mayDoWithout reports whether the restart check can end without one voter, and takes the steps that lead there.
//
// With four or five voters a quorum is three. So besides the absent one and this replica, each quorum has a member
// that reports, and that has forgotten nothing. Its report covers all that has been committed. That leaves what the
// absent one may yet commit, with this replica's forgotten vote or acknowledgement and a third that comes later.
//
// Say that H is the highest term reported. A member grants a pre-vote only once it has synced the term before, and a
// candidate needs a quorum of those, or a leader's word. So no term in which this replica took part is above H+1.
// The others are asked to sync H+2, which is the fence, and only their reports from then on count. None of them will
// take part in those terms again, and without them the absent one has no quorum.
func (g *replica) mayDoWithout(t tally) bool {
	q := g.inquiry
	spare := len(t.members.voters)/2 - max(1, t.blank)
	if len(t.missing) > spare || !t.steady || t.furthest.before(t.committed) || g.n.ticks-q.began < inquireAfter {
		return false
	}
	if flaw.Planted(flaw.NoFence) {
		return true
	}
	if q.fence == 0 {
		q.fence = max(t.term, g.term) + 2
	}
	return !slices.ContainsFunc(t.members.voters, func(id uint64) bool {
		r, heard := q.reports[id]
		return heard && !r.fenced && r.members.index > 0
	})
}

func (g *replica) endRestartCheck(t tally) {
	g.setDebt(debt{refilling: g.blank(), owed: t.committed})
	if t.term = g.startVouched(t); t.term > g.term || g.vote == 0 {
		g.term, g.vote = max(t.term, g.term), g.n.ID // its vote in this term may have been given already
		g.saveHardState(g.applied.index)
	}
	g.floor, g.inquiry = t.floor, nil
	g.repay()
	g.startRaft()
}

func (g *replica) restartCheckProblem() string {
	if g.inquiry == nil {
		return "is starting"
	}
	missing := g.tally().missing
	if g.n.unsettled {
		missing = g.unheard(g.n.electors())
	}
	var addrs []string
	for _, id := range missing {
		addr := g.n.layout.Addr(id)
		if g.n.peer(id).isDisplaced() {
			return "waits for " + addr + ", which is in a newer cluster; this node's disk may be from before a restore"
		}
		addrs = append(addrs, addr)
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
	g.standAgain(m.GetTerm() + 1)
}

// standAgain makes a leader move on to a later term, and start an election.
func (g *replica) standAgain(term uint64) {
	_ = g.touch().Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(g.n.ID), To: new(g.n.ID), Term: &term})
	g.silence = standAfter
	_ = g.raft.Campaign()
}

func (g *replica) progress() map[uint64]tracker.Progress {
	all := map[uint64]tracker.Progress{}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { all[id] = p })
	return all
}
