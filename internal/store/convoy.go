package store

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A Convoy has calls that start at the same moment, on different goroutines, reach the store in one message. A node then sends them to
// each peer in one write, and every replica syncs them once, however many groups they are for. Otherwise the first would get
// a message and a sync of its own, and the rest would straggle after it.
//
// It leaves as soon as every seat has been taken or given up. Each call is still answered by itself.
type Convoy struct {
	After func(time.Duration, func()) (cancel func()) // the caller's clock

	mu      sync.Mutex
	awaited int // seats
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

// A Seat is one call's place in a convoy.
type Seat struct {
	convoy *Convoy
	used   bool
}

type seatKey struct{}

// Reserve returns a seat. If the convoy has left, its call goes alone.
func (c *Convoy) Reserve() *Seat {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.awaited++
	return &Seat{convoy: c}
}

// Use returns a context whose first call of a store takes the seat.
func (s *Seat) Use(ctx context.Context) context.Context { return context.WithValue(ctx, seatKey{}, s) }

// GiveUp lets the convoy leave without the seat, unless that has been taken.
func (s *Seat) GiveUp() { s.take(nil, nil) }

// Dispatch is for a store to call with each request that it sends. The message must not be changed afterwards.
func Dispatch(ctx context.Context, to Carrier, msg []byte) {
	if s, ok := ctx.Value(seatKey{}).(*Seat); !ok || !s.take(to, msg) {
		to.Send(msg)
	}
}

func (s *Seat) take(to Carrier, msg []byte) (taken bool) {
	c := s.convoy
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

func (c *Convoy) add(to Carrier, msg []byte) {
	i := slices.IndexFunc(c.loads, func(l load) bool { return l.to == to })
	if i < 0 {
		i, c.loads = len(c.loads), append(c.loads, load{to: to})
	}
	c.loads[i].messages = append(c.loads[i].messages, msg)
	if c.cancel == nil && c.awaited > 0 {
		c.cancel = c.After(stragglersFor, c.leave)
	}
}

func (c *Convoy) leave() {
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
