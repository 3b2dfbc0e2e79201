package overload

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/flaw"
)

// Congestion sets the interval between a laptop's writes from the state of the server's network. It is safe for concurrent use.
//
// TCP's own congestion control cannot do this. It acts on each connection, and each sends far less than its least
// window allows: only their sum is too much. There are two signs of that, and each has an innocent cause too:
//
//	sign                                           or else                            the interval goes up to
//	round trips to all other nodes have grown      this machine or theirs has paused  25 ms
//	a sample of laptops' sockets lose packets      their own links are bad            50 ms
//	both                                                                              250 ms
//
// The interval shrinks once there is neither. If the server simply has too much to send, that brings the trouble back
// every few seconds; see overflow.
type Congestion struct {
	Least time.Duration // the interval when all is well

	// QueueDelay returns by how much round trips have grown, less what the server's own lateness explains.
	QueueDelay func() time.Duration

	messages, writes, losses atomic.Int64 // on the sampled sockets, since the last adjustment

	mu       sync.Mutex
	interval time.Duration
	adjusted time.Duration
	troubled time.Duration // when it last saw either sign
	lost     time.Duration // when it last saw losses; or 0
	overflow overflow
}

// SampleOneIn is the share of sockets that report to a Congestion.
const SampleOneIn = 8

const (
	adjustEvery   = 100 * time.Millisecond
	recoverWithin = 4 * time.Second // from the longest interval to none

	queuedFrom     = 20 * time.Millisecond
	queuedInterval = 25 * time.Millisecond
	fullInterval   = 250 * time.Millisecond
	lossesCountFor = time.Second

	lossyOneIn    = 33 // writes; laptops' own links lose some at the best of times
	leastLosses   = 5  // in one adjustment, or a few bad links would slow a small server
	lossyInterval = 50 * time.Millisecond
)

// Sent counts a message for a sampled socket.
func (c *Congestion) Sent() { c.messages.Add(1) }

// Wrote counts a write to a sampled socket, and whether it has lost a packet since the one before.
func (c *Congestion) Wrote(lost bool) {
	c.writes.Add(1)
	if lost {
		c.losses.Add(1)
	}
}

// Last returns what Interval last did.
func (c *Congestion) Last() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.interval
}

// Interval returns the present time between writes to a busy laptop.
func (c *Congestion) Interval(now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.interval = max(c.interval, c.Least)
	elapsed := now - c.adjusted
	if elapsed < adjustEvery {
		return c.interval
	}
	// Near an interval that was too short it goes gently, and after that faster and faster.
	shrink := 2 * fullInterval.Seconds() * (now - c.troubled).Seconds() / math.Pow(recoverWithin.Seconds(), 2)
	next := max(c.Least, c.interval-time.Duration(shrink*float64(elapsed)))
	writes, losses := c.writes.Swap(0), c.losses.Swap(0)
	lossy := losses >= leastLosses && losses*lossyOneIn >= writes
	if lossy {
		next = max(next, min(2*c.interval, lossyInterval))
		c.troubled, c.lost = now, now
	}
	excess := c.QueueDelay() - queuedFrom
	if excess > 0 {
		longest := queuedInterval
		if c.lost > 0 && now-c.lost < lossesCountFor || flaw.Planted(flaw.PauseIsCongestion) {
			longest = fullInterval
		}
		if next <= longest {
			next, c.troubled = max(next, min(c.interval+2*excess, longest)), now
		}
	}
	c.overflow.count(c.messages.Swap(0), elapsed)
	c.overflow.watch(now, c.interval, excess > 0, lossy)
	c.interval, c.adjusted = max(next, c.overflow.floor), now
	return c.interval
}

// overflow keeps the interval from shrinking back to one that was too short, for as long as there is as much to send.
//
// Each overflow of the queue costs some laptops a second in TCP's timeouts, so trying a shorter interval is dear. But
// one overflow proves nothing, as a pause of the machine looks the same. So it acts on the second in a row:
//
//	 0 s   the queue overflows at an interval of 8 ms     the interval jumps to 250 ms, and shrinks again
//	 4 s   it overflows at 40 ms                          the floor is now 120 ms, and sinks only slowly
//	30 s   the burst ends, and half as much is sent       the floor goes at once
type overflow struct {
	floor       time.Duration
	demand      float64 // messages a second, over about the last second
	floorDemand float64 // the same, when the floor was set

	// An episode is a time of queueing.
	began, ended time.Duration // the latest
	beganAt      time.Duration // the interval that was too short
	overflowed   time.Duration // when packets were first lost in one; 0 if never
}

const (
	episodesApart = 500 * time.Millisecond // or they count as one
	recursWithin  = 15 * time.Second
	floorFactor   = 3 // times the interval that was too short
	floorHalfLife = 2 * time.Minute
)

func (o *overflow) count(messages int64, elapsed time.Duration) {
	weight := min(1, elapsed.Seconds())
	o.demand += weight * (float64(messages)/elapsed.Seconds() - o.demand)
	o.floor = time.Duration(float64(o.floor) * math.Exp2(-elapsed.Seconds()/floorHalfLife.Seconds()))
	if o.demand < o.floorDemand/2 {
		o.floor = 0
	}
}

func (o *overflow) watch(now, interval time.Duration, queued, lossy bool) {
	inEpisode := o.ended > 0 && now-o.ended < episodesApart
	if queued && !inEpisode {
		o.began, o.beganAt = now, interval
	}
	if queued {
		o.ended, inEpisode = now, true
	}
	if !lossy || !inEpisode || o.overflowed >= o.began {
		return
	}
	if o.overflowed > 0 && now-o.overflowed < recursWithin {
		o.floor = min(max(floorFactor*o.beganAt, lossyInterval), fullInterval)
		o.floorDemand = o.demand
	}
	o.overflowed = now
}
