package replica

import "time"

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

// patience is how long a laptop waits before it dials another server. Too little costs a dial, and no connection.
type patience struct {
	unansweredDials int // since the last connection

	// The wait for a pong goes by whichever of these calls for the longest.
	pongTimeout time.Duration // baseTimeout, doubled for each pong that was not waited for
	dialTook    time.Duration // the last that succeeded; at first, what a plain one takes over a link of 300 ms
	slowPongs   [2]pongDelay  // the two longest that pongs have lately taken
	calm        int           // answers in a row that came within calmDelay
	calmAt      time.Duration // when the last was counted
}

// noteDial starts on a new connection.
func (p *patience) noteDial(took time.Duration) {
	p.dialTook, p.unansweredDials, p.calm = min(took, maxTimeout), 0, 0
}

// pongWithin returns how long to wait for a pong.
//
// One silence cannot tell a dead server from a link that is losing packets, but the past can. TCP doubles its wait each
// time that the same packet is lost, so a link on which a pong has taken 250 ms will now and then take 600 or 1,400.
// A server that dies gives no such warning. So only pongs that were late, and did come, make the laptop wait longer.
func (p *patience) pongWithin(now time.Duration) time.Duration {
	return min(max(p.pongTimeout, p.dialTook, slowFactor*p.slowPong(now)), maxTimeout)
}

// slowPong returns the second longest that a pong has lately taken. The longest alone says nothing about the link: the
// last message of a failing server is late too, and so is the first of one that has paused.
func (p *patience) slowPong(now time.Duration) time.Duration {
	return min(p.slowPongs[0].faded(now), p.slowPongs[1].faded(now))
}

// A pongDelay is how long a pong took, and when it came.
type pongDelay struct{ took, at time.Duration }

func (l pongDelay) faded(now time.Duration) time.Duration {
	return l.took >> (max(now-l.at, 0) / slowHalfLife)
}

// notePongDelay keeps a pong in place of the quicker of the two, if it was slower.
func (p *patience) notePongDelay(pong pongDelay) {
	quicker := &p.slowPongs[0]
	if p.slowPongs[1].faded(pong.at) < quicker.faded(pong.at) {
		quicker = &p.slowPongs[1]
	}
	if pong.took > quicker.faded(pong.at) {
		*quicker = pong
	}
}

// noteAnswer ends the patience of an overload that is over. Otherwise a server that died next would be waited for as long.
func (p *patience) noteAnswer(took, now time.Duration) {
	if took > calmDelay {
		p.calm = 0
	} else if now-p.calmAt >= pingBusy { // those that were held up come together
		p.calm, p.calmAt = p.calm+1, now
	}
	if p.calm < calmAnswers {
		return
	}
	p.dialTook = min(p.dialTook, slowFactor*calmDelay)
	for i, pong := range p.slowPongs {
		if pong.faded(now) > calmDelay {
			p.slowPongs[i] = pongDelay{took: calmDelay, at: now}
		}
	}
}

// dialWithin returns how long to wait for a dial.
//
// A laptop that holds a silent connection has cause to think that servers are dead, and moves on briskly. One that has none, and has met one silent
// server, is more likely in a crowd at the next one's door. There a new dial only costs both ends more of the time that they lack.
func (p *patience) dialWithin(now time.Duration, isConnected bool) time.Duration {
	longest := min(max(maxDialTimeout, 2*p.dialTook), maxTimeout)
	switch {
	case p.unansweredDials%longDials == longDials-1:
		return maxTimeout
	case p.unansweredDials > 0 && !isConnected:
		return longest
	}
	return min(max(p.pongWithin(now)<<min(p.unansweredDials, 4), 2*p.dialTook), longest)
}
