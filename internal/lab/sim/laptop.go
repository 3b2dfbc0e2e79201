package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// A laptop hosts a replica.Laptop.
type laptop struct {
	*machine
	w            *world
	reader       bool
	books        []*book // one for each manuscript
	leaveRecords []byte  // on its disk
	offline      bool
	full         time.Duration // its disk fails until then

	// These last for one run of its program.
	replica *replica.Laptop
	conn    *connection
	dialing *connection
	timer   *event
	writes  []replica.DocWrite // that wait for the disk
	renewal *event
}

// A book is one manuscript on one laptop.
type book struct {
	*replica.Manuscript // nil while it is not open
	laptop              *laptop
	history             *history

	synced   [][]byte
	unsynced []replica.Write // written, but a power cut may keep only the first few
	broken   bool            // a write has failed, and none has replaced everything since
	leaving  bool
	writer   *view.Writer // for one run, once it has rearranged its text
	account
}

func (w *world) addLaptop(reader bool) *laptop {
	l := &laptop{machine: w.newMachine(fmt.Sprint("laptop", len(w.laptops))), w: w, reader: reader}
	for _, h := range w.histories {
		l.books = append(l.books, &book{laptop: l, history: h})
	}
	w.laptops = append(w.laptops, l)
	return l
}

func (l *laptop) now() time.Duration { return l.w.read(l.machine) }

func (l *laptop) token() string {
	level := auth.Write
	if l.reader {
		level = auth.Read
	}
	return token(level, epoch.Add(l.w.now+l.w.servers[0].skew+24*time.Hour))
}

func (l *laptop) start() {
	if l.process != nil {
		return
	}
	l.w.say(l.machine, "starts")
	l.process, l.conn, l.dialing, l.timer, l.writes, l.renewal = &process{machine: l.machine}, nil, nil, nil, nil, nil
	l.replica = replica.NewLaptop(len(l.w.servers), l.token(), l.w.Uint64)
	l.replica.LoadLeaveRecords(l.leaveRecords)
	l.replica.SetOffline(l.offline, l.now())
	for _, c := range l.books {
		if c.Manuscript, c.broken = nil, false; len(c.stored()) > 0 || l.w.chance(0.8) {
			c.open()
		}
	}
	l.poll()
}

func (c *book) open() {
	l := c.laptop
	o := replica.Options{Name: l.name, ReadOnly: l.reader, OnNotice: c.notice, OnMended: c.mended, Cutting: c.cutting}
	core, err := l.replica.Open(c.history.name, c.stored(), o)
	if err != nil {
		l.w.fail("%v cannot be opened: %v", c, err)
	}
	c.Manuscript, c.leaving, c.writer = core, false, nil
	c.opened()
}

// cutting does the work of a cut some time later, and tells the replica later still.
func (c *book) cutting(cut *text.Cut) {
	l, w := c.laptop, c.laptop.w
	some := func() time.Duration {
		most := []time.Duration{time.Millisecond, 100 * time.Millisecond, 2 * time.Second}[w.cuts.IntN(3)]
		return time.Duration(w.cuts.Int64N(int64(most)))
	}
	w.after(some(), l.process, func() {
		cut.Work()
		w.after(some(), l.process, func() { l.replica.Touch(c.history.name); l.poll() })
	})
}

func (c *book) String() string { return c.laptop.name + "'s " + c.history.name }

// stored returns what reading the disk gives.
func (c *book) stored() [][]byte {
	writes := slices.Clip(c.synced)
	for _, w := range c.unsynced {
		if w.Replace {
			writes = nil
		}
		writes = append(writes, w.Data)
	}
	return writes
}

// crash ends the laptop's program. A power cut also loses some of what was not synced.
func (l *laptop) crash(power bool) {
	w := l.w
	if l.process == nil {
		return
	}
	w.count(l.machine, "a laptop crashes")
	w.kill(l.machine, power)
	for _, c := range l.books {
		if kept := w.IntN(len(c.unsynced) + 1); power && kept < len(c.unsynced) {
			w.count(l.machine, "a power cut loses writes")
			c.unsynced = c.unsynced[:kept]
		}
	}
	w.after(w.while(), nil, l.start)
}

// do runs something in the laptop's program, as soon as it is running.
func (l *laptop) do(f func()) {
	if l.process != nil {
		l.w.after(0, l.process, func() { f(); l.poll() })
	}
}

func (l *laptop) setOffline(offline bool) {
	l.offline = offline
	l.w.say(l.machine, "offline: %v", offline)
	l.do(func() { l.replica.SetOffline(l.offline, l.now()) })
}

// poll does what the replica asks for.
func (l *laptop) poll() {
	w, now := l.w, l.now()
	ready := l.replica.Poll(now)
	for _, write := range ready.Writes {
		if l.writes = append(l.writes, write); len(l.writes) == 1 {
			l.writeSoon()
		}
	}
	if ready.LeaveRecords != nil {
		l.leaveRecords = ready.LeaveRecords
	}
	if ready.Hangup && l.conn != nil {
		w.say(l.machine, "hangs up")
		l.conn.out.Close()
		l.conn = nil
	}
	if ready.Abandon {
		w.say(l.machine, "gives up its dial")
		l.dialing.out.Close()
		l.dialing = nil
	}
	if ready.Dial {
		l.dial(w.servers[ready.Server])
	}
	for _, msg := range ready.Send {
		l.conn.send(msg)
	}
	if l.replica.Refusal() != nil && l.renewal == nil {
		l.renewal = w.after(time.Second, l.process, func() {
			w.count(l.machine, "a laptop renews its token")
			l.renewal = nil
			l.replica.SetToken(l.token())
			l.poll()
		})
	}
	for _, c := range l.books {
		if c.Manuscript != nil {
			c.judge()
		}
	}
	if wait := l.lasts(ready.Wake - now); l.timer == nil || w.now+wait < l.timer.at {
		if l.timer != nil {
			l.timer.do = nil
		}
		l.timer = w.after(wait, l.process, func() { l.timer = nil; l.poll() })
	}
}

