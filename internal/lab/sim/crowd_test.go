package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/overload"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/transport"
)

// These tests put a crowd on real relays whose processors can be overloaded, over the replicated store. Its members dial, wait and
// move by the real rules. They have no manuscripts: once a second each asks its server for an answer, which stands for a key.

const (
	handshakeCosts = time.Millisecond
	answerCosts    = 300 * time.Microsecond
)

type crowd struct {
	*site
	members []*member

	dials, connections int
	longest            time.Duration // that a member which has kept its connection waited for an answer
}

type member struct {
	*crowd
	*replica.Connection
	process    *process
	conn, dial *memberLink
	asked      time.Duration // or 0
	timer      *event
}

type memberLink struct {
	m      *member
	server *host
	out    *pipe
}

// runCrowd gives each server half a core, of which 450 members take about 60%.
func runCrowd(seed uint64, servers, members int, story func(*crowd)) error {
	w := newWorld(seed, Options{})
	return w.run(func() {
		w.latency, w.config = time.Millisecond, server.Config{Partitions: 1, Verify: verify}
		w.cluster = w.newCluster(3, 3, 1)
		c := &crowd{site: &site{cluster: w.cluster}}
		for _, h := range w.cluster.nodes {
			h.data.sync, h.rate = time.Millisecond, 1
			h.start()
		}
		w.pass(3 * time.Second)
		for range servers {
			c.addServer()
		}
		w.pass(2 * time.Second)
		for range members {
			w.after(w.between(0, 4*time.Second), nil, c.join)
		}
		w.pass(6 * time.Second)
		story(c)
	})
}

func (c *crowd) addServer() {
	c.w.addServer()
	h := c.w.servers[len(c.w.servers)-1]
	h.rate, h.skew = 1, 0
	h.meter(0.5, prices{perEvent: 10 * time.Microsecond, perMessage: answerCosts})
	h.server.MeasureLateness()
}

func (c *crowd) join() {
	w := c.w
	machine := &machine{name: "member", rate: 1}
	machine.process = &process{machine: machine}
	m := &member{crowd: c, process: machine.process}
	m.Connection = replica.NewConnection(len(w.servers), token(auth.Write, epoch.Add(week)), w.Uint64)
	c.members = append(c.members, m)
	m.ask()
}

func (m *member) ask() {
	w := m.w
	if m.Online() && m.asked == 0 {
		m.asked = w.now
		m.Send(protocol.Frame{Kind: protocol.FramePing})
		m.Expect(true, w.now)
	}
	m.poll()
	w.after(w.between(time.Second/2, 3*time.Second/2), nil, m.ask)
}

func (m *member) poll() {
	w := m.w
	m.Tick(w.now)
	orders := m.Take(w.now + time.Hour)
	if orders.Hangup {
		m.conn.out.Close()
		m.conn, m.asked = nil, 0
	}
	if orders.Abandon {
		m.dial.out.Close()
		m.dial = nil
	}
	if orders.Dial {
		k := &memberLink{m: m, server: w.servers[orders.Server]}
		m.dial, k.out = k, w.connect(m.process, k, k.server.machine, k.knock)
		m.dials++
	}
	for _, msg := range orders.Send {
		m.conn.out.Send(msg)
	}
	if m.timer == nil || m.timer.at <= w.now || m.timer.at > orders.Wake {
		if m.timer != nil {
			m.timer.do = nil
		}
		m.timer = w.after(orders.Wake-w.now, nil, m.poll)
	}
}

// atDoor is the server's end of a connection, which is deaf until it is admitted.
type atDoor struct{ transport.Handler }

// knock does what package socket does with a new connection.
func (k *memberLink) knock(back *pipe) transport.Handler {
	w, h, end := k.m.w, k.server, &atDoor{deaf{}}
	answer := func(outcome overload.Outcome) {
		if outcome != overload.Admitted {
			back.Close()
			return
		}
		w.charge(h.machine, handshakeCosts)
		back.Send(nil)
		end.Handler = h.server.AcceptLaptop(back)
	}
	if h.server.Door.Knock(w.read(h.machine), overload.Caller{HasLeft: func() bool { return k.out.closed }, Answer: answer}) {
		answer(overload.Admitted)
	}
	return end
}

