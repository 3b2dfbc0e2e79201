package socket

import (
	"sync"
	"time"
)

// Only co-editors wait for a keystroke. So on a busy server its author's receipt waits for the next write to that laptop, which
// saves about half of them a write of their own. It leaves in time for "Saved" to show within 150 ms, and before the laptop pings.
const (
	holdReceipt = 80 * time.Millisecond
	holdFrom    = 0.5                   // of batching.Load.Share; a shorter hold would seldom meet a write, so it is all or nothing
	heldBytes   = 256                   // at most, for one laptop; one that has more is not a person typing
	sweepEvery  = 10 * time.Millisecond // so a receipt may wait this much longer
)

// heldReceipts are the sockets that have some, the oldest first. A sweep is running unless there are none.
type heldReceipts struct {
	mu    sync.Mutex
	queue []delayedWrite
}

// SendReceipt is Send for frames that nobody is waiting for.
func (c *laptopConn) SendReceipt(msg []byte) {
	now := realNow()
	if c.endpoint.batcher.load.Share(now) < holdFrom || !c.hold(msg, now) {
		c.Send(msg)
	}
}

func (c *laptopConn) hold(msg []byte, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.out)+len(msg) > heldBytes {
		return false
	}
	b := c.endpoint.batcher
	b.load.Count(1)
	if c.out = append(c.out, msg...); c.heldUntil == 0 && !c.called {
		c.heldUntil = now + holdReceipt
		b.receipts.add(delayedWrite{c, c.heldUntil})
	}
	return true
}

func (h *heldReceipts) add(w delayedWrite) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.queue = append(h.queue, w); len(h.queue) == 1 {
		go h.sweep()
	}
}

func (h *heldReceipts) sweep() {
	for more := true; more; {
		time.Sleep(sweepEvery)
		h.mu.Lock()
		n, now := 0, realNow()
		for n < len(h.queue) && h.queue[n].due <= now {
			n++
		}
		due := h.queue[:n]
		h.queue, more = h.queue[n:], n < len(h.queue)
		h.mu.Unlock()

		for _, w := range due {
			c := w.socket
			c.mu.Lock()
			if c.heldUntil == w.due && !c.called {
				c.flush()
			}
			c.mu.Unlock()
		}
		clear(due)
	}
}
