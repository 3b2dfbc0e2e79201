package sim

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/overload"
	"github.com/stetsync/stet/internal/store"
)

// These tests run the replicated store on processors that can be overloaded. A client for each partition commits what has been
// typed since its last commit, and the partition's leader is charged an owner's work for that.

var placementSeeds = flag.Uint64("placement-seeds", 2, "how many seeds to run of each story about load and leaders")

const (
	keyCosts  = 100 * time.Microsecond // of the leader's core
	mostKeys  = 300                    // in one commit; beyond that typists are slowed down
	commitGap = 50 * time.Millisecond  // on average
)

// A busyStore has one core on each node.
type busyStore struct {
	*cluster
	demand    []float64 // by partition, in cores
	leaders   []*host
	takeovers []takeover
	waits     []time.Duration // of commits
}

type takeover struct {
	at time.Duration
	by *host
}

func runBusyStore(seed uint64, zones string, partitions int, story func(*busyStore)) error {
	w := newWorld(seed, Options{})
	return w.run(func() {
		w.latency = time.Millisecond
		s := &busyStore{cluster: w.newCluster(len(zones), 3, partitions), demand: make([]float64, partitions), leaders: make([]*host, partitions)}
		w.cluster, s.healAfter = s.cluster, time.Hour
		s.onCommit = func(by *machine, _ store.Log, r store.Record) { w.charge(by, time.Duration(len(r.Data))*keyCosts) }
		for i, h := range s.nodes {
			if h.data.sync, h.rate = time.Millisecond, 1; zones[i] != '-' {
				h.data.zone = zones[i : i+1]
			}
			h.meter(1, prices{perEvent: 10 * time.Microsecond, perMessage: 5 * time.Microsecond})
			h.start()
		}
		w.pass(2 * time.Second)
		w.within(settleWithin, func() error { return first(s.unsettled, s.unevenlyLed) })
		for partition := range partitions {
			s.keepTyping(partition)
		}
		s.watchLeaders()
		s.during(3 * time.Second)
		story(s)
	})
}

func (s *busyStore) keepTyping(partition int) {
	w := s.w
	e, log := w.newClientMachine("typist"), catalog.PartitionLog(partition)
	client := s.newClient(e, "")
	e.Go(func() {
		for end, last := (store.Pos{}), w.now; ; e.Sleep(w.between(commitGap/2, commitGap*3/2)) {
			keys := min(mostKeys, int(s.demand[partition]*float64(w.now-last)/float64(keyCosts)))
			last = w.now
			ctx, _ := e.Timeout(settleWithin)
			var err error
			if end, err = client.Append(ctx, log, end, make([]byte, keys)); err != nil {
				w.fail("partition %d cannot be written: %v", partition, err)
			}
			if s.waits = append(s.waits, w.now-last); end.Number%20 == 0 {
				_ = client.Trim(ctx, log, end.Number, end)
			}
		}
	})
}

// watchLeaders notes each change of owner. A node that is cut off may believe for a moment that it still is one.
func (s *busyStore) watchLeaders() {
	for partition, homes := range s.layout.Homes {
		for _, id := range homes {
			h, last := s.nodes[id-1], s.leaders[partition]
			if h != last && h.process != nil && h.data.node.Leads(partition) && (last == nil || last.process == nil || !last.data.node.Leads(partition)) {
				s.leaders[partition], s.takeovers = h, append(s.takeovers, takeover{s.w.now, h})
			}
		}
	}
	s.w.after(20*time.Millisecond, nil, s.watchLeaders)
}

// during lets time pass, and keeps only its takeovers and waits.
func (s *busyStore) during(d time.Duration) {
	s.takeovers, s.waits = nil, nil
	s.w.pass(d)
}

// offer gives each node so many cores' worth of typing, in the partitions whose home it is.
func (s *busyStore) offer(cores float64, nodes ...*host) {
	for partition, homes := range s.layout.Homes {
		if slices.Contains(nodes, s.nodes[homes[0]-1]) {
			s.demand[partition] = cores * float64(len(s.nodes)) / float64(len(s.demand))
		}
	}
}

func (s *busyStore) expectTakeovers(when string, least, most int) {
	if n := len(s.takeovers); n < least || n > most {
		s.w.fail("%s there were %d takeovers, and not from %d to %d", when, n, least, most)
	}
}

// expectWaits looks at the wait that a share of the commits did not exceed.
func (s *busyStore) expectWaits(when string, share float64, least, most time.Duration) {
	if wait := slices.Sorted(slices.Values(s.waits))[int(share*float64(len(s.waits)-1))]; wait < least || wait > most {
		s.w.fail("%s commits took %v, and not from %v to %v", when, wait, least, most)
	}
}

