package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A host runs a replica with one manuscript, a perfect disk and a clock that it moves itself.
type host struct {
	*Laptop
	t       *testing.T
	laptop  *Manuscript
	service *service.Service
	session *service.Link
	channel uint32
	now     time.Duration
	at      int // the server in use
	silent  int // the one that answers nothing
}

func newHost(t *testing.T, servers int, seed uint64) *host {
	h := &host{Laptop: NewLaptop(servers, "", rand.New(rand.NewPCG(seed, 0)).Uint64), t: t, silent: -1}
	var err error
	if h.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1); err != nil {
		t.Fatal(err)
	}
	if h.laptop, err = h.Open("doc", nil, Options{}); err != nil {
		t.Fatal(err)
	}
	return h
}

// save makes an edit, and returns how long it took to be saved.
func (h *host) save() time.Duration {
	if _, err := h.laptop.Insert(0, "x"); err != nil {
		h.t.Fatal(err)
	}
	h.Touch("doc")
	for start := h.now; ; h.now += time.Millisecond {
		ready := h.Poll(h.now)
		if h.laptop.Status().Settled {
			return h.now - start
		}
		for _, w := range ready.Writes {
			h.Durable(w.Name, w.Number)
		}
		if ready.Dial {
			if h.at = ready.Server; h.at != h.silent {
				h.session = h.service.Connect(true)
				h.Connected(h.now)
				continue
			}
		}
		if h.at == h.silent {
			continue
		}
		for _, msg := range ready.Send {
			for f := (protocol.Frame{}); len(msg) > 0; {
				if f, msg, _ = protocol.NextFrame(msg); f.Kind == protocol.FrameData {
					h.channel = f.Channel
					h.session.Send(f.Data)
				}
			}
		}
		for h.session != nil && len(h.session.Inbox) > 0 {
			h.Receive(protocol.Frame{Kind: protocol.FrameData, Channel: h.channel, Data: h.session.Inbox[0]}.Append(nil), h.now)
			h.session.Inbox = h.session.Inbox[1:]
		}
	}
}

func TestLosingOneServerAfterAnotherTakesNoLongerEachTime(t *testing.T) {
	h := newHost(t, 3, 1)
	h.save()
	for loss := range 5 {
		h.silent = h.at
		if took := h.save(); took > pingBusy+baseTimeout+2*backoff {
			t.Fatalf("loss %d stalled saving for %v", loss+1, took)
		}
		h.now += time.Second
	}
}

func TestEveryServerIsTriedBeforeAnyIsTriedAgain(t *testing.T) {
	for seed := range uint64(100) {
		servers := 1 + int(seed%12)
		h, tried := newHost(t, servers, seed), map[int]bool{}
		for range servers {
			h.now += time.Minute
			tried[h.Poll(h.now).Server] = true
			h.Disconnected(h.now)
		}
		if len(tried) != servers {
			t.Fatalf("seed %d: of %d servers it tried %v", seed, servers, tried)
		}
	}
}

// Every dial is refused at once, as when the servers restart together.
func TestTheWaitAfterAnOutageFitsItsLengthAndLaptopsDoNotStorm(t *testing.T) {
	const laptops = 3000
	for _, c := range []struct {
		outage, wait time.Duration // the longest, from its end to a laptop's next dial
		dials        int           // by the average laptop, during it
	}{
		{2 * time.Second, 1500 * time.Millisecond, 8},
		{8 * time.Second, 3 * time.Second, 15},
		{5 * time.Minute, 5 * time.Second, 135},
	} {
		wait, dials := time.Duration(0), 0
		for seed := range uint64(laptops) {
			r, now := NewLaptop(4, "", rand.New(rand.NewPCG(seed, 0)).Uint64), time.Hour
			for end := now + c.outage; ; {
				if ready := r.Poll(now); !ready.Dial {
					now = ready.Wake
				} else if now >= end {
					wait = max(wait, now-end)
					break
				} else {
					dials++
					r.Disconnected(now)
				}
			}
		}
		t.Logf("%v: the last laptop dials %v after it, and each %.1f times during it", c.outage, wait, float64(dials)/laptops)
		if wait > c.wait || dials > c.dials*laptops {
			t.Errorf("the bounds are %v and %d", c.wait, c.dials)
		}
	}
}

// knocks are the seconds after a dial at which TCP sends its SYN, on systems that double the gap from the start.
var knocks = []time.Duration{0, 1, 3, 7, 15}

// The laptop is waiting for a receipt when every packet starts to be dropped.
func TestLaptopsReturnSoonAfterAPartitionAndDoNotStorm(t *testing.T) {
	const laptops = 100
	for outage := 2 * time.Second; outage <= 50*time.Second; outage += 2 * time.Second {
		wait, dials := time.Duration(0), 0
		for seed := range uint64(laptops) {
			h := newHost(t, 3, seed)
			h.save()
			healed := h.now + outage
			h.laptop.Insert(0, "x")
			h.Touch("doc")
			for gets := time.Hour; ; {
				ready := h.Poll(h.now)
				for _, w := range ready.Writes {
					h.Durable(w.Name, w.Number)
					ready.Wake = h.now
				}
				if ready.Abandon {
					gets = time.Hour
				}
				if ready.Dial {
					dials++
					if i := slices.IndexFunc(knocks, func(k time.Duration) bool { return h.now+k*time.Second >= healed }); i >= 0 {
						gets = h.now + knocks[i]*time.Second
					}
				}
				if gets < ready.Wake {
					wait = max(wait, gets-healed)
					break
				}
				h.now = ready.Wake
			}
		}
		t.Logf("%v: the last laptop is back %v after it, and each dials %.1f times", outage, wait, float64(dials)/laptops)
		if wait > 2500*time.Millisecond || time.Duration(dials)*time.Second > laptops*(3*time.Second+outage/4) {
			t.Error("that is too late, or too often")
		}
	}
}

