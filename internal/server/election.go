package server

import (
	"cmp"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/wire"
)

// Servers that own partitions, and a few spare ones, announce themselves through the store. All of them apply the
// same rule to what they hear, so they rarely contend. This only decides who tries: the conditional append to a
// partition's log decides who succeeds, so nothing here bears on safety.
const (
	beaconTopic = "servers"
	beaconEvery = 2 * tick
	deadAfter   = 700 * time.Millisecond // without a beacon
	deafAfter   = 900 * time.Millisecond // without any, even its own: the others have taken its partitions
	shareFor    = 30 * time.Second       // after a server joins, the others may send it laptops
	shareAfter  = time.Second            // but only those that have been served for so long
	spares      = 4                      // candidates beyond one for each partition
	restFor     = 5 * time.Second        // a server that is not needed, before it listens again
)

// A beacon is what a candidate says about itself.
type beacon struct {
	addr     string
	draining bool
	laptops  int
	claims   []claim
	heard    time.Duration // on the election's clock
}

type claim struct {
	partition int
	epoch     uint64 // 0 while it is still being taken
}

// election is guarded by the server's lock.
type election struct {
	owned     []*partition // by number; nil if not this server's
	notBefore []time.Duration
	orphaned  []time.Duration // since when nobody has claimed each, on the election's clock; or 0
	peers     []beacon        // by address
	candidate bool
	isolated  bool // it has not even heard itself for a while

	// The election's clock runs only while the server hears announcements, so deafness is not taken for others' death.
	clock     time.Duration
	heard     time.Duration
	announced time.Duration
	moved     time.Duration // when it last gave a partition away, or the candidates changed
	listening time.Duration // since when; or, while unlisten is nil, when to start again
	unlisten  func()
	joined    time.Duration // when a candidate last did
	movable   int           // laptops that may still be sent away on its account
}

func (s *Server) startElection() {
	n := s.cfg.Partitions
	s.owned, s.notBefore, s.orphaned = make([]*partition, n), make([]time.Duration, n), make([]time.Duration, n)
	if !s.cfg.RelayOnly {
		s.elect()
		s.every(tick, s.elect)
	}
}

// Ready reports whether the server can take laptops.
func (s *Server) Ready() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	claimed := make([]bool, len(s.owned))
	for _, b := range append(slices.Clip(s.peers), s.beacon()) {
		for _, c := range b.claims {
			claimed[c.partition] = claimed[c.partition] || c.epoch > 0
		}
	}
	return !s.draining && !s.isolated && (s.cfg.RelayOnly || !slices.Contains(claimed, false))
}

func (s *Server) partitions() []*partition {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.owned), func(p *partition) bool { return p == nil })
}

func (s *Server) beacon() beacon {
	b := beacon{addr: s.cfg.Addr, draining: s.draining, laptops: len(s.laptops)}
	for _, p := range s.owned {
		if p != nil {
			b.claims = append(b.claims, claim{p.number, p.epoch.Load()})
		}
	}
	return b
}

func (s *Server) announce() {
	s.announced = s.env.Now()
	if s.cfg.Alone || !s.candidate {
		return
	}
	var w wire.Writer
	b := s.beacon()
	w.Text(b.addr)
	w.Bool(b.draining)
	w.Int(b.laptops)
	w.Int(len(b.claims))
	for _, c := range b.claims {
		w.Int(c.partition)
		w.Uint(c.epoch)
	}
	s.cfg.Stores[0].Announce(beaconTopic, w)
}

func (s *Server) hear(data []byte) {
	r := &wire.Reader{Rest: data}
	b := beacon{addr: r.Text(), draining: r.Bool(), laptops: r.Int()}
	b.claims = wire.List(r, func() claim { return claim{int(r.Upto(uint64(len(s.routes) - 1))), r.Uint()} })
	if r.Done() != nil {
		return
	}
	s.mu.Lock()
	now := s.env.Now()
	s.clock += min(now-s.heard, beaconEvery+tick)
	s.heard, b.heard = now, s.clock
	var deposed []*partition
	if b.addr != s.cfg.Addr {
		i, known := slices.BinarySearchFunc(s.peers, b, byAddr)
		if !known {
			s.peers = slices.Insert(s.peers, i, b)
			s.moved = now
			s.joined, s.movable = now, len(s.laptops)
		}
		s.peers[i] = b
		for _, c := range b.claims {
			if p := s.owned[c.partition]; p != nil && p.epoch.Load() > 0 && p.epoch.Load() < c.epoch {
				deposed = append(deposed, p)
			}
		}
	}
	s.mu.Unlock()
	for _, p := range deposed {
		p.stop(errDeposed)
	}
}

func byAddr(a, b beacon) int { return cmp.Compare(a.addr, b.addr) }

func (s *Server) stopListening() {
	if stop := s.unlisten; stop != nil {
		s.unlisten = nil
		s.env.Go(stop)
	}
}

func (s *Server) elect() {
	s.mu.Lock()
	now := s.env.Now()
	var spare *partition
	if s.cfg.Alone {
		for n := range s.owned {
			s.take(n, now)
		}
	} else if s.listen(now) {
		spare = s.assign(now)
	}
	if now-s.announced >= beaconEvery-tick/2 {
		s.announce()
	}
	was := s.isolated
	s.isolated = s.candidate && now-s.heard > deafAfter
	shed, surplus := s.isolated && !was, s.surplus(now)
	s.mu.Unlock()

	if spare != nil {
		spare.release()
	}
	if shed {
		s.log.Warn("cut off from the store; sending laptops elsewhere")
		surplus = s.connected()
	}
	for _, l := range surplus {
		l.dismiss(refuseElsewhere)
	}
	if shed {
		// TCP backs off for seconds on a cut link, and would hold up the laptops that come once the network is mended.
		for _, r := range s.routes {
			r.stop()
		}
	}
}

