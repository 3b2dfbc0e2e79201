package transport

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"
)

// Trunks are one server's connections to the others. All of its links to one of them share a trunk.
type Trunks struct {
	addr   string
	tls    *tls.Config
	accept func(Conn) Handler
	ready  chan struct{} // closed once accept is set

	mu     sync.Mutex
	trunks map[string]*trunk // the newest to each address
}

// NewTrunks returns those of the server at an address. Its links wait until Serve is called.
func NewTrunks(addr string, config *tls.Config) *Trunks {
	return &Trunks{addr: addr, tls: config, ready: make(chan struct{}), trunks: map[string]*trunk{}}
}

// Serve has accept take the links that this server dials to itself, and those of others if there is a listener. It does not block.
func (ts *Trunks) Serve(l net.Listener, accept func(Conn) Handler) {
	ts.accept = accept
	close(ts.ready)
	if l != nil {
		go Serve(l, ts.tls, func(c Conn) Handler { return newTrunk(c, accept) })
	}
}

// Dial opens a link on the trunk to a server, and first the trunk if there is no sound one.
func (ts *Trunks) Dial(addr string, h Handler) Conn {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if t := ts.trunks[addr]; t != nil {
		if link := t.open(h); link != nil {
			return link
		}
	}
	out := NewPipe(ReadRounds.wakeAfter)
	t := newTrunk(out, nil)
	ts.trunks[addr] = t
	link := t.open(h)
	go ts.connect(addr, t, out)
	return link
}

// connect runs a trunk until it breaks.
func (ts *Trunks) connect(addr string, near *trunk, out *Pipe) {
	defer ts.forget(addr, near)
	<-ts.ready
	if addr != ts.addr {
		_ = out.Dial(addr, ts.tls, near)
		return
	}
	back := NewPipe(nil)
	go back.HandTo(near, out)
	out.HandTo(newTrunk(back, ts.accept), back)
}

// QueueDelay returns how long packets are queued at this server's own end of the network. Whatever all its trunks to
// other servers have in common is put down to that.
func (ts *Trunks) QueueDelay() time.Duration {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	var delays []time.Duration
	for addr, t := range ts.trunks {
		if delay, known := t.queueDelay(); known && addr != ts.addr {
			delays = append(delays, delay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	return slices.Min(delays)
}

func (ts *Trunks) forget(addr string, t *trunk) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.trunks[addr] == t {
		delete(ts.trunks, addr)
	}
}

// ReadRounds keeps the pipes waiting while laptops' sockets are being read in a round. Then all the keystrokes of one
// round leave in one write to each owner, and none waits longer than the round.
var ReadRounds rounds

type rounds struct {
	mu      sync.Mutex
	running int
	waiting []func()
}

// Begin starts a round.
func (r *rounds) Begin() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.running++
}

// End ends one, and wakes the writers that have waited.
func (r *rounds) End() {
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
