package server

import (
	"fmt"
	"time"

	"github.com/stetsync/stet/internal/wire"
)

// A relay sends laptops to other relays in two cases: when it cannot hear the store, and when a relay has joined that
// has fewer laptops. It learns of both through the store's announcements.
const (
	joinedTopic   = "joined"
	announceEvery = 2 * tick
	deafAfter     = 900 * time.Millisecond // without hearing its own announcements
	shareFor      = 30 * time.Second       // after a relay joins, the others may send it laptops
	shareAfter    = time.Second            // but only those that have been served for so long
	newsFor       = 700 * time.Millisecond // a relay that has not been heard for longer may be dead
	fewLaptops    = 10                     // a difference that is not worth a reconnection
)

// sharing is guarded by the server's lock.
type sharing struct {
	id         uint64
	echoed     time.Duration // when it last heard itself
	announced  time.Duration
	isolated   bool
	joined     time.Duration // when it started, or was last isolated
	stopEcho   func()
	stopJoined func() // nil while it has too few laptops to share

	newcomer      uint64 // the relay with the fewest laptops, of those that have joined
	newcomerHas   int
	newcomerHeard time.Duration
	movable       int // laptops that may still be sent away on its account
}

func (s *Server) echoTopic() string { return fmt.Sprintf("echo %x", s.sharing.id) }

func (s *Server) startSharing() {
	s.sharing.id, s.echoed, s.joined = s.env.Random(), s.env.Now(), s.env.Now()
	s.stopEcho = s.cfg.Stores[0].Listen(s.echoTopic(), func([]byte) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.echoed = s.env.Now()
	})
	s.every(tick, s.share)
}

// stopSharing is called with the lock.
func (s *Server) stopSharing() {
	for _, stop := range []func(){s.stopEcho, s.stopJoined} {
		if stop != nil {
			s.env.Go(stop)
		}
	}
	s.stopEcho, s.stopJoined = nil, nil
}

func (s *Server) share() {
	s.mu.Lock()
	now := s.env.Now()
	if now-s.announced >= announceEvery-tick/2 {
		s.announce(now)
	}
	wasIsolated := s.isolated
	if s.isolated = now-s.echoed > deafAfter; s.isolated {
		s.joined = now
	}
	if s.stopJoined == nil && len(s.laptops) > fewLaptops && !s.stopped.Load() {
		s.stopJoined = s.cfg.Stores[0].Listen(joinedTopic, s.hearJoined)
	}
	cutOff, surplus := s.isolated && !wasIsolated, s.surplus(now)
	s.mu.Unlock()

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
	s.cfg.Stores[0].Announce(s.echoTopic(), nil)
	if now-s.joined < shareFor && !s.draining && !s.isolated {
		var w wire.Writer
		w.Fixed(s.sharing.id)
		w.Int(len(s.laptops))
		s.cfg.Stores[0].Announce(joinedTopic, w)
	}
}

func (s *Server) hearJoined(data []byte) {
	r := &wire.Reader{Rest: data}
	id, laptops := r.Fixed(), r.Int()
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.env.Now()
	stale := now-s.newcomerHeard > newsFor
	if r.Done() != nil || id == s.sharing.id || id != s.newcomer && laptops >= s.newcomerHas && !stale {
		return
	}
	if stale {
		s.movable = len(s.laptops)
	}
	s.newcomer, s.newcomerHas, s.newcomerHeard = id, laptops, now
}

// surplus returns a few laptops to send elsewhere, if a relay has joined that has fewer. Otherwise each restart would
// leave the laptops on fewer relays. It gives up in the end, since they may know no other. A laptop that has yet to catch
// up after an outage stays: it would take this for more of the outage, and pause again.
func (s *Server) surplus(now time.Duration) (laptops []*laptop) {
	own := len(s.laptops)
	if s.movable <= 0 || now-s.newcomerHeard > newsFor || s.isolated || own <= s.newcomerHas+own/5+2*fewLaptops {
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