func TestALinkThatIsSlowToConnectStillDoes(t *testing.T) {
	for _, takes := range []time.Duration{time.Second, 4 * time.Second, 15 * time.Second} {
		r, now := NewLaptop(1, "", rand.New(rand.NewPCG(1, 0)).Uint64), time.Duration(0)
		for ready := r.Poll(now); !ready.Dial || ready.Wake-now < takes; ready = r.Poll(now) {
			if now = ready.Wake; now > 70*time.Second {
				t.Fatalf("no dial was given %v", takes)
			}
		}
		r.Connected(now + takes)
		r.Receive(protocol.Frame{Kind: protocol.FramePong}.Append(nil), now+takes+takes/3)
		r.Disconnected(now + 2*takes)
		if now += time.Minute; r.Poll(now).Wake-now < takes-time.Millisecond {
			t.Errorf("the next dial is not given %v", takes)
		}
	}
}

// A dial to a paused server succeeds when that wakes, which says nothing about the link.
func TestADialThatOutlastsAnOutageLeavesTheLaptopNoSlower(t *testing.T) {
	h := newHost(t, 3, 1)
	for ready := h.Poll(h.now); !ready.Dial || ready.Wake-h.now < 4*time.Second; ready = h.Poll(h.now) {
		h.now = ready.Wake
	}
	h.now += 2500 * time.Millisecond
	h.at, h.session = h.conn.server, h.service.Connect(true)
	h.Connected(h.now)
	h.save()
	h.silent = h.at
	if took := h.save(); took > pingBusy+baseTimeout+2*backoff {
		t.Fatalf("losing its server stalled saving for %v", took)
	}
}

func TestAWatcherSoonLeavesAPausedServerAndAnIdleOneSeldomPings(t *testing.T) {
	for _, c := range []struct {
		quiet, within time.Duration // from the last news until the pause, and from then until it leaves
		pings         int
	}{
		{0, 1300 * time.Millisecond, 0},
		{time.Second, 2600 * time.Millisecond, 1},
		{59 * time.Second, 2600 * time.Millisecond, 30},
		{time.Hour + time.Second, 10600 * time.Millisecond, 385},
	} {
		h, pings := newHost(t, 3, 1), 0
		h.save()
		h.Poll(h.now)
		h.Receive(protocol.Frame{Channel: h.channel, Data: protocol.Entries{}.Encode()}.Append(nil), h.now) // its own receipt is no news
		paused := h.now + c.quiet
		for ready := h.Poll(h.now); h.conn.seeking == content; ready = h.Poll(h.now) {
			if len(ready.Send) > 0 && h.now <= paused {
				pings++
				h.Receive(protocol.Frame{Kind: protocol.FramePong}.Append(nil), h.now)
			} else {
				h.now = ready.Wake
			}
		}
		if t.Logf("after %v and %d pings, it left in %v", c.quiet, pings, h.now-paused); h.now-paused > c.within || pings > c.pings {
			t.Errorf("the bounds are %d and %v", c.pings, c.within)
		}
	}
}

// hangups counts how often a laptop gives its server up in ten minutes of typing, if each packet is lost at random
// and sent again as TCP would: after 200 ms, and after twice as long each further time.
func hangups(seed uint64, loss float64) (n int) {
	rng := rand.New(rand.NewPCG(seed, 0))
	oneWay := func() (took time.Duration) {
		for timeout := 200 * time.Millisecond; rng.Float64() < loss; timeout *= 2 {
			took += timeout
		}
		return took + 10*time.Millisecond
	}
	c, now := NewConnection(2, "", rng.Uint64), time.Second
	// await runs the connection until a reply comes, and reports whether it has lasted.
	await := func(reply time.Duration) bool {
		for {
			c.Tick(now)
			hungUp := c.seeking != content
			orders := c.Take(reply)
			if hungUp {
				c.Hangup(now)
			} else if orders.Dial {
				c.Connected(now)
			}
			if hungUp || now >= reply {
				return !hungUp
			}
			now = max(orders.Wake, now+1)
		}
	}
	for now < 10*time.Minute {
		for !c.Online() {
			await(now + 10*time.Millisecond)
		}
		c.Expect(true, now)
		if !await(now + oneWay() + oneWay()) {
			n++
			continue
		}
		c.Heard(now)
		c.CaughtUp()
		c.Expect(false, now)
		await(now + 300*time.Millisecond)
	}
	return n
}

func TestALossyLinkIsSeldomTakenForADeadOne(t *testing.T) {
	const laptops = 200
	total := 0
	for seed := range uint64(laptops) {
		total += hangups(seed, 0.05)
	}
	if t.Logf("each laptop hung up %.2f times", float64(total)/laptops); total >= laptops*2/3 {
		t.Error("it should do better than with a fixed patience")
	}
}
