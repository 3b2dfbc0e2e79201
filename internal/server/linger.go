package server

import (
	"sync"
	"time"
)

// A commit has a fixed cost of a sync and two messages on every replica, which is about that of this many edits.
const worthCommitting = 64

const (
	lingerFactor  = 4                      // the longest linger, as a multiple of Config.Linger
	measureEvery  = 250 * time.Millisecond // the rate of edits
	worthDelaying = 4                      // edits that the longest linger must gather, or it is not worth its wait
)

// A lingering sets the time between a server's commits from its rate of edits. With the default of 4 ms:
//
//	16,000 edits/s or more     4 ms   each commit is large enough anyway
//	8,000                      8 ms
//	from 250 to 4,000         16 ms   or commits would cost several times what their edits do
//	fewer                      4 ms   there is little to gather, and little to save
type lingering struct {
	mu    sync.Mutex
	since time.Duration
	edits uint64 // since then
	rate  float64
}

// count notes edits that have gone into a commit.
func (l *lingering) count(edits uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.edits += edits
}

func (l *lingering) linger(now, least time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if elapsed := now - l.since; elapsed >= measureEvery {
		l.rate = float64(l.edits) / elapsed.Seconds()
		l.since, l.edits = now, 0
	}
	longest := lingerFactor * least
	if l.rate*longest.Seconds() < worthDelaying {
		return least
	}
	toGather := time.Duration(worthCommitting / l.rate * float64(time.Second))
	return min(max(toGather, least), longest)
}
