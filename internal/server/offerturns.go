package server

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// After a restore, a laptop of release 1.0 begins each offer as soon as it is asked for one. On a slow link they would all
// stall behind each other, and be given up. So the relay passes on the owners' requests for offers one at a time.

// offerLapses is how long a manuscript keeps that turn without sending a part.
const offerLapses = stalledAfter

// offerTurns are those of one laptop. Its lock guards them.
type offerTurns struct {
	holder  *channel      // or nil
	heard   time.Duration // when it got the turn, or last sent a part
	held    []heldRequest // at most one for each channel
	watched bool          // a timer will look at it
	unread  int           // requests whose ping the laptop has not answered yet
}

type heldRequest struct {
	to      *channel
	refusal []byte
}

// holdsBack follows what owners send, and reports whether a message must wait for its turn. It takes the lock.
func (l *laptop) holdsBack(c *channel, msg []byte) bool {
	if protocol.KindOf(msg) != protocol.MsgRefusal {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.endOffer(c)
	if why := protocol.DecodeRefusal(msg); why == nil || why.Code != protocol.OfferFirst || l.channels[c.number] != c {
		return false
	}
	l.offers.held = append(l.offers.held, heldRequest{c, slices.Clone(msg)})
	l.requestOffer()
	return true
}

// hasReadRequest reports whether the laptop has read a channel's request for an offer, and has not answered it. Only then
// does a laptop of release 1.0 mean anything by closing the channel. A ping follows each request, so the pong tells.
func (l *laptop) hasReadRequest(c *channel) bool { return l.offers.holder == c && l.offers.unread == 0 }

// noteOffer follows a part of an offer on its way to the owner.
func (l *laptop) noteOffer(c *channel, part protocol.Part) {
	if part.Offset+len(part.Data) >= part.Total {
		l.endOffer(c)
	} else if l.offers.holder == c {
		l.offers.heard = l.server.env.Now()
	}
}

// endOffer notes that a channel has no more use for a turn.
func (l *laptop) endOffer(c *channel) {
	t := &l.offers
	t.held = slices.DeleteFunc(t.held, func(h heldRequest) bool { return h.to == c })
	if t.holder == c {
		t.holder = nil
		l.requestOffer()
	}
}

// requestOffer passes on the oldest request, if the turn is free or has lapsed.
func (l *laptop) requestOffer() {
	t, env := &l.offers, l.server.env
	if len(t.held) == 0 || l.gone {
		return
	}
	if t.holder == nil || env.Now() >= t.heard+offerLapses {
		next := t.held[0]
		t.held = slices.Delete(t.held, 0, 1)
		t.holder, t.heard = next.to, env.Now()
		t.unread++
		request := protocol.Frame{Kind: protocol.FrameData, Channel: next.to.number, Data: next.refusal}.Append(nil)
		l.deliver(protocol.Frame{Kind: protocol.FramePing}.Append(request))
	}
	if len(t.held) > 0 && !t.watched {
		t.watched = true
		env.After(t.heard+offerLapses-env.Now(), func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			t.watched = false
			l.requestOffer()
		})
	}
}
