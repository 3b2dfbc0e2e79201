package archive

import (
	"sync"
	"time"
)

// A pacer spreads out a server's bulk work, a first upload or a tidying, so that edits do not wait behind it. Ordinary passes
// are never slowed.
type pacer struct {
	mu   sync.Mutex
	free time.Duration // when the work so far has been paid for
}

// What a server may read from the store in a second of bulk work.
const (
	pacedLogs  = 2500
	pacedBytes = 128 << 20
)

// pace waits until it is time to read so many bytes of one log.
func (s *shipper) pace(bytes int) {
	const credit = 20 * time.Millisecond // so that a late sleep or a slow read does not lower the rate
	p, now := &s.pacer, s.env.Now()
	p.mu.Lock()
	wait := p.free - now
	p.free = max(p.free, now-credit) + time.Second/pacedLogs + time.Duration(float64(bytes)/pacedBytes*float64(time.Second))
	p.mu.Unlock()
	if wait > 0 {
		s.env.Sleep(wait)
	}
}
