package partition

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
)

// A partition's owner runs on the store node that leads its Raft group, so a commit never crosses the network twice.
// Leading only decides who tries. An owner that has yet to hear that it no longer leads is fenced by the conditional
// append to the partition's log.

// retryTakeover is how long a server leaves a partition alone after it has failed there.
const retryTakeover = host.Tick

// ownership is guarded by the set's lock.
type ownership struct {
	owned            []*partition // by number; nil if not this server's
	notBefore        []time.Duration
	takeoverPatience []atomic.Int64 // beyond storeTimeout; needs no lock
	started          bool           // every partition has had an owner

	firstComplaint time.Duration // of those that have come in a row, with nothing from any relay meanwhile
	lastComplaint  time.Duration
}

// Start begins to take the partitions that the server leads.
func (s *Set) Start() {
	if s.cfg.Leads != nil {
		s.FollowLeadership()
		s.Every(host.Tick, s.FollowLeadership)
	}
	if s.cfg.StepAside != nil {
		s.Listen(link.UnreachableTopic+s.Addr, s.hearComplaint)
	}
	s.Env.Go(s.awaitOwners)
}

// A node that its peers can reach goes on leading, even if no relay can. So relays complain through the store.
const (
	complaintsFor = 400 * time.Millisecond
	stepAsideFor  = time.Minute
)

func (s *Set) hearComplaint([]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.Env.Now()
	heardRelay := time.Duration(s.linkHeard.Load()) >= s.firstComplaint
	// During a takeover relays get no answer, and say nothing more, though they may well have reached this node.
	if now-s.lastComplaint > link.GiveUpAfter || heardRelay || s.isTakingOver() {
		s.firstComplaint = now
	}
	s.lastComplaint = now
	ownsAny := slices.ContainsFunc(s.owned, func(p *partition) bool { return p != nil })
	if ownsAny && now-s.firstComplaint >= complaintsFor {
		s.firstComplaint = now
		s.Log.Warn("no relay can reach this node, so others should lead")
		s.cfg.StepAside(stepAsideFor)
	}
}

func (s *Set) isTakingOver() bool {
	return slices.ContainsFunc(s.owned, func(p *partition) bool { return p != nil && p.epoch.Load() == 0 })
}

// FollowLeadership takes the partitions that Config.Leads gives this server, and gives up the others.
// It is called at every tick anyway.
func (s *Set) FollowLeadership() {
	for n := range s.owned {
		s.mu.Lock()
		leads, p := s.cfg.Leads(n), s.owned[n]
		if leads && p == nil && s.Env.Now() >= s.notBefore[n] && !s.draining && !s.Stopped() {
			s.owned[n] = newPartition(s, n)
			s.Env.Go(s.owned[n].takeOver)
		}
		s.mu.Unlock()
		if !leads && p != nil {
			p.stop(nil)
		}
	}
}

// lost notes that a partition has stopped.
func (s *Set) lost(p *partition, failed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.owned[p.number] = nil
	if failed {
		s.notBefore[p.number] = s.Env.Now() + retryTakeover
	}
}

func (s *Set) partitions() []*partition {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.owned), func(p *partition) bool { return p == nil })
}

// handOff asks each partition to stop after its current commit, and reports whether any is left.
func (s *Set) handOff() bool {
	owned := s.partitions()
	for _, p := range owned {
		p.release()
	}
	return len(owned) > 0
}

// awaitOwners returns once each partition's log names an owner, which in a new cluster takes a moment.
func (s *Set) awaitOwners() {
	for n := 0; n < s.Partitions && !s.Stopped(); {
		ctx, cancel := s.Env.Timeout(host.StoreTimeout)
		head, _ := s.Store.Peek(ctx, catalog.PartitionLog(n))
		cancel()
		if owner, _ := catalog.ReadRecord(head); owner.Addr != "" {
			n++
		} else {
			s.Env.Sleep(host.Tick / 2)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.started = true
}

// Ready reports whether every partition has had an owner, and none is being taken over here.
func (s *Set) Ready() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.started && !s.isTakingOver()
}
