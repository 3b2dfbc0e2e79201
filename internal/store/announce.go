package store

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// An announcement goes to every node, and a listener polls any one node that answers. The engine has no part in
// this, so announcements keep flowing through elections and repairs.
type announcement struct {
	From, Number uint64 // who sent it, and their count
	Topic        string
	Data         []byte
}

// backlog is how many announcements may wait anywhere. More are dropped.
const backlog = 1024

// A board holds a node's recent announcements.
type board struct {
	listeners atomic.Int64

	mu     sync.Mutex
	end    cursor
	recent []posted
	posted chan struct{} // closed by the next post
}

type posted struct {
	announcement
	at time.Time
}

// A cursor says how much of which board a listener has heard.
type cursor struct{ Board, Count uint64 }

func (b *board) post(news []announcement) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, a := range news {
		b.recent = append(b.recent, posted{a, time.Now()})
	}
	b.recent = b.recent[max(0, len(b.recent)-backlog):]
	b.end.Count += uint64(len(news))
	if b.posted != nil {
		close(b.posted)
		b.posted = nil
	}
}

// since returns what follows a cursor, or for a newcomer what was posted while it was connecting.
func (b *board) since(c cursor) (news []announcement, end cursor, posted <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end.Board == 0 {
		b.end.Board = rand.Uint64() | 1
	}
	if b.posted == nil {
		b.posted = make(chan struct{})
	}
	for i, p := range slices.Backward(b.recent) {
		heard := b.end.Count-uint64(len(b.recent)-i) < c.Count
		if c.Board != b.end.Board {
			heard = time.Since(p.at) > pingAfter
		}
		if heard {
			break
		}
		news = append(news, p.announcement)
	}
	slices.Reverse(news)
	return news, b.end, b.posted
}

// wait is since, but waits a while for news. The more listeners there are, the more each gets at a time.
func (b *board) wait(ctx context.Context, c cursor) ([]announcement, cursor) {
	defer b.listeners.Add(-1)
	if others := b.listeners.Add(1) - 1; others > 0 {
		sleep(ctx, min(time.Duration(others)*200*time.Microsecond, 2*beat))
	}
	news, end, posted := b.since(c)
	if len(news) == 0 {
		select {
		case <-posted:
			news, end, _ = b.since(end)
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
	return news, end
}

// Announce implements Store.
func (c *Client) Announce(topic string, data []byte) {
	c.announceMu.Lock()
	defer c.announceMu.Unlock()
	if c.outboxes == nil {
		for _, l := range c.urgent {
			outbox := make(chan announcement, backlog)
			c.outboxes = append(c.outboxes, outbox)
			go c.deliver(l, outbox)
		}
	}
	c.announced++
	a := announcement{c.id, c.announced, topic, bytes.Clone(data)}
	for _, outbox := range c.outboxes {
		select {
		case outbox <- a:
		default:
		}
	}
}

func (c *Client) deliver(l *link, outbox chan announcement) {
	for {
		select {
		case <-c.ctx.Done():
			return
		case a := <-outbox:
			news := []announcement{a}
			for range len(outbox) {
				news = append(news, <-outbox)
			}
			if l.down.Load() {
				l.ping()
			} else {
				l.call(c.ctx, &request{Op: opAnnounce, News: news}, clientPatience)
			}
		}
	}
}

// Listen implements Store.
func (c *Client) Listen(topic string, hear func(data []byte)) (stop func()) {
	defer c.hearing.Do(func() { go c.hear() })
	return c.audience.join(c.ctx, topic, hear)
}

func (c *Client) hear() {
	var from cursor
	heard := map[uint64]uint64{} // each sender's last number, since two nodes may both tell us
	for at := rand.N(len(c.urgent)); c.ctx.Err() == nil; {
		at = pick(c.urgent, at)
		rep, err := c.urgent[at].call(c.ctx, &request{Op: opHear, Cursor: from}, clientPatience*4/5)
		if err != nil {
			at++
			sleep(c.ctx, beat/5)
			continue
		}
		if from = rep.Cursor; len(heard) > 1<<16 {
			clear(heard)
		}
		for _, a := range rep.News {
			if a.Number > heard[a.From] {
				heard[a.From] = a.Number
				c.audience.tell(a.Topic, a.Data)
			}
		}
	}
}

// An audience is the listeners in one process. Each is called from its own goroutine, so a slow one delays no other.
type audience struct {
	mu        sync.Mutex
	listeners map[chan []byte]string // to its topic
}

func (a *audience) join(ctx context.Context, topic string, hear func([]byte)) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	inbox := make(chan []byte, backlog)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.listeners == nil {
		a.listeners = map[chan []byte]string{}
	}
	a.listeners[inbox] = topic
	go func() {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case data := <-inbox:
				if ctx.Err() == nil {
					hear(data)
				}
			}
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.listeners, inbox)
	}()
	return stop
}

func (a *audience) tell(topic string, data []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for inbox, t := range a.listeners {
		if t == topic {
			select {
			case inbox <- bytes.Clone(data):
			default:
			}
		}
	}
}