// surplus returns a few laptops to send elsewhere, if a server has joined and this one has more than its share.
// Otherwise each restart would leave the laptops on fewer servers. It gives up in the end, since they may know no other.
// A laptop that has yet to catch up after an outage stays: it would take this for more of the outage, and pause again.
func (s *Server) surplus(now time.Duration) (laptops []*laptop) {
	own := len(s.laptops)
	if s.movable <= 0 || now-s.joined > shareFor || s.isolated || !s.candidate {
		return nil // to one that only listens now and then, every candidate seems to have just joined
	}
	all, servers := own, 1
	for _, b := range s.peers {
		if !b.draining {
			all += b.laptops
			servers++
		}
	}
	if share := all / servers; own > share+share/10+10 {
		for range 1 + own/100 {
			l := s.laptops[s.env.Random()%uint64(own)]
			if since := time.Duration(l.served.Load()); since > 0 && now-since >= shareAfter {
				laptops = append(laptops, l)
			}
		}
	}
	s.movable -= len(laptops)
	return laptops
}

// listen decides whether the server is needed as a candidate, and reports whether it knows enough to act as one.
func (s *Server) listen(now time.Duration) bool {
	if s.unlisten == nil {
		if now >= s.listening {
			s.peers, s.listening, s.heard, s.clock = nil, now, now, 0
			s.unlisten = s.cfg.Stores[0].Listen(beaconTopic, s.hear)
		}
		return false
	}
	s.peers = slices.DeleteFunc(s.peers, func(b beacon) bool {
		dead := s.clock-b.heard > deadAfter
		if dead {
			s.moved, s.movable = now, 0 // laptops that are sent away might try the dead one
		}
		return dead
	})
	if now-s.listening < beaconEvery+tick {
		return false
	}
	ahead := 0
	for _, b := range s.peers {
		if !b.draining && (len(b.claims) > 0 || b.addr < s.cfg.Addr || !s.candidate) {
			ahead++
		}
	}
	if ahead >= len(s.owned)+spares && len(s.beacon().claims) == 0 {
		s.stopListening()
		s.candidate, s.listening = false, now+restFor+time.Duration(s.env.Random()%uint64(restFor))
		return false
	}
	if !s.candidate {
		s.candidate, s.heard, s.clock = true, now, max(s.clock, 1)
		clear(s.orphaned)
		s.notBefore = slices.Repeat([]time.Duration{now + deadAfter}, len(s.owned))
	}
	return now-s.heard < deadAfter
}

// assign deals unclaimed partitions to the least loaded candidates, and takes this server's share. If all are
// claimed and this server has the most, it returns one to give away.
func (s *Server) assign(now time.Duration) (spare *partition) {
	me := s.beacon()
	all := append(slices.Clone(s.peers), me)
	claimed := make([]bool, len(s.owned))
	for _, b := range all {
		for _, c := range b.claims {
			claimed[c.partition] = true
		}
	}
	all = slices.DeleteFunc(all, func(b beacon) bool { return b.draining })
	if s.draining {
		return nil
	}
	byLoad := func(a, b beacon) int { return cmp.Or(len(a.claims)-len(b.claims), byAddr(a, b)) }
	slices.SortFunc(all, byLoad)
	most, least := all[len(all)-1], all[0]

	for n := range claimed {
		if claimed[n] {
			s.orphaned[n] = 0
			continue
		}
		s.orphaned[n] = cmp.Or(s.orphaned[n], s.clock)
		// If the first choice does not take it, the next ones try in turn.
		if rank := slices.IndexFunc(all, func(b beacon) bool { return b.addr == me.addr }); s.clock-s.orphaned[n] >= time.Duration(rank)*2*deadAfter {
			s.take(n, now)
		}
		all[0].claims = append(slices.Clip(all[0].claims), claim{})
		slices.SortFunc(all, byLoad)
	}
	if !slices.Contains(claimed, false) && most.addr == me.addr && len(most.claims) > len(least.claims)+1 && now-s.moved > 2*deadAfter {
		s.moved = now - deadAfter
		return s.owned[me.claims[s.env.Random()%uint64(len(me.claims))].partition]
	}
	return nil
}

func (s *Server) take(n int, now time.Duration) {
	if s.owned[n] == nil && now >= s.notBefore[n] && !s.draining && !s.stopped.Load() {
		s.owned[n], s.announced = newPartition(s, n), 0
		s.env.Go(s.owned[n].takeOver)
	}
}

// lost notes that a partition has stopped. After a failure the server leaves it alone for a moment.
func (s *Server) lost(p *partition, failed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.owned[p.number] = nil
	if failed {
		s.notBefore[p.number] = s.env.Now() + deadAfter
	}
	s.announce()
}

// handOff asks each partition to stop after its current commit, and reports whether any is left.
func (s *Server) handOff() bool {
	owned := s.partitions()
	for _, p := range owned {
		p.release()
	}
	return len(owned) > 0
}
