package manuscript

import (
	"time"

	"github.com/stetsync/stet/internal/owner"
)

// Each commit of a manuscript costs the servers a write to every follower, however few keys it has. So one with a large audience rests
// between commits for about as long as those writes take one core, and its keys gather. The first after a lull does not wait.
// See journal/fewer-packets.md.
const restPerLaptop = 10 * time.Microsecond

type restState struct {
	until   time.Duration // or 0
	waiting bool          // a timer will end it
	hasNews bool          // another will have the owner tell its news
}

// startRest follows a Take that had entries.
func (m *manuscript) startRest(now time.Duration) {
	if m.rest.until = 0; len(m.sessions) >= owner.Crowd {
		m.rest.until = now + m.restLength()
	}
}

func (m *manuscript) restLength() time.Duration {
	return min(time.Duration(len(m.sessions))*restPerLaptop, m.table.node.cfg.LongestRest)
}

// tellNewsSoon lets a crowd's presence gather for as long.
func (m *manuscript) tellNewsSoon() {
	if m.rest.hasNews || !m.owner.HasNews() {
		return
	}
	t := m.table
	m.rest.hasNews = true
	t.node.Env.After(m.restLength(), func() {
		t.log.Lock()
		defer t.log.Unlock()
		if m.rest.hasNews = false; m.owner != nil && !t.released {
			m.owner.TellNews()
		}
	})
}

// rests reports whether laptops' messages must wait, and sees that they are committed afterwards. What the owner has ordered
// by itself never does, since a Cut must be taken before the backup points change.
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
