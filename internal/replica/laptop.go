package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// How long a laptop waits for things.
const (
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
	conn    *Connection
	random  func() uint64
	docs    map[string]*open
	order   []*open // the same, in a fixed order
	touched []*open
	opened  map[uint32]*open
	channel uint32 // the last that was opened

	usesTasks bool

	due     time.Duration // no manuscript needs attention before
	refusal *protocol.Refusal
	ready   Ready
}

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
	expecting              bool // it was Waiting when it was last tended
	backlog
}

// Ready is what the host must do, in the order of its fields. It is valid until the next Poll.
type Ready struct {
	Writes []DocWrite
	Orders
	Changed []string // manuscripts whose Status is new
	Tasks   []Task
}

// A DocWrite is a write to one manuscript's local log.
type DocWrite struct {
	Name string
	Write
}

// NewLaptop returns a laptop that may use any of so many servers. With none it stays offline.
func NewLaptop(servers int, token string, random func() uint64) *Laptop {
	return &Laptop{conn: NewConnection(servers, token, random), random: random, docs: map[string]*open{}, opened: map[uint32]*open{}}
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
	m, err := Open(writes, o)
	if err == nil {
		r.Add(name, m)
	}
	return m, err
}

// Add starts syncing a manuscript that the host has opened itself. Its name must be sound, and not in use.
func (r *Laptop) Add(name string, m *Manuscript) {
	d := &open{Manuscript: m, name: name}
	r.docs[name] = d
	r.order = append(r.order, d)
	r.touch(d)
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
		r.conn.Send(protocol.Frame{Kind: protocol.FrameClose, Channel: d.channel})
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
	switch d := r.docs[name]; {
	case d == nil:
	case d.busy:
		d.whenIdle(func() { d.Durable(number) })
	default:
		d.Durable(number)
		r.touch(d)
	}
}

// WriteFailed reports that a write did not happen. The host drops the manuscript's later writes until one that
// replaces everything, which comes after a pause. Editing goes on meanwhile, unacknowledged.
func (r *Laptop) WriteFailed(name string, now time.Duration) {
	if d := r.docs[name]; d != nil {
		d.whenIdle(d.Rewrite)
		d.diskFailing, d.flush = true, now+retryDisk
		r.touch(d)
	}
}

// SetToken replaces the token, and tries again whatever was refused.
func (r *Laptop) SetToken(token string) {
	r.conn.SetToken(token)
	r.refusal = nil
	for _, d := range r.order {
		d.whenIdle(func() {
			if d.phase == stopped {
				d.retry = 1
				r.touch(d)
			}
		})
	}
}

// SetOffline stops or resumes all use of the network. Resuming also ends any wait before the next attempt.
func (r *Laptop) SetOffline(offline bool, now time.Duration) {
	if r.conn.SetOffline(offline, now) {
		r.endSessions()
	}
}

// InOrder makes a new laptop try the servers from the first on, in place of a random order.
func (r *Laptop) InOrder() { r.conn.InOrder() }

// Online reports whether the laptop is connected.
func (r *Laptop) Online() bool { return r.conn.Online() }

// Refusal returns why the service last turned the whole connection away, until a manuscript catches up again.
func (r *Laptop) Refusal() *protocol.Refusal { return r.refusal }

// Connected reports that dialing has succeeded.
func (r *Laptop) Connected(now time.Duration) {
	r.conn.Connected(now)
	r.channel = 0
	for _, d := range r.order {
		d.retry, d.asks = 0, 0
		d.whenIdle(func() {
			if d.phase == stopped {
				d.Reset() // it has waited already, or has a new token
			}
		})
		r.touch(d)
	}
}

// Disconnected reports that dialing has failed or the connection has broken.
func (r *Laptop) Disconnected(now time.Duration) {
	r.conn.Disconnected(now)
	r.endSessions()
}

func (r *Laptop) endSessions() {
	for _, d := range r.order {
		r.endSession(d)
	}
}

func (r *Laptop) hangup(now time.Duration) {
	r.conn.Hangup(now)
	r.endSessions()
}

// Receive takes a WebSocket message. It does not keep it.
func (r *Laptop) Receive(msg []byte, now time.Duration) {
	r.conn.Heard(now)
	for len(msg) > 0 && r.conn.Online() {
		f, rest, err := protocol.NextFrame(msg)
		d := r.opened[f.Channel]
		msg = rest
		switch {
		case err != nil:
			r.hangup(now)
		case f.Kind == protocol.FramePing:
			r.conn.Send(protocol.Frame{Kind: protocol.FramePong})
		case f.Kind == protocol.FrameClose && (f.Channel == 0 || d != nil):
			r.closed(d, protocol.DecodeRefusal(f.Data), now)
		case f.Kind == protocol.FrameData && d != nil:
			r.conn.HeardNews(now)
			r.deliver(d, f.Data)
		}
	}
}

// closed handles the end of a channel, or of the connection if d is nil.
func (r *Laptop) closed(d *open, why *protocol.Refusal, now time.Duration) {
	if why == nil || why.Code == protocol.Unavailable || d == nil {
		r.hangup(now)
		if why != nil && (why.Code <= protocol.Expired || why.Code == protocol.Incompatible) {
			r.refusal = why
			r.conn.DialAt(now + retryRefused)
			for _, d := range r.order {
				d.whenIdle(func() { d.receiveRefusal(why) })
			}
		}
		return
	}
	r.endSession(d)
	d.whenIdle(func() { d.receiveRefusal(why) })
}

// Poll returns what the host must do now.
func (r *Laptop) Poll(now time.Duration) Ready {
	if r.conn.Tend(now) {
		r.endSessions()
	}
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
		r.conn.Expect(slices.ContainsFunc(r.order, func(d *open) bool { return d.expecting }), now)
	}
	ready := r.ready
	ready.Orders, r.ready = r.conn.Take(r.due), Ready{}
	return ready
}

func (r *Laptop) tend(d *open, now time.Duration) {
	d.touched = false
	if d.busy {
		return // Finish will touch it
	}
	if !r.usesTasks {
		d.FinishCut()
	}
	if r.conn.Online() {
		r.converse(d, now)
	}

	switch {
	case !d.Untidy():
		d.tidy = 0
	case d.tidy == 0:
		d.tidy = now + r.conn.jitter(min(tidyWithin+time.Duration(d.disk.size)*tidyPerByte, mostTidy))
	case d.cutting != nil: // the host will touch it
	case now >= d.tidy || d.disk.grown > 1<<20+4*d.disk.size:
		d.tidy, d.tidyDue = 0, r.usesTasks
		if !r.usesTasks {
			d.Tidy()
		}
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
			r.conn.CaughtUp()
			r.refusal = nil
		}
		d.lastStatus = status
		r.ready.Changed = append(r.ready.Changed, d.name)
	}
	d.expecting = d.Waiting()
	if r.usesTasks {
		r.handOutTask(d)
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
		d.retry = now + r.conn.jitter(min(backoff<<min(d.asks-3, 10), mostBackoff))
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
			r.conn.Send(protocol.Frame{Kind: protocol.FrameOpen, Channel: d.channel, Data: []byte(d.name)})
		}
		r.conn.Send(protocol.Frame{Kind: protocol.FrameData, Channel: d.channel, Data: msg})
	}
	if d.Manuscript.asks != asks {
		if now-d.asked > mostBackoff {
			d.asks = 0
		}
		d.asks++
		d.asked = now
	}
}
