package relay

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/transport"
)

// An orphanage is the Env and the store of a relay whose partitions have no owners. The test moves its clock.
type orphanage struct {
	host.Env
	store.Store
	now     time.Duration
	pending []func()
	lookups []store.Log
}

func (o *orphanage) Now() time.Duration { return o.now }
func (o *orphanage) Go(f func())        { o.pending = append(o.pending, f) }

func (o *orphanage) Timeout(time.Duration) (context.Context, context.CancelFunc) {
	return context.WithCancel(context.Background())
}

// newRelay returns one that has no routes yet.
func (o *orphanage) newRelay() *Relay {
	unread := prometheus.NewCounter(prometheus.CounterOpts{})
	accounts := limits.New(limits.Defaults, limits.Host{Now: o.Now, Met: func(limits.Limit) {}})
	h := &host.Host{Env: o, Store: o, Log: slog.New(slog.DiscardHandler)}
	return New(h, Config{}, accounts, Metrics{Deliveries: unread, BytesIn: unread, BytesOut: unread, Shed: unread, Invited: unread, OwnerSeconds: prometheus.ObserverFunc(func(float64) {})})
}

func (o *orphanage) Announce(string, []byte) {}

func (o *orphanage) Peek(_ context.Context, log store.Log) ([]byte, error) {
	o.lookups = append(o.lookups, log)
	return nil, nil
}

// Routes that lose their owner together must not look together, and then all wait: a new one would go unseen meanwhile.
func TestOneRouteInDoubtLooksAtEveryTick(t *testing.T) {
	o := &orphanage{now: time.Hour}
	rl := o.newRelay()
	for n := range 16 {
		rl.routes = append(rl.routes, &route{relay: rl, partition: n, channels: map[uint64]*channel{}})
	}
	lost := rl.routes[4:12]
	for _, r := range lost {
		r.open(new(channel), link.FrameOpen, nil)
	}
	for i := range 3 * len(lost) {
		for _, f := range o.pending {
			f()
		}
		if i == 0 && len(o.lookups) != len(lost) || i > 0 && (len(o.lookups) != 1 || o.lookups[0] != catalog.PartitionLog(4+(i-1)%len(lost))) {
			t.Fatalf("at tick %d it looked at %v", i, o.lookups)
		}
		o.now, o.pending, o.lookups = o.now+host.Tick, nil, nil
		rl.tickRoutes()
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
	transport.EachFrame(msg, func(kind byte, _ uint64, _ []byte) {
		if kind == link.FramePing {
			w.pings++
		}
	})
}

// TCP sends what was lost in a partition ever more seldom, so the next laptop would wait behind it long after.
func TestARouteThatItsLastLaptopLeavesIsKeptOnlyIfItWorks(t *testing.T) {
	for _, works := range []bool{true, false} {
		o, tap, c := &orphanage{now: time.Hour}, new(wiretap), new(channel)
		rl := o.newRelay()
		r := &route{relay: rl, channels: map[uint64]*channel{}, state: connected, heard: o.now}
		r.link = &uplink{route: r, conn: tap}
		r.open(c, link.FrameOpen, nil)
		r.link.Receive(nil)
		r.close(c)
		for range 10 * time.Second / host.Tick {
			o.now += host.Tick
			if r.tick(true); works && tap.pings > 0 && r.expecting != 0 {
				r.link.Receive(nil)
			}
		}
		if tap.closed == works || works && tap.pings > 1 {
			t.Errorf("works: %v, but the link is %+v", works, *tap)
		}
	}
}