func (k *memberLink) Receive(msg []byte) time.Duration {
	m, now := k.m, k.m.w.now
	if m.dial == k {
		k.answered(msg)
	}
	if m.conn == k && len(msg) > 0 {
		m.Heard(now)
		for _, f := range frames(msg) {
			if f.Kind == protocol.FrameClose {
				m.Hangup(now)
				break
			}
			if m.HeardPing(f, true, now); f.Kind == protocol.FramePong && m.asked > 0 {
				m.longest, m.asked = max(m.longest, now-m.asked), 0
				m.CaughtUp()
				m.Expect(false, now)
			}
		}
	}
	m.poll()
	return 0
}

func (k *memberLink) answered(msg []byte) {
	m, now := k.m, k.m.w.now
	if len(msg) == 0 {
		if greeting := m.Greeting(now); greeting != nil {
			k.out.Send(greeting)
			return
		}
	} else if !replica.IsWelcome(msg) {
		k.out.Close()
		m.dial = nil
		m.DialFailed(now)
		return
	}
	if m.conn != nil {
		m.conn.out.Close()
	}
	m.conn, m.dial, m.asked = k, nil, 0
	m.connections++
	m.Connected(now)
}

func (k *memberLink) Closed() {
	switch m := k.m; k {
	case m.dial:
		m.dial = nil
		m.DialFailed(m.w.now)
	case m.conn:
		m.conn, m.asked = nil, 0
		m.Disconnected(m.w.now)
	}
	k.m.poll()
}

// during lets time pass, and counts only what happens in it.
func (c *crowd) during(d time.Duration) {
	c.dials, c.connections, c.longest = 0, 0, 0
	c.w.pass(d)
}

// on returns how many members use a server.
func (c *crowd) on(h *host) (n int) {
	for _, m := range c.members {
		if m.conn != nil && m.conn.server == h {
			n++
		}
	}
	return n
}

