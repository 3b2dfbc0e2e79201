// Package batching has the one rule by which a keystroke waits for others.
package batching

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	measureEvery = 250 * time.Millisecond
	plenty       = 1.5 // spare cores
	leastRoom    = 0.2 // of that
)

// A Load says how long work should wait to be done in batches. A shared disk's syncs, a server's reads and writes, and a node's
// commits all wait for as much of the longest wait as the square of the load, where 1 is about half a core's work.
//
//	load                          1/4    1/2    3/4    1 or more
//	wait, of at most 12 ms        none   3 ms   7 ms   12 ms
//
// The load is a rate, since work that waits for nothing uses about as many cores as ten times as much in batches. But where few
// cores are spare, it counts up to five times over, and the longest wait nearly doubles. See journal/a-keystroke.md.
//
// A busy cluster batches however thinly it is spread. So the load is also at least that of all who do the same work, of whom this
// one takes itself to be typical. See journal/fewer-packets.md.
type Load struct {
	Full       float64        // items a second, at a load of 1
	SpareCores func() float64 // or nil, if there are always plenty

	FullInAll float64        // items a second in the whole cluster, at a load of 1; or 0
	Among     func() float64 // how many share those; needed with FullInAll

	since       atomic.Int64
	items       atomic.Int64  // since then
	share, rate atomic.Uint64 // the bits of a float64 each
}

// Count notes items of work.
func (l *Load) Count(items int) { l.items.Add(int64(items)) }

// Share returns how much of the longest wait is called for, from 0 to under 2.
func (l *Load) Share(now time.Duration) float64 {
	since := l.since.Load()
	if elapsed := now - time.Duration(since); elapsed >= measureEvery && l.since.CompareAndSwap(since, int64(now)) {
		rate := float64(l.items.Swap(0)) / elapsed.Seconds()
		load, room := rate/l.Full, 1.0
		if l.SpareCores != nil {
			room = min(max(l.SpareCores()/plenty, leastRoom), 1)
		}
		if load /= room; l.FullInAll > 0 {
			load = max(load, min(rate*l.Among()/l.FullInAll, 1))
		}
		l.rate.Store(math.Float64bits(rate))
		l.share.Store(math.Float64bits(min(load*load, 2-room)))
	}
	return math.Float64frombits(l.share.Load())
}

// Wait returns the present time between batches. An idle process cannot sleep for less than a millisecond, so less is none.
// So is a wait in which no second item would come.
func (l *Load) Wait(now, longest time.Duration) time.Duration {
	wait := time.Duration(l.Share(now) * float64(longest))
	if wait >= time.Millisecond && wait.Seconds()*math.Float64frombits(l.rate.Load()) >= 1 {
		return wait
	}
	return 0
}
