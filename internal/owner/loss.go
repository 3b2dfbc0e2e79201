package owner

import (
	"errors"
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// A store that loses saved edits is recovered from laptops as a restored one is, with three differences.
//
//   - Nobody may have said so, since a disk cannot know that it is old. A laptop's attested state is then the proof.
//   - No backup has pinned the cut at which the log now ends, so the lost log may have dropped it. Whatever was
//     written under it would keep every further state out. So writers wait: see waitsForLaptops.
//   - The log may end with entries that the lost one never had, as they were never committed, or were written before
//     the loss was noticed. An adoption logs those again: see checkFork.

// presentBranch is the branch of the next entry.
func (o *Owner) presentBranch() uint32 {
	if id := o.restoreID(); id != 0 && !o.ledger.HasBranch(id) {
		return id
	}
	return o.ledger.Branch
}

// claimsLoss reports whether a laptop says that it has read entries that the log lacks: of the present branch, or of
// one whose recovery the store may have forgotten too.
func (o *Owner) claimsLoss(at manuscriptlog.Place) bool {
	mayBeLater := !o.Recovering() && !o.ledger.HasBranch(at.Branch)
	return o.host.ReportsLoss && (at.Branch == o.presentBranch() || mayBeLater) && !o.ledger.Descends(at)
}

func askForProof() *protocol.Refusal {
	return protocol.Refuse(protocol.OfferFirst, "this laptop has read further than the service")
}

// provesLoss reports whether a prepared offer shows that the store has lost saved entries, unless another owner has
// taken over. The host then begins a recovery, and nothing is adopted.
//
// The state must have been on the present branch. Each recovery begins a new one, so a loss can be proved only once.
func (o *Owner) provesLoss(f *offer) bool {
	if f.damage != nil {
		return false
	}
	branchIsSure := f.ledgerAttested || f.ledger.Branch == 0 && o.presentBranch() == 0 // release 1.0 attested only the position
	return branchIsSure && f.ledger.HasBranch(o.presentBranch()) &&
		o.claimsLoss(f.ledger.Place()) && o.ledger.Lacks(f.attestation.Position)
}

// Incomplete reports whether the log is known to lack saved entries, which a laptop may yet bring back. It then answers
// no ask, so that nobody reads it as if those edits had not been made.
func (o *Owner) Incomplete() bool { return o.Recovering() && !o.ledger.Fills(o.host.Gap) }

// A lossWait is what an owner remembers while writers wait.
type lossWait struct {
	over bool
	back map[uint64]bool // the members that have asked
	held bool            // some writer has been told to wait
}

// awaited returns how many laptops may yet bring back lost edits, or 0 if writers need not wait for them.
func (o *Owner) awaited() (n int) {
	l, begun := o.ledger, o.ledger.HasBranch(o.restoreID())
	lost := o.host.LastRestore.Loss && o.Recovering()
	mayHaveLost := o.host.JustStarted && !o.Recovering()
	if o.wait.over || !lost && !mayHaveLost || lost && l.Find(o.waitID()) >= 0 {
		return 0
	}
	for i := range l.Members {
		switch m := &l.Members[i]; {
		case !m.IsLaptop():
		case lost && begun && m.Seen > o.host.LastRestore.Began:
			return 0 // an earlier owner has ended the wait
		case !m.Gone() && m.Expiry == 0 && !m.IsImporter() && !o.wait.back[m.ID]:
			n++
		}
	}
	return n
}

// endWait follows the adoption of a laptop's state. It renews that laptop's pin, since only a grant tells the next owner that the
// wait is over, and the laptop may be gone before it asks for one.
func (o *Owner) endWait(laptop uint64) {
	o.wait.over = true
	if m := o.ledger.Member(laptop); o.host.LastRestore.Loss && !m.Gone() {
		o.renewPin(m, min(m.Held, m.Granted), o.grantTime(o.now))
		o.noteWaitIsOver(o.now)
	}
}

// grantTime dates a grant. One that follows a loss must show that to the next owner, though it falls in the same second,
// or the loss was dated by a clock that is a little ahead. A date that is far ahead is not passed on: it would hide later losses.
func (o *Owner) grantTime(now uint64) uint64 {
	const mostAhead = 10 // seconds
	if r := o.host.LastRestore; r.Loss && o.Recovering() && r.Began <= now+mostAhead {
		return max(now, r.Began+1)
	}
	return now
}

// noteWaitIsOver follows a grant. If its date cannot tell the next owner, a row that holds no pin does.
func (o *Owner) noteWaitIsOver(now uint64) {
	if r := o.host.LastRestore; r.Loss && o.Recovering() && o.grantTime(now) <= r.Began && o.ledger.Find(o.waitID()) < 0 {
		o.logRepeatedLeave(o.waitID(), 1, leaverName, 0)
	}
}

// waitID is that row's, and differs for each loss.
func (o *Owner) waitID() uint64 {
	return protocol.ReplicaID(uint64(o.host.LastRestore.ID), uint64(o.host.LastRestore.Report)) | 1<<63
}

// waitsForLaptops reports whether a writer's ask must wait for other laptops.
//
// The wait ends when a state is adopted, or a laptop is back that holds the newest cut and has read no further than
// this log. Either way, that laptop never released the cut, so every further state keeps it. It also ends when all the
// laptops are back that the ledger lists, or an operator has retired them, or has ended the recovery.
func (o *Owner) waitsForLaptops(m *manuscriptlog.Member, a protocol.Ask) bool {
	if o.awaited() == 0 {
		o.wait.over = o.wait.over || o.host.LastRestore.Loss && o.Recovering() // a grant in the second of the loss does not show that
		return false
	}
	if o.wait.back == nil {
		o.wait.back = map[uint64]bool{}
	}
	o.wait.back[m.ID] = true
	newest := o.ledger.Newest().Cut
	holdsNewest := m.Pins(newest) && a.Holds == newest && o.ledger.Descends(a.At)
	o.wait.over = holdsNewest || o.awaited() == 0
	o.wait.held = o.wait.held || !o.wait.over && o.Recovering()
	return !o.wait.over
}

func (o *Owner) refuseUntilRecovered() *protocol.Refusal {
	if !o.Recovering() {
		return protocol.Refuse(protocol.AskAgain, "the service has only just started")
	}
	return protocol.Refuse(protocol.AskAgain, "the service has lost saved edits, and waits for the laptops that hold them")
}

// Awaited returns for how many laptops somebody is waiting.
func (o *Owner) Awaited() int {
	if !o.wait.held && !o.Incomplete() {
		return 0
	}
	return o.awaited()
}

// checkFork checks that a state which lacks the end of this log can be adopted, with that end logged again.
//
//	the lost log:  ... ann#7 | term 2, ann#8, ann#9, cut 5
//	this log:      ... ann#7 | ann#8, ben#3                    its leader was cut off, and committed neither
//	afterwards:    ... ann#7 | ann#8, ben#3, Restore, Adopt(Ann's state), ben#3
func (o *Owner) checkFork(f *offer, reached manuscriptlog.Place) error {
	own, fork := o.ledger, f.since.fork
	switch {
	case !o.host.LastRestore.Loss || f.ledger.Branch != reached.Branch && !o.mayAdoptEarlierBranch(f):
		return errors.New("the offered state lacks some of what the service has")
	case !f.since.meets:
		return errors.New("the service has taken a cut that the offered state lacks")
	case fork.Branch != f.ledger.Branch || fork.Index < max(own.Origin, own.Adopted):
		return errors.New("the offered state lacks a deletion or an adoption")
	}
	return nil
}

// mayAdoptEarlierBranch is for a state that was lost before the last branch began, as when one loss begins two recoveries. It would
// shut out any state that was lost from that last branch. So it is adopted only if it has edits that must otherwise be merged.
// Unsent ones do not count if their laptop has missed a whole recovery.
func (o *Owner) mayAdoptEarlierBranch(f *offer) bool {
	isLate := slices.ContainsFunc(f.since.forked, func(e savedEntry) bool {
		return e.Kind == manuscriptlog.EndRecovery || e.Kind == manuscriptlog.EndAfterLoss
	})
	bringsEdits := f.from.ask.Backlog > 0 && !isLate || !o.ledger.Contains(f.ledger)
	return bringsEdits && o.mayMerge(f)
}
