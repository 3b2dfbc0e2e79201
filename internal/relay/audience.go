package relay

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

// An audience is the channels of one route that follow one manuscript. Its owner says who joins and who leaves, and then sends
// each delivery once.
type audience struct {
	number   uint64
	channels []*channel
	mac      protocol.MAC // of the last entries that they were all sent
}

// following is a channel's place in one.
type following struct {
	audience *audience // or nil
	place    int
	who      []byte // for the next owner
}

// join reads a FrameFollow.
func (r *route) join(c *channel, frame []byte) {
	in := wire.Reader{Rest: frame}
	number := in.Uint()
	a := r.audiences[number]
	if a == nil {
		if a = (&audience{number: number}); r.audiences == nil {
			r.audiences = map[uint64]*audience{}
		}
		r.audiences[number] = a
	}
	copy(a.mac[:], in.Raw(len(a.mac)))
	c.follows, a.channels = following{a, len(a.channels), slices.Clone(in.Rest)}, append(a.channels, c)
}

// leave gives the channel's place, if it has one, to the last.
func (r *route) leave(c *channel) {
	a, place := c.follows.audience, c.follows.place
	if a == nil {
		return
	}
	last := len(a.channels) - 1
	a.channels[place], a.channels[last].follows.place = a.channels[last], place
	a.channels, c.follows = slices.Delete(a.channels, last, last+1), following{}
	if last == 0 {
		delete(r.audiences, a.number)
	}
}

// forget drops a channel that has ended.
func (r *route) forget(c *channel) {
	delete(r.channels, c.session)
	r.leave(c)
}

// crowd is an audience whose writes take a few milliseconds.
const crowd = 256

// A crowdSender is a connection that can keep a crowd's frames from holding up other laptops'.
type crowdSender interface{ SendToCrowd(frames []byte) }

// deliverToCrowd is deliver for news that a crowd gets.
func (l *Laptop) deliverToCrowd(frames []byte) {
	if conn, ok := l.conn.(crowdSender); ok && l.mayPass() {
		conn.SendToCrowd(frames)
		l.checkQueue()
	} else {
		l.deliver(frames)
	}
}

// endIfFarBehind closes a channel that its laptop cannot keep up with, and reports whether it is closed. The laptop reads of
// that after all that is queued, and so asks again just when its link is free.
func (c *channel) endIfFarBehind(now time.Duration, bytes int) bool {
	l := c.laptop
	if !c.lag.IsFar(now, bytes, l.conn.Queued() <= freeQueue) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.channels[c.number] == c {
		l.relay.metrics.Shed.Inc()
		l.close(c)
		l.refuse(c.number, link.RefuseMoved)
	}
	return true
}

// maxBatch bounds the deliveries that are sorted before any is made, since a short message may have many for a crowd.
const maxBatch = 4096

// sort notes who is to get one of the owner's frames. It needs the route's lock.
func (u *uplink) sort(kind byte, number uint64, data []byte) {
	switch r := u.route; kind {
	case link.FramePong:
		r.stuck = number == 1
	case link.FrameEcho:
		u.echo = number
	case link.FrameAudience:
		mac, isEntries := protocol.MACOf(data)
		if isEntries {
			r.relay.heardEntries.Store(true)
		}
		if a := r.audiences[number]; a != nil {
			if isEntries {
				a.mac = mac
			}
			for _, c := range a.channels {
				u.batch = append(u.batch, delivery{to: c, kind: link.FrameData, echo: c.session == u.echo, data: data, audience: len(a.channels)})
			}
		}
		u.echo = 0
	case link.FrameFollow:
		if c := r.channels[number]; c != nil {
			if r.leave(c); len(data) > 0 {
				r.join(c, data)
			}
		}
	default:
		if c := r.channels[number]; c != nil {
			u.batch = append(u.batch, delivery{to: c, kind: kind, data: data})
			if kind == link.FrameData && protocol.IsVouch(data) {
				c.vouches++
			}
			if kind == link.FrameClose || c.reply != nil {
				r.forget(c)
			}
		}
	}
}
