package manuscript

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// A laptop that returns with a backlog makes work for the owner, the store and every co-editor. One does no harm, but
// thousands at once would hold up keystrokes in all of those places. So in each partition they take turns: briefly to
// read what they have missed, and then for longer to push. The first starts at once, and each makes the next wait in
// proportion to its work. Turns are shortened as the line grows, so that the wait has a bound.
const (
	minBacklog = 256 // edits; a laptop with fewer never waits, so a failover does not

	readTurn    = 10 * time.Millisecond
	turnPerByte = 200 * time.Nanosecond // of the manuscript, which the laptop may have to load again
	readWithin  = 600 * time.Millisecond

	turnPerEdit = 40 * time.Microsecond
	longestTurn = 400 * time.Millisecond
	pushWithin  = 8 * time.Second

	maxHeld = 32 << 20 // bytes that wait in a partition; beyond it, nothing more does
)

// A line is sessions that wait for their turns.
type line struct {
	within time.Duration
	turns  []turn
	total  time.Duration // of their lengths
	most   time.Duration // the highest total since the line was last empty
	next   time.Duration // when the next turn starts
}

type turn struct {
	session *Session
	length  time.Duration
}

func (l *line) add(t turn, now time.Duration) {
	if len(l.turns) == 0 {
		l.most, l.next = 0, max(l.next, now)
	}
	l.turns, l.total = append(l.turns, t), l.total+t.length
	l.most = max(l.most, l.total)
}

// due returns a session whose turn has come, or nil. One that no longer waits takes no time.
func (l *line) due(now time.Duration) *Session {
	for len(l.turns) > 0 && l.next <= now {
		t := l.turns[0]
		l.turns[0] = turn{}
		l.turns, l.total = l.turns[1:], l.total-t.length
		if t.session.held != nil {
			l.next += time.Duration(float64(t.length) * min(1, float64(l.within)/float64(l.most)))
			return t.session
		}
	}
	return nil
}

// admit passes a laptop's message to its manuscript, unless it has to wait for a turn. Only pushes wait behind a
// message that does. Any other, or too much, ends the wait, so all stay in order.
func (t *Table) admit(s *Session, msg []byte) {
	m, edits := s.manuscript, 0
	if !s.asked {
		edits, s.asked = protocol.Backlog(msg)
	}
	room := t.held < maxHeld && s.heldBytes+len(msg) < protocol.MaxMessage
	switch push := protocol.IsPush(msg); {
	case room && edits >= minBacklog:
		length := readTurn
		if s.backlog = edits; m.owner != nil {
			length += time.Duration(m.owner.Ledger().Weight) * turnPerByte
		}
		t.wait(&t.toRead, s, msg, min(length, readWithin/4))
	case room && push && s.held != nil:
		s.hold(msg)
	case room && push && s.backlog > 0:
		edits, s.backlog = s.backlog, 0
		t.wait(&t.toPush, s, msg, min(time.Duration(edits)*turnPerEdit, longestTurn))
	default:
		if s.pass(); s.manuscript != nil {
			m.receive(s, msg)
		}
	}
}

func (t *Table) wait(l *line, s *Session, msg []byte, length time.Duration) {
	s.hold(msg)
	if l.add(turn{s, length}, t.node.Env.Now()); len(l.turns) == 1 {
		t.serve(l)
	}
}

// serve runs again and again, until the line is empty.
func (t *Table) serve(l *line) {
	now := t.node.Env.Now()
	for s := l.due(now); s != nil; s = l.due(now) {
		s.pass()
	}
	if len(l.turns) > 0 {
		t.node.Env.After(l.next-now, func() {
			t.log.Lock()
			defer t.log.Unlock()
			if !t.released {
				t.serve(l)
			}
		})
	}
}

func (s *Session) hold(msg []byte) {
	size := len(msg) + protocol.QueueOverhead
	s.held = append(s.held, slices.Clone(msg)) // or it would keep all that came with it
	s.heldBytes += size
	s.table.held += size
}

// unhold returns the session's held messages, and forgets them.
func (s *Session) unhold() (held [][]byte) {
	s.table.held -= s.heldBytes
	held, s.held, s.heldBytes = s.held, nil, 0
	return held
}

// pass hands them to its manuscript.
func (s *Session) pass() {
	for _, msg := range s.unhold() {
		if s.manuscript != nil {
			s.manuscript.receive(s, msg)
		}
	}
}
