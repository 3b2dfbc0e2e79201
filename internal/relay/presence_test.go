package relay

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
)

// A thinLink is a laptop behind a router that buffers without end, so the relay sees no queue.
type thinLink struct {
	relay    *Laptop
	onItsWay []byte
	credit   int
	roster   roster
}

// A roster has what each co-editor last announced, and its cursor's count.
type roster map[uint64]struct {
	says   string
	cursor uint64
}

func (r roster) hear(msg []byte) error {
	if p, err := protocol.DecodePresence(msg); err == nil {
		other := r[p.Laptop]
		if other.says = string(p.Data); other.says == "" {
			delete(r, p.Laptop)
		} else {
			r[p.Laptop] = other
		}
	} else if c, err := protocol.DecodeCursor(msg); err == nil {
		if other, isKnown := r[c.Laptop]; isKnown {
			other.cursor = c.Count
			r[c.Laptop] = other
		}
	} else if protocol.KindOf(msg) == protocol.MsgRoster {
		return protocol.Roster(msg).Each(r.hear)
	} else if protocol.DecodeRefusal(msg) != nil {
		clear(r)
	}
	return nil
}

func (*thinLink) Queued() int       { return 0 }
func (*thinLink) Close()            {}
func (k *thinLink) Send(msg []byte) { k.onItsWay = append(k.onItsWay, msg...) }

// read takes whole frames, as far as so many more bytes allow.
func (k *thinLink) read(bytes int) {
	for k.credit = min(k.credit, 0) + bytes; k.credit > 0 && len(k.onItsWay) > 0; {
		f, rest, _ := protocol.NextFrame(k.onItsWay)
		k.credit, k.onItsWay = k.credit-len(k.onItsWay)+len(rest), rest
		if f.Kind == protocol.FramePing {
			k.relay.Receive(protocol.Frame{Kind: protocol.FramePong}.Append(nil))
		} else {
			_ = k.roster.hear(f.Data)
		}
	}
}

func (o *orphanage) Wall() time.Time { return time.Unix(0, 0).Add(o.now) }

// SS2. Co-editors say two to four times what a link of 256 kbit/s can carry. They also come, go and point, and the owner starts afresh.
func TestPresenceGivesWayOnAThinLinkAndEndsRight(t *testing.T) {
	for seed := range uint64(50) {
		random, o := rand.New(rand.NewPCG(seed, 0)), &orphanage{now: time.Hour}
		rl := o.newRelay()
		r := &route{relay: rl, channels: map[uint64]*channel{}, state: connected}
		r.link, rl.routes = &uplink{route: r, conn: new(wiretap)}, []*route{r}
		k, truth := &thinLink{roster: roster{}}, roster{}
		l := rl.AcceptSocket(k)
		k.relay, l.token, l.claims.Grants = l, "token", map[string]auth.Level{"*": auth.Read}
		l.setAccount(rl.Account(l.claims))
		l.open(1, "book")
		send := func(kind byte, number uint64, msg []byte) {
			var w wire.Writer
			transport.PutFrame(&w, kind, number, msg)
			r.link.Receive(w)
		}
		send(link.FrameFollow, l.channels[1].session, []byte{1})
		something := func(step int) []byte {
			laptop := 1 + random.Uint64N(2+seed%8)
			switch what := random.IntN(100); {
			case what == 0:
				return protocol.Presence{Laptop: laptop}.Encode()
			case what < 10:
				return protocol.Cursor{Laptop: laptop, Count: uint64(step), Selection: protocol.Selection{IsSet: true}}.Encode()
			}
			return protocol.Presence{Laptop: laptop, Data: fmt.Append(bytes.Repeat([]byte{'.'}, 700), step)}.Encode()
		}
		for step := range 500 + random.IntN(500) {
			o.now += 10 * time.Millisecond
			kind, to, msg := byte(link.FrameAudience), uint64(1), something(step)
			if random.IntN(300) == 0 {
				kind, to, msg = link.FrameData, l.channels[1].session, sendAgain
			} else if seed%2 == 0 {
				msg = protocol.Roster(nil).Add(msg).Add(something(step))
			}
			_ = truth.hear(msg)
			send(kind, to, msg)
			if k.read(320); len(k.onItsWay) > 3*presenceWindow {
				t.Fatalf("seed %d: an entry would wait behind %d bytes of presence", seed, len(k.onItsWay))
			}
		}
		if k.read(1 << 30); !maps.Equal(k.roster, truth) || l.presence.bytes != 0 {
			t.Errorf("seed %d: the laptop's roster differs from the owner's, and %d bytes wait", seed, l.presence.bytes)
		}
	}
}
