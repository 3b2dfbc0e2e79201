package relay

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stetsync/stet/internal/protocol"
)

// Presence must not hold up a laptop's entries. But a thin link's backlog lies in the kernel, a proxy or a router, where the relay cannot see it.
// So a Ping follows each few kilobytes of presence, and its Pong shows that those have been read. Beyond a window, a co-editor's
// announcements wait here, and each takes the place of the one before.
//
// Only a change of announcement waits. An arrival, a departure and a cursor keep their places among the entries, on which they depend.
const (
	presenceWindow = 16 << 10
	pingAfter      = presenceWindow / 4
	mostWaiting    = 64 << 10 // bytes for one laptop; a whole roster
)

// A presenceFlow is one laptop's. Its lock comes after the laptop's, and is held while presence is sent.
type presenceFlow struct {
	mu      sync.Mutex
	unread  int // bytes that the laptop is not known to have read
	asked   int // those of them that are ahead of the Ping under way; or 0
	waiting []announcement
	bytes   int         // of those
	isInUse atomic.Bool // some channel has waited for the window
}

// An announcement is a co-editor's latest.
type announcement struct {
	on     *channel
	laptop uint64
	msg    []byte
}

// deliverPresence passes on what of an audience's presence need not wait.
func (c *channel) deliverPresence(msg []byte, send func(msg []byte)) {
	f := &c.laptop.presence
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unread < presenceWindow && len(f.waiting) == 0 {
		c.shown = nil
	} else if msg = f.holdBack(c, msg); msg == nil {
		return
	}
	send(msg)
	c.laptop.countPresence(len(msg))
}

// holdBack returns the rest of a message, or nil.
func (f *presenceFlow) holdBack(c *channel, msg []byte) []byte {
	if protocol.KindOf(msg) == protocol.MsgRoster {
		var rest protocol.Roster
		_ = protocol.Roster(msg).Each(func(one []byte) error { // an owner's is sound
			if f.holdBack(c, one) != nil {
				rest = rest.Add(one)
			}
			return nil
		})
		return rest
	}
	p, err := protocol.DecodePresence(msg)
	if err != nil {
		return msg
	}
	i := slices.IndexFunc(f.waiting, func(a announcement) bool { return a.on == c && a.laptop == p.Laptop })
	if i >= 0 {
		f.bytes -= len(f.waiting[i].msg)
	}
	if c.shown[p.Laptop] && len(p.Data) > 0 && f.bytes+len(msg) <= mostWaiting {
		if i < 0 {
			i, f.waiting = len(f.waiting), append(f.waiting, announcement{on: c, laptop: p.Laptop})
		}
		f.waiting[i].msg, f.bytes = append(f.waiting[i].msg[:0], msg...), f.bytes+len(msg)
		return nil
	}
	if i >= 0 {
		f.waiting = slices.Delete(f.waiting, i, i+1)
	}
	if delete(c.shown, p.Laptop); len(p.Data) > 0 {
		if c.shown == nil {
			c.shown = map[uint64]bool{}
		}
		c.shown[p.Laptop] = true
		f.isInUse.Store(true)
	}
	return msg
}

// countPresence follows the sending of some. It needs the flow's lock.
func (l *Laptop) countPresence(bytes int) {
	f := &l.presence
	if f.unread += bytes; f.asked == 0 && f.unread >= pingAfter {
		f.asked = f.unread
		l.send(protocol.Frame{Kind: protocol.FramePing})
	}
}

// hearPong sends what the window now has room for. It needs the laptop's lock.
func (l *Laptop) hearPong() {
	f := &l.presence
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unread, f.asked = f.unread-f.asked, 0
	sent, now := 0, l.relay.Env.Now()
	for len(f.waiting) > 0 && f.unread+sent < presenceWindow {
		a := f.waiting[0]
		f.waiting, f.bytes = slices.Delete(f.waiting, 0, 1), f.bytes-len(a.msg)
		if l.channels[a.on.number] == a.on && !a.on.lapses.isBefore(now) {
			a.deliver()
			sent += len(a.msg)
		}
	}
	l.countPresence(sent)
}

func (a announcement) deliver() {
	a.on.laptop.deliver(protocol.Frame{Channel: a.on.number, Data: a.msg}.Append(nil))
}

// releasePresence comes before any message that is for the channel alone. That may begin a new roster, in which an
// older announcement would bring back somebody who has gone.
func (c *channel) releasePresence() {
	f := &c.laptop.presence
	if !f.isInUse.Load() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	before := f.bytes
	f.waiting = slices.DeleteFunc(f.waiting, func(a announcement) bool {
		if a.on == c {
			a.deliver()
			f.bytes -= len(a.msg)
		}
		return a.on == c
	})
	c.shown = nil
	c.laptop.countPresence(before - f.bytes)
}
