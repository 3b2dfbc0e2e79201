package transport

import (
	"sync"
	"time"

	"github.com/stetsync/stet/internal/wire"
)

// A mux is one multiplexed connection between two servers. It carries all the links that one of them has dialed to the other, so
// a relay's keystrokes for every partition of an owner leave in one write, and so do the owner's replies.
//
// Its messages hold frames of these kinds, each numbered with its link.
const (
	muxOpen = iota // only from the side that dialed
	muxData
	muxClose
	muxProbe // from the side that dialed, and echoed by the other
)

// staleAfter is how long a mux may leave something unanswered and still be given new links. Beyond that TCP may be
// backing off, and a new connection gets through sooner.
const staleAfter = 500 * time.Millisecond

type mux struct {
	out    Conn
	accept func(Conn) Handler // takes the links that the other side opens; nil on the side that dialed

	mu         sync.Mutex
	links      map[uint64]*muxLink
	lastNumber uint64
	closed     bool
	unanswered time.Time // when it first sent something after it last heard; or zero
	frame      wire.Writer
	probes     probes
}

// probes time a mux's round trip while it is in use.
type probes struct {
	sent        time.Time // the last
	outstanding bool
	recent      [2]time.Duration // the last round trips
	least       time.Duration    // of all
}

const (
	probeEvery = 50 * time.Millisecond
	probeLasts = time.Second // a mux that has not been probed for this long says nothing about the present
)

func (p *probes) echoed() {
	took := time.Since(p.sent)
	p.outstanding, p.recent = false, [2]time.Duration{p.recent[1], took}
	if p.least == 0 || took < p.least {
		p.least = took
	}
}

// queueDelay returns how much longer than its best the mux's round trip now takes, if that is known. One slow probe
// is not enough, since any machine pauses now and then.
func (m *mux) queueDelay() (delay time.Duration, known bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := &m.probes
	age, standing := time.Since(p.sent), min(p.recent[0], p.recent[1])
	if p.outstanding && age > 2*probeEvery {
		standing = age
	}
	return standing - p.least, p.least > 0 && (p.outstanding || age < probeLasts)
}

// A muxLink is the Conn of one link.
type muxLink struct {
	mux    *mux
	number uint64

	handling sync.Mutex // held during each call of the handler
	handler  Handler    // nil once it has been told that the link is closed
}

func newMux(out Conn, accept func(Conn) Handler) *mux {
	return &mux{out: out, accept: accept, links: map[uint64]*muxLink{}}
}

// open adds a link. It returns nil if the mux is closed or stale.
func (m *mux) open(h Handler) *muxLink {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed || !m.unanswered.IsZero() && time.Since(m.unanswered) > staleAfter {
		return nil
	}
	m.lastNumber++
	link := &muxLink{mux: m, number: m.lastNumber, handler: h}
	m.links[link.number] = link
	m.put(muxOpen, link.number, nil)
	return link
}

// put sends a frame. The caller holds the lock.
func (m *mux) put(kind byte, number uint64, data []byte) {
	if m.unanswered.IsZero() {
		m.unanswered = time.Now()
	}
	PutFrame(&m.frame, kind, number, data)
	if p := &m.probes; m.accept == nil && !p.outstanding && time.Since(p.sent) >= probeEvery {
		p.sent, p.outstanding = time.Now(), true
		PutFrame(&m.frame, muxProbe, 0, nil)
	}
	Flush(m.out, &m.frame)
}

// remove forgets a link, and closes the connection if that is of no more use. The caller holds the lock.
func (m *mux) remove(link *muxLink) {
	delete(m.links, link.number)
	unused := m.accept == nil && len(m.links) == 0
	if unused || m.out.Queued() > MaxQueue {
		m.closed = true
		m.out.Close()
	}
}

// Receive hands each frame to its link.
func (m *mux) Receive(msg []byte) time.Duration {
	m.mu.Lock()
	m.unanswered = time.Time{}
	m.mu.Unlock()
	if !EachFrame(msg, m.handle) {
		m.out.Close()
	}
	return 0
}

func (m *mux) handle(kind byte, number uint64, data []byte) {
	m.mu.Lock()
	link := m.links[number]
	switch {
	case kind == muxClose && link != nil:
		m.remove(link)
	case kind == muxProbe && m.accept != nil:
		m.put(muxProbe, 0, nil)
	case kind == muxProbe:
		m.probes.echoed()
	}
	m.mu.Unlock()

	switch {
	case link == nil && kind == muxOpen && m.accept != nil:
		link = &muxLink{mux: m, number: number}
		link.handler = m.accept(link)
		m.mu.Lock()
		m.links[number] = link
		m.mu.Unlock()
	case link == nil: // this side has closed it meanwhile
	case kind == muxData:
		link.receive(data)
	case kind == muxClose:
		link.tellClosed()
	}
}

// Closed ends every link.
func (m *mux) Closed() {
	m.mu.Lock()
	links := m.links
	m.closed, m.links = true, map[uint64]*muxLink{}
	m.mu.Unlock()
	for _, link := range links {
		link.tellClosed()
	}
}

func (l *muxLink) receive(msg []byte) {
	l.handling.Lock()
	defer l.handling.Unlock()
	if l.handler != nil {
		l.handler.Receive(msg)
	}
}

func (l *muxLink) tellClosed() {
	l.handling.Lock()
	defer l.handling.Unlock()
	if l.handler != nil {
		l.handler.Closed()
		l.handler = nil
	}
}

func (l *muxLink) Send(msg []byte) {
	m := l.mux
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.links[l.number] == l {
		m.put(muxData, l.number, msg)
	}
}

// Queued counts what waits for all the mux's links, since this link's next message would wait behind that.
func (l *muxLink) Queued() int { return l.mux.out.Queued() }

func (l *muxLink) Close() {
	m := l.mux
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.links[l.number] == l {
		m.put(muxClose, l.number, nil)
		m.remove(l)
		go l.tellClosed()
	}
}
