package replica

import (
	"cmp"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// How long a connection may be silent before it is pinged.
const (
	pingBusy      = 200 * time.Millisecond // while the laptop expects an answer
	pingAfterNews = 700 * time.Millisecond // if the last message was about a manuscript
	pingWatching  = 2 * time.Second        // if any message within watchFor was
	pingIdle      = 10 * time.Second       // otherwise

	watchFor = time.Minute
)

// How long a laptop waits for a pong or for a dial. See pongWithin and dialWithin.
const (
	baseTimeout = 600 * time.Millisecond // on a good link
	maxTimeout  = 20 * time.Second

	// Beyond maxDialTimeout, TCP retries so seldom that a mended network would go unnoticed. But some links are slower
	// than that, so one unanswered dial in every longDials is given maxTimeout.
	maxDialTimeout = 5 * time.Second
	longDials      = 13

	healthyAfter = 30 * time.Second // a connection that has lasted so long brings the timeout back to baseTimeout
	slowFactor   = 4                // the timeout is at least so many times a slow recent pong
	slowHalfLife = time.Minute      // how long until such a pong counts half

	// After calmAnswers in a row within calmDelay, what was slower was a passing overload, and not the link.
	calmAnswers = 20
	calmDelay   = 300 * time.Millisecond
)

// How long a laptop waits before it dials again. See pause.
const (
	backoff      = 50 * time.Millisecond   // the first bound on the pause; each failure doubles it
	earlyBackoff = time.Second             // the bound is at most this plus a quarter of the outage so far,
	maxBackoff   = 5 * time.Second         // and at most this
	maxPause     = 2700 * time.Millisecond // the pause itself is at most this, and averages half of the bound
	maxStagger   = 500 * time.Millisecond  // the most after a dial that took longer than the pause would have
)

// A Connection decides which server a laptop dials, when it pings, and when it gives a silent server up. It knows
// nothing of manuscripts and does no I/O. Times are from any fixed origin, and never go back.
type Connection struct {
	servers int // how many there are
	random  func() uint64
	token   string
	offline bool // see SetOffline

	state  linkState
	since  time.Duration // while dialing or up, when that began; while down, when to dial
	server int           // the one in use, or to be dialed next
	stride int           // from one server to the next; coprime with servers, so all are tried before any is tried again

	failures        int           // of dials and connections, since the laptop last caught up
	firstFailure    time.Duration // when the first of them was
	unansweredDials int           // since the last connection

	// The wait for a pong goes by whichever of these calls for the longest.
	pongTimeout time.Duration // baseTimeout, doubled for each pong that never came
	rttTimeout  time.Duration // what this connection's round trip calls for
	slowPongs   [2]pongDelay  // the two longest that pongs have lately taken
	calm        int           // answers in a row that came within calmDelay
	calmAt      time.Duration // when the last was counted

	heard           time.Duration // when the present silence began
	pinged          time.Duration // when the unanswered ping was sent, or 0 if there is none
	hurriedUntil    time.Duration // see Hurry
	expects         bool          // the laptop waits for an answer
	newsLast        bool          // the last message was about a manuscript
	newsLikelyUntil time.Duration // watchFor after the last such message

	wake   time.Duration // when the host was asked to call again
	orders Orders        // what the next Take will return
}

// A linkState is where a Connection stands.
//
//	from      when                                                 to
//	down      it is time to dial, and the laptop is not offline    dialing
//	dialing   Connected                                            up
//	dialing   Disconnected, or the dial times out                  down, with the next server
//	up        Disconnected, Hangup, or a pong does not come        down, with the next server
type linkState uint8

const (
	down linkState = iota
	dialing
	up
)

// Orders are what the host must do with its socket, in the order of the fields.
type Orders struct {
	Hangup bool // close the connection, or give up dialing, and report nothing more about it
	Dial   bool // connect to Server, and report Connected or Disconnected
	Server int
	Send   [][]byte      // WebSocket messages, which the host may keep
	Wake   time.Duration // call again then, at the latest
}

// NewConnection returns a connection to any of so many servers. With none it stays offline.
func NewConnection(servers int, token string, random func() uint64) *Connection {
	c := &Connection{servers: servers, token: token, random: random, pongTimeout: baseTimeout}
	if servers > 0 {
		c.server = int(random() % uint64(servers))
		c.stride = int(random() % uint64(servers))
		for gcd(c.stride, servers) > 1 {
			c.stride++
		}
	}
	return c
}

func gcd(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// InOrder makes a new connection try the servers from the first on, in place of a random order.
func (c *Connection) InOrder() {
	c.server = 0
	c.stride = 1
}

// Online reports whether the connection is up.
func (c *Connection) Online() bool { return c.state == up }

// SetToken replaces the token, and ends any wait before the next dial.
func (c *Connection) SetToken(token string) {
	c.token = token
	switch c.state {
	case up:
		c.Send(protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(token)})
	case down:
		c.since = 0
	}
}

// SetOffline stops or resumes all use of the network, and reports whether it has hung up. Resuming also ends any wait
// before the next dial.
func (c *Connection) SetOffline(offline bool, now time.Duration) (hungUp bool) {
	c.offline = offline
	hungUp = offline && c.state != down
	if hungUp {
		c.Hangup(now)
	}
	if c.state == down {
		c.since = now
		c.failures = 0
	}
	return hungUp
}

// Connected reports that dialing has succeeded.
func (c *Connection) Connected(now time.Duration) {
	c.rttTimeout = min(max(baseTimeout, now-c.since), maxTimeout)
	c.state = up
	c.since = now
	c.unansweredDials, c.calm = 0, 0
	c.hurriedUntil = 0
	c.heard = now
	c.pinged = 0
	c.Send(protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(c.token)})
}

