package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/protocol"
)

var pong = protocol.Frame{Kind: protocol.FramePong}.Append(nil)

func pingThatSays(what byte) []byte {
	return protocol.Frame{Kind: protocol.FramePing, Data: []byte{what}}.Append(nil)
}

// untilDial lets time pass without any answer, and returns the order to dial.
func (h *host) untilDial() Ready {
	for {
		ready := h.Poll(h.now)
		if ready.Hangup {
			h.t.Fatal("it has hung up before another server answered")
		} else if ready.Dial {
			return ready
		}
		h.now = ready.Wake
	}
}

func TestALaptopKeepsASilentServerButSaysThatItIsOffline(t *testing.T) {
	h := newHost(t, 3, 1)
	h.save()
	session := h.Session("doc")
	if ready := h.untilDial(); ready.Server == h.at || !h.Online() || h.Greeting(h.now) == nil {
		t.Fatalf("it dials %d, from %d", ready.Server, h.at)
	}
	if ready := h.untilDial(); h.Online() || h.laptop.Status().Following {
		t.Fatalf("after a dial in vain it has %+v, and orders %+v", h.laptop.Status(), ready)
	}
	h.Receive(pong, h.now)
	if ready := h.Poll(h.now); !ready.Abandon || !h.laptop.Status().Settled || h.Session("doc") != session {
		t.Errorf("once its server has answered it has %+v, and orders %+v", h.laptop.Status(), ready)
	}
	h.save()
}

func TestAnInvitationIsTriedOnceAndAServerThatCannotServeUntilItCan(t *testing.T) {
	for what, want := range map[byte]int{protocol.PleaseMove: 1, protocol.CannotServe: 5} {
		h, dials := newHost(t, 2, 1), 0
		h.save()
		h.Receive(pingThatSays(what), h.now)
		for end := h.now + time.Minute; h.now < end; h.now += 10 * time.Millisecond {
			if h.Poll(h.now).Dial {
				dials++
				h.DialFailed(h.now)
			}
			if what == protocol.CannotServe && dials < want {
				h.Receive(pingThatSays(what), h.now)
			} else {
				h.Receive(pong, h.now)
			}
		}
		if dials != want || !h.Online() {
			t.Errorf("after a ping with %d it dialled %d times, and online is %v", what, dials, h.Online())
		}
	}
}

func TestOnlyAServerThatCanServeIsWorthMovingTo(t *testing.T) {
	closed := func(code protocol.Code) []byte {
		return protocol.Frame{Kind: protocol.FrameClose, Data: protocol.Refuse(code, "why").Encode()}.Append(nil)
	}
	for _, c := range []struct {
		answer  []byte
		welcome bool
	}{
		{pong, true},
		{closed(protocol.Expired), true}, // or the laptop would never learn that it needs a new token
		{closed(protocol.Unavailable), false},
		{closed(protocol.TooLarge), false},
		{pingThatSays(protocol.CannotServe), false},
		{nil, false},
	} {
		if IsWelcome(c.answer) != c.welcome {
			t.Errorf("%q is welcome: %v", c.answer, !c.welcome)
		}
	}
}

func TestNoDialOverALongLinkIsMadeTwice(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	r, now := NewLaptop(1, "", rand.New(rand.NewPCG(1, 0)).Uint64), time.Second
	for range 3 {
		ready := r.Poll(now)
		if !ready.Dial || ready.Wake-now <= 3*roundTrip { // for TCP, TLS and the upgrade
			t.Fatalf("the dial is given %v", ready.Wake-now)
		}
		r.Connected(now + 3*roundTrip)
		r.Poll(now + 3*roundTrip)
		r.Receive(pong, now+4*roundTrip)
		r.Disconnected(now + 4*roundTrip)
		now += time.Minute
	}
}

func TestKeysGatherWhileAnswersAreSlow(t *testing.T) {
	pushesOf := func(keys int, key string) (pushes int) {
		h := newHost(t, 1, 1)
		h.save()
		h.save()
		for range keys {
			h.laptop.Insert(0, key)
			h.Touch("doc")
			for _, w := range h.Poll(h.now).Writes {
				h.Durable(w.Name, w.Number)
			}
			h.Poll(h.now)
		}
		return len(h.laptop.outbox.inFlight)
	}
	if got := pushesOf(50, "x"); got != 2 {
		t.Errorf("50 keys without an answer were %d pushes", got)
	}
	if got := pushesOf(protocol.PushBytes/10, "x"); got < 3 {
		t.Errorf("more keys than one push holds were only %d", got)
	}
	t.Run("with the flaw", func(t *testing.T) {
		defer flaw.Plant(t, flaw.PushEachKey)()
		if got := pushesOf(50, "x"); got != 50 {
			t.Errorf("50 keys were %d pushes", got)
		}
	})
}
