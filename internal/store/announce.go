package store

import (
	"bytes"
	"context"
	"maps"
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

// hold is how long a node keeps a poll for which it has no news.
const hold = 2 * time.Second

// A board holds a node's recent announcements.
type board struct {
	eager atomic.Int64 // listeners

	mu      sync.Mutex
	end     cursor
	recent  []posted
	waiting map[string]map[chan struct{}]bool // by topic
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
		for wake := range b.waiting[a.Topic] {
			poke(wake)
		}
	}
	b.recent = b.recent[max(0, len(b.recent)-backlog):]
	b.end.Count += uint64(len(news))
}

func poke(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// since returns what follows a cursor, or for a newcomer what was posted while it was connecting.
func (b *board) since(c cursor, topics []string) (news []announcement, end cursor) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end.Board == 0 {
		b.end.Board = rand.Uint64() | 1
	}
	for i, p := range slices.Backward(b.recent) {
		heard := b.end.Count-uint64(len(b.recent)-i) < c.Count
		if c.Board != b.end.Board {
			heard = time.Since(p.at) > pingAfter
		}
		if heard {
			break
		}
		if slices.Contains(topics, p.Topic) {
			news = append(news, p.announcement)
		}
	}
	slices.Reverse(news)
	return news, b.end
}

// watch returns a channel that is poked by each post on some topics, until stop is called.
func (b *board) watch(topics []string) (wake chan struct{}, stop func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if wake = make(chan struct{}, 1); b.waiting == nil {
		b.waiting = map[string]map[chan struct{}]bool{}
	}
	for _, t := range topics {
		if b.waiting[t] == nil {
			b.waiting[t] = map[chan struct{}]bool{}
		}
		b.waiting[t][wake] = true
	}
	return wake, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		for _, t := range topics {
			if delete(b.waiting[t], wake); len(b.waiting[t]) == 0 {
				delete(b.waiting, t)
			}
		}
	}
}

// wait is since, but waits a while for news. The more eager listeners there are, the more each gets at a time.
func (b *board) wait(ctx context.Context, req *request) ([]announcement, cursor) {
	news, end := b.since(req.Cursor, req.Topics)
	if req.Eager {
		defer b.eager.Add(-1)
		sleep(ctx, min(time.Duration(b.eager.Add(1)-1)*200*time.Microsecond, 2*beat))
	}
	wake, stop := b.watch(req.Topics)
	defer stop()
	more, end := b.since(end, req.Topics)
	if news = append(news, more...); len(news) > 0 {
		return news, end
	}
	select {
	case <-wake:
	case <-ctx.Done():
	case <-time.After(hold):
	}
	return b.since(end, req.Topics)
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

// hear polls for the topics that have listeners. While there is news it is eager, and leaves a silent node at once.
// Otherwise it takes silence for no news, or a thousand idle servers would keep the nodes busy with their pings.
func (c *Client) hear() {
	var from cursor
	var eager bool
	var busy atomic.Bool // the last poll had news
	overhearing := make([]atomic.Bool, len(c.urgent))
	for at := rand.N(len(c.urgent)); c.ctx.Err() == nil; {
		topics, ctx, fresh := c.audience.topics(c.ctx)
		if fresh {
			from, eager = cursor{}, true // what was said on a new topic before is stale
		}
		at = pick(c.urgent, at)
		rep, err := c.urgent[at].poll(ctx, &request{Op: opHear, Cursor: from, Topics: topics, Eager: eager})
		if err != nil {
			if pause := beat / 5; ctx.Err() == nil {
				if at++; !eager {
					pause = rand.N(pingAfter)
				}
				sleep(ctx, pause)
			}
			continue
		}
		from, eager = rep.Cursor, len(rep.News) > 0
		busy.Store(eager)
		c.audience.relate(rep.News)
		for i, l := range c.urgent {
			if eager && i != at && !overhearing[i].Swap(true) {
				go func() {
					defer overhearing[i].Store(false)
					c.overhear(ctx, l, topics, &busy)
				}()
			}
		}
	}
}

// overhear polls another node too while there is news, for an announcer may not reach them all.
func (c *Client) overhear(ctx context.Context, l *link, topics []string, busy *atomic.Bool) {
	for from := (cursor{}); busy.Load() && ctx.Err() == nil; {
		if l.down.Load() {
			l.ping()
		} else if rep, err := l.poll(ctx, &request{Op: opHear, Cursor: from, Topics: topics, Eager: true}); err == nil {
			from = rep.Cursor
			c.audience.relate(rep.News)
			continue
		}
		from = cursor{} // what it has missed is stale
		sleep(ctx, pingAfter)
	}
}

// poll is a call that the node may hold.
func (l *link) poll(ctx context.Context, req *request) (*reply, error) {
	if req.Eager || l.local != nil {
		return l.call(ctx, req, clientPatience*4/5)
	}
	rep := new(reply)
	_, done := l.send(req, rep)
	select {
	case err := <-done:
		return rep, err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(hold):
		return rep, l.await(ctx, done, clientPatience)
	}
}

// An audience is the listeners in one process. Each is called from its own goroutine, so a slow one delays no other.
type audience struct {
	mu        sync.Mutex
	listeners map[chan []byte]string // to its topic
	current   context.Context        // ends when another joins
	outdate   func()

	relating sync.Mutex
	heard    map[uint64]uint64 // each sender's last number, since several nodes tell the same
}

// relate tells what is new in a node's news.
func (a *audience) relate(news []announcement) {
	a.relating.Lock()
	defer a.relating.Unlock()
	if a.heard == nil || len(a.heard) > 1<<16 {
		a.heard = map[uint64]uint64{}
	}
	for _, n := range news {
		if n.Number > a.heard[n.From] {
			a.heard[n.From] = n.Number
			a.tell(n.Topic, n.Data)
		}
	}
}

// topics returns those that have listeners, a context that ends when another joins, and whether one has since the last call.
func (a *audience) topics(ctx context.Context) (topics []string, current context.Context, fresh bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if fresh = a.current == nil || a.current.Err() != nil; fresh {
		a.current, a.outdate = context.WithCancel(ctx)
	}
	return slices.Collect(maps.Values(a.listeners)), a.current, fresh
}

func (a *audience) join(ctx context.Context, topic string, hear func([]byte)) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	inbox := make(chan []byte, backlog)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.listeners == nil {
		a.listeners = map[chan []byte]string{}
	}
	if a.listeners[inbox] = topic; a.outdate != nil {
		a.outdate()
	}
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