// Disconnected reports that dialing has failed or the connection has broken. The next server is tried: at once after
// a first failure, and after a growing, random pause from then on.
func (c *Connection) Disconnected(now time.Duration) {
	if c.state == up && now-c.since > healthyAfter {
		c.pongTimeout = baseTimeout
	}
	if c.failures == 0 {
		c.firstFailure = now
	}
	c.since = now + c.pause(now)
	c.state = down
	c.orders.Send = nil
	c.failures++
	if c.servers > 1 {
		c.server = (c.server + c.stride) % c.servers
	}
}

// Hangup ends the connection from this side.
func (c *Connection) Hangup(now time.Duration) {
	c.orders.Hangup = true
	c.Disconnected(now)
}

// DialAt sets when a connection that is down dials again.
func (c *Connection) DialAt(t time.Duration) { c.since = t }

// pause returns the wait before the next dial. Its mean sets the load on the servers, and its longest how late a
// laptop returns, so it is drawn from near the middle of its bound. The bound goes by the outage's length too, since
// refused dials fail so fast that counting them alone would make a long wait of a short outage.
func (c *Connection) pause(now time.Duration) time.Duration {
	bound := min(backoff<<min(c.failures, 10), earlyBackoff+(now-c.firstFailure)/4, maxBackoff)
	least := max(bound/4, bound-maxPause)
	pause := least + c.jitter(bound-2*least)
	if c.state == dialing {
		pause -= now - c.since // a dial that went unanswered was a wait already
	}
	if pause <= 0 {
		return c.jitter(min(bound, maxStagger))
	}
	return pause
}

func (c *Connection) jitter(most time.Duration) time.Duration {
	return 1 + time.Duration(c.random()%uint64(most))
}

// Heard reports a message from the server.
func (c *Connection) Heard(now time.Duration) {
	if c.pinged > 0 {
		c.notePongDelay(pongDelay{took: now - c.pinged, at: now})
	}
	if c.pinged > 0 || c.expects {
		c.noteAnswer(now-cmp.Or(c.pinged, c.heard), now)
	}
	c.heard = now
	c.pinged = 0
	c.newsLast = false
	c.rttTimeout = min(c.rttTimeout, max(baseTimeout, 3*(now-c.since))) // a slow dial may have waited for an outage to end
}

// HeardNews reports that the message was about a manuscript, so that more are likely.
func (c *Connection) HeardNews(now time.Duration) {
	c.newsLast = true
	c.newsLikelyUntil = now + watchFor
}

// CaughtUp reports that the server has brought a manuscript up to date, so the outage is over.
func (c *Connection) CaughtUp() { c.failures = 0 }

// Expect reports whether the laptop waits for an answer.
func (c *Connection) Expect(expects bool, now time.Duration) {
	if expects && !c.expects && c.pinged == 0 {
		c.heard = now
	}
	if c.expects && !expects && c.state == up && c.failures == 0 {
		c.pongTimeout = baseTimeout // the last server was lost, not slow
	}
	c.expects = expects
}

// Hurry tells the server that somebody waits for receipts, which a busy one would otherwise let wait for its next write.
// It reports whether there is something new to send.
func (c *Connection) Hurry(now time.Duration) bool {
	if c.state != up || now < c.hurriedUntil {
		return false
	}
	c.hurriedUntil = now + protocol.HurryFor/2
	c.Send(protocol.Frame{Kind: protocol.FramePing, Data: []byte{1}})
	return true
}

// Send queues a frame. Those that are queued together leave as one message.
func (c *Connection) Send(f protocol.Frame) {
	out := c.orders.Send
	if n := len(out); n > 0 && len(out[n-1])+len(f.Data) < protocol.PieceBytes {
		out[n-1] = f.Append(out[n-1])
	} else {
		c.orders.Send = append(out, f.Append(make([]byte, 0, len(f.Data)+16)))
	}
}

