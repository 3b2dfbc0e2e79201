package relay

import (
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
)

// A relay that may have missed a revocation passes nothing on, either way. But that is so on every server whenever the store is out for a few
// seconds, and if they hung up, its return would cost a handshake for each laptop. So they keep the connections, and say that they cannot
// serve. Once the revocations have been read and acted on, each laptop that has missed something opens its manuscripts again.

// mayPass reports whether a message to or from the laptop may be passed on. It needs no lock.
func (l *Laptop) mayPass() bool { return !l.withheld.Load() && l.relay.TrustsTokens() }

// withhold notes that one has not been. It needs no lock.
func (l *Laptop) withhold() {
	if !l.outside {
		l.conn.Close()
	} else if !l.withheld.Swap(true) {
		l.relay.withholds.Store(true)
		l.ping(protocol.CannotServe)
	}
}

// handleUntrusted is handle for a laptop whose messages may not pass.
func (l *Laptop) handleUntrusted(f protocol.Frame) *protocol.Refusal {
	if l.token == "" || !l.outside || len(l.unopened) >= protocol.MaxChannels || f.Kind == protocol.FrameAuth {
		return refuseElsewhere
	}
	switch l.withhold(); f.Kind {
	case protocol.FramePing:
		l.ping(protocol.CannotServe)
	case protocol.FrameOpen:
		l.unopened = append(l.unopened, f.Channel)
	}
	return nil
}

// readmit is called at each tick.
func (rl *Relay) readmit() {
	if !rl.TrustsTokens() || !rl.withholds.Swap(false) {
		return
	}
	for _, l := range rl.connected() {
		if l.withheld.Load() {
			l.startAgain()
		}
	}
}

func (l *Laptop) startAgain() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.gone {
		return
	}
	numbers := slices.Concat(l.unopened, slices.Collect(maps.Keys(l.channels)), slices.Collect(maps.Keys(l.permits)))
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		if c := l.channels[number]; c != nil {
			l.close(c)
		}
		if l.dropPermit(number); number != 0 {
			l.refuse(number, link.RefuseMoved)
		}
	}
	l.unopened = nil
	l.withheld.Store(false)
	l.hearPong() // any that came meanwhile was dropped
	l.answerPing(protocol.Frame{})
}
