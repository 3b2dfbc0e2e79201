package server

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A write to a socket costs far more than the frames in it, so the courier makes as few as it can:
//
//   - It writes in rounds, once to each laptop that has frames waiting. A server that falls behind has longer rounds,
//     sends more with each write, and so catches up.
//   - It keeps one laptop's writes an interval apart on average. The first few after a lull go at once, so a laptop in
//     an ordinary manuscript is not delayed, while one in a crowd gets many keystrokes with each write.
//   - It lengthens the interval while the network drops packets. See lossControl.
type courier struct {
	loss lossControl

	mu      sync.Mutex
	waiting []delayedWrite
	running bool
	timer   *time.Timer // starts a round when the first of the waiting writes is due
}

// A delayedWrite is a socket with frames to write, and the earliest time for that.
type delayedWrite struct {
	socket *socket
	due    time.Duration
}

const (
	// writeBurst is how far a socket's writes may run ahead of their interval.
	writeBurst = 20 * time.Millisecond
	// writeSlack lets a write go a little early, so that those which are due at about the same time share a round.
	writeSlack = 2 * time.Millisecond
	// writeChunk is so many writes, or about half a millisecond. A longer round is shared among several goroutines.
	writeChunk = 64
)

var clockOrigin = time.Now()

// realNow is the clock of the parts that never run in the simulator.
func realNow() time.Duration { return time.Since(clockOrigin) }

func newCourier(interval time.Duration) *courier {
	return &courier{loss: lossControl{least: interval, interval: interval}}
}

// call asks for a socket to be flushed, at the given time or soon after.
func (k *courier) call(c *socket, due time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.waiting = append(k.waiting, delayedWrite{c, due})
	if !k.running {
		k.running = true
		go k.run()
	}
}

func (k *courier) wake() {
	k.mu.Lock()
	wasRunning := k.running
	k.running = true
	k.mu.Unlock()
	if !wasRunning {
		k.run()
	}
}

// run makes rounds until no write is due.
func (k *courier) run() {
	var round []*socket
	for {
		now := realNow()
		round = k.takeDue(round[:0], now)
		if len(round) == 0 {
			return
		}
		writeRound(round, now, k.loss.currentInterval(now))
	}
}

// takeDue collects the next round. If that is empty, it stops the courier until the next call or the next due write.
func (k *courier) takeDue(round []*socket, now time.Duration) []*socket {
	k.mu.Lock()
	defer k.mu.Unlock()
	later, soonest := k.waiting[:0], time.Duration(0)
	for _, w := range k.waiting {
		if w.due <= now+writeSlack {
			round = append(round, w.socket)
			continue
		}
		if later = append(later, w); soonest == 0 || w.due < soonest {
			soonest = w.due
		}
	}
	clear(k.waiting[len(later):])
	k.waiting = later

	k.running = len(round) > 0
	switch {
	case k.running || len(later) == 0:
	case k.timer == nil:
		k.timer = time.AfterFunc(soonest-now, k.wake)
	default:
		k.timer.Reset(soonest - now)
	}
	return round
}

// writeRound flushes the sockets. It leaves a core free for reading and committing.
func writeRound(round []*socket, now, interval time.Duration) {
	var taken atomic.Int64
	write := func() {
		for {
			from := int(taken.Add(writeChunk)) - writeChunk
			if from >= len(round) {
				return
			}
			if from > 0 {
				runtime.Gosched() // with few cores, commits would otherwise wait for the whole round
			}
			for _, c := range round[from:min(from+writeChunk, len(round))] {
				c.flushPaced(now, interval)
			}
		}
	}
	var helpers sync.WaitGroup
	for range min(len(round)/(2*writeChunk), runtime.GOMAXPROCS(0)-2) {
		helpers.Go(write)
	}
	write()
	helpers.Wait()
}

// lossControl sets the interval between a laptop's writes from the packets that the server's network loses.
//
// TCP's own congestion control cannot do this. It acts on each connection, and each sends far less than its least
// window allows: only their sum is too much. So the server counts retransmissions on a sample of its sockets, doubles
// the interval while there are many, and lets it shrink slowly once there are few.
type lossControl struct {
	least          time.Duration
	writes, losses atomic.Int64 // on the sampled sockets, since the last adjustment

	// These are only for the running round.
	interval time.Duration
	adjusted time.Duration

	reported atomic.Int64 // the interval, for the metrics
}

const (
	sampleOneIn     = 8 // sockets
	adjustEvery     = 100 * time.Millisecond
	lossyOneIn      = 50 // writes; laptops' own links lose some at the best of times
	leastLosses     = 5  // in one adjustment, or a few bad links would slow a small server
	longestInterval = 100 * time.Millisecond
	recoverWithin   = 5 * time.Second // from the longest interval to none
)

// observe counts a write to a sampled socket, and whether TCP has had to resend anything since the one before.
func (l *lossControl) observe(lost bool) {
	l.writes.Add(1)
	if lost {
		l.losses.Add(1)
	}
}

func (l *lossControl) currentInterval(now time.Duration) time.Duration {
	elapsed := now - l.adjusted
	if elapsed < adjustEvery {
		return l.interval
	}
	writes, losses := l.writes.Swap(0), l.losses.Swap(0)
	if losses >= leastLosses && losses*lossyOneIn >= writes {
		l.interval = min(2*l.interval, longestInterval)
	} else {
		l.interval -= elapsed / (recoverWithin / longestInterval)
	}
	l.interval, l.adjusted = max(l.interval, l.least), now
	l.reported.Store(int64(l.interval))
	return l.interval
}
