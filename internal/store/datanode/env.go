package datanode

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store/raftstore"
	"github.com/stetsync/stet/internal/transport"
)

// env is the real raftstore.Env.
type env struct {
	tls     *tls.Config
	failed  func(addr string, err error) // to dial
	reroute map[string]string            // tests lead connections through proxies
	local   *Node                        // is reached without a socket, if set
}

var origin = time.Now().Add(-time.Minute)

func (*env) Now() time.Duration           { return time.Since(origin) }
func (*env) Random() uint64               { return rand.Uint64() }
func (*env) Go(f func())                  { go f() }
func (*env) Yield()                       { runtime.Gosched() }
func (*env) Cores() (used, spare float64) { return host.Cores() }
func (*env) NewSignal() raftstore.Signal  { return make(signal, 1) }

func (*env) Interrupt(d time.Duration, f func()) { time.AfterFunc(d, f) }

func (*env) After(d time.Duration, f func()) func() {
	t := time.AfterFunc(d, f)
	return func() { t.Stop() }
}

func (e *env) DialStore(addr string, h transport.Handler) transport.Conn {
	if e.local != nil && addr == e.local.addr {
		return &localConn{node: e.local, client: h}
	}
	via, rerouted := e.reroute[addr]
	if !rerouted {
		via = addr
	}
	pipe := transport.NewPipe(nil)
	go func() {
		if err := pipe.Dial(via, e.tls, h); err != nil && e.failed != nil {
			e.failed(addr, err)
		}
	}()
	return pipe
}

type signal chan struct{}

func (s signal) Wake() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s signal) Wait(ctx context.Context, d time.Duration) error {
	if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-s:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func sleep(ctx context.Context, d time.Duration) bool { return signal(nil).Wait(ctx, d) == nil }

// A localConn joins a client to the node in its own process. Each side's Send calls the other's handler, so a commit
// wakes no goroutine on the way. That is safe because the client holds no lock while it sends. Neither side uses a
// message again once it has sent it, so nothing is copied.
type localConn struct {
	node   *Node
	client transport.Handler
	accept sync.Once
	server transport.Handler
	closed atomic.Bool
}

func (c *localConn) handler() transport.Handler {
	c.accept.Do(func() { c.server = c.node.accept(localReplies{c}) })
	return c.server
}

func (c *localConn) Queued() int { return 0 }

func (c *localConn) Send(msg []byte) {
	if !c.closed.Load() {
		c.handler().Receive(msg)
	}
}

func (c *localConn) Close() {
	if !c.closed.Swap(true) {
		go func() {
			c.handler().Closed()
			c.client.Closed()
		}()
	}
}

type localReplies struct{ *localConn }

func (c localReplies) Send(msg []byte) { c.client.Receive(msg) }
