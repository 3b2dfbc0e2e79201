package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/tcp"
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
		go n.accept(links)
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
	t := newTrunk(newPipe(), nil)
	n.trunks[addr] = t
	link := t.open(h)
	go n.connect(addr, t)
	return link
}

// connect runs a trunk until it breaks.
func (n *Net) connect(addr string, near *trunk) {
	defer n.forget(addr, near)
	<-n.ready
	if addr == n.addr {
		far := newTrunk(newPipe(), n.server.AcceptLink)
		go far.out.handTo(near, near.out)
		near.out.handTo(far, far.out)
		return
	}
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 2 * time.Second}, "tcp", addr, n.tls)
	if err != nil {
		near.out.Close()
		near.Closed()
		return
	}
	near.out.run(conn, near)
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

func (n *Net) accept(links net.Listener) {
	for {
		conn, err := links.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(tick)
			continue
		}
		go func() {
			secure := tls.Server(conn, n.tls)
			ctx, cancel := n.Timeout(storeTimeout)
			defer cancel()
			if secure.HandshakeContext(ctx) != nil {
				conn.Close()
				return
			}
			t := newTrunk(newPipe(), n.server.AcceptLink)
			t.out.run(secure, t)
		}()
	}
}

// readRounds keeps the pipes waiting while laptops' sockets are being read in a round. Then all the keystrokes of one
// round leave in one write to each owner, and none waits longer than the round.
var readRounds rounds

type rounds struct {
	mu      sync.Mutex
	running int
	waiting []*pipe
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
	for _, p := range r.waiting {
		p.wake.Signal()
	}
	r.waiting = slices.Delete(r.waiting, 0, len(r.waiting))
}

// wakeAfter wakes a pipe's writer when the next round ends, or at once if there is none under way.
func (r *rounds) wakeAfter(p *pipe) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running > 0 {
		r.waiting = append(r.waiting, p)
	} else {
		p.wake.Signal()
	}
}

// A pipe is the sending half of a trunk: a queue that one goroutine empties.
type pipe struct {
	queued atomic.Int64

	mu     sync.Mutex
	wake   sync.Cond
	buf    []byte
	closed bool
	conn   net.Conn
}

func newPipe() *pipe {
	p := new(pipe)
	p.wake.L = &p.mu
	return p
}

func (p *pipe) Queued() int { return int(p.queued.Load()) }

// Send relies on frames being self-contained: messages that wait together leave as one.
func (p *pipe) Send(msg []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return
	}
	if len(p.buf) == 0 {
		p.buf = append(p.buf, 0, 0, 0, 0) // room for the length
		readRounds.wakeAfter(p)
	}
	p.buf = append(p.buf, msg...)
	p.queued.Add(int64(len(msg)))
}

func (p *pipe) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.closed && p.conn != nil {
		p.conn.SetDeadline(time.Now().Add(time.Second))
	}
	p.closed = true
	p.wake.Signal()
}

// drain passes each batch, with its length in front, to write, until that fails or the pipe is closed and empty.
func (p *pipe) drain(write func(batch []byte) error) {
	var spare []byte
	for {
		p.mu.Lock()
		for len(p.buf) == 0 && !p.closed {
			p.wake.Wait()
		}
		batch := p.buf
		p.buf = spare[:0]
		p.mu.Unlock()
		if len(batch) == 0 {
			return
		}
		binary.LittleEndian.PutUint32(batch, uint32(len(batch)-4))
		if write(batch) != nil {
			p.Close()
			return
		}
		p.queued.Add(int64(4 - len(batch)))
		spare = batch
		if cap(spare) > 256<<10 {
			spare = nil
		}
	}
}

// handTo is a trunk within one process.
func (p *pipe) handTo(h Handler, back *pipe) {
	p.drain(func(batch []byte) error {
		h.Receive(append([]byte(nil), batch[4:]...))
		return nil
	})
	back.Close()
	h.Closed()
}

// run joins the pipe and a handler to a socket, until it breaks.
func (p *pipe) run(conn net.Conn, h Handler) {
	tcp.Hurry(conn)
	p.mu.Lock()
	p.conn = conn
	p.mu.Unlock()
	go func() {
		p.drain(func(batch []byte) error { _, err := conn.Write(batch); return err })
		conn.Close()
	}()
	defer h.Closed()
	defer p.Close()
	r := bufio.NewReaderSize(conn, 32<<10)
	for size := make([]byte, 4); ; {
		if _, err := io.ReadFull(r, size); err != nil || binary.LittleEndian.Uint32(size) > 4*maxLinkQueue {
			return
		}
		msg := make([]byte, binary.LittleEndian.Uint32(size))
		if _, err := io.ReadFull(r, msg); err != nil {
			return
		}
		h.Receive(msg)
	}
}
