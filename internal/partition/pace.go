package partition

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/transport"
)

// Keystrokes must never queue behind much else, and no hold of the lock may be long. So two things wait until their link is nearly empty:
// the parts of long answers, and the turns of a crowd (see turns.go in package owner). A server's links to one node share their queue.
const (
	bulkQueue  = 128 << 10 // they are sent while less than this is queued
	crowdQueue = 1 << 20   // with more, sessions begin to wait for turns
)

// A line is the readers, or the writers, of one manuscript that wait on a link. The lines are served in turn, so a crowd holds up only itself.
type line struct {
	of       *audience
	writers  bool
	sessions []*session // not empty
}

// SendPart holds a part back for pace. One beyond the window pushes out the oldest, which is of an earlier answer.
func (*audience) SendPart(to *owner.Session, part protocol.Part) {
	s := to.Peer.(*session)
	if len(s.parts) == protocol.MaxParts {
		s.parts = slices.Delete(s.parts, 0, 1)
	} else {
		s.link.bulk = append(s.link.bulk, s)
	}
	s.parts = append(s.parts, part)
	s.link.list()
}

func (l *downlink) queued() int { return len(l.out) + l.conn.Queued() }

func (a *audience) lineOf(s *session) *line {
	for _, waiting := range s.link.lines {
		if waiting.of == a && waiting.writers == s.Write {
			return waiting
		}
	}
	return nil
}

// HasRoom is that of an owner.Pacer.
func (a *audience) HasRoom(who *owner.Session) bool {
	s := who.Peer.(*session)
	return s == s.link.served || s.link.queued() < crowdQueue && a.lineOf(s) == nil
}

// PutOff is that of an owner.Pacer. A laptop that asks again keeps its place.
func (a *audience) PutOff(who *owner.Session) {
	s := who.Peer.(*session)
	if s.isInLine {
		return
	}
	waiting := a.lineOf(s)
	if waiting == nil {
		waiting = &line{of: a, writers: s.Write}
		s.link.lines = append(s.link.lines, waiting)
	}
	waiting.sessions, s.isInLine = append(waiting.sessions, s), true
	s.link.list()
}

// pace sends what parts it can at once, unless others wait too, and has a timer go on with the rest. It is called as the lock is released.
func (l *downlink) pace() {
	for len(l.lines) == 0 && len(l.bulk) > 0 && l.queued() < bulkQueue {
		l.putPart()
		transport.Flush(l.conn, &l.out)
	}
	if len(l.bulk)+len(l.lines) > 0 && !l.pacing {
		l.pacing = true
		l.set.Env.After(time.Millisecond, l.goOn)
	}
}

func (l *downlink) goOn() {
	p := l.partition
	p.mu.Lock()
	defer p.Unlock()
	if l.pacing = false; p.phase == stopped {
		return
	}
	for len(l.lines) > 0 && l.queued() < bulkQueue {
		if l.giveTurn(); len(l.bulk) > 0 {
			l.putPart()
		}
	}
	l.list()
}

func (l *downlink) putPart() {
	if s := l.bulk[0]; len(s.parts) > 0 {
		transport.PutFrame(&l.out, link.FrameData, s.number, s.parts[0].Encode())
		s.parts = slices.Delete(s.parts, 0, 1)
	}
	l.bulk[0], l.bulk = nil, l.bulk[1:]
}

func (l *downlink) giveTurn() {
	first := l.lines[0]
	s := first.sessions[0]
	first.sessions[0], first.sessions = nil, first.sessions[1:]
	if l.lines = slices.Delete(l.lines, 0, 1); len(first.sessions) > 0 {
		l.lines = append(l.lines, first)
	}
	s.isInLine, l.served = false, s
	s.TakeTurn()
	l.served = nil
}
