package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// How long a laptop waits for things.
const (
	pingBusy     = 200 * time.Millisecond // of silence while it expects something
	pingLively   = time.Second            // of silence after news from co-editors
	pingWatching = 2 * time.Second        // of silence after a pong,
	watchFor     = time.Minute            // for so long after such news
	pingIdle     = 10 * time.Second       // of silence otherwise
	patience     = 600 * time.Millisecond // for a pong or a connection; it doubles each time that it runs out
	mostPatience = 20 * time.Second
	mostDial     = 5 * time.Second  // by then TCP knocks so seldom that a mended network would go unnoticed
	longDials    = 13               // one unanswered dial in so many has mostPatience, for links that are that slow
	healthy      = 30 * time.Second // on one connection restores the patience, as does having all its answers
	backoff      = 50 * time.Millisecond
	earlyBackoff = time.Second // bounds the pause as an outage begins; a quarter of its length is added
	mostBackoff  = 5 * time.Second
	mostPause    = 2700 * time.Millisecond // between dials; they average half of the bound all the same
	mostStagger  = 500 * time.Millisecond  // after a dial that was longer than the pause
	retryRefused = 30 * time.Second
	lazyFlush    = 10 * time.Second   // for entries that the service has anyway
	tidyWithin   = 10 * time.Second   // of a cut, at random, so that co-editors do not all do it at once
	tidyPerByte  = time.Second / 2000 // more, so that a large manuscript is not rewritten at every cut
	mostTidy     = 3 * time.Minute
	retryDisk    = time.Second
)

// A Laptop is all of a laptop's manuscripts, over one connection that comes and goes. Its host owns the socket,
// the disk and the clock. It reports what happens, and after anything at all calls Poll and does as that says.
// Times are from any fixed origin, and never go back.
type Laptop struct {
	servers int
	random  func() uint64
	token   string
	docs    map[string]*open
	order   []*open // the same, in a fixed order
	touched []*open
	opened  map[uint32]*open

	link     linkState
	offline  bool
	server   int
	stride   int           // between servers, so that all are tried before any is tried again
	channel  uint32        // the last that was opened
	failures int           // since the last manuscript caught up
	failed   time.Duration // when the first of them was
	unheeded int           // dials that have timed out since the last connection
	patience time.Duration // as lost pongs have doubled it
	usual    time.Duration // the patience that this connection's round trip calls for
	since    time.Duration // when the link last changed state; or, while it is down, when to dial
	heard    time.Duration // when the silence began
	pinged   time.Duration // or 0
	lively   bool          // the last thing heard was about a manuscript
	watching time.Duration // until when more of that is likely
	expects  bool
	wake     time.Duration // when Poll asked to be called
	due      time.Duration // no manuscript needs attention before
	refusal  *protocol.Refusal
	ready    Ready
}

type linkState uint8

const (
	down linkState = iota
	dialing
	up
)

// An open manuscript's times are 0 when nothing is due.
type open struct {
	*Manuscript
	name                   string
	channel                uint32
	touched                bool
	asks                   int // since it last stayed caught up
	asked                  time.Duration
	retry, flush, tidy     time.Duration
	lastStatus             Status
	presence               []byte
	announced, diskFailing bool
}

// Ready is what the host must do, in the order of its fields. It is valid until the next Poll.
type Ready struct {
	Writes  []DocWrite
	Hangup  bool // close the connection, or give up dialing, and report nothing more about it
	Dial    bool // connect to Server, and report Connected or Disconnected
	Server  int
	Send    [][]byte      // WebSocket messages, which the host may keep
	Changed []string      // manuscripts whose Status is new
	Wake    time.Duration // Poll again then, at the latest
}

// A DocWrite is a write to one manuscript's local log.
type DocWrite struct {
	Name string
	Write
}

// NewLaptop returns a laptop that may use any of so many servers. With none it stays offline.
func NewLaptop(servers int, token string, random func() uint64) *Laptop {
	r := &Laptop{servers: servers, token: token, random: random, docs: map[string]*open{}, opened: map[uint32]*open{}, patience: patience}
	if servers > 0 {
		r.server, r.stride = int(random()%uint64(servers)), int(random()%uint64(servers))
		for gcd(r.stride, servers) > 1 {
			r.stride++
		}
	}
	return r
}

