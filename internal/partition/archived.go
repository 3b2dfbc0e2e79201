package partition

import (
	"slices"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// Saving does not wait for the archive, since laptops bring back what a restore lacks. They cannot bring back an erasure or a
// revocation, nor the edits of one that has deleted its copy. So those are confirmed only once the archive has them.

// afterArchived calls then once, with the lock: when the archive has all that is saved now, or has not within link.ArchivePatience.
// An error means that the partition has another owner.
func (p *partition) afterArchived(then func(archived bool, err error)) {
	var stopWaiting, stopTimer func()
	finish := func(archived bool, err error) {
		p.mu.Lock()
		defer p.unlock()
		if first := then; first != nil {
			then = nil
			stopWaiting()
			stopTimer()
			first(archived, err)
		}
	}
	stopTimer = p.set.Env.After(link.ArchivePatience, func() { finish(false, nil) })
	stopWaiting = p.set.cfg.AfterArchived(p.number, func(err error) { finish(err == nil, err) })
}

func (p *partition) awaitArchive(c call) {
	if p.set.cfg.AfterArchived == nil {
		c.answerForPartition(nil)
		return
	}
	answer := func(archived bool, err error) {
		if archived || err != nil {
			c.answerForPartition(err)
			return
		}
		c.ledger = manuscriptlog.NewLedger().Encode()
		c.report(0, 0)
	}
	if c.id == link.UnlessFailing && p.set.cfg.ArchiveFails(p.number) {
		answer(false, nil)
		return
	}
	p.afterArchived(answer)
}

// holdsLeave takes a laptop's Leave, which releases its pins at once. Seeing it in the log lets the laptop delete its copy, so it is
// logged only later. A laptop sends it once all its edits are saved. An import has no copy to delete, and so does not wait.
func (s *session) holdsLeave(msg []byte) bool {
	p := s.link.partition
	// An ask must not overtake the Leave, and the wait that is under way may have begun too early for another.
	if s.HoldsLeave && (protocol.IsLeave(msg) || protocol.KindOf(msg) == protocol.MsgAsk) {
		s.close(protocol.Refuse(protocol.AskAgain, "the laptop is already leaving"))
		return true
	}
	if p.set.cfg.AfterArchived == nil || !s.Outside || !protocol.IsLeave(msg) || flaw.Planted(flaw.HastyLeave) {
		return false
	}
	s.HoldsLeave, msg = true, slices.Clone(msg)
	p.admit(s, msg)
	p.afterArchived(func(archived bool, err error) {
		switch {
		case s.manuscript == nil || p.phase == stopped:
		case archived:
			s.HoldsLeave = false
			p.admit(s, msg)
		case err != nil:
			s.close(link.RefuseMoved)
		default:
			s.close(link.RefuseNotArchived)
		}
	})
	return true
}
