package relay

import (
	"sync/atomic"
	"time"
)

// A deadline is when some access ends, by Env.Now. Its zero value is never. A timer ends that access too, but a server that
// wakes from a pause may read messages before its timers run. So each message is checked against the deadline.
type deadline struct{ at atomic.Int64 }

func (d *deadline) set(at time.Duration) { d.at.Store(int64(at)) }

func (d *deadline) isBefore(now time.Duration) bool {
	at := time.Duration(d.at.Load())
	return at != 0 && at < now
}

// dropExpiredTokens needs the lock.
func (l *Laptop) dropExpiredTokens(now time.Duration) {
	if l.expires.isBefore(now) && !l.gone {
		l.end(l.authenticate(l.token))
	}
}

// endIfOverdue does what any late timers are about to, and reports whether that has closed the channel.
func (c *channel) endIfOverdue(now time.Duration) bool {
	l := c.laptop
	if !l.expires.isBefore(now) && !c.lapses.isBefore(now) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropExpiredTokens(now)
	if p := l.permits[c.number]; p != nil && l.channels[c.number] == c && c.lapses.isBefore(now) {
		l.withdraw(p, refuseUnanswered)
	}
	return l.channels[c.number] != c
}