func gcd(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// Open starts syncing a manuscript from its stored writes. The options' Random is filled in.
func (r *Laptop) Open(name string, writes [][]byte, o Options) (*Manuscript, error) {
	if err := protocol.CheckName(name); err != nil {
		return nil, err
	}
	if r.docs[name] != nil {
		return nil, fmt.Errorf("%s is already open", name)
	}
	o.Random = r.random
	l, err := Open(writes, o)
	if err != nil {
		return nil, err
	}
	d := &open{Manuscript: l, name: name}
	r.docs[name] = d
	r.order = append(r.order, d)
	r.touch(d)
	return l, nil
}

// Close stops syncing a manuscript. Its last write, if any, is in the next Ready.
func (r *Laptop) Close(name string) {
	d := r.docs[name]
	if d == nil {
		return
	}
	if w, ok := d.Flush(); ok {
		r.ready.Writes = append(r.ready.Writes, DocWrite{name, w})
	}
	r.closeChannel(d)
	same := func(other *open) bool { return other == d }
	r.order = slices.DeleteFunc(r.order, same)
	r.touched = slices.DeleteFunc(r.touched, same)
	delete(r.docs, name)
}

func (r *Laptop) closeChannel(d *open) {
	if d.channel != 0 {
		r.send(protocol.Frame{Kind: protocol.FrameClose, Channel: d.channel})
		delete(r.opened, d.channel)
		d.channel = 0
	}
}

// Touch reports that the host has edited a manuscript, or otherwise called its Manuscript.
func (r *Laptop) Touch(name string) {
	if d := r.docs[name]; d != nil {
		r.touch(d)
	}
}

func (r *Laptop) touch(d *open) {
	if !d.touched {
		d.touched = true
		r.touched = append(r.touched, d)
	}
}

// Announce tells a manuscript's co-editors something, now and whenever the laptop has caught up again.
func (r *Laptop) Announce(name string, data []byte) {
	if d := r.docs[name]; d != nil {
		d.presence, d.announced = data, false
		r.touch(d)
	}
}

// Durable reports that a manuscript's writes up to the given number are synced.
func (r *Laptop) Durable(name string, number uint64) {
	if d := r.docs[name]; d != nil {
		d.Durable(number)
		r.touch(d)
	}
}

// WriteFailed reports that a write did not happen. The host drops the manuscript's later writes until one that
// replaces everything, which comes after a pause. Editing goes on meanwhile, unacknowledged.
func (r *Laptop) WriteFailed(name string, now time.Duration) {
	if d := r.docs[name]; d != nil {
		d.Rewrite()
		d.diskFailing, d.flush = true, now+retryDisk
		r.touch(d)
	}
}

// SetToken replaces the token, and tries again whatever was refused.
func (r *Laptop) SetToken(token string) {
	r.token, r.refusal = token, nil
	switch r.link {
	case up:
		r.send(protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(token)})
	case down:
		r.since = 0
	}
	for _, d := range r.order {
		if d.phase == stopped {
			d.retry = 1
			r.touch(d)
		}
	}
}

// SetOffline stops or resumes all use of the network. Resuming also ends any wait before the next attempt.
func (r *Laptop) SetOffline(offline bool, now time.Duration) {
	r.offline = offline
	if offline && r.link != down {
		r.hangup(now)
	}
	if r.link == down {
		r.since, r.failures = now, 0
	}
}

// InOrder makes a new laptop try the servers from the first on, in place of a random order.
func (r *Laptop) InOrder() { r.server, r.stride = 0, 1 }

// Online reports whether the laptop is connected.
func (r *Laptop) Online() bool { return r.link == up }

// Refusal returns why the service last turned the whole connection away, until a manuscript catches up again.
func (r *Laptop) Refusal() *protocol.Refusal { return r.refusal }

// Connected reports that dialing has succeeded.
func (r *Laptop) Connected(now time.Duration) {
	r.usual = min(max(patience, now-r.since), mostPatience)
	r.link, r.since, r.heard, r.pinged, r.channel, r.unheeded = up, now, now, 0, 0, 0
	r.send(protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(r.token)})
	for _, d := range r.order {
		d.retry, d.asks = 0, 0
		if d.phase == stopped {
			d.Reset() // it has waited already, or has a new token
		}
		r.touch(d)
	}
}

