package host

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// Some things end by the wall clock, and cannot be undone: a recovery, a pin that expires, an automatic version. So that
// one wrong clock does not end them, store nodes tell each other the time, and an owner believes its own only as far as
// one other agrees.

const (
	clockTopic     = "clock"
	clockEvery     = 10 * time.Second // between announcements, unless some node has yet to hear one
	clockLasts     = time.Minute      // then an announcement gives way to any newer; a node that is cut off goes on by it
	clockTolerance = time.Minute      // clocks this close agree

	// clockWait is how long a node that has just started waits to hear another.
	clockWait = 20 * time.Second
)

// clocks are what a node has heard of the others'.
type clocks struct {
	compared, hasPeers bool

	mu        sync.Mutex
	heard     map[string]heardClock // by address
	started   time.Duration
	announced time.Duration // 0 if a node has turned up that may not have heard this one
}

type heardClock struct {
	wall time.Time
	at   time.Duration
}

// HearClocks starts to hear the nodes' time. A server does only that, so that it never seconds a node's wrong clock.
func (h *Host) HearClocks() {
	c := &h.clocks
	c.compared, c.heard, c.started = true, map[string]heardClock{}, h.Env.Now()
	h.Listen(clockTopic, h.hearClock)
}

// CompareClocks starts to tell other nodes the time, and to hear theirs. With hasPeers, there are sure to be some.
func (h *Host) CompareClocks(hasPeers bool) {
	c := &h.clocks
	c.hasPeers = hasPeers
	h.HearClocks()
	h.Every(5*Tick, func() {
		c.mu.Lock()
		now := h.Env.Now()
		due := c.announced == 0 || now-c.announced >= clockEvery || len(c.heard) == 0
		if due {
			c.announced = now
		}
		w := encodeClock(h.Addr, h.Env.Wall(), len(c.heard) == 0)
		c.mu.Unlock()
		if due {
			h.Store.Announce(clockTopic, w)
		}
	})
}

func encodeClock(addr string, wall time.Time, wantsAnswer bool) []byte {
	var w wire.Writer
	w.Text(addr)
	w.Uint(uint64(max(0, wall.Unix())))
	w.Bool(wantsAnswer)
	return w
}

func decodeClock(data []byte) (addr string, wall time.Time, wantsAnswer bool, err error) {
	r := wire.Reader{Rest: data}
	addr, seconds, wantsAnswer := r.Text(), r.Upto(1<<40), r.Bool()
	return addr, time.Unix(int64(seconds), 0), wantsAnswer, r.Err
}

func (h *Host) hearClock(data []byte) {
	addr, wall, wantsAnswer, err := decodeClock(data)
	if err != nil || addr == h.Addr {
		return
	}
	c := &h.clocks
	c.mu.Lock()
	defer c.mu.Unlock()
	now := h.Env.Now()
	maps.DeleteFunc(c.heard, func(_ string, other heardClock) bool { return now-other.at > clockLasts })
	c.heard[addr] = heardClock{wall, now}
	if wantsAnswer {
		c.announced = 0
	}
}

// WallRange returns the earliest and the latest that the time may be. Things end by the first, and are dated by the second.
// Both are this node's own time, unless no other clock is near that. A fast one gives way to two that agree.
func (h *Host) WallRange() (earliest, latest time.Time) {
	own, now := h.Env.Wall(), h.Env.Now()
	if !h.clocks.compared {
		return own, own
	}
	c := &h.clocks
	c.mu.Lock()
	defer c.mu.Unlock()
	var first, last time.Time // of the other clocks
	for _, other := range c.heard {
		t := other.wall.Add(now - other.at)
		if first.IsZero() || t.Before(first) {
			first = t
		}
		if t.After(last) {
			last = t
		}
	}
	switch {
	case len(c.heard) == 0 && now-c.started < clockWait && c.hasPeers:
		return time.Unix(0, 0), own
	case len(c.heard) == 0:
		return own, own
	case own.Sub(last) > clockTolerance && len(c.heard) > 1 && last.Sub(first) <= clockTolerance:
		return last, last // a date that is ahead would make a laptop seem to have been here since a later recovery began
	case own.Sub(last) > clockTolerance:
		return last, own
	case first.Sub(own) > clockTolerance:
		return own, first
	}
	return own, own
}

// SurelyNow returns a time that has come, even if one clock is wrong.
func (h *Host) SurelyNow() time.Time {
	earliest, _ := h.WallRange()
	return earliest
}

// Date returns the time by which to date something that will expire.
func (h *Host) Date() time.Time {
	_, latest := h.WallRange()
	return latest
}

// Stamp is Date in Unix seconds.
func (h *Host) Stamp() uint64 { return uint64(h.Date().Unix()) }

// A node must report a loss before its owner can start, so it compares clocks for that without one. A machine that has just
// replaced a lost one may well have a wrong clock, and a recovery that it dated could be over before it began.

// TellTime announces a store node's clock until ctx ends, by when its owner must be doing that under the same address.
func TellTime(ctx context.Context, st store.Store, addr string, wall func() time.Time) {
	for ctx.Err() == nil {
		st.Announce(clockTopic, encodeClock(addr, wall(), false))
		time.Sleep(Tick)
	}
}

// AgreedNow returns the time by two store nodes whose clocks agree. If no two do within a while, it returns the latest.
func AgreedNow(ctx context.Context, st store.Store, addr string, wall func() time.Time) time.Time {
	var mu sync.Mutex
	ahead := map[string]time.Duration{addr: 0} // of this node's clock
	defer st.Listen(clockTopic, func(data []byte) {
		if from, theirs, _, err := decodeClock(data); err == nil && from != addr {
			mu.Lock()
			defer mu.Unlock()
			ahead[from] = theirs.Sub(wall())
		}
	})()
	for began := time.Now(); ; time.Sleep(Tick) {
		st.Announce(clockTopic, encodeClock(addr, wall(), true))
		mu.Lock()
		all := slices.Sorted(maps.Values(ahead))
		mu.Unlock()
		for i := 1; i < len(all); i++ {
			if all[i]-all[i-1] <= clockTolerance {
				return wall().Add(all[i])
			}
		}
		if ctx.Err() != nil || time.Since(began) > clockWait {
			return wall().Add(all[len(all)-1])
		}
	}
}
