package manuscript

import (
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/owner"
)

// Resume has a session that has just been opened go on where it stood with an earlier owner. If it cannot, the laptop opens the manuscript again.
func (s *Session) Resume(b owner.Bookmark) {
	m := s.manuscript
	s.asked = true
	switch {
	case m == nil:
	case m.owner == nil || m.awaitsBook(s):
		m.early = append(m.early, func() { s.Resume(b) })
	case m.checkRights(s, nil) == nil && m.owner.Resume(&s.Session, b):
		m.round.skipsUntil = 0
		m.table.node.metrics.Resumed.Inc()
	default:
		s.Close(link.RefuseMoved)
	}
}
