package server

import (
	"fmt"
	"maps"
	"time"

	"github.com/stetsync/stet/internal/wire"
)

// A relay sends laptops to other relays in two cases: when it cannot hear the store, and when another relay has joined
// and it has more than its share. It learns of both through the store's announcements.
const (
	relaysTopic   = "relays"
	announceEvery = 2 * tick
	deadAfter     = 700 * time.Millisecond // without another relay's announcements
	deafAfter     = 900 * time.Millisecond // without its own
	shareFor      = 30 * time.Second       // after a relay joins, the others may send it laptops
	shareAfter    = time.Second            // but only those that have been served for so long
	maxSharers    = 32                     // a relay that hears more takes no part, as each would hear all the others
)

// sharing is guarded by the server's lock.
type sharing struct {
	id        uint64
	echoed    time.Duration // when it last heard itself
	announced time.Duration
	isolated  bool
	relays    map[uint64]otherRelay // nil if it takes no part
	joined    time.Duration         // when another last did
	movable   int                   // laptops that may still be sent away on its account

	stopRelays func()
}

type otherRelay struct {
	laptops int
	heard   time.Duration
}

func (s *Server) echoTopic() string { return fmt.Sprintf("echo %x", s.sharing.id) }

func (s *Server) startSharing() {
	s.sharing.id, s.echoed, s.relays = s.env.Random(), s.env.Now(), map[uint64]otherRelay{}
	s.stopRelays = s.listen(relaysTopic, s.hearRelay)
	s.listen(s.echoTopic(), func([]byte) { s.echoed = s.env.Now() })
	s.every(tick, s.share)
}

// listen calls hear, with the server's lock, until the server stops or the function that it returns is called.
func (s *Server) listen(topic string, hear func(data []byte)) (stop func()) {
	stop = s.cfg.Store.Listen(topic, func(data []byte) {
		s.mu.Lock()
		defer s.mu.Unlock()
		hear(data)
	})
	s.listening = append(s.listening, stop)
	return stop
}

func (s *Server) share() {
	s.mu.Lock()
	now := s.env.Now()
	if now-s.announced >= announceEvery-tick/2 {
		s.announce(now)
	}
	wasIsolated := s.isolated
	s.isolated = now-s.echoed > deafAfter
	cutOff, surplus := s.isolated && !wasIsolated, s.surplus(now)
	isolated := s.isolated
	s.mu.Unlock()

	if isolated {
		s.routes[0].search() // the nodes that carry announcements may all have been replaced, and any request finds that out
	}
	if cutOff {
		s.log.Warn("cut off from the store; sending laptops elsewhere")
		surplus = s.connected()
	}
	for _, l := range surplus {
		l.dismiss(refuseElsewhere)
	}
	if cutOff {
		// TCP backs off for seconds on a cut link, and would hold up the laptops that come once the network is mended.
		for _, r := range s.routes {
			r.stop()
		}
	}
}

func (s *Server) announce(now time.Duration) {
	s.announced = now
	s.cfg.Store.Announce(s.echoTopic(), nil)
	if s.relays != nil && !s.draining && !s.isolated {
		var w wire.Writer
		w.Fixed(s.sharing.id)
		w.Int(len(s.laptops))
		s.cfg.Store.Announce(relaysTopic, w)
	}
}

func (s *Server) hearRelay(data []byte) {
	r := &wire.Reader{Rest: data}
	id, laptops, now := r.Fixed(), r.Int(), s.env.Now()
	if r.Done() != nil || id == s.sharing.id || s.relays == nil {
		return
	}
	if _, known := s.relays[id]; !known {
		s.joined, s.movable = now, len(s.laptops)
	}
	if s.relays[id] = (otherRelay{laptops, now}); len(s.relays) > maxSharers {
		s.relays, s.movable = nil, 0
		s.env.Go(s.stopRelays)
	}
}

// surplus returns a few laptops to send elsewhere, if a relay has joined and this one has more than its share.
// Otherwise each restart would leave the laptops on fewer relays. It gives up in the end, since they may know no other.
// A laptop that has yet to catch up after an outage stays: it would take this for more of the outage, and pause again.
func (s *Server) surplus(now time.Duration) (laptops []*laptop) {
	own, known := len(s.laptops), len(s.relays)
	maps.DeleteFunc(s.relays, func(_ uint64, r otherRelay) bool { return now-r.heard > deadAfter })
	if len(s.relays) < known {
		s.movable = 0 // laptops that are sent away might try the dead one
	}
	all, allHeard := own, true
	for _, r := range s.relays {
		all += r.laptops
		allHeard = allHeard && now-r.heard <= announceEvery+tick
	}
	share := all / (1 + len(s.relays))
	if s.movable <= 0 || now-s.joined > shareFor || !allHeard || own <= share+share/10+10 {
		return nil
	}
	for range 1 + own/100 {
		l := s.laptops[s.env.Random()%uint64(own)]
		if since := time.Duration(l.served.Load()); since > 0 && now-since >= shareAfter {
			laptops = append(laptops, l)
		}
	}
	s.movable -= len(laptops)
	return laptops
}
