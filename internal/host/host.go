// Package host is what the parts of one server share: its clocks, its scheduler, its network and its store.
//
// The relay, the partitions and the compactor reach the world only through a Host, so they run unchanged in the simulator.
package host

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/overload"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/transport"
)

// An Env is a server's clock, scheduler and network. The server never blocks while it holds a lock, and blocks only
// inside Go, on Sleep or on the store.
type Env interface {
	Now() time.Duration // monotonic, and above 0
	Wall() time.Time    // for tokens and for people; see also Host.WallRange
	Random() uint64
	Go(f func())
	After(d time.Duration, f func()) (cancel func())
	Sleep(d time.Duration)
	Timeout(d time.Duration) (context.Context, context.CancelFunc)
	// Dial opens a link to a server, perhaps this one. What is sent meanwhile waits.
	Dial(addr string, h transport.Handler) transport.Conn
}

// Tick is how often timeouts are looked at.
const Tick = 100 * time.Millisecond

// StoreTimeout bounds one piece of work on the store. It outlasts a failover.
const StoreTimeout = 10 * time.Second

// A Host is one server's place in its cluster. Set the exported fields before it is used, and then leave them alone.
type Host struct {
	Env        Env
	Store      store.Store
	Log        *slog.Logger
	Addr       string // where other servers dial this one
	Partitions int

	Meter overload.Meter // how late this server is; see MeasureLateness
	Door  overload.Door  // for new connections

	probing atomic.Bool
	clocks  clocks
	stopped atomic.Bool

	mu        sync.Mutex
	listening []func() // each stops one listener
}

// Stopped reports whether Stop has been called.
func (h *Host) Stopped() bool { return h.stopped.Load() }

// Stop ends all that Every has begun, and tells the parts to begin nothing more.
func (h *Host) Stop() { h.stopped.Store(true) }

// StopListening ends all that Listen has begun.
func (h *Host) StopListening() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, stop := range h.listening {
		h.Env.Go(stop)
	}
}

// Every calls f at an interval, until the host stops.
func (h *Host) Every(d time.Duration, f func()) {
	h.Env.After(d, func() {
		if !h.Stopped() {
			if d == Tick && !h.probing.Load() {
				h.Meter.Probe(h.Env.Now(), Tick)
			}
			f()
			h.Every(d, f)
		}
	})
}

// Listen passes on the store's announcements of a topic, until StopListening or the function that it returns is called.
func (h *Host) Listen(topic string, hear func(data []byte)) (stop func()) {
	stop = h.Store.Listen(topic, hear)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.listening = append(h.listening, stop)
	return stop
}

// Caught makes an error of a panic, or one manuscript could bring down each of its owners in turn.
func Caught(f func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v\n%s", p, debug.Stack())
		}
	}()
	return f()
}
