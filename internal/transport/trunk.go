package transport

import (
	"sync"
	"time"

	"github.com/stetsync/stet/internal/wire"
)

// A trunk is one connection between two servers. It carries all the links that one of them has dialed to the other, so
// a relay's keystrokes for every partition of an owner leave in one write, and so do the owner's replies.
//
// Its messages hold frames of these kinds, each numbered with its link.
const (
	trunkOpen = iota // only from the side that dialed
	trunkData
	trunkClose
	trunkProbe // from the side that dialed, and echoed by the other
)

// staleAfter is how long a trunk may leave something unanswered and still be given new links. Beyond that TCP may be
// backing off, and a new connection gets through sooner.
const staleAfter = 500 * time.Millisecond

type trunk struct {
	out    Conn
	accept func(Conn) Handler // takes the links that the other side opens; nil on the side that dialed

	mu         sync.Mutex
	links      map[uint64]*trunkLink
	lastNumber uint64
	closed     bool
	unanswered time.Time // when it first sent something after it last heard; or zero
	frame      wire.Writer
	probes     probes
}

// probes time a trunk's round trip while it is in use.
type probes struct {
	sent        time.Time // the last
	outstanding bool
	recent      [2]time.Duration // the last round trips
	least       time.Duration    // of all
}

const (
	probeEvery = 50 * time.Millisecond
	probeLasts = time.Second // a trunk that has not been probed for this long says nothing about the present
)

func (p *probes) echoed() {
	took := time.Since(p.sent)
	p.outstanding, p.recent = false, [2]time.Duration{p.recent[1], took}
	if p.least == 0 || took < p.least {
		p.least = took
	}
}

// queueDelay returns how much longer than its best the trunk's round trip now takes, if that is known. One slow probe
// is not enough, since any machine pauses now and then.
func (t *trunk) queueDelay() (delay time.Duration, known bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := &t.probes
	age, standing := time.Since(p.sent), min(p.recent[0], p.recent[1])
	if p.outstanding && age > 2*probeEvery {
		standing = age
	}
	return standing - p.least, p.least > 0 && (p.outstanding || age < probeLasts)
}

// A trunkLink is the Conn of one link.
type trunkLink struct {
	trunk  *trunk
	number uint64

	handling sync.Mutex // held during each call of the handler
	handler  Handler    // nil once it has been told that the link is closed
}

func newTrunk(out Conn, accept func(Conn) Handler) *trunk {
	return &trunk{out: out, accept: accept, links: map[uint64]*trunkLink{}}
}

// open adds a link. It returns nil if the trunk is closed or stale.
func (t *trunk) open(h Handler) *trunkLink {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed || !t.unanswered.IsZero() && time.Since(t.unanswered) > staleAfter {
		return nil
	}
	t.lastNumber++
	link := &trunkLink{trunk: t, number: t.lastNumber, handler: h}
	t.links[link.number] = link
	t.put(trunkOpen, link.number, nil)
	return link
}

// put sends a frame. The caller holds the lock.
func (t *trunk) put(kind byte, number uint64, data []byte) {
	if t.unanswered.IsZero() {
		t.unanswered = time.Now()
	}
	PutFrame(&t.frame, kind, number, data)
	if p := &t.probes; t.accept == nil && !p.outstanding && time.Since(p.sent) >= probeEvery {
		p.sent, p.outstanding = time.Now(), true
		PutFrame(&t.frame, trunkProbe, 0, nil)
	}
	Flush(t.out, &t.frame)
}

// remove forgets a link, and closes the connection if that is of no more use. The caller holds the lock.
func (t *trunk) remove(link *trunkLink) {
	delete(t.links, link.number)
	unused := t.accept == nil && len(t.links) == 0
	if unused || t.out.Queued() > MaxQueue {
		t.closed = true
		t.out.Close()
	}
}

// Receive hands each frame to its link.
func (t *trunk) Receive(msg []byte) time.Duration {
	t.mu.Lock()
	t.unanswered = time.Time{}
	t.mu.Unlock()
	if !EachFrame(msg, t.handle) {
		t.out.Close()
	}
	return 0
}

func (t *trunk) handle(kind byte, number uint64, data []byte) {
	t.mu.Lock()
	link := t.links[number]
	switch {
	case kind == trunkClose && link != nil:
		t.remove(link)
	case kind == trunkProbe && t.accept != nil:
		t.put(trunkProbe, 0, nil)
	case kind == trunkProbe:
		t.probes.echoed()
	}
	t.mu.Unlock()

	switch {
	case link == nil && kind == trunkOpen && t.accept != nil:
		link = &trunkLink{trunk: t, number: number}
		link.handler = t.accept(link)
		t.mu.Lock()
		t.links[number] = link
		t.mu.Unlock()
	case link == nil: // this side has closed it meanwhile
	case kind == trunkData:
		link.receive(data)
	case kind == trunkClose:
		link.tellClosed()
	}
}

// Closed ends every link.
func (t *trunk) Closed() {
	t.mu.Lock()
	links := t.links
	t.closed, t.links = true, map[uint64]*trunkLink{}
	t.mu.Unlock()
	for _, link := range links {
		link.tellClosed()
	}
}

func (l *trunkLink) receive(msg []byte) {
	l.handling.Lock()
	defer l.handling.Unlock()
	if l.handler != nil {
		l.handler.Receive(msg)
	}
}

func (l *trunkLink) tellClosed() {
	l.handling.Lock()
	defer l.handling.Unlock()
	if l.handler != nil {
		l.handler.Closed()
		l.handler = nil
	}
}

func (l *trunkLink) Send(msg []byte) {
	t := l.trunk
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.links[l.number] == l {
		t.put(trunkData, l.number, msg)
	}
}

// Queued counts what waits for all the trunk's links, since this link's next message would wait behind that.
func (l *trunkLink) Queued() int { return l.trunk.out.Queued() }

func (l *trunkLink) Close() {
	t := l.trunk
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.links[l.number] == l {
		t.put(trunkClose, l.number, nil)
		t.remove(l)
		go l.tellClosed()
	}
}
