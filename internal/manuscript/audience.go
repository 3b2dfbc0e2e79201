package manuscript

import "time"

// Each commit of a manuscript costs the servers a write to every follower, however few keys it has. So one with a large audience rests
// between commits for about as long as those writes take one core, and its keys gather. The first after a lull does not wait.
// See journal/fewer-packets.md.
const (
	restPerLaptop = 10 * time.Microsecond
	restsFrom     = 500 // laptops; a shorter rest would save little that servers do not
)

type restState struct {
	until   time.Duration // or 0
	waiting bool          // a timer will end it
}

// startRest follows a Take that had entries.
func (m *manuscript) startRest(now time.Duration) {
	if m.rest.until = 0; len(m.sessions) >= restsFrom {
		m.rest.until = now + min(time.Duration(len(m.sessions))*restPerLaptop, m.table.node.cfg.LongestRest)
	}
}

// rests reports whether laptops' messages must wait, and sees that they are committed afterwards. What the owner has ordered
// by itself never does, since a Cut must be taken before the marks change.
func (m *manuscript) rests() bool {
	if m.rest.until == 0 || m.owner.Ledger().Index > m.taken {
		return false
	}
	t := m.table
	left := m.rest.until - t.node.Env.Now()
	if left > 0 && !m.rest.waiting {
		m.rest.waiting = true
		t.node.Env.After(left, func() {
			t.log.Lock()
			defer t.log.Unlock()
			if m.rest.waiting = false; m.owner != nil && !t.released {
				m.commitIfWaiting()
			}
		})
	}
	return left > 0
}
