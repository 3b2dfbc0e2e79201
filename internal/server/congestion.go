package server

import (
	"math"
	"sync/atomic"
	"time"
)

// congestion sets the interval between a laptop's writes from the state of the server's network.
//
// TCP's own congestion control cannot do this. It acts on each connection, and each sends far less than its least
// window allows: only their sum is too much. So the server lengthens the interval while it sees either sign of trouble,
// and lets it shrink once it sees neither:
//
//   - Its round trips to all other servers have grown, so packets are queueing at its own end. This comes before any
//     is dropped, and sending less is sure to help. The longer the queue, the larger the step.
//   - A sample of laptops' sockets are retransmitting. That may be the fault of their own links, and then a long
//     interval only adds to their wait. So it takes the interval less far.
type congestion struct {
	least      time.Duration
	queueDelay func() time.Duration

	writes, losses atomic.Int64 // on the sampled sockets, since the last adjustment
	reported       atomic.Int64 // the interval, for the metrics

	// These are only for the running round.
	interval time.Duration
	adjusted time.Duration
	troubled time.Duration // when it last saw either sign
}

const (
	adjustEvery   = 100 * time.Millisecond
	recoverWithin = 4 * time.Second // from the longest interval to none

	queuedFrom     = 20 * time.Millisecond
	queuedInterval = 250 * time.Millisecond // the longest

	sampleOneIn   = 8  // sockets
	lossyOneIn    = 33 // writes; laptops' own links lose some at the best of times
	leastLosses   = 5  // in one adjustment, or a few bad links would slow a small server
	lossyInterval = 50 * time.Millisecond
)

// observe counts a write to a sampled socket, and whether TCP has had to resend anything since the one before.
func (c *congestion) observe(lost bool) {
	c.writes.Add(1)
	if lost {
		c.losses.Add(1)
	}
}

func (c *congestion) currentInterval(now time.Duration) time.Duration {
	elapsed := now - c.adjusted
	if elapsed < adjustEvery {
		return c.interval
	}
	// Near an interval that was too short it goes gently, and after that faster and faster.
	shrink := 2 * queuedInterval.Seconds() * (now - c.troubled).Seconds() / math.Pow(recoverWithin.Seconds(), 2)
	next := max(c.least, c.interval-time.Duration(shrink*float64(elapsed)))
	writes, losses := c.writes.Swap(0), c.losses.Swap(0)
	if losses >= leastLosses && losses*lossyOneIn >= writes {
		next = max(next, min(2*c.interval, lossyInterval))
		c.troubled = now
	}
	if excess := c.queueDelay() - queuedFrom; excess > 0 {
		next = max(next, min(c.interval+2*excess, queuedInterval))
		c.troubled = now
	}
	c.interval, c.adjusted = next, now
	c.reported.Store(int64(next))
	return next
}
