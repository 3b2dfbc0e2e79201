package host

import (
	"sync"
	"time"
)

const (
	lingerFactor  = 3                      // the longest linger, as a multiple of the least
	measureEvery  = 250 * time.Millisecond // the rate of items
	worthDelaying = 4                      // items that the longest linger must gather, or it is not worth its wait
)

// A Lingering sets the time between batches from the rate of their items. For commits, with the default of 6 ms:
//
//	11,000 edits/s or more     6 ms   each commit is large enough anyway
//	8,000                      8 ms
//	from 220 to 3,500         18 ms   or commits would cost several times what their edits do
//	fewer                      6 ms   there is little to gather, and little to save
type Lingering struct {
	Worth float64 // items that cost as much as a batch does by itself

	mu    sync.Mutex
	since time.Duration
	items uint64 // since then
	rate  float64
}

// Count notes items that have gone into a batch.
func (l *Lingering) Count(items uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items += items
}

// Linger returns the present time between batches.
func (l *Lingering) Linger(now, least time.Duration) time.Duration {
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
	toGather := time.Duration(l.Worth / l.rate * float64(time.Second))
	return min(max(toGather, least), longest)
}
