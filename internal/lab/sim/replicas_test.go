package sim

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

var growthSeeds = flag.Uint64("growth-seeds", 60, "how many seeds to run in which the store gets more replicas amid faults")

const grewToFive, grewToThree = "the store keeps five replicas", "the store keeps three replicas"

// awaitAdding is a node that has been started with --join. It learns who it is from any node that has the new layout,
// whether or not the operator has had an answer.
func (c *cluster) awaitAdding(h *host) {
	for _, other := range c.nodes {
		if other.process == nil {
			continue
		}
		if l := other.data.node.Status().Layout; l != nil && l.Find(h.name) != 0 {
			h.data.id, h.data.layout = l.Find(h.name), l
			c.w.after(c.w.while(), nil, h.start)
			return
		}
	}
	c.w.after(200*time.Millisecond, nil, func() { c.awaitAdding(h) })
}

// grow has the operator start the nodes that more replicas need, and ask for those. It goes on until it knows the outcome.
func (c *cluster) grow(replicas int) {
	w := c.w
	var add []string
	for len(c.layout.Active())+len(add) < replicas {
		add = append(add, c.addHost().name)
	}
	c.changing = true
	for _, name := range add {
		c.awaitAdding(c.host(name))
	}
	e := w.newClientMachine("operator")
	client := raftstore.NewClient(e, c.addrs(), "")
	e.Go(func() {
		for c.changing {
			ctx, _ := e.Timeout(time.Minute)
			if layout, err := client.Grow(ctx, replicas, add); err == nil {
				c.layout, c.changing = layout, false
			}
		}
		w.count(nil, map[int]string{3: grewToThree, 5: grewToFive}[replicas])
		if c.first.Founders == 1 { // from its next start it has --join
			c.nodes[0].data.layout = c.layout
		}
		client.Close()
	})
}

// keepGrowing takes the cluster to five replicas, sooner or later, if it can grow at all.
func (c *cluster) keepGrowing() {
	w, isUnadded := c.w, func(h *host) bool { return h.data.id == 0 }
	if !c.changing && c.layout.Replicas() > c.first.Replicas() && !slices.ContainsFunc(c.nodes, isUnadded) && c.unsettled() == nil {
		c.hasGrown = true
	}
	mayGrow := c.layout.Replicas() == 3 || c.layout.Replicas() == 1 && len(c.nodes) == 1
	if mayGrow && !c.changing && !w.healed && w.chance(0.3) {
		c.grow(oneOf(w, c.layout.Replicas()+2, c.layout.Replicas()+2, 5))
	}
	w.after(w.between(0, time.Second), nil, c.keepGrowing)
}

// These are the seeds of TestStoreSeeds, so the answers must be linearizable, and nothing may be lost.
func TestReplicasAreRaisedAmidFaults(t *testing.T) {
	t.Parallel()
	paths := map[string]int{}
	for seed := *from; seed < *from+*growthSeeds; seed++ {
		r := runStoreAfter(seed, Options{}, func(c *cluster) {
			if seed%2 == 0 { // as stet serve has it
				c.nodes = c.nodes[:1]
				c.first, _ = raftstore.NewLayout(c.addrs(), 1, len(c.first.Homes))
				c.layout, c.nodes[0].data.layout = c.first, c.first
			}
			c.keepGrowing()
		})
		if r.Err != nil {
			t.Errorf("seed %d: %v", seed, r.Err)
		}
		for path, n := range r.Paths {
			paths[path] += n
		}
	}
	if *growthSeeds >= 20 && (paths[grewToThree] == 0 || paths[grewToFive] == 0) {
		t.Errorf("%d stores grew to three replicas, and %d to five", paths[grewToThree], paths[grewToFive])
	}
}

func TestThreeZonesGrowToFiveReplicas(t *testing.T) {
	runSites(t, 3, "aabbcc", func(s *site) {
		s.stall = 0
		s.operate(func(e *env, client *raftstore.Client) (err error) {
			ctx, _ := e.Timeout(settleWithin)
			s.layout, err = client.Grow(ctx, 5, nil)
			return err
		})
		s.settle()
		if s.stall > 500*time.Millisecond {
			s.w.fail("a write took %v", s.stall)
		}
		s.failEachZone()
	})
}

// reviveALoneFounder grows a store, and then starts its founder on the disk that it had before.
func reviveALoneFounder(seed uint64, hasJoin bool) error {
	w := newWorld(seed, Options{})
	return w.run(func() {
		w.latency = time.Millisecond
		s := &site{cluster: w.newCluster(1, 1, 2)}
		w.cluster, s.onCommit = s.cluster, func(*machine, store.Log, store.Record) {}
		founder := s.nodes[0]
		founder.start()
		s.settle()
		s.scribe = w.startScribe()
		w.pass(time.Second)
		old := founder.data.disks
		s.grow(3)
		s.settle()
		w.pass(time.Second)
		s.exit(founder)
		if founder.data.disks = old; hasJoin {
			for _, h := range s.nodes[1:] {
				w.partitionFor(founder.machine, h.machine, 5*time.Second)
			}
		} else {
			founder.data.layout = s.first
		}
		founder.start()
		for range 50 {
			if w.pass(100 * time.Millisecond); slices.ContainsFunc(founder.data.node.Status().Groups, func(g raftstore.GroupStatus) bool {
				return len(g.Voters) == 1 && founder.data.node.Leads(g.Group)
			}) {
				w.fail("the founder serves alone")
			}
		}
		s.settle()
		s.scribe.stopped = true
		s.checkNothingIsLost()
	})
}

func (w *world) partitionFor(a, b *machine, d time.Duration) {
	w.cut(a, b, d)
	w.cut(b, a, d)
}

func TestAFounderWithADiskFromWhenItWasAloneAsksTheOthers(t *testing.T) {
	for seed := range uint64(4) {
		if err := reviveALoneFounder(seed, seed%2 == 0); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	defer flaw.Plant(t, flaw.StillAlone)()
	if err := reviveALoneFounder(0, true); err == nil || !strings.Contains(err.Error(), "serves alone") && !strings.Contains(err.Error(), "on another node") {
		t.Errorf("with the flaw: %v", err)
	}
}