// Disconnected reports that dialing has failed or the connection has broken. The next server is tried: at once
// after a first failure, and after a growing, random pause from then on. Refused dials fail so fast that counting
// them alone would make a long wait of a short outage.
func (r *Laptop) Disconnected(now time.Duration) {
	if r.link == up && now-r.since > healthy {
		r.patience = patience
	}
	if r.failures == 0 {
		r.failed = now
	}
	r.since = now + r.pause(now)
	r.link, r.ready.Send = down, nil
	r.failures++
	if r.servers > 1 {
		r.server = (r.server + r.stride) % r.servers
	}
	clear(r.opened)
	for _, d := range r.order {
		d.channel = 0
		d.Reset()
		r.touch(d)
	}
}

// pause returns the wait before the next dial. Its mean sets the load on the servers, and its longest how late a
// laptop returns, so it is drawn from near the middle of its bound. A dial that went unanswered was a wait already.
func (r *Laptop) pause(now time.Duration) time.Duration {
	bound := min(backoff<<min(r.failures, 10), earlyBackoff+(now-r.failed)/4, mostBackoff)
	least := max(bound/4, bound-mostPause)
	pause := least + r.jitter(bound-2*least)
	if r.link == dialing {
		pause -= now - r.since
	}
	if pause <= 0 {
		return r.jitter(min(bound, mostStagger))
	}
	return pause
}

// pongWithin and dialWithin return how long to wait for each.
func (r *Laptop) pongWithin() time.Duration { return max(r.patience, r.usual) }

func (r *Laptop) dialWithin() time.Duration {
	if r.unheeded%longDials == longDials-1 {
		return mostPatience
	}
	return min(r.pongWithin()<<min(r.unheeded, 4), max(mostDial, 2*r.usual), mostPatience)
}

func (r *Laptop) jitter(most time.Duration) time.Duration {
	return 1 + time.Duration(r.random()%uint64(most))
}

func (r *Laptop) hangup(now time.Duration) {
	r.ready.Hangup = true
	r.Disconnected(now)
}

// Receive takes a WebSocket message. It does not keep it.
func (r *Laptop) Receive(msg []byte, now time.Duration) {
	r.lively = false
	r.heard, r.pinged = now, 0
	r.usual = min(r.usual, max(patience, 3*(now-r.since))) // a slow dial may have waited for an outage to end
	for len(msg) > 0 && r.link == up {
		f, rest, err := protocol.NextFrame(msg)
		d := r.opened[f.Channel]
		msg = rest
		switch {
		case err != nil:
			r.hangup(now)
		case f.Kind == protocol.FramePing:
			r.send(protocol.Frame{Kind: protocol.FramePong})
		case f.Kind == protocol.FrameClose && (f.Channel == 0 || d != nil):
			r.closed(d, protocol.DecodeRefusal(f.Data), now)
		case f.Kind == protocol.FrameData && d != nil:
			r.lively, r.watching = true, now+watchFor
			_ = d.Receive(f.Data) // it has raised an alarm, and will ask again
			r.touch(d)
		}
	}
}

// closed handles the end of a channel, or of the connection if d is nil.
func (r *Laptop) closed(d *open, why *protocol.Refusal, now time.Duration) {
	if why == nil || why.Code == protocol.Unavailable || d == nil {
		r.hangup(now)
		if why != nil && why.Code <= protocol.Expired {
			r.refusal, r.since = why, now+retryRefused
			for _, d := range r.order {
				d.receiveRefusal(why)
			}
		}
		return
	}
	delete(r.opened, d.channel)
	d.channel = 0
	d.Reset()
	d.receiveRefusal(why)
	r.touch(d)
}

func (r *Laptop) send(f protocol.Frame) {
	out := r.ready.Send
	if n := len(out); n > 0 && len(out[n-1])+len(f.Data) < 2*protocol.PushBytes {
		out[n-1] = f.Append(out[n-1])
	} else {
		r.ready.Send = append(out, f.Append(make([]byte, 0, len(f.Data)+16)))
	}
}

// Poll returns what the host must do now.
func (r *Laptop) Poll(now time.Duration) Ready {
	if late := now - r.wake; r.wake > 0 && late > 0 && r.link != down {
		// The host was asleep or busy, which is not the server's fault.
		r.since, r.heard = min(r.since+late, now), min(r.heard+late, now)
		if r.pinged > 0 {
			r.pinged = min(r.pinged+late, now)
		}
	}
	r.tendLink(now)
	if now >= r.due {
		r.due = now + time.Hour
		for _, d := range r.order {
			r.touch(d)
		}
	}
	if len(r.touched) > 0 {
		for _, d := range r.touched {
			r.tend(d, now)
		}
		r.touched = r.touched[:0]
		expects := slices.ContainsFunc(r.order, func(d *open) bool { return d.Waiting() })
		if expects && !r.expects && r.pinged == 0 {
			r.heard = now
		} else if r.expects && !expects && r.link == up && r.failures == 0 {
			r.patience = patience // the last server was lost, not slow
		}
		r.expects = expects
	}
	r.wake = min(r.due, r.linkDue())
	ready := r.ready
	ready.Wake, r.ready = r.wake, Ready{}
	return ready
}

