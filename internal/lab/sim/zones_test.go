package sim

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// These tests run the replicated store in zones, and leave it to look after itself.

var zoneSeeds = flag.Uint64("zone-seeds", 2, "how many seeds to run of each story about zones and healing; ten times as many have random faults")

const (
	healAfter   = 20 * time.Second
	copiedGroup = "server: copied a group"
)

// A site is a store whose founders are listed zone by zone, which is the worst order, and a client that writes to all of its groups.
type site struct {
	*cluster
	scribe  *scribe
	stall   time.Duration // the longest that a write has taken
	exposed map[int]time.Duration
}

func runSites(t *testing.T, replicas int, zones string, story func(*site)) {
	if testing.Short() {
		t.Skip("simulates minutes, in one thread")
	}
	t.Parallel()
	for seed := range *zoneSeeds {
		w := newWorld(*from+seed, Options{})
		err := w.run(func() {
			w.latency = time.Millisecond
			c := w.newCluster(len(zones), replicas, len(zones))
			w.cluster, c.healAfter, c.onCommit = c, healAfter, func(*machine, store.Log, store.Record) {}
			for _, h := range c.nodes {
				h.data.sync = time.Millisecond
				h.start()
			}
			s := &site{cluster: c, exposed: map[int]time.Duration{}}
			s.settle()
			s.scribe = w.startScribe()
			s.keepWriting()
			for i, h := range c.nodes { // it is given zones while it serves
				if zones[i] != '-' {
					s.restartIn(h, zones[i:i+1])
				}
			}
			s.settle()
			s.watchZones()
			story(s)
			if s.scribe.stopped = true; w.paths[lossReported] > 0 {
				w.fail("a loss was reported")
			}
			s.checkNothingIsLost()
		})
		if err != nil {
			t.Errorf("seed %d: %v", *from+seed, err)
		}
	}
}

// exit kills nodes so that their connections close. A simulated power cut leaves those dead for a while after the next start,
// which would be a second fault during the next part of a story. To the others, a power cut looks like cutOff.
func (s *site) exit(hosts ...*host) {
	for _, h := range hosts {
		s.w.kill(h.machine, false)
	}
}

func (s *site) restartIn(h *host, zone string) {
	s.exit(h)
	h.data.zone = zone
	h.start()
	s.w.within(settleWithin, func() error {
		if problem := h.data.node.Status().Problem; problem != "" {
			return errors.New(problem)
		}
		return nil
	})
}

func (s *site) settle() {
	s.w.pass(time.Second)
	s.w.within(settleWithin, func() error {
		if s.changing {
			return errors.New("the nodes are being changed")
		}
		return first(s.unsettled, s.unevenlyLed)
	})
}

func (s *site) keepWriting() {
	e := s.w.newClientMachine("writer")
	client := s.newClient(e, "")
	for _, log := range store.OnePerGroup("probe ", len(s.layout.Homes)) {
		e.Go(func() {
			for end := (store.Pos{}); ; e.Sleep(300 * time.Millisecond) {
				ctx, _ := e.Timeout(settleWithin)
				began, err := s.w.now, error(nil)
				if end, err = client.Append(ctx, log, end, nil); err != nil {
					s.w.fail("%v cannot be written: %v", log, err)
				}
				s.stall = max(s.stall, s.w.now-began)
			}
		})
	}
}

// watchZones fails if a zone ever has most of a group's voters, or has half of them for longer than a replacement takes.
func (s *site) watchZones() {
	const every, replacement = 20 * time.Millisecond, 200 * time.Millisecond
	newest := map[int]raftstore.GroupStatus{}
	for _, h := range s.nodes {
		if h.process != nil {
			for _, g := range h.data.node.Status().Groups {
				if g.Applied > newest[g.Group].Applied {
					newest[g.Group] = g
				}
			}
		}
	}
	for group, g := range newest {
		inZone, most := map[string]int{}, 0
		for _, id := range g.Voters {
			inZone[s.nodes[id-1].data.zone]++
			most = max(most, inZone[s.nodes[id-1].data.zone])
		}
		if s.exposed[group] += every; 2*most < len(g.Voters) {
			s.exposed[group] = 0
		}
		if inZone[""] == 0 && (2*most > len(g.Voters) || s.exposed[group] > replacement) {
			s.w.fail("group %d has had the voters %v for %v", group, inZone, s.exposed[group])
		}
	}
	s.w.after(every, nil, s.watchZones)
}

func (s *site) checkNothingIsLost() {
	through := s.nodes[slices.IndexFunc(s.nodes, func(h *host) bool { return h.process != nil })]
	for _, log := range s.scribe.logs {
		held := s.w.readThrough(through, log)
		if slices.ContainsFunc(s.scribe.confirmed[log], func(name string) bool { return !slices.Contains(held, name) }) {
			s.w.fail("%v has lost a record", log)
		}
	}
}

