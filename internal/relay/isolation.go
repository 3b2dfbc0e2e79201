package relay

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/store"
)

// A relay listens to its own announcements, to learn whether it is cut off from the store. It cannot know whether the other
// relays are too. So it sends no laptop away: it tells them that it cannot serve, and takes no new ones. They leave if another
// server answers them, and otherwise are still here when the store is back.
const (
	echoEvery = 2 * host.Tick
	deafAfter = 900 * time.Millisecond // of listening
)

// isolation is guarded by the relay's lock.
type isolation struct {
	asked    time.Duration // when it last announced itself to itself
	echoed   time.Duration // when it last heard the store, by the Listened clock
	isolated bool

	disowns      atomic.Bool // the same, for those without the lock
	heardEntries atomic.Bool // since the last tick; they show a store that saves, however slow its echoes are
}

func (rl *Relay) echoTopic() string { return fmt.Sprintf("%s%x", store.EchoTopic, rl.sharing.id) }

// watchOthers begins to listen to the store and to the other relays.
func (rl *Relay) watchOthers() {
	rl.sharing.id, rl.echoed = rl.Env.Random(), rl.Listened()
	rl.Listen(relaysTopic, rl.hearRelay)
	rl.Listen(rl.echoTopic(), rl.hearEcho)
	rl.Every(host.Tick, func() {
		rl.checkIsolation()
		rl.share()
	})
}

// isDue reports whether something that is done at ticks, at an interval, should be done now. If so it notes that.
func isDue(last *time.Duration, interval, now time.Duration) bool {
	if now-*last < interval-host.Tick/2 {
		return false
	}
	*last = now
	return true
}

func (rl *Relay) hearEcho([]byte) {
	rl.mu.Lock()
	defer rl.mu.Unlock()
	rl.echoed = rl.Listened()
}

func (rl *Relay) checkIsolation() {
	rl.mu.Lock()
	if isDue(&rl.asked, echoEvery, rl.Env.Now()) {
		rl.Store.Announce(rl.echoTopic(), nil)
	}
	if rl.heardEntries.Swap(false) {
		rl.echoed = rl.Listened()
	}
	was, is := rl.isolated, rl.Listened()-rl.echoed > deafAfter
	rl.isolated = is
	rl.disowns.Store(is)
	rl.mu.Unlock()

	switch {
	case is && !was:
		rl.cutOff()
	case is:
		rl.routes[0].search() // the nodes that carry announcements may all have been replaced, and any request finds that out
	case was:
		rl.mended()
	}
}

func (rl *Relay) cutOff() {
	rl.Log.Warn("cut off from the store; laptops will go elsewhere if they can")
	for _, l := range rl.connected() {
		if l.outside {
			l.ping(protocol.CannotServe)
		} else {
			l.Dismiss(refuseElsewhere)
		}
	}
	// TCP backs off for seconds on a cut link, and would hold up the laptops once the network is mended.
	for _, r := range rl.routes {
		r.stop(link.RefuseMoved)
	}
}

func (rl *Relay) mended() {
	for _, r := range rl.routes {
		r.redial()
	}
	for _, l := range rl.connected() {
		l.send(protocol.Frame{Kind: protocol.FramePong})
	}
}

func (l *Laptop) ping(says byte) {
	l.send(protocol.Frame{Kind: protocol.FramePing, Data: []byte{says}})
}