// linkDue returns when the connection next needs attention.
func (r *Laptop) linkDue() time.Duration {
	switch {
	case r.link == down && (r.offline || r.servers == 0):
		return r.due
	case r.link == down:
		return r.since
	case r.link == dialing:
		return r.since + r.dialWithin()
	case r.pinged > 0:
		return r.pinged + r.pongWithin()
	case r.expects:
		return r.heard + pingBusy
	case r.lively:
		return r.heard + pingLively
	case r.heard < r.watching:
		return r.heard + pingWatching
	}
	return r.heard + pingIdle
}

func (r *Laptop) tendLink(now time.Duration) {
	switch {
	case now < r.linkDue() || r.offline || r.servers == 0:
	case r.link == down:
		r.link, r.since, r.ready.Dial, r.ready.Server = dialing, now, true, r.server
	case r.link == dialing:
		r.hangup(now)
		r.unheeded++
	case r.pinged == 0:
		r.pinged = max(now, 1)
		r.send(protocol.Frame{Kind: protocol.FramePing})
	default:
		r.hangup(now)
		r.patience = min(2*r.pongWithin(), mostPatience)
	}
}

func (r *Laptop) tend(d *open, now time.Duration) {
	d.touched = false
	d.FinishCut()
	if r.link == up {
		r.converse(d, now)
	}

	switch {
	case !d.Untidy():
		d.tidy = 0
	case d.tidy == 0:
		d.tidy = now + r.jitter(min(tidyWithin+time.Duration(d.disk.size)*tidyPerByte, mostTidy))
	case d.cutting != nil: // the host will touch it
	case now >= d.tidy || d.disk.grown > 1<<20+4*d.disk.size:
		d.Tidy()
		d.tidy = 0
	}
	if d.Urgent() && !d.diskFailing || d.flush != 0 && now >= d.flush {
		if w, ok := d.Flush(); ok {
			r.ready.Writes = append(r.ready.Writes, DocWrite{d.name, w})
		}
		d.flush, d.diskFailing = 0, false
	} else if d.flush == 0 && d.disk.flushed < d.disk.rows.Last {
		d.flush = now + lazyFlush - time.Duration(d.id%uint64(lazyFlush/2)) // co-editors do not all write at once
	}

	for _, t := range [...]time.Duration{d.retry, d.flush, d.tidy} {
		if t > now {
			r.due = min(r.due, t)
		}
	}
	if status := d.Status(); status != d.lastStatus {
		if status.Following && !d.lastStatus.Following {
			r.failures, r.refusal = 0, nil
		}
		d.lastStatus = status
		r.ready.Changed = append(r.ready.Changed, d.name)
	}
}

func (r *Laptop) converse(d *open, now time.Duration) {
	switch {
	case d.phase == left:
		r.closeChannel(d)
		return
	case d.phase == stopped && d.retry == 0:
		r.closeChannel(d)
		d.retry = now + retryRefused
	case (d.phase == mustAsk || d.phase == mustAskAnew) && d.retry == 0 && d.asks > 3 && now-d.asked < mostBackoff:
		d.retry = now + r.jitter(min(backoff<<min(d.asks-3, 10), mostBackoff))
	}
	if now < d.retry {
		return
	}
	d.retry = 0
	if d.phase == stopped {
		d.Reset()
	}
	if d.phase != following {
		d.announced = false
	} else if !d.announced && d.presence != nil {
		d.Announce(d.presence)
		d.announced = true
	}
	asks := d.Manuscript.asks
	for _, msg := range d.Poll() {
		if d.channel == 0 {
			r.channel++
			d.channel, r.opened[r.channel] = r.channel, d
			r.send(protocol.Frame{Kind: protocol.FrameOpen, Channel: d.channel, Data: []byte(d.name)})
		}
		r.send(protocol.Frame{Kind: protocol.FrameData, Channel: d.channel, Data: msg})
	}
	if d.Manuscript.asks != asks {
		if now-d.asked > mostBackoff {
			d.asks = 0
		}
		d.asks++
		d.asked = now
	}
}
