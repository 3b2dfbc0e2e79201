package transport

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"
)

// A Dialer holds one server's connections to the others. All of its links to one of them share a mux.
type Dialer struct {
	addr   string
	tls    *tls.Config
	accept func(Conn) Handler
	ready  chan struct{} // closed once accept is set

	mu    sync.Mutex
	muxes map[string]*mux // the newest to each address
}

// NewDialer returns that of the server at an address. Its links wait until Serve is called.
func NewDialer(addr string, config *tls.Config) *Dialer {
	return &Dialer{addr: addr, tls: config, ready: make(chan struct{}), muxes: map[string]*mux{}}
}

// Serve has accept take the links that this server dials to itself, and those of others if there is a listener. It does not block.
func (d *Dialer) Serve(l net.Listener, accept func(Conn) Handler) {
	d.accept = accept
	close(d.ready)
	if l != nil {
		go Serve(l, d.tls, func(c Conn) Handler { return newMux(c, accept) })
	}
}

// Dial opens a link on the mux to a server, and first the mux if there is no sound one.
func (d *Dialer) Dial(addr string, h Handler) Conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	if m := d.muxes[addr]; m != nil {
		if link := m.open(h); link != nil {
			return link
		}
	}
	out := NewPipe(ReadRounds.wakeAfter)
	m := newMux(out, nil)
	d.muxes[addr] = m
	link := m.open(h)
	go d.connect(addr, m, out)
	return link
}

// connect runs a mux until it breaks.
func (d *Dialer) connect(addr string, near *mux, out *Pipe) {
	defer d.forget(addr, near)
	<-d.ready
	if addr != d.addr {
		_ = out.Dial(addr, d.tls, near)
		return
	}
	back := NewPipe(nil)
	go back.HandTo(near, out)
	out.HandTo(newMux(back, d.accept), back)
}

// QueueDelay returns how long packets are queued at this server's own end of the network. Whatever all its muxes to
// other servers have in common is put down to that.
func (d *Dialer) QueueDelay() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	var delays []time.Duration
	for addr, m := range d.muxes {
		if delay, known := m.queueDelay(); known && addr != d.addr {
			delays = append(delays, delay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	return slices.Min(delays)
}

func (d *Dialer) forget(addr string, m *mux) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.muxes[addr] == m {
		delete(d.muxes, addr)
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
