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
	longestTurn = 100 * time.Millisecond
	admitWithin = 8 * time.Second // turns are shortened so that none waits much longer
	mostHeld    = 512 << 10       // bytes of one laptop's pushes
	allHeld     = 32 << 20        // in a partition; beyond either, they do not wait
)

// returning is a partition's queue of laptops with a backlog.
type returning struct {
	queue []turn
	total time.Duration // of their turns
	most  time.Duration // the highest total since the queue was last empty
	next  time.Duration // when the next turn starts
	bytes int           // of the pushes that are held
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

// admit passes a laptop's message to its manuscript, unless it is the start of a backlog or a push that follows that.
// Any other message, or more than a laptop may have under way, ends the wait, so that all stay in order.
func (p *partition) admit(s *session, msg []byte) {
	var edits int
	var isPush bool
	if s.held != nil || !s.admitted && len(msg) > minBacklog {
		edits, isPush = protocol.PeekPush(msg)
	}
	switch m := s.manuscript; {
	case isPush && s.held != nil && s.heldBytes+len(msg) < mostHeld && p.returning.bytes < allHeld:
		s.hold(msg)
	case isPush && !s.admitted && edits >= minBacklog && len(msg) < mostHeld && p.returning.bytes < allHeld:
		s.admitted = true
		s.hold(msg)
		p.returning.add(turn{s, min(time.Duration(edits)*turnPerEdit, longestTurn)}, p.server.env.Now())
		if len(p.returning.queue) == 1 {
			p.admitDue()
		}
	default:
		if s.pass(); s.manuscript != nil {
			m.receive(s, msg)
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

func (s *session) hold(msg []byte) {
	s.held = append(s.held, slices.Clone(msg))
	s.heldBytes += len(msg) + protocol.QueueOverhead
	s.link.partition.returning.bytes += len(msg) + protocol.QueueOverhead
}

// unhold returns the session's held pushes, and forgets them.
func (s *session) unhold() (pushes [][]byte) {
	s.link.partition.returning.bytes -= s.heldBytes
	pushes, s.held, s.heldBytes = s.held, nil, 0
	return pushes
}

// pass hands them to its manuscript.
func (s *session) pass() {
	for _, msg := range s.unhold() {
		if s.manuscript != nil {
			s.manuscript.receive(s, msg)
		}
	}
}
