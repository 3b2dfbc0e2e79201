package compactor

import (
	"slices"
	"sync"
	"time"
)

// A pool's work has a few cores of its own. It borrows more while the machine leaves them idle, and gives them back as its
// pieces end. Some are never lent, so a keystroke finds one free even before the next look.
const (
	lookEvery = 200 * time.Millisecond // at how many cores are idle
	keptIdle  = 0.5                    // of a core, at least, is left over after lending
)

// cores lets so many pieces of work compute at a time. Of those that wait, the one that is due first goes next.
type cores struct {
	own, most int
	now       func() time.Duration
	idle      func() float64 // how many the machine has lately left idle; only if most > own

	mu      sync.Mutex
	allowed int
	busy    int
	waiting []turn // by when they are due

	looked, changed time.Duration // when allowed and busy were last set
	worked          time.Duration // by all pieces together, since the look
}

type turn struct {
	due   time.Duration
	begin chan struct{}
}

// enter waits for a core.
func (c *cores) enter(due time.Duration) {
	t := turn{due, make(chan struct{})}
	c.mu.Lock()
	place := len(c.waiting)
	for place > 0 && c.waiting[place-1].due > due {
		place--
	}
	c.waiting = slices.Insert(c.waiting, place, t)
	c.handOut(0)
	c.mu.Unlock()
	<-t.begin
}

func (c *cores) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.handOut(1)
}

// count returns how many cores there are for now, with those that may be borrowed.
func (c *cores) count() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.handOut(0)
	return c.allowed
}

// handOut takes some cores back, and starts as many pieces as there is then room for.
func (c *cores) handOut(freed int) {
	now := c.now()
	c.worked += time.Duration(c.busy) * (now - c.changed)
	if since := now - c.looked; since >= lookEvery && c.most > c.own {
		taken := min(float64(c.worked)/float64(since), float64(c.busy)) // one that was given back meanwhile may count as idle already
		room := taken + c.idle() - keptIdle
		c.allowed, c.looked, c.worked = min(max(int(room), c.own), c.most), now, 0
	}
	c.busy, c.changed = c.busy-freed, now
	for ; c.busy < c.allowed && len(c.waiting) > 0; c.busy++ {
		close(c.waiting[0].begin)
		c.waiting = slices.Delete(c.waiting, 0, 1)
	}
}