func (l *laptop) book(name string) *book {
	return l.books[slices.IndexFunc(l.books, func(c *book) bool { return c.history.name == name })]
}

func (l *laptop) writeSoon() {
	l.w.after(l.w.lag(), l.process, l.write)
}

// write takes the next write to the disk, and later syncs it if it asks for that.
func (l *laptop) write() {
	w, write := l.w, l.writes[0]
	c := l.book(write.Name)
	done := func() {
		if l.writes = l.writes[1:]; len(l.writes) > 0 {
			l.writeSoon()
		}
		l.poll()
	}
	switch {
	case c.Manuscript == nil || c.broken && !write.Replace:
	case w.now < l.full:
		w.count(l.machine, "a laptop's write fails")
		c.broken = true
		l.replica.WriteFailed(write.Name, l.now())
	case !write.Sync:
		c.unsynced, c.broken = append(c.unsynced, write.Write), false
	default:
		c.unsynced, c.broken = append(c.unsynced, write.Write), false
		if w.Plant == AckBeforeSync {
			l.replica.Durable(write.Name, write.Number)
			l.poll()
		}
		w.after(w.hop(), l.process, func() {
			c.synced, c.unsynced = c.stored(), nil
			l.replica.Durable(write.Name, write.Number)
			done()
		})
		if w.chance(w.luck.crash) {
			w.after(w.hop(), l.process, func() { l.crash(true) })
		}
		return
	}
	done()
}

// A connection is one attempt of a laptop's to reach a server.
type connection struct {
	laptop *laptop
	out    *pipe
	sent   [][]byte
}

func (l *laptop) dial(h *host) {
	l.w.say(l.machine, "dials %s", h.name)
	c := &connection{laptop: l}
	l.dialing, c.out = c, l.w.connect(l.process, c, h.machine, func(back *pipe) transport.Handler {
		back.Send(nil) // the handshake
		return h.server.AcceptLaptop(back)
	})
}

func (c *connection) send(msg []byte) {
	l := c.laptop
	l.w.traceFrames(l.machine, "sends", msg)
	c.out.Send(msg)
	c.sent = append(c.sent, msg)
	c.repeat(msg, c.out)
}

// repeat now and then sends a message again later, if it holds nothing but data.
func (c *connection) repeat(msg []byte, on *pipe) {
	w := c.laptop.w
	if w.chance(w.luck.repeat) && !slices.ContainsFunc(frames(msg), func(f protocol.Frame) bool { return f.Kind != protocol.FrameData }) {
		w.count(c.laptop.machine, "a message is sent again")
		w.after(oneOf(w, 0, w.while()), nil, func() { on.Send(msg) })
	}
}

// replay says all that the laptop has said on a connection once more, to any server.
func (c *connection) replay() {
	w, h := c.laptop.w, oneOf(c.laptop.w, c.laptop.w.servers...)
	w.count(c.laptop.machine, "a connection is played again")
	out := w.connect(&process{machine: c.laptop.machine}, deaf{}, h.machine, func(back *pipe) transport.Handler { return h.server.AcceptLaptop(back) })
	for _, msg := range c.sent[:w.IntN(len(c.sent)+1)] {
		out.Send(msg)
	}
	w.after(w.while(), nil, out.sever)
}

func (c *connection) Receive(msg []byte) time.Duration {
	l := c.laptop
	if l.dialing == c {
		c.answered(msg)
	} else if l.conn != c {
		return 0
	}
	if l.conn == c && len(msg) > 0 {
		l.w.traceFrames(l.machine, "gets", msg)
		for _, f := range frames(msg) {
			if why := protocol.DecodeRefusal(f.Data); why != nil {
				l.w.paths["refusal: "+codeNames[why.Code]]++
				if strings.Contains(why.Reason, "just started") {
					l.w.paths["a grant waits after a start"]++
				}
			}
		}
		c.repeat(msg, c.out.back)
		l.replica.Receive(msg, l.now())
	}
	c.laptop.poll()
	return 0
}

// answered takes a dial's handshake, which is empty, or the answer to its greeting.
func (c *connection) answered(msg []byte) {
	l := c.laptop
	if len(msg) == 0 {
		if greeting := l.replica.Greeting(l.now()); greeting != nil {
			c.send(greeting)
			return
		}
	} else if !replica.IsWelcome(msg) {
		c.out.Close()
		l.dialing = nil
		l.replica.DialFailed(l.now())
		return
	}
	if l.conn != nil {
		l.w.count(l.machine, "a laptop moves to a server that has answered")
		l.conn.out.Close()
	}
	l.conn, l.dialing = c, nil
	l.replica.Connected(l.now())
}

func (c *connection) Closed() {
	if l := c.laptop; l.dialing == c {
		l.dialing = nil
		l.replica.DialFailed(l.now())
		l.poll()
	} else if l.conn == c {
		l.w.say(l.machine, "is disconnected")
		l.conn = nil
		l.replica.Disconnected(l.now())
		l.poll()
	}
}
