package relay

import (
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/overload"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/transport"
)

// A firewall stands between an idle relay and an owner whose announcements still arrive.
type firewall struct {
	orphanage
	*Relay
	open       bool
	hear       func([]byte)
	probe      transport.Handler
	complaints int
}

type firewallStore struct {
	*orphanage
	f *firewall
}

func (s firewallStore) Listen(_ string, hear func([]byte)) func() { s.f.hear = hear; return nil }

func (s firewallStore) Announce(topic string, _ []byte) {
	if topic == link.UnreachableTopic+"a:7401" {
		s.f.complaints++
	}
}

func newFirewall() *firewall {
	f := &firewall{orphanage: orphanage{now: time.Hour}}
	f.Relay = f.newRelay()
	f.Relay.Store = firewallStore{&f.orphanage, f}
	f.WatchOwners(func(_ string, h transport.Handler) transport.Conn { f.probe = h; return new(wiretap) })
	return f
}

func (f *firewall) announceOwner(times int, every time.Duration) {
	for range times {
		f.now += every
		if f.hear(link.NewOwner{Addr: "a:7401", Epoch: 1}.Encode()); f.open {
			f.probe.Receive(nil)
		}
	}
}

func TestARelayWithoutLaptopsKnowsWhichOwnersItReaches(t *testing.T) {
	f := newFirewall()
	for _, f.open = range []bool{true, false, true, false} {
		f.announceOwner(6, link.OwningEvery)
		if problem := f.ReachProblem(); strings.Contains(problem, "a:7401") == f.open {
			t.Errorf("open: %v, but the problem is %q", f.open, problem)
		}
		f.complaints = 0
		if f.announceOwner(1, link.OwningEvery); (f.complaints == 0) != f.open {
			t.Errorf("open: %v, but it complained %d times", f.open, f.complaints)
		}
	}
	if f.now += 8 * time.Second; f.ReachProblem() != "" {
		t.Error("a node that owns nothing any more still counts")
	}
}

func TestAnnouncementsThatComeTogetherCountAsOne(t *testing.T) {
	f := newFirewall()
	if f.announceOwner(30, time.Millisecond); f.ReachProblem() != "" || f.complaints > 0 {
		t.Error("the owner was given no time to answer")
	}
}

func TestLaptopsAreNotSentElsewhereForAnOwnerThatIsOnlySlow(t *testing.T) {
	for open, want := range map[bool]protocol.Code{true: protocol.Moved, false: protocol.Unavailable} {
		f := newFirewall()
		r := &route{relay: f.Relay, channels: map[uint64]*channel{}, state: connected}
		r.link, f.open = &uplink{route: r, addr: "a:7401", conn: new(wiretap)}, open
		r.open(new(channel), link.FrameOpen, nil)
		f.announceOwner(5, link.OwningEvery)
		if why := r.reasonToReset(f.now); why == nil || why.Code != want {
			t.Errorf("the owner answers pings: %v, and the laptops are told: %v", open, why)
		}
	}
}

func TestARelayThatIsLateComplainsOfNobody(t *testing.T) {
	f := newFirewall()
	r := &route{relay: f.Relay, channels: map[uint64]*channel{}, state: connected}
	r.link = &uplink{route: r, addr: "a:7401", conn: new(wiretap), epoch: 1}
	r.open(new(channel), link.FrameOpen, nil)
	for range 6 { // it runs only once a second
		f.Meter.Probe(f.now, overload.ProbeEvery)
		f.announceOwner(1, link.OwningEvery)
		r.found(catalog.Record{Addr: "a:7401", Epoch: 1}, nil)
	}
	if why := r.reasonToReset(f.now); why != nil || f.complaints > 0 || f.ReachProblem() != "" {
		t.Errorf("it has complained %d times, and tells its laptops: %v", f.complaints, why)
	}
}