func (s *site) living(zone string) []*host {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(h *host) bool { return h.retired || zone != "" && h.data.zone != zone })
}

func (s *site) cutOff(d time.Duration, hosts ...*host) {
	for _, other := range s.w.machines() {
		if !slices.ContainsFunc(hosts, func(h *host) bool { return h.machine == other }) {
			for _, h := range hosts {
				s.w.cut(h.machine, other, d)
				s.w.cut(other, h.machine, d)
			}
		}
	}
}

// ridesOut fails if a fault makes any replica move, or any write wait for over three seconds.
func (s *site) ridesOut(what string, fault func()) {
	version := s.layout.Version
	s.stall = 0
	fault()
	if s.settle(); s.stall > 3*time.Second || s.layout.Version != version {
		s.w.fail("with %s, a write took %v, and the layout went from %d to %d", what, s.stall, version, s.layout.Version)
	}
}

func (s *site) failEachZone() {
	const lasts = 4 * time.Second
	for _, zone := range []string{"a", "b", "c"} {
		hosts := s.living(zone)
		s.ridesOut("zone "+zone+" gone", func() {
			switch s.w.IntN(3) {
			case 0:
				s.exit(hosts...)
			case 1:
				s.cutOff(lasts, hosts...)
			default:
				for _, h := range hosts {
					h.resumes = s.w.now + lasts
				}
			}
			s.w.pass(lasts)
			startAll(hosts...)
		})
	}
}

func loseZonesAndReplaceNodes(s *site) {
	s.failEachZone()
	for range 3 {
		old, added := oneOf(s.w, s.living("")...), s.addHost()
		added.data.zone, added.data.sync = oneOf(s.w, old.data.zone, old.data.zone, "d"), time.Millisecond
		s.change([]string{added.name}, nil)
		s.w.pass(time.Second)
		added.start()
		s.w.pass(s.w.between(time.Second, 3*time.Second)) // the replicas may still be on their way
		s.change(nil, []string{old.name})
		s.settle()
		s.retire()
	}
	s.failEachZone()
}

func TestAnyZoneMayFail(t *testing.T) { runSites(t, 3, "aabbcc", loseZonesAndReplaceNodes) }
func TestAnyZoneMayFailWithFiveReplicas(t *testing.T) {
	runSites(t, 5, "aabbcc", loseZonesAndReplaceNodes)
}

// expectEcho checks whether a new server hears itself, after a fault that may involve its machine.
func (s *site) expectEcho(want bool, fault func(server *host)) {
	e, heard := s.w.newClientMachine("server"), false
	fault(e.host)
	s.w.pass(time.Second)
	client := s.newClient(e, "")
	client.Expect(s.layout)
	defer client.Close()
	client.Listen(store.EchoTopic, func([]byte) { heard = true })
	client.Announce(store.EchoTopic, nil)
	if s.w.pass(time.Second); heard != want {
		s.w.fail("a server hears itself: %v", heard)
	}
}

func TestAServerKnowsWhetherItsOwnZoneIsTheOneThatIsCutOff(t *testing.T) {
	runSites(t, 3, "aaabc", func(s *site) {
		s.expectEcho(true, func(*host) { s.cutOff(time.Minute, s.living("a")...) })
		s.expectEcho(false, func(server *host) { s.cutOff(time.Minute, append(s.living("a"), server)...) })
		s.w.network = nil
	})
}

func TestEveryNodeIsReplacedAtOnce(t *testing.T) {
	runSites(t, 3, "abc", func(s *site) {
		var added []string
		for _, zone := range []string{"a", "b", "c"} {
			h := s.addHost()
			added, h.data.zone, h.data.sync = append(added, h.name), zone, time.Millisecond
		}
		s.change(added, nil)
		s.settle()
		s.change(nil, s.addrs()[:3])
		s.settle()
		s.retire()
		s.failEachZone()
	})
}

func loseNodesForGood(victims ...int) func(*site) {
	return func(s *site) {
		for _, i := range victims {
			h := s.nodes[i]
			s.exit(h)
			h.retired = true
			s.w.pass(healAfter * 3 / 2) // the placement controller's clock may be slow
			if s.settle(); slices.Contains(slices.Concat(s.layout.Homes...), h.data.id) {
				s.w.fail("%s has not been replaced", h.name)
			}
		}
		s.expectEcho(true, func(*host) {})
		returning := s.nodes[victims[0]]
		returning.retired = false
		returning.start()
		s.w.pass(healAfter / 2)
		if s.settle(); returning.data.node.Status().Replicas == 0 {
			s.w.fail("%s has been given nothing back", returning.name)
		}
	}
}

