package importer

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// Loading a book takes longer than all the rest of a small call. So the server keeps what the last such call has read, and the
// next one's laptop catches up from that. A state holds no pin, no connection and no right: each call is a new laptop with
// its caller's token. Forgetting one costs only time. See journal/small-edits.md.
const (
	keepWarm     = time.Minute
	warmPatience = 5 * time.Second // for the calls that are ahead on the same manuscript
	maxGrowth    = 8 << 20         // bytes that a call may load without a slot
)

// A Cache keeps states within a number of bytes. It counts those that calls are using, though it can drop only the others.
type Cache struct {
	mu    sync.Mutex
	limit int64
	bytes int64
	books map[string]*Warm
	idle  list.List // of *Warm, the longest unused first
}

// NewCache returns an empty one.
func NewCache(limit int64) *Cache { return &Cache{limit: limit, books: map[string]*Warm{}} }

// Bytes returns about how much memory the states take.
func (c *Cache) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

// A Warm is a manuscript's place in the cache, which one call has at a time.
type Warm struct {
	state manuscriptlog.State // or zero

	name   string
	turn   chan struct{}
	users  int // with the turn, or waiting for it
	bytes  int64
	idle   *list.Element
	expiry *time.Timer
}

// Take waits for a manuscript's place. If that takes long, it returns an empty one that is not kept.
func (c *Cache) Take(ctx context.Context, name string) (_ *Warm, end func()) {
	c.mu.Lock()
	w := c.books[name]
	if w == nil {
		w = &Warm{name: name, turn: make(chan struct{}, 1)}
		c.books[name] = w
	} else if w.idle != nil {
		c.wake(w)
	}
	w.users++
	c.mu.Unlock()
	select {
	case w.turn <- struct{}{}:
		return w, func() { c.leave(w, true) }
	case <-ctx.Done():
	case <-time.After(warmPatience):
	}
	c.leave(w, false)
	return new(Warm), func() {}
}

func (c *Cache) wake(w *Warm) {
	c.idle.Remove(w.idle)
	w.expiry.Stop()
	w.idle = nil
}

func (c *Cache) leave(w *Warm, hadTurn bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if hadTurn {
		size := w.size()
		if size > c.limit/2 { // it would push out all the rest
			w.state, size = manuscriptlog.State{}, 0
		}
		c.bytes, w.bytes = c.bytes+size-w.bytes, size
		for c.bytes > c.limit && c.idle.Len() > 0 {
			c.drop(c.idle.Front().Value.(*Warm))
		}
		if c.bytes > c.limit {
			c.bytes, w.bytes, w.state = c.bytes-size, 0, manuscriptlog.State{}
		}
		<-w.turn
	}
	if w.users--; w.users == 0 && w.bytes == 0 {
		delete(c.books, w.name)
	} else if w.users == 0 {
		idle := c.idle.PushBack(w)
		w.idle, w.expiry = idle, time.AfterFunc(keepWarm, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			if w.idle == idle {
				c.drop(w)
			}
		})
	}
}

func (c *Cache) drop(w *Warm) {
	c.wake(w)
	c.bytes -= w.bytes
	delete(c.books, w.name)
}

func (w *Warm) size() int64 {
	const perWeight, perLedger = 4, 256 << 10
	l := w.state.Ledger
	if l == nil {
		return 0
	}
	return perLedger + perWeight*max(int64(l.Weight+l.Window.Weight), int64(w.state.Doc.Len()))
}

// Suffices is given the manuscript's ledger, from after Take. It forgets a state from another history or another text. It reports whether
// so little is left to load that the call needs no slot.
func (w *Warm) Suffices(now *manuscriptlog.Ledger) bool {
	kept := w.state.Ledger
	if kept == nil {
		return false
	}
	if kept.Erasures != now.Erasures || kept.Branch != now.Branch || now.Recovery.Open || !now.Has(kept.Position()) {
		w.state = manuscriptlog.State{}
		return false
	}
	return now.GrowsWithin(kept, maxGrowth)
}

// take leaves the place empty, so that a call which fails leaves nothing.
func (w *Warm) take() (s manuscriptlog.State) {
	if w != nil {
		s, w.state = w.state, s
	}
	return s
}

// keep takes over the state of a laptop that is done.
func (w *Warm) keep(v *Laptop) {
	if w != nil && !v.Ledger().Recovery.Open {
		w.state, _ = v.Bequeath()
	}
}
