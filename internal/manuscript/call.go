package manuscript

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// A Request is what an operator asks of a manuscript.
type Request struct {
	Op      link.Op
	ID      uint64
	Ask     uint64 // of a RepeatLeave
	Writer  bool   // its note is Vouched
	LeftAt  manuscriptlog.Place
	Opening *link.Opening // or nil
	Caller  Caller
}

// A Caller gets one answer to its request, under the lock.
type Caller interface {
	Refuse(why *protocol.Refusal)
	// Report has the fields of a link.Report, with the ledger encoded.
	Report(done bool, stored, connected int, present []uint64, ledger []byte)
}

// A call is a request that is being carried out.
type call struct {
	Request
	done        bool
	seal        uint64 // it waits until a cut at this index or later is sealed
	look        int    // and until so many looks have succeeded; see trash.go
	early       bool   // it has not been carried out, and will be after that wait
	ledger      []byte // for its Report; see takeCalls
	knowsLosses bool   // see endAfterChecking
}

// Call carries out a request, and answers once that is saved. The manuscript is loaded if it is not in memory.
func (t *Table) Call(name string, r Request) { t.manuscript(name).call(call{Request: r}) }

func (m *manuscript) call(c call) {
	m.load()
	if m.owner == nil {
		m.early = append(m.early, func() {
			if m.owner == nil {
				c.Caller.Refuse(link.RefuseMoved)
			} else {
				m.call(c)
			}
		})
		return
	}
	l := m.owner.Ledger()
	if m.owner.Incomplete() && !l.Exists() && (c.Op == link.Stat || c.Op == link.Glance || c.Op == link.Create || c.Op == link.FollowBook) { // the lost entries may have made it
		c.Caller.Refuse(protocol.Refuse(protocol.AskAgain, "%v", catalog.ErrIncomplete))
		return
	}
	if c.Op == link.Glance {
		c.Caller.Report(false, 0, 0, m.presentFor(c), l.Encode())
		return
	}
	endsRecovery := c.Op == link.EndRecovery || c.Op == link.Erase || c.Op == link.Discard
	if endsRecovery && !c.knowsLosses && m.host.LastRestore.Recovering {
		m.endAfterChecking(c)
		return
	}
	switch {
	case c.Op == link.Create:
		m.create(&c)
	case c.Op == link.Erase:
		m.erase(&c)
	case c.Op == link.EndRecovery:
		c.done = m.owner.EndRecovery()
	case c.Op == link.RepeatLeave:
		if m.owner.RepeatLeave(c.ID, c.Ask); c.Writer {
			m.owner.NoteLeaver(c.ID, c.Ask, c.LeftAt)
		}
		c.done = m.owner.Recovering()
	case c.Op == link.FollowBook, c.Op == link.Stat && m.isTrashedComments():
		c.done = true
		m.awaitLook(&c)
	case !l.Exists():
	case c.Op == link.Trash:
		m.trash(&c)
	case c.Op == link.PinAgain:
		c.done = m.owner.PinAgain(c.ID)
	case c.Op == link.LogRestore:
		c.done = m.owner.LogRestore()
	case c.Op == link.HoldCuts:
		m.cuts.heldUntil = m.table.node.Env.Now() + time.Duration(c.ID)*time.Second
		c.done = true
	case c.Op == link.Cut && m.owner.Recovering():
	case c.Op == link.Cut:
		c.done, c.seal = true, l.Index+1
		m.cuts.requested, m.clean = true, false
		if m.cuts.trouble == "" {
			m.cuts.notBefore = 0 // somebody is waiting, so a book that is merely slow does not rest first
		}
	case c.Op == link.IsCutting:
		c.done = m.cuts.trouble == "" && !m.cuts.failed && (m.job != nil || m.cuts.queuedAt > 0 || m.mustRest(m.table.node.Env.Now()))
	case c.Op == link.MayHaveSeenMarks:
		c.done = !m.owner.LeftBeforeMarks(c.ID) || m.isConnected(c.ID)
	case c.Op == link.Retire && c.Opening != nil:
		receipt := c.Opening.Entry.Receipts[0]
		c.done = l.ReceiptOf(receipt.Key) == nil && m.owner.Retire(c.ID, receipt)
	case c.Op == link.Retire:
		c.done = m.owner.Retire(c.ID)
	case c.Op == link.Discard:
		m.discardText(&c)
	default:
		c.done = true
	}
	m.calls = append(m.calls, c)
	m.table.commitSoon(m)
}

func (m *manuscript) isConnected(laptop uint64) bool {
	return slices.ContainsFunc(m.sessions, func(s *Session) bool { return s.Laptop() == laptop })
}

// presentFor returns the ids of the connected laptops, if a call asks for them.
func (m *manuscript) presentFor(c call) (ids []uint64) {
	if (c.Op == link.Stat || c.Op == link.Glance) && c.ID == link.WithPresence {
		for _, s := range m.sessions {
			ids = append(ids, s.Laptop())
		}
	}
	return ids
}

// takeCalls has the next commit answer the calls that wait for no cut. Their ledger is noted now, when that commit has all of it.
// By the time that it is saved, more may have been ordered, and a crash could undo that.
func (m *manuscript) takeCalls() {
	l := m.owner.Ledger()
	var waiting []call
	var ledger []byte
	for _, c := range m.calls {
		if l.Sealed < c.seal || m.trashed.looks < c.look {
			waiting = append(waiting, c)
			continue
		}
		if c.Op == link.Cut && !c.done && l.Exists() && !m.owner.Recovering() {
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
		c.Caller.Report(c.done, stored, len(m.sessions), m.presentFor(c), c.ledger)
	}
	m.answering = nil
	for _, c := range due {
		m.call(c)
	}
}
