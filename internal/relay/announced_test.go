package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/transport"
)

// A switchboard is an orphanage that notes what is dialed.
type switchboard struct {
	*orphanage
	dialed []string
}

func (s *switchboard) Dial(addr string, _ transport.Handler) transport.Conn {
	s.dialed = append(s.dialed, addr)
	return new(wiretap)
}

func newSwitchboard() (*switchboard, *route) {
	s := &switchboard{orphanage: &orphanage{now: time.Hour}}
	rl := s.newRelay()
	rl.Env, rl.routes = s, []*route{{relay: rl, channels: map[uint64]*channel{}}}
	return s, rl.routes[0]
}

func TestARouteFollowsAnAnnouncementThoughItsLookupHangs(t *testing.T) {
	s, r := newSwitchboard()
	announce := func(addr string, epoch uint64) { r.relay.hearOwner(link.NewOwner{Addr: addr, Epoch: epoch}.Encode()) }
	var ended []*protocol.Refusal
	c := &channel{reply: func(_ []byte, why *protocol.Refusal) { ended = append(ended, why) }}
	old := catalog.Record{Addr: "old", Epoch: 5}

	r.open(c, link.FrameOpen, nil)
	r.found(old, nil)
	r.link.Receive(nil)
	r.search()
	announce("older", 3)
	announce("new", 9)
	r.open(c, link.FrameOpen, nil)
	r.link.Receive(nil)
	r.found(old, nil) // the answer that was on its way
	announce("new", 9)
	if !slices.Equal(s.dialed, []string{"old", "new"}) || len(ended) != 1 || r.state != connected {
		t.Fatalf("it dialed %v, ended %v, and is in state %d", s.dialed, ended, r.state)
	}

	r.search()
	if r.found(old, nil); len(ended) != 2 {
		t.Error("a store that has gone back in time did not overrule the announcement")
	}
}

func FuzzHearOwner(f *testing.F) {
	f.Add(link.NewOwner{Addr: "a", Epoch: 1}.Encode())
	f.Add(link.NewOwner{Partition: 7}.Encode())
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, r := newSwitchboard()
		r.open(new(channel), link.FrameOpen, nil)
		r.relay.hearOwner(data)
	})
}
