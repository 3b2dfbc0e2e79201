package server

import (
	"sync"
	"time"
)

// Each batch has a fixed cost, which is about that of so many of its items.
const (
	worthCommitting = 64 // edits; a commit takes a sync and two messages on every replica
	worthPolling    = 12 // laptops with input; a round wakes a thread, and sends a message to every owner
)

const (
	lingerFactor  = 3                      // the longest linger, as a multiple of the least
	measureEvery  = 250 * time.Millisecond // the rate of items
	worthDelaying = 4                      // items that the longest linger must gather, or it is not worth its wait
)

// A lingering sets the time between batches from the rate of their items. For commits, with the default of 6 ms:
//
//	11,000 edits/s or more     6 ms   each commit is large enough anyway
//	8,000                      8 ms
//	from 220 to 3,500         18 ms   or commits would cost several times what their edits do
//	fewer                      6 ms   there is little to gather, and little to save
type lingering struct {
	worth float64 // items in a batch

	mu    sync.Mutex
	since time.Duration
	items uint64 // since then
	rate  float64
}

// count notes items that have gone into a batch.
func (l *lingering) count(items uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items += items
}

func (l *lingering) linger(now, least time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if elapsed := now - l.since; elapsed >= measureEvery {
		l.rate = float64(l.items) / elapsed.Seconds()
		l.since, l.items = now, 0
	}
	longest := lingerFactor * least
	if l.rate*longest.Seconds() < worthDelaying {
		return least
	}
	toGather := time.Duration(l.worth / l.rate * float64(time.Second))
	return min(max(toGather, least), longest)
}
