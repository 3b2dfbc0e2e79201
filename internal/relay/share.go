package relay

import (
	"fmt"
	"maps"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A relay sends laptops to other relays in two cases: when it cannot hear the store, and when another relay has joined
// and it has more than its share. It learns of both through the store's announcements.
const (
	relaysTopic   = "relays"
	announceEvery = 2 * host.Tick
	deadAfter     = 700 * time.Millisecond // without another relay's announcements
	deafAfter     = 900 * time.Millisecond // without its own
	shareFor      = 30 * time.Second       // after a relay joins, the others may send it laptops
	shareAfter    = time.Second            // but only those that have been served for so long
	maxSharers    = 32                     // a relay that hears more takes no part, as each would hear all the others
)

// sharing is guarded by the relay's lock.
type sharing struct {
	id        uint64
	echoed    time.Duration // when it last heard itself, plus any time since for which it did not run
	shared    time.Duration // when share last ran
	announced time.Duration
	isolated  bool
	relays    map[uint64]otherRelay // nil if it takes no part
	joined    time.Duration         // when another last did
	movable   int                   // laptops that may still be sent away on its account

	owners map[string]*watchedOwner // by address; see reach.go

	stopRelays func()
}

type otherRelay struct {
	laptops int
	heard   time.Duration
}

func (rl *Relay) echoTopic() string { return fmt.Sprintf("%s%x", store.EchoTopic, rl.sharing.id) }

func (rl *Relay) startSharing() {
	rl.sharing.id, rl.echoed, rl.relays = rl.Env.Random(), rl.Env.Now(), map[uint64]otherRelay{}
	rl.shared = rl.echoed
	rl.stopRelays = rl.Listen(relaysTopic, rl.hearRelay)
	rl.Listen(rl.echoTopic(), rl.hearEcho)
	rl.Every(host.Tick, rl.share)
}

func (rl *Relay) share() {
	rl.mu.Lock()
	now := rl.Env.Now()
	if now-rl.announced >= announceEvery-host.Tick/2 {
		rl.announce(now)
	}
	// A relay that was paused or starved could not have heard anything. To send its laptops away would only add to the load.
	late := max(0, now-rl.shared-host.Tick)
	rl.shared, rl.echoed = now, min(now, rl.echoed+late)
	wasIsolated := rl.isolated
	rl.isolated = now-rl.echoed > deafAfter
	cutOff, surplus := rl.isolated && !wasIsolated, rl.surplus(now)
	isolated := rl.isolated
	rl.mu.Unlock()

	if isolated {
		rl.routes[0].search() // the nodes that carry announcements may all have been replaced, and any request finds that out
	}
	if cutOff {
		rl.Log.Warn("cut off from the store; sending laptops elsewhere")
		surplus = rl.connected()
	}
	for _, l := range surplus {
		l.Dismiss(refuseElsewhere)
	}
	if cutOff {
		// TCP backs off for seconds on a cut link, and would hold up the laptops that come once the network is mended.
		for _, r := range rl.routes {
			r.stop()
		}
	}
}

func (rl *Relay) announce(now time.Duration) {
	rl.announced = now
	rl.Store.Announce(rl.echoTopic(), nil)
	if rl.relays != nil && !rl.draining && !rl.isolated {
		var w wire.Writer
		w.Fixed(rl.sharing.id)
		w.Int(len(rl.laptops))
		rl.Store.Announce(relaysTopic, w)
	}
}

func (rl *Relay) hearEcho([]byte) {
	rl.mu.Lock()
	defer rl.mu.Unlock()
	rl.echoed = rl.Env.Now()
}

func (rl *Relay) hearRelay(data []byte) {
	rl.mu.Lock()
	defer rl.mu.Unlock()
	r := &wire.Reader{Rest: data}
	id, laptops, now := r.Fixed(), r.Int(), rl.Env.Now()
	if r.Done() != nil || id == rl.sharing.id || rl.relays == nil {
		return
	}
	if _, known := rl.relays[id]; !known {
		rl.joined, rl.movable = now, len(rl.laptops)
	}
	if rl.relays[id] = (otherRelay{laptops, now}); len(rl.relays) > maxSharers {
		rl.relays, rl.movable = nil, 0
		rl.Env.Go(rl.stopRelays)
	}
}

// surplus returns a few laptops to send elsewhere, if a relay has joined and this one has more than its share.
// Otherwise each restart would leave the laptops on fewer relays. It gives up in the end, since they may know no other.
// A laptop that has yet to catch up after an outage stays: it would take this for more of the outage, and pause again.
func (rl *Relay) surplus(now time.Duration) (laptops []*Laptop) {
	own, known := len(rl.laptops), len(rl.relays)
	maps.DeleteFunc(rl.relays, func(_ uint64, r otherRelay) bool { return now-r.heard > deadAfter })
	if len(rl.relays) < known {
		rl.movable = 0 // laptops that are sent away might try the dead one
	}
	all, allHeard := own, true
	for _, r := range rl.relays {
		all += r.laptops
		allHeard = allHeard && now-r.heard <= announceEvery+host.Tick
	}
	share := all / (1 + len(rl.relays))
	if rl.movable <= 0 || now-rl.joined > shareFor || !allHeard || own <= share+share/10+10 {
		return nil
	}
	for range 1 + own/100 {
		l := rl.laptops[rl.Env.Random()%uint64(own)]
		if since := time.Duration(l.served.Load()); since > 0 && now-since >= shareAfter {
			laptops = append(laptops, l)
		}
	}
	rl.movable -= len(laptops)
	return laptops
}