// expectApart fails if any node has taken two partitions over within so long.
func (s *busyStore) expectApart(gap time.Duration) {
	last := map[*host]time.Duration{}
	for _, t := range s.takeovers {
		if at, took := last[t.by]; took && t.at-at < gap {
			s.w.fail("%s took two partitions over within %v", t.by.name, t.at-at)
		}
		last[t.by] = t.at
	}
}

func (s *busyStore) expectAllAtHome() {
	if err := s.unevenlyLed(); err != nil {
		s.w.fail("%v", err)
	}
}

func overloadEveryNode(s *busyStore) {
	for _, cores := range []float64{0.5, 0.9, 1, 1.1, 2, 8} {
		s.offer(cores, s.nodes...)
		s.during(8 * time.Second)
		s.expectTakeovers(fmt.Sprint("at a load of ", cores), 0, 0)
	}
	s.expectWaits("at the highest load", 0.5, 2*overload.OnTime, time.Second)
	s.offer(0.5, s.nodes...)
	s.during(15 * time.Second)
	s.expectTakeovers("after the overload", 0, 0)
}

func takeHalfOfANodesCores(s *busyStore) {
	s.offer(0.6, s.nodes...)
	s.during(3 * time.Second)
	starved := oneOf(s.w, s.nodes...)
	starved.processor.cores /= 2
	s.during(15 * time.Second)
	s.expectTakeovers("once it was starved", 1, 4)
	given := len(s.takeovers)
	s.during(45 * time.Second)
	if given += len(s.takeovers); given > 4 || slices.ContainsFunc(s.takeovers, func(t takeover) bool { return t.by == starved }) {
		s.w.fail("there were %d takeovers while it was starved, or one was its own", given)
	}
	s.expectWaits("once it had been relieved", 0.9, 0, 2*overload.OnTime)

	starved.processor.cores *= 2
	s.during(20 * time.Second)
	s.expectTakeovers("once it had its cores again", given, given)
	s.expectApart(2 * time.Second)
	s.expectAllAtHome()
}

func takeNearlyAllOfANodesCores(s *busyStore) {
	s.offer(0.4, s.nodes...)
	s.during(3 * time.Second)
	starved := oneOf(s.w, s.nodes...)
	starved.processor.cores /= 8
	s.during(15 * time.Second)
	s.expectTakeovers("once it was starved", 5, 6)
	s.during(30 * time.Second)
	s.expectTakeovers("once it had been relieved", 0, 1)
}

func heatOneNode(s *busyStore) {
	s.offer(0.05, s.nodes...)
	s.offer(1.8, s.nodes[0])
	s.during(15 * time.Second)
	s.expectTakeovers("once it was hot", 2, 3)
	s.expectApart(time.Second)
	s.during(40 * time.Second)
	s.expectTakeovers("once it had been relieved", 0, 0)
	s.expectWaits("once it had been relieved", 0.9, 0, 2*overload.OnTime)
}

func overloadOnePartition(s *busyStore) {
	s.offer(0.1, s.nodes...)
	for _, h := range s.nodes {
		h.processor.cores = 0.25 // so that one commit at a time is enough
	}
	s.demand[0] = 2
	s.during(20 * time.Second)
	s.expectTakeovers("with one partition that no node can carry", 1, 5) // it moves once, and then its neighbours leave
	s.during(30 * time.Second)
	s.expectTakeovers("from then on", 0, 0)
}

// Now one node and now two have a second's work to do at once, while the others listen.
func makeSomeNodesBusy(s *busyStore) {
	s.offer(0.5, s.nodes...)
	for round := range 6 {
		for i := range 1 + round%2 {
			s.w.charge(s.nodes[(round+i)%3].machine, 900*time.Millisecond)
		}
		s.during(4 * time.Second)
		s.expectTakeovers("while some were busy", 0, 0)
	}
	s.w.charge(s.nodes[0].machine, time.Hour)
	s.during(3 * time.Second)
	if led := s.nodes[1].data.node.Status().Leads[0] + s.nodes[2].data.node.Status().Leads[0]; led != len(s.demand) {
		s.w.fail("one node is stuck, and the others lead %d partitions", led)
	}
}

// Every node is stopped at once, again and again, so that none hears another for a second.
func makeEveryNodeLate(s *busyStore) {
	s.offer(0.5, s.nodes...)
	for range 8 {
		for _, h := range s.nodes {
			h.resumes = s.w.now + s.w.between(time.Second, 1200*time.Millisecond)
		}
		s.during(s.w.between(1500*time.Millisecond, 3*time.Second))
		s.expectTakeovers("while all were late", 0, 0)
	}
	// It still finds the dead.
	s.offer(8, s.nodes...)
	s.during(3 * time.Second)
	s.w.kill(s.nodes[0].machine, false)
	for _, h := range s.nodes[1:] {
		s.w.cut(s.nodes[0].machine, h.machine, time.Hour)
	}
	s.during(3 * time.Second) // as docs/guarantees.md has it
	s.expectTakeovers("once one had died", 4, 4)
}

