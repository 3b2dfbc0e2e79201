package partition

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

type call struct {
	link   *downlink
	number uint64
	op     link.Op
	id     uint64
	ask    uint64 // of a RepeatLeave
	writer bool   // its note is Vouched
	leftAt manuscriptlog.Place
	done   bool
	seal   uint64 // it waits until a cut at this index or later is sealed
	early  bool   // it has not been carried out, and will be after that wait
	ledger []byte // for its Report; see takeCalls

	opening     *link.Opening // or nil
	knowsLosses bool          // see endAfterChecking
}

func (c call) refuse(why *protocol.Refusal) { c.link.put(link.FrameClose, c.number, why.Encode()) }

func (c call) report(stored, connected int) {
	var w wire.Writer
	w.Bool(c.done)
	w.Int(stored)
	w.Int(connected)
	c.link.partition.marks.Live.Write(&w)
	w.Raw(c.ledger)
	c.link.put(link.FrameData, c.number, w)
}

// answerForPartition answers a call that is for no one manuscript. After an error, its caller asks again.
func (c call) answerForPartition(err error) {
	if err != nil {
		c.refuse(link.RefuseMoved)
		return
	}
	c.done, c.ledger = true, manuscriptlog.NewLedger().Encode()
	c.report(0, 0)
}

func (m *manuscript) call(c call) {
	m.load()
	if m.owner == nil {
		m.early = append(m.early, func() {
			if m.owner == nil {
				c.refuse(link.RefuseMoved)
			} else {
				m.call(c)
			}
		})
		return
	}
	l := m.owner.Ledger()
	if m.owner.Incomplete() && !l.Exists() && (c.op == link.Stat || c.op == link.Glance || c.op == link.Create) { // the lost entries may have made it
		c.refuse(protocol.Refuse(protocol.AskAgain, "%v", catalog.ErrIncomplete))
		return
	}
	if c.op == link.Glance {
		c.ledger = l.Encode()
		c.report(0, 0)
		return
	}
	endsRecovery := c.op == link.EndRecovery || c.op == link.Erase || c.op == link.Discard
	if endsRecovery && !c.knowsLosses && m.owner.LastRestore.Recovering {
		m.endAfterChecking(c)
		return
	}
	switch {
	case c.op == link.Create:
		m.create(&c)
	case c.op == link.Erase:
		m.erase(&c)
	case c.op == link.EndRecovery:
		c.done = m.owner.EndRecovery()
	case c.op == link.RepeatLeave:
		if m.owner.RepeatLeave(c.id, c.ask); c.writer {
			m.owner.NoteLeaver(c.id, c.ask, c.leftAt)
		}
		c.done = m.owner.Recovering()
	case !l.Exists():
	case c.op == link.PinAgain:
		c.done = m.owner.PinAgain(c.id)
	case c.op == link.LogRestore:
		c.done = m.owner.LogRestore()
	case c.op == link.HoldCuts:
		m.cuts.heldUntil = m.partition.set.Env.Now() + time.Duration(c.id)*time.Second
		c.done = true
	case c.op == link.Cut && m.owner.Recovering():
	case c.op == link.Cut:
		c.done, c.seal = true, l.Index+1
		m.cuts.requested, m.clean = true, false
		if m.cuts.trouble == "" {
			m.cuts.notBefore = 0 // somebody is waiting, so a book that is merely slow does not rest first
		}
	case c.op == link.IsCutting:
		c.done = m.cuts.trouble == "" && !m.cuts.failed && (m.job != nil || m.cuts.queuedAt > 0 || m.mustRest(m.partition.set.Env.Now()))
	case c.op == link.MayHaveSeenMarks:
		c.done = !m.owner.LeftBeforeMarks(c.id) || m.isConnected(c.id)
	case c.op == link.Retire:
		c.done = m.owner.Retire(c.id)
	case c.op == link.Discard:
		m.discardText(&c)
	default:
		c.done = true
	}
	m.calls = append(m.calls, c)
	m.partition.commitSoon(m)
}

func (m *manuscript) isConnected(laptop uint64) bool {
	return slices.ContainsFunc(m.sessions, func(s *session) bool { return s.Laptop() == laptop })
}

// takeCalls has the next commit answer the calls that wait for no cut. Their ledger is noted now, when that commit has all of it.
// By the time that it is saved, more may have been ordered, and a crash could undo that.
func (m *manuscript) takeCalls() {
	l := m.owner.Ledger()
	var waiting []call
	var ledger []byte
	for _, c := range m.calls {
		if l.Sealed < c.seal {
			waiting = append(waiting, c)
			continue
		}
		if c.op == link.Cut && !c.done && l.Exists() && !m.owner.Recovering() {
			c.early = true // it has been made since, and its caller would take the refusal for a recovery's
		}
		if ledger == nil {
			ledger = l.Encode()
		}
		c.ledger = ledger
		m.answering = append(m.answering, c)
	}
	m.calls = waiting
}

// answer replies to the calls whose work is saved, and carries out those that were early.
func (m *manuscript) answer() {
	l := m.owner.Ledger()
	var due []call
	for _, c := range m.answering {
		if c.early {
			c.early = false
			due = append(due, c)
			continue
		}
		stored := m.unflushedBytes()
		if m.head != nil {
			stored += m.head.Stored
		} else if n := len(l.Samples); n > 0 {
			stored += int(l.Samples[n-1].Stored)
		}
		c.report(stored, len(m.sessions))
	}
	m.answering = nil
	for _, c := range due {
		m.call(c)
	}
}
