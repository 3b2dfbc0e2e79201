package relay

import (
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/link"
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
