package relay

import (
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/protocol"
)

// A presence lasts as long as its session, and a proxy keeps that up long after the laptop's lid is closed. So a laptop that has announced
// itself is pinged when it falls silent, and if it stays so, the relay withdraws its presence for it. Nothing else changes, since
// it may only be behind a long message. When it is heard again, the relay repeats what it last said.
//
// Silence is counted in looks, so a server that was paused blames nobody.
const (
	lookEvery     = 5 * time.Second
	pingAtLook    = 5
	withdrawAfter = 10
)

// said is a channel's last announcement and cursor, under the laptop's lock.
type said struct{ announcement, cursor []byte }

// pass forwards a laptop's message, and notes what that says of its presence.
func (c *channel) pass(msg []byte) {
	s := &c.said
	switch kind := protocol.KindOf(msg); {
	case len(msg) > 1+protocol.MaxPresence:
	case kind == protocol.MsgPresence && len(msg) == 1:
		*s = said{}
	case kind == protocol.MsgPresence:
		s.announcement = append(s.announcement[:0], msg...)
	case kind == protocol.MsgCursor && len(msg) <= protocol.MaxCursor:
		s.cursor = append(s.cursor[:0], msg...)
	}
	c.route.forward(c, msg)
}

// lookForSilence is called at each tick.
func (rl *Relay) lookForSilence() {
	if rl.ticks++; rl.ticks%int(lookEvery/host.Tick) != 0 {
		return
	}
	for _, l := range rl.connected() {
		l.lookForSilence()
	}
}

func (l *Laptop) lookForSilence() {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch l.silentLooks++; {
	case l.silentLooks == pingAtLook && len(l.announced()) > 0:
		l.send(protocol.Frame{Kind: protocol.FramePing})
	case l.silentLooks == withdrawAfter:
		for _, c := range l.announced() {
			c.route.forward(c, protocol.EncodeAnnouncement(nil))
		}
	}
}

// endSilence needs the lock.
func (l *Laptop) endSilence() {
	wasWithdrawn := l.silentLooks >= withdrawAfter
	if l.silentLooks = 0; !wasWithdrawn || !l.mayPass() {
		return
	}
	for _, c := range l.announced() {
		if c.route.forward(c, c.said.announcement); c.said.cursor != nil {
			c.route.forward(c, c.said.cursor)
		}
	}
}

func (l *Laptop) announced() (channels []*channel) {
	for _, c := range l.sorted() {
		if c.said.announcement != nil && !c.lapses.isBefore(l.relay.Env.Now()) {
			channels = append(channels, c)
		}
	}
	return channels
}