func loseAZoneUnderLoad(s *busyStore) {
	s.offer(0.6, s.nodes...)
	s.during(3 * time.Second)
	zone := oneOf(s.w, "a", "b", "c")
	lost := slices.DeleteFunc(slices.Clone(s.nodes), func(h *host) bool { return h.data.zone != zone })
	for _, h := range lost {
		for _, other := range s.w.machines() {
			s.w.cut(h.machine, other, 10*time.Second)
		}
		s.w.kill(h.machine, false)
	}
	s.during(10 * time.Second)
	s.expectTakeovers("without a zone", len(s.demand)/3, len(s.demand)/3)
	s.expectWaits("without a zone", 1, 0, 1500*time.Millisecond)
	for _, h := range s.nodes {
		if leads := h.data.node.Status().Leads[0]; h.process != nil && leads != 6 {
			s.w.fail("%s leads %d partitions", h.name, leads)
		}
	}
	startAll(lost...)
	s.during(15 * time.Second)
	s.expectTakeovers("once it was back", len(s.demand)/3, len(s.demand)/3)
	s.expectWaits("once it was back", 1, 0, 500*time.Millisecond)
	s.expectApart(150 * time.Millisecond)
	s.expectAllAtHome()
}

// complain has relays complain of a node, as its owner would report it.
func (s *busyStore) complain(h *host, from, lasts time.Duration) {
	var complaints overload.Complaints
	var meter overload.Meter
	heard := s.w.now + from - 600*time.Millisecond
	for at := from; at < from+lasts; at += 100 * time.Millisecond {
		s.w.after(at, h.process, func() { h.data.node.Complain(complaints.Hear(&meter, s.w.now, heard)) })
	}
}

func complainOfEveryNodeAndThenOfTwo(s *busyStore) {
	for _, h := range s.nodes {
		s.complain(h, s.w.between(0, 200*time.Millisecond), 3*time.Second)
	}
	s.during(10 * time.Second)
	s.expectTakeovers("while relays reached nobody", 0, 0)
	s.complain(s.nodes[0], 0, time.Second)
	s.complain(s.nodes[1], 0, time.Second)
	s.during(550 * time.Millisecond)
	if s.expectTakeovers("once they reached only one node", 8, 8); slices.ContainsFunc(s.leaders, func(h *host) bool { return h != s.nodes[2] }) {
		s.w.fail("another leads")
	}
	s.during(30 * time.Second)
	s.expectTakeovers("afterwards", 0, 0)
}

var placementStories = []struct {
	name       string
	zones      string
	partitions int
	story      func(*busyStore)
	catches    flaw.Flaw
}{
	{"nodes that are all late blame nobody", "---", 12, makeEveryNodeLate, flaw.BlameWhileLate},
	{"a busy node is not taken for dead", "---", 12, makeSomeNodesBusy, flaw.SilentWhileBusy},
	{"complaints of every node move nothing", "---", 12, complainOfEveryNodeAndThenOfTwo, ""},
	{"an even overload moves nothing", "---", 12, overloadEveryNode, flaw.MoveWithoutRoom},
	{"a starved node is relieved, and does not flap", "---", 18, takeHalfOfANodesCores, flaw.TakeAllBack},
	{"a node with hardly any cores is relieved in time", "---", 18, takeNearlyAllOfANodesCores, ""},
	{"a hot node's partitions are spread, and stay", "------", 24, heatOneNode, flaw.TakeAllBack},
	{"a partition that is too much for any node stays", "---", 12, overloadOnePartition, flaw.MoveWithoutRoom},
	{"only a lost zone's partitions move, evenly", "aabbcc", 24, loseAZoneUnderLoad, ""},
}

func TestLoadAndLeaders(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates minutes, in one thread")
	}
	t.Parallel()
	for _, c := range placementStories {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for seed := *from; seed < *from+*placementSeeds; seed++ {
				if err := runBusyStore(seed, c.zones, c.partitions, c.story); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

func TestPlantedFlawsOfPlacementAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates minutes, in one thread")
	}
	for _, c := range placementStories {
		if c.catches == "" {
			continue
		}
		t.Run(c.name, func(t *testing.T) {
			defer flaw.Plant(t, c.catches)()
			err := cmp.Or(runBusyStore(1, c.zones, c.partitions, c.story), errors.New("nothing fails"))
			if t.Log(err); !strings.Contains(err.Error(), "takeovers") {
				t.Errorf("with a node that %s, %v", c.catches, err)
			}
		})
	}
}
