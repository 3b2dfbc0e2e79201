package server

import (
	"slices"
	"time"

	"github.com/stetsync/stet/protocol"
)

// A laptop that returns with a backlog makes work for the owner, the store and every co-editor. One does no harm, but
// thousands at once would hold up keystrokes in all of those places. So in each partition they take turns: the first
// starts at once, and each makes the next wait in proportion to its work.
const (
	minBacklog  = 256 // edits; a laptop with fewer never waits, so a failover does not
	turnPerEdit = 40 * time.Microsecond
	turnPerByte = 200 * time.Nanosecond // of the manuscript, which the laptop may have to load again
	longestTurn = 400 * time.Millisecond
	admitWithin = 8 * time.Second // turns are shortened so that none waits much longer
)

// returning is a partition's queue of laptops with a backlog.
type returning struct {
	queue []turn
	total time.Duration // of their turns
	most  time.Duration // the highest total since the queue was last empty
	next  time.Duration // when the next turn starts
}

type turn struct {
	session *session
	length  time.Duration
}

func (r *returning) add(t turn, now time.Duration) {
	if len(r.queue) == 0 {
		r.most, r.next = 0, max(r.next, now)
	}
	r.queue, r.total = append(r.queue, t), r.total+t.length
	r.most = max(r.most, r.total)
}

// due returns a session whose turn has come, or nil. One that no longer waits takes no time.
func (r *returning) due(now time.Duration) *session {
	for len(r.queue) > 0 && r.next <= now {
		t := r.queue[0]
		r.queue[0] = turn{}
		r.queue, r.total = r.queue[1:], r.total-t.length
		if t.session.held != nil {
			r.next += time.Duration(float64(t.length) * min(1, float64(admitWithin)/float64(r.most)))
			return t.session
		}
	}
	return nil
}

// admit passes a laptop's message to its manuscript, unless it is a first ask that has to wait for its turn.
func (p *partition) admit(s *session, msg []byte) {
	s.pass() // nothing overtakes an ask
	m, edits := s.manuscript, 0
	if m != nil && !s.asked {
		edits, s.asked = protocol.Backlog(msg)
	}
	switch {
	case m == nil:
	case !s.asked || edits < minBacklog:
		m.receive(s, msg)
	default:
		length := time.Duration(edits) * turnPerEdit
		if m.owner != nil {
			length += time.Duration(m.owner.Ledger().Weight) * turnPerByte
		}
		s.held = slices.Clone(msg)
		p.returning.add(turn{s, min(length, longestTurn)}, p.server.env.Now())
		if len(p.returning.queue) == 1 {
			p.admitDue()
		}
	}
}

// admitDue runs again and again, until the queue is empty.
func (p *partition) admitDue() {
	r, now := &p.returning, p.server.env.Now()
	for s := r.due(now); s != nil; s = r.due(now) {
		s.pass()
	}
	if len(r.queue) > 0 {
		p.server.env.After(r.next-now, func() {
			p.mu.Lock()
			defer p.unlock()
			if !p.stopped {
				p.admitDue()
			}
		})
	}
}

// pass hands the session's held ask, if it has one, to its manuscript.
func (s *session) pass() {
	if ask := s.held; ask != nil {
		s.held = nil
		s.manuscript.receive(s, ask)
	}
}
