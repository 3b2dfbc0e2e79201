package store

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A Batch has calls that start at the same moment, on different goroutines, reach the store in one message. A node then sends them to
// each peer in one write, and every replica syncs them once, however many groups they are for. Otherwise the first would get
// a message and a sync of its own, and the rest would straggle after it.
//
// It leaves as soon as every entry has been taken or given up. Each call is still answered by itself.
type Batch struct {
	After func(time.Duration, func()) (cancel func()) // the caller's clock

	mu      sync.Mutex
	awaited int // entries
	loads   []load
	cancel  func() // the timer, which starts with the first load
	left    bool
}

// stragglersFor bounds how long one caller can hold up the others.
const stragglersFor = time.Millisecond

// A Carrier is a connection on which messages may be joined.
type Carrier interface{ Send(msg []byte) }

type load struct {
	to       Carrier
	messages [][]byte
}

// A BatchEntry is one call's place in a batch.
type BatchEntry struct {
	batch *Batch
	used  bool
}

type entryKey struct{}

// Reserve returns an entry. If the batch has left, its call goes alone.
func (c *Batch) Reserve() *BatchEntry {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.awaited++
	return &BatchEntry{batch: c}
}

// Use returns a context whose first call of a store takes the entry.
func (s *BatchEntry) Use(ctx context.Context) context.Context {
	return context.WithValue(ctx, entryKey{}, s)
}

// GiveUp lets the batch leave without the entry, unless that has been taken.
func (s *BatchEntry) GiveUp() { s.take(nil, nil) }

// Dispatch is for a store to call with each request that it sends. The message must not be changed afterwards.
func Dispatch(ctx context.Context, to Carrier, msg []byte) {
	if s, ok := ctx.Value(entryKey{}).(*BatchEntry); !ok || !s.take(to, msg) {
		to.Send(msg)
	}
}

func (s *BatchEntry) take(to Carrier, msg []byte) (taken bool) {
	c := s.batch
	c.mu.Lock()
	if taken = !s.used && !c.left; taken {
		s.used = true
		c.awaited--
		if to != nil {
			c.add(to, msg)
		}
	}
	isFull := taken && c.awaited == 0
	c.mu.Unlock()
	if isFull {
		c.leave()
	}
	return taken
}

func (c *Batch) add(to Carrier, msg []byte) {
	i := slices.IndexFunc(c.loads, func(l load) bool { return l.to == to })
	if i < 0 {
		i, c.loads = len(c.loads), append(c.loads, load{to: to})
	}
	c.loads[i].messages = append(c.loads[i].messages, msg)
	if c.cancel == nil && c.awaited > 0 {
		c.cancel = c.After(stragglersFor, c.leave)
	}
}

func (c *Batch) leave() {
	c.mu.Lock()
	loads, cancel := c.loads, c.cancel
	c.loads, c.cancel, c.left = nil, nil, true
	c.mu.Unlock()
	if cancel != nil {
		cancel()
	}
	for _, l := range loads {
		l.to.Send(slices.Concat(l.messages...))
	}
}
