package relay

import (
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
)

// Owners announce themselves through the store, and a relay answers each announcement with a ping to the port that edits use.
// So it needs no laptops to know whom it reaches. A dead owner announces nothing and counts against no relay, as none could do better.
const (
	complainAfter  = 2                    // unanswered pings in a row; an owner that no relay reaches then hands its work over,
	unreachedAfter = 5                    // which it has time for before the relays give up
	redialEvery    = 3                    // unanswered pings
	forgetAfter    = 7 * link.OwningEvery // without announcements; by then its successor has been judged
)

type dialFunc = func(addr string, h transport.Handler) transport.Conn

// A watchedOwner is guarded by the relay's lock.
type watchedOwner struct {
	pinged    time.Duration // by the Listened clock
	announced time.Duration
	missed    int
	probe     *probe
}

// A probe is a link that only carries pings.
type probe struct {
	conn             transport.Conn
	answered, closed atomic.Bool
}

func (p *probe) Closed() { p.closed.Store(true) }

func (p *probe) Receive([]byte) time.Duration {
	p.answered.Store(true)
	return 0
}

// WatchOwners begins to find out which owners the relay reaches.
func (rl *Relay) WatchOwners(dial dialFunc) {
	rl.mu.Lock()
	rl.owners = map[string]*watchedOwner{}
	rl.mu.Unlock()
	rl.Listen(link.OwningTopic, func(data []byte) {
		owner, err := link.DecodeNewOwner(data)
		if err != nil {
			return
		}
		missed := rl.ping(owner, dial)
		if missed >= complainAfter {
			rl.Store.Announce(link.UnreachableTopic+owner.Addr, nil)
		}
		if missed == unreachedAfter {
			rl.Log.Warn("not ready, as a running owner cannot be reached", "owner", owner.Addr)
		}
	})
}

// ping returns how many before it have gone unanswered, or 0 if it is too soon for another.
func (rl *Relay) ping(owner link.NewOwner, dial dialFunc) (missed int) {
	rl.mu.Lock()
	defer rl.mu.Unlock()
	rl.forgetOwners()
	now, w := rl.Listened(), rl.owners[owner.Addr]
	if w != nil {
		w.announced = rl.Env.Now()
	}
	switch {
	case w == nil:
		w = &watchedOwner{announced: rl.Env.Now()}
		rl.owners[owner.Addr] = w
	case now-w.pinged < link.OwningEvery/2: // announcements that were held up come together, and a late relay may not have read the answer
		return 0
	case w.probe.answered.Swap(false):
		w.missed = 0
	default:
		w.missed++
	}
	w.pinged = now
	if w.probe != nil && (w.probe.closed.Load() || w.missed > 0 && w.missed%redialEvery == 0) {
		w.probe.conn.Close()
		w.probe = nil
	}
	var frame wire.Writer
	if w.probe == nil {
		w.probe = new(probe)
		w.probe.conn = dial(owner.Addr, w.probe)
		transport.PutFrame(&frame, link.FrameHello, uint64(owner.Partition), []byte(link.Version))
	} else {
		transport.PutFrame(&frame, link.FramePing, 0, nil)
	}
	w.probe.conn.Send(frame)
	return w.missed
}

func (rl *Relay) forgetOwners() {
	for addr, w := range rl.owners {
		if rl.Env.Now()-w.announced > forgetAfter {
			w.probe.conn.Close()
			delete(rl.owners, addr)
		}
	}
}

// reaches reports whether an owner is running, and has answered one of the last two pings.
func (rl *Relay) reaches(addr string) bool {
	rl.mu.Lock()
	defer rl.mu.Unlock()
	w := rl.owners[addr]
	return w != nil && w.missed == 0 && rl.Listened()-w.pinged < 2*link.OwningEvery
}

// ReachProblem names the running owners that the relay cannot reach, or returns "".
func (rl *Relay) ReachProblem() string {
	rl.mu.Lock()
	defer rl.mu.Unlock()
	rl.forgetOwners()
	unreached := slices.DeleteFunc(slices.Sorted(maps.Keys(rl.owners)), func(addr string) bool {
		return rl.owners[addr].missed < unreachedAfter || rl.owners[addr].probe.answered.Load()
	})
	if len(unreached) == 0 {
		return ""
	}
	return "it cannot reach the owners at " + strings.Join(unreached, ", ")
}
