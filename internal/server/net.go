package server

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/transport"
)

// Net is the real Env. Links between two servers share a trunk, whose messages are length-prefixed, over mutual TLS.
type Net struct {
	addr   string
	tls    *tls.Config
	origin time.Time
	server *Server
	ready  chan struct{} // closed once server is set

	mu     sync.Mutex
	trunks map[string]*trunk // the newest to each address
}

// Start starts a real server. It takes links from other servers on the listener, if there is one.
func Start(cfg Config, links net.Listener, nodeTLS *tls.Config) *Server {
	n := &Net{addr: cfg.Addr, tls: nodeTLS, origin: time.Now().Add(-time.Minute), ready: make(chan struct{}), trunks: map[string]*trunk{}}
	n.server = New(n, cfg)
	n.server.courier.congestion.queueDelay = n.queueDelay
	close(n.ready)
	if links != nil {
		go transport.Serve(links, nodeTLS, func(c Conn) Handler { return newTrunk(c, n.server.AcceptLink) })
	}
	return n.server
}

func (n *Net) Now() time.Duration    { return time.Since(n.origin) }
func (n *Net) Wall() time.Time       { return time.Now() }
func (n *Net) Random() uint64        { return rand.Uint64() }
func (n *Net) Go(f func())           { go f() }
func (n *Net) Sleep(d time.Duration) { time.Sleep(d) }

func (n *Net) After(d time.Duration, f func()) func() {
	t := time.AfterFunc(d, f)
	return func() { t.Stop() }
}

func (n *Net) Timeout(d time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), d)
}

// Dial opens a link on the trunk to a server, and first the trunk if there is no sound one.
func (n *Net) Dial(addr string, h Handler) Conn {
	n.mu.Lock()
	defer n.mu.Unlock()
	if t := n.trunks[addr]; t != nil {
		if link := t.open(h); link != nil {
			return link
		}
	}
	out := transport.NewPipe(readRounds.wakeAfter)
	t := newTrunk(out, nil)
	n.trunks[addr] = t
	link := t.open(h)
	go n.connect(addr, t, out)
	return link
}

// connect runs a trunk until it breaks.
func (n *Net) connect(addr string, near *trunk, out *transport.Pipe) {
	defer n.forget(addr, near)
	<-n.ready
	if addr != n.addr {
		_ = out.Dial(addr, n.tls, near)
		return
	}
	back := transport.NewPipe(nil)
	go back.HandTo(near, out)
	out.HandTo(newTrunk(back, n.server.AcceptLink), back)
}

// queueDelay returns how long packets are queued at this server's own end of the network. Whatever all its trunks to
// other servers have in common is put down to that.
func (n *Net) queueDelay() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	var delays []time.Duration
	for addr, t := range n.trunks {
		if delay, known := t.queueDelay(); known && addr != n.addr {
			delays = append(delays, delay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	return slices.Min(delays)
}

func (n *Net) forget(addr string, t *trunk) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.trunks[addr] == t {
		delete(n.trunks, addr)
	}
}

// readRounds keeps the pipes waiting while laptops' sockets are being read in a round. Then all the keystrokes of one
// round leave in one write to each owner, and none waits longer than the round.
var readRounds rounds

type rounds struct {
	mu      sync.Mutex
	running int
	waiting []func()
}

func (r *rounds) begin() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.running++
}

func (r *rounds) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.running--
	for _, wake := range r.waiting {
		wake()
	}
	r.waiting = slices.Delete(r.waiting, 0, len(r.waiting))
}

// wakeAfter wakes a pipe's writer when the next round ends, or at once if there is none under way.
func (r *rounds) wakeAfter(wake func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running > 0 {
		r.waiting = append(r.waiting, wake)
	} else {
		wake()
	}
}
