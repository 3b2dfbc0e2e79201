package server

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// A laptop of release 1.0 asks for all of its manuscripts at once, and would be sent more than its link or the relay's
// queue can take. But an owner sends only the start of a long answer until that is acknowledged. So the relay holds back
// the acknowledgements of all long answers but one. Later laptops take turns by themselves; see pacing.go in replica.
//
// An answer that is held back for long is given up by its owner, and asked for again. That wastes only its start.

// turnLapses is how long an answer keeps its turn without being acknowledged, once the relay has nothing queued.
const turnLapses = time.Second

// turns are those of one laptop's long answers. The laptop's lock guards them.
type turns struct {
	holder  *channel      // or nil
	heard   time.Duration // when its answer was last acknowledged
	held    []heldMore    // at most one for each channel
	watched bool          // a timer will look at it
}

type heldMore struct {
	from *channel
	more protocol.More
}

// noteDelivery remembers the length of the answer that a message begins, if it does. It needs no lock.
func (c *channel) noteDelivery(msg []byte) {
	if protocol.KindOf(msg) == protocol.MsgPart {
		if part, err := protocol.DecodePart(msg); err == nil && part.Offset == 0 {
			c.answerBytes.Store(int64(part.Total))
		}
	}
}

// forward passes a laptop's message on to the owner, now or in its turn.
func (l *laptop) forward(c *channel, msg []byte) {
	switch protocol.KindOf(msg) {
	case protocol.MsgAsk:
		l.endTurn(c)
		l.endOffer(c)
	case protocol.MsgOffer:
		if offer, err := protocol.DecodeOffer(msg); err == nil {
			l.noteOffer(c, offer.Part)
		}
	case protocol.MsgMore:
		if more, err := protocol.DecodeMore(msg); err == nil {
			l.acknowledge(c, more)
			return
		}
	}
	c.route.forward(c, msg)
}

func (l *laptop) acknowledge(c *channel, more protocol.More) {
	t := &l.turns
	switch {
	case int64(more.Received) >= c.answerBytes.Load():
		c.route.forward(c, more.Encode())
		l.endTurn(c)
	case t.holder == nil || t.holder == c:
		t.holder, t.heard = c, l.server.env.Now()
		c.route.forward(c, more.Encode())
	default:
		t.drop(c)
		t.held = append(t.held, heldMore{c, more})
		l.watchTurn()
	}
}

// endTurn notes that a channel's answer is over, and passes the turn on if it had it.
func (l *laptop) endTurn(c *channel) {
	t := &l.turns
	t.drop(c)
	if t.holder == c {
		t.holder = nil
	}
	for t.holder == nil && len(t.held) > 0 {
		next := t.held[0]
		t.drop(next.from)
		l.acknowledge(next.from, next.more)
	}
}

// watchTurn ends a turn that leaves the link unused while others wait. The laptop may be busy with that manuscript.
func (l *laptop) watchTurn() {
	t, env := &l.turns, l.server.env
	if t.watched || len(t.held) == 0 {
		return
	}
	t.watched = true
	env.After(turnLapses, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		t.watched = false
		if env.Now()-t.heard >= turnLapses && l.conn.Queued() == 0 {
			l.endTurn(t.holder)
		}
		l.watchTurn()
	})
}

func (t *turns) drop(c *channel) {
	t.held = slices.DeleteFunc(t.held, func(h heldMore) bool { return h.from == c })
}
