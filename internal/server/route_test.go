package server

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
)

// An orphanage is the Env and the store of a relay whose partitions have no owners. The test moves its clock.
type orphanage struct {
	Env
	store.Store
	now     time.Duration
	pending []func()
	looks   []store.Log
}

func (o *orphanage) Now() time.Duration { return o.now }
func (o *orphanage) Go(f func())        { o.pending = append(o.pending, f) }

func (o *orphanage) Timeout(time.Duration) (context.Context, context.CancelFunc) {
	return context.WithCancel(context.Background())
}

func (o *orphanage) Announce(string, []byte) {}

func (o *orphanage) Peek(_ context.Context, log store.Log) ([]byte, error) {
	o.looks = append(o.looks, log)
	return nil, nil
}

// Routes that lose their owner together must not look together, and then all wait: a new one would go unseen meanwhile.
func TestOneRouteInDoubtLooksAtEveryTick(t *testing.T) {
	o := &orphanage{now: time.Hour}
	s := &Server{env: o, cfg: Config{Store: o}}
	for n := range 16 {
		s.routes = append(s.routes, &route{server: s, partition: n, channels: map[uint64]*channel{}})
	}
	lost := s.routes[4:12]
	for _, r := range lost {
		r.open(new(channel), linkOpen, nil)
	}
	for i := range 3 * len(lost) {
		for _, f := range o.pending {
			f()
		}
		if i == 0 && len(o.looks) != len(lost) || i > 0 && (len(o.looks) != 1 || o.looks[0] != catalog.PartitionLog(4+(i-1)%len(lost))) {
			t.Fatalf("at tick %d it looked at %v", i, o.looks)
		}
		o.now, o.pending, o.looks = o.now+tick, nil, nil
		s.tickRoutes()
	}
}

// A wiretap is a link on which nothing comes back unless the test says so.
type wiretap struct {
	pings  int
	closed bool
}

func (w *wiretap) Queued() int { return 0 }
func (w *wiretap) Close()      { w.closed = true }

func (w *wiretap) Send(msg []byte) {
	eachFrame(msg, func(kind byte, _ uint64, _ []byte) {
		if kind == linkPing {
			w.pings++
		}
	})
}

// TCP sends what was lost in a partition ever more seldom, so the next laptop would wait behind it long after.
func TestARouteThatItsLastLaptopLeavesIsKeptOnlyIfItWorks(t *testing.T) {
	for _, works := range []bool{true, false} {
		o, link, c := &orphanage{now: time.Hour}, new(wiretap), new(channel)
		s := &Server{env: o, log: slog.New(slog.DiscardHandler)}
		s.metrics = newMetrics(s)
		r := &route{server: s, channels: map[uint64]*channel{}, state: connected, heard: o.now}
		r.link = &uplink{route: r, conn: link}
		r.open(c, linkOpen, nil)
		r.link.Receive(nil)
		r.close(c)
		for range 10 * time.Second / tick {
			o.now += tick
			if r.tick(true); works && link.pings > 0 && r.expecting != 0 {
				r.link.Receive(nil)
			}
		}
		if link.closed == works || works && link.pings > 1 {
			t.Errorf("works: %v, but the link is %+v", works, *link)
		}
	}
}