func TestDeadNodesAreReplacedWithinTheirZones(t *testing.T) {
	runSites(t, 3, "aabbcc", loseNodesForGood(0, 3, 4))
}
func TestDeadNodesAreReplacedWithoutZones(t *testing.T) {
	runSites(t, 3, "------", loseNodesForGood(0, 1, 2))
}

func TestANetworkFaultStartsNoCopying(t *testing.T) {
	runSites(t, 3, "aabbcd", func(s *site) {
		const lasts = healAfter * 3 / 2
		s.ridesOut("a zone cut off", func() {
			s.cutOff(lasts, s.living("a")...)
			s.w.pass(lasts)
		})
		s.ridesOut("one link down for each node", func() {
			for pair := range slices.Chunk(s.nodes, 2) {
				s.w.cut(pair[0].machine, pair[1].machine, lasts)
				s.w.cut(pair[1].machine, pair[0].machine, lasts)
			}
			s.w.pass(lasts)
		})
	})
}

func TestAZonesLastNodeIsNeitherReplacedElsewhereNorRemoved(t *testing.T) {
	runSites(t, 3, "aabc", func(s *site) {
		last := s.nodes[3]
		s.ridesOut("it dead", func() {
			s.exit(last)
			s.change(nil, []string{last.name})
			s.w.pass(healAfter * 3 / 2)
			last.start()
		})
	})
}

func TestLeadersPreferAZone(t *testing.T) {
	runSites(t, 3, "aabbcc", func(s *site) {
		e, copies := s.w.newClientMachine("operator"), s.w.paths[copiedGroup]
		e.Go(func() {
			ctx, _ := e.Timeout(settleWithin)
			if _, err := s.newClient(e, "").PreferLeaders(ctx, "b"); err != nil {
				s.w.fail("%v", err)
			}
		})
		if s.settle(); s.w.paths[copiedGroup] > copies {
			s.w.fail("that took copying")
		}
		s.failEachZone()
		for _, h := range s.nodes {
			if leads := h.data.node.Status().Leads[raftstore.Urgent]; leads != map[string]int{"b": 3}[h.data.zone] {
				s.w.fail("%s, in zone %s, leads %d partitions", h.name, h.data.zone, leads)
			}
		}
	})
}

func (s *site) expectIdle(h *host, why string) {
	if status := h.data.node.Status(); status.Leads != [raftstore.Lanes]int{} {
		s.w.fail("%s is %s, and leads %v", h.name, why, status.Leads)
	}
}

func TestASlowNodeHandsItsPartitionsOver(t *testing.T) {
	runSites(t, 3, "---", func(s *site) {
		const within = 8 * time.Second
		h := oneOf(s.w, s.nodes...)
		s.ridesOut("a distant node", func() {
			h.distance = 125 * time.Millisecond
			s.w.pass(within)
			s.expectIdle(h, "far away")
			h.distance = 0
		})
		s.ridesOut("a starved node", func() {
			for end := s.w.now + within; s.w.now < end; s.w.pass(330 * time.Millisecond) {
				h.resumes = s.w.now + 300*time.Millisecond
			}
			s.expectIdle(h, "starved")
		})
		for _, h := range s.nodes {
			h.distance = 40 * time.Millisecond
		}
		s.w.pass(within)
		s.settle() // all are far apart, so none is slow
	})
}

func TestAFlappingNodeIsNotHandedItsPartitionsBack(t *testing.T) {
	runSites(t, 3, "----", func(s *site) {
		h := oneOf(s.w, s.nodes...)
		s.ridesOut("a flapping link", func() {
			for flap := range 10 {
				s.cutOff(time.Second, h)
				if s.w.pass(4 * time.Second); flap > 1 {
					s.expectIdle(h, "flapping")
				}
			}
		})
	})
}

// These are the seeds of TestStoreSeeds, with zones, and a placement controller that gives up on a node within seconds.
func TestStoreSeedsWithZonesAndHealing(t *testing.T) {
	t.Parallel()
	for seed := range 10 * *zoneSeeds {
		r := runStoreAfter(*from+seed, Options{}, func(c *cluster) {
			c.healAfter = oneOf(c.w, time.Second, 3*time.Second)
			c.zones = oneOf(c.w, nil, []string{"a", "b", "c"}, []string{"a", "b", "c", "d"})
			for i, h := range c.nodes {
				h.data.zone = c.zoneOf(i)
			}
		})
		if r.Err != nil {
			t.Errorf("seed %d: %v", *from+seed, r.Err)
		}
	}
}