// holdsOnlyWithout runs a story on fixed seeds. It must pass, and with the flaw fail with the symptom.
func holdsOnlyWithout(t *testing.T, f flaw.Flaw, symptom string, servers, members int, story func(*crowd)) {
	for seed := range uint64(2) {
		if err := runCrowd(seed, servers, members, story); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	t.Run("with the flaw", func(t *testing.T) {
		defer flaw.Plant(t, f)()
		if err := runCrowd(0, servers, members, story); err == nil || !strings.Contains(err.Error(), symptom) {
			t.Errorf("a node that %s ends in: %v", f, err)
		}
	})
}

func TestACrowdAtTheDoorDoesNotHoldUpThoseInside(t *testing.T) {
	holdsOnlyWithout(t, flaw.OpenDoor, "waited", 1, 200, func(c *crowd) {
		for range 400 {
			c.join()
		}
		if c.during(6 * time.Second); c.longest > 400*time.Millisecond {
			c.w.fail("a member that was connected waited %v", c.longest)
		}
		if c.on(c.w.servers[0]) != 600 || c.connections != 400 {
			c.w.fail("%d are connected, after %d handshakes", c.on(c.w.servers[0]), c.connections)
		}
	})
}

func TestNobodyLeavesAServerForOneThatIsAsSlow(t *testing.T) {
	holdsOnlyWithout(t, flaw.HangUpFirst, "connections", 2, 300, func(c *crowd) {
		for _, h := range c.w.servers {
			h.resumes = c.w.now + 2*time.Second
		}
		// A dial that waited through the pause may be answered just before the old connection is.
		if c.during(5 * time.Second); c.connections > 30 {
			c.w.fail("%d connections were made", c.connections)
		}
	})
}

func TestAServerThatWasLateDoesNotThinkItselfCutOff(t *testing.T) {
	holdsOnlyWithout(t, flaw.BlameWhileLate, "cut off", 1, 100, func(c *crowd) {
		for range 5 {
			c.w.charge(c.w.servers[0].machine, time.Second)
			c.during(3 * time.Second)
		}
		for line := range c.w.paths {
			if strings.Contains(line, "cut off") {
				c.w.fail("%s", line)
			}
		}
	})
}

func mustRunCrowd(t *testing.T, servers, members int, story func(*crowd)) {
	t.Parallel()
	if err := runCrowd(0, servers, members, story); err != nil {
		t.Error(err)
	}
}

func TestLaptopsStayThroughAnOutageOfTheStore(t *testing.T) {
	mustRunCrowd(t, 2, 200, func(c *crowd) {
		for _, h := range c.nodes {
			h.resumes = c.w.now + 3*time.Second
		}
		if c.during(2900 * time.Millisecond); !c.members[0].Lost() {
			c.w.fail("a member still thinks that it is served")
		}
		if c.w.pass(time.Second); c.connections > 20 || c.members[0].Lost() {
			c.w.fail("%d connections were made", c.connections)
		}
	})
}

func TestTheLaptopsOfASilentServerMoveOnceAndSpreadBackAFewAtATime(t *testing.T) {
	mustRunCrowd(t, 3, 900, func(c *crowd) {
		w, silent := c.w, c.w.servers[0]
		displaced := c.on(silent)
		silent.resumes = w.now + 6*time.Second
		if c.during(3 * time.Second); c.on(silent) > 0 || c.dials > displaced*13/10 || c.longest > time.Second {
			w.fail("%d of %d have stayed; there were %d dials, and another waited %v", c.on(silent), displaced, c.dials, c.longest)
		}
		w.pass(3 * time.Second)
		for range 20 {
			if c.during(time.Second); c.connections > 130 || c.longest > 500*time.Millisecond {
				w.fail("in one second %d moved, and one waited %v", c.connections, c.longest)
			}
		}
		if c.on(silent) < 200 || c.dials > 0 {
			w.fail("it has %d back, and %d still dial", c.on(silent), c.dials)
		}
	})
}

func TestLaptopsLeaveAStarvedServerAndReturnOnlyAfterItsRest(t *testing.T) {
	mustRunCrowd(t, 3, 600, func(c *crowd) {
		w, starved := c.w, c.w.servers[0]
		starved.processor.cores = 0.1
		w.pass(12 * time.Second)
		left := c.on(starved)
		if c.during(3 * time.Second); left > 160 || c.on(starved) > left || c.longest > 300*time.Millisecond {
			w.fail("it had %d and has %d, and one waited %v", left, c.on(starved), c.longest)
		}
		starved.processor.cores = 0.5
		if w.pass(25 * time.Second); c.on(starved) < 140 { // each of the others may keep a twentieth and ten over its share
			w.fail("it has only %d back", c.on(starved))
		}
	})
}

func TestALostZonesLaptopsSoonFindAServerAndLaterGoHome(t *testing.T) {
	mustRunCrowd(t, 12, 1500, func(c *crowd) {
		w, zone := c.w, c.w.servers[:4]
		inZone := func() (n int) {
			for _, h := range zone {
				n += c.on(h)
			}
			return n
		}
		displaced := inZone()
		for _, h := range zone {
			h.resumes = w.now + 20*time.Second
		}
		lost := w.now
		for c.during(0); inZone() > 0; {
			w.pass(100 * time.Millisecond)
		}
		took, dials := w.now-lost, c.dials
		w.pass(lost + 20*time.Second - w.now)
		c.during(30 * time.Second) // they first work off what came during the pause, and rest
		t.Logf("%d were displaced for up to %v, with %d dials; %d went back, in %d moves", displaced, took, dials, inZone(), c.connections)
		if took > 3*time.Second || dials > displaced*11/10 || inZone() < displaced*2/3 || c.connections > inZone()*12/10 {
			w.fail("that is too slow, or too many")
		}
	})
}