// Tick dials, pings or hangs up if it is time to, and reports whether it has hung up.
func (c *Connection) Tick(now time.Duration) (hungUp bool) {
	c.discountHostDelay(now)
	due, active := c.due()
	switch {
	case !active || now < due:
		return false
	case c.state == down:
		c.state = dialing
		c.since = now
		c.orders.Dial = true
		c.orders.Server = c.server
		return false
	case c.state == dialing:
		c.Hangup(now)
		c.unansweredDials++
		return true
	case c.pinged == 0:
		c.pinged = max(now, 1)
		c.Send(protocol.Frame{Kind: protocol.FramePing})
		return false
	}
	c.Hangup(now)
	c.pongTimeout = min(2*c.pongWithin(), maxTimeout)
	return true
}

// discountHostDelay does not count against the server any time for which the host was asleep or busy.
func (c *Connection) discountHostDelay(now time.Duration) {
	late := now - c.wake
	if c.wake == 0 || late <= 0 || c.state == down {
		return
	}
	c.since = min(c.since+late, now)
	c.heard = min(c.heard+late, now)
	if c.pinged > 0 {
		c.pinged = min(c.pinged+late, now)
	}
}

// Take returns what the host must do now. It must call Tick again by the given time, or sooner if the orders say so.
func (c *Connection) Take(wakeBy time.Duration) Orders {
	c.wake = wakeBy
	if due, active := c.due(); active {
		c.wake = min(wakeBy, due)
	}
	orders := c.orders
	orders.Wake = c.wake
	c.orders = Orders{}
	return orders
}

// due returns when the connection next needs attention, if it ever does.
func (c *Connection) due() (_ time.Duration, active bool) {
	switch {
	case c.offline || c.servers == 0:
		return 0, false
	case c.state == down:
		return c.since, true
	case c.state == dialing:
		return c.since + c.dialWithin(), true
	case c.pinged > 0:
		return c.pinged + c.pongWithin(), true
	case c.expects:
		return c.heard + max(pingBusy, 2*c.slowPong(c.heard)), true // or a slow link would carry a ping for each edit
	case c.newsLast:
		return c.heard + pingAfterNews, true
	case c.heard < c.newsLikelyUntil:
		return c.heard + pingWatching, true
	}
	return c.heard + pingIdle, true
}

// pongWithin returns how long to wait for a pong.
//
// One silence cannot tell a dead server from a link that is losing packets, but the past can. TCP doubles its wait each
// time that the same packet is lost, so a link on which a pong has taken 250 ms will now and then take 600 or 1,400.
// A server that dies gives no such warning. So only pongs that were late, and did come, make the laptop wait longer.
func (c *Connection) pongWithin() time.Duration {
	return min(max(c.pongTimeout, c.rttTimeout, slowFactor*c.slowPong(c.heard)), maxTimeout)
}

// slowPong returns the second longest that a pong has lately taken. The longest alone says nothing about the link: the
// last message of a failing server is late too, and so is the first of one that has paused.
func (c *Connection) slowPong(now time.Duration) time.Duration {
	return min(c.slowPongs[0].faded(now), c.slowPongs[1].faded(now))
}

// A pongDelay is how long a pong took, and when it came.
type pongDelay struct{ took, at time.Duration }

func (l pongDelay) faded(now time.Duration) time.Duration {
	return l.took >> (max(now-l.at, 0) / slowHalfLife)
}

// notePongDelay keeps a pong in place of the quicker of the two, if it was slower.
func (c *Connection) notePongDelay(pong pongDelay) {
	quicker := &c.slowPongs[0]
	if c.slowPongs[1].faded(pong.at) < quicker.faded(pong.at) {
		quicker = &c.slowPongs[1]
	}
	if pong.took > quicker.faded(pong.at) {
		*quicker = pong
	}
}

// noteAnswer ends the patience of an overload that is over. Otherwise a server that died next would be waited for as long.
func (c *Connection) noteAnswer(took, now time.Duration) {
	if took > calmDelay {
		c.calm = 0
	} else if now-c.calmAt >= pingBusy { // those that were held up come together
		c.calm, c.calmAt = c.calm+1, now
	}
	if c.calm < calmAnswers {
		return
	}
	c.rttTimeout = min(c.rttTimeout, slowFactor*calmDelay)
	for i, pong := range c.slowPongs {
		if pong.faded(now) > calmDelay {
			c.slowPongs[i] = pongDelay{took: calmDelay, at: now}
		}
	}
}

// dialWithin returns how long to wait for a dial.
func (c *Connection) dialWithin() time.Duration {
	if c.unansweredDials%longDials == longDials-1 {
		return maxTimeout
	}
	return min(c.pongWithin()<<min(c.unansweredDials, 4), max(maxDialTimeout, 2*c.rttTimeout), maxTimeout)
}
