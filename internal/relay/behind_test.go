package relay

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
)

// A phone is a laptop's connection that is read only when the test says so.
type phone struct {
	queued, longest, forCrowd int
	closed                    bool
	told                      *protocol.Refusal
}

func (p *phone) Queued() int { return p.queued }
func (p *phone) Close()      { p.closed = true }

func (p *phone) SendToCrowd(msg []byte) {
	p.forCrowd++
	p.Send(msg)
}

func (p *phone) Send(msg []byte) {
	p.queued += len(msg)
	p.longest = max(p.longest, p.queued)
	if f, _, _ := protocol.NextFrame(msg); f.Kind == protocol.FrameClose {
		p.told = protocol.DecodeRefusal(f.Data)
	}
}

// broadcast has phones follow a manuscript for a minute. At each tick they get and read so many bytes, after a first entry.
func broadcast(phones, first, gets, reads int) []*phone {
	o := &orphanage{now: time.Hour}
	rl := o.newRelay()
	r := &route{relay: rl, channels: map[uint64]*channel{}, state: connected}
	r.link, rl.routes = &uplink{route: r, conn: new(wiretap)}, []*route{r}
	var all []*phone
	var frames wire.Writer
	for range phones {
		all = append(all, new(phone))
		l := rl.AcceptSocket(all[len(all)-1])
		l.claims.Grants = map[string]auth.Level{"*": auth.Read}
		l.setAccount(rl.Account(l.claims))
		l.open(1, "book")
		transport.PutFrame(&frames, link.FrameFollow, l.channels[1].session, []byte{1})
	}
	transport.PutFrame(&frames, link.FrameAudience, 1, make([]byte, first))
	for range time.Minute / host.Tick {
		transport.PutFrame(&frames, link.FrameAudience, 1, make([]byte, gets))
		r.link.Receive(frames)
		o.now, frames = o.now+host.Tick, nil
		for _, p := range all {
			p.queued = max(0, p.queued-reads)
		}
	}
	return all
}

func TestAReaderThatIsFarBehindIsToldToAskAgain(t *testing.T) {
	if p := broadcast(1, 1, 10_000, 2500)[0]; p.longest > 200_000 || p.closed || p.told == nil || p.told.Code != protocol.Moved {
		t.Errorf("with a quarter of the speed that it needs: %+v", p)
	}
	if p := broadcast(1, 1_000_000, 50, 2500)[0]; p.closed || p.told != nil {
		t.Errorf("with keys behind a long entry: %+v", p)
	}
	t.Run("with the flaw", func(t *testing.T) {
		defer flaw.Plant(t, flaw.FollowFromAfar)()
		if p := broadcast(1, 1, 10_000, 2500)[0]; p.longest < 4_000_000 {
			t.Errorf("nothing piles up: %+v", p)
		}
	})
}

func TestOnlyACrowdIsWrittenToApart(t *testing.T) {
	few, many := broadcast(crowd-1, 1, 50, 2500)[0], broadcast(crowd, 1, 50, 2500)[0]
	if few.forCrowd > 0 || many.forCrowd == 0 {
		t.Errorf("one of few has had %+v, and one of many %+v", few, many)
	}
}
