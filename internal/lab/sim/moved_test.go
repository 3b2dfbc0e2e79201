package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// These tests are about groups that have moved wholly off the founders.

// A growth is a cluster that has doubled, so that some groups have none of their first members.
type growth struct {
	*cluster
	founders, added []*host
	early           map[*host][raftstore.Lanes]contents // the founders' disks from before
}

// runGrowth grows a cluster under load, and strikes. No record may be lost, and no loss reported.
func runGrowth(t *testing.T, strike func(growth)) { runGrowthAfter(t, 5, func(*cluster) {}, strike) }

func runGrowthAfter(t *testing.T, seeds uint64, before func(*cluster), strike func(growth)) {
	for seed := range seeds {
		w := newWorld(seed, Options{})
		err := w.run(func() {
			w.latency = oneOf(w, time.Millisecond, 5*time.Millisecond)
			c := w.newCluster(3, 3, 6)
			w.cluster, c.mayFork = c, true
			startAll(c.nodes...)
			c.settle()
			s := w.startScribe()
			w.pass(time.Second)
			g := growth{cluster: c, founders: slices.Clone(c.nodes), early: map[*host][raftstore.Lanes]contents{}}
			var fresh []string
			for _, h := range g.founders {
				g.early[h] = h.data.disks
				g.added = append(g.added, c.addHost())
				fresh = append(fresh, c.nodes[len(c.nodes)-1].name)
			}
			before(c)
			c.change(fresh, nil)
			c.settle()
			if !slices.ContainsFunc(c.layout.Homes, func(homes []uint64) bool { return slices.Min(homes) > 3 }) {
				w.fail("no group has left all the founders")
			}
			strike(g)
			c.settle()
			s.stopped = true
			if w.pass(5 * time.Second); s.lost() {
				w.fail("a confirmed record is gone")
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// replaceDisks empties some disks in turn, and lets each catch up.
func (g growth) replaceDisks(hosts ...*host) {
	for _, h := range hosts {
		wipe(h)
		h.start()
		g.settle()
		g.w.pass(time.Second)
	}
}

// startWithoutTheAdded starts the founders well before the others.
func (g growth) startWithoutTheAdded() {
	g.w.stop(g.added...)
	startAll(g.founders...)
	g.w.pass(10 * time.Second)
	for _, h := range g.founders {
		for _, group := range h.data.node.Status().Groups {
			if slices.Min(g.layout.Homes[group.Group%len(g.layout.Homes)]) > 3 && h.data.node.Leads(group.Group) {
				g.w.fail("%s leads group %d, which has moved", h.name, group.Group)
			}
		}
	}
	startAll(g.added...)
}

func TestFoundersWithReplacedDisksDoNotFoundAMovedGroupAgain(t *testing.T) {
	t.Parallel()
	runGrowth(t, func(g growth) {
		g.replaceDisks(g.founders...)
		g.w.stop(g.nodes...)
		g.startWithoutTheAdded()
	})
}

func TestAnOldDiskDoesNotReviveAMovedGroupWithMembersThatHaveForgottenIt(t *testing.T) {
	t.Parallel()
	runGrowth(t, func(g growth) {
		old := g.founders[2]
		g.replaceDisks(g.founders[:2]...)
		g.w.stop(old)
		old.data.disks = g.early[old]
		g.startWithoutTheAdded()
	})
}

// A founder that was down while its groups moved has the same disk as one that went back to before that.
func TestAnOldDiskDoesNotReviveAMovedGroupWithAMemberThatMissedTheMove(t *testing.T) {
	t.Parallel()
	runGrowth(t, func(g growth) {
		g.replaceDisks(g.founders[0])
		g.w.stop(g.founders[1:]...)
		for _, h := range g.founders[1:] {
			h.data.disks = g.early[h]
		}
		g.startWithoutTheAdded()
	})
}

// A group moves from A to X while B is down. A's disk is replaced. Then B returns, with C on an old disk, while X is away.
func TestAnOldDiskDoesNotUndoAMoveThatOnlyAnAbsentNodeKnowsOf(t *testing.T) {
	w := newWorld(1, Options{})
	err := w.run(func() {
		w.latency = time.Millisecond
		c := w.newCluster(3, 3, 4)
		w.cluster, c.mayFork, c.mayLose = c, true, true
		startAll(c.nodes...)
		c.settle()
		w.startScribe()
		w.pass(time.Second)
		early := map[*host][raftstore.Lanes]contents{}
		for _, h := range c.nodes {
			early[h] = h.data.disks
		}
		x := c.addHost()
		c.change([]string{x.name}, nil)
		c.settle()
		stays := func(h *host) bool { return slices.Contains(c.layout.Homes[0], h.data.id) }
		left := c.nodes[slices.IndexFunc(c.nodes, func(h *host) bool { return !stays(h) })]
		growth{cluster: c}.replaceDisks(left)
		w.stop(c.nodes...)
		for h, disks := range early { // B's is what it would have had
			if h != left {
				h.data.disks = disks
			}
		}
		startAll(c.nodes[:3]...)
		w.pass(10 * time.Second)
		if slices.ContainsFunc(c.nodes[:3], func(h *host) bool { return h.data.node.Leads(0) }) {
			w.fail("the group goes on without what only %s has", x.name)
		}
		startAll(x)
		c.settle()
	})
	if err != nil {
		t.Error(err)
	}
}

// beginRemoval removes some of the added nodes, and stops them all before they have given much back.
func (g growth) beginRemoval(count int) {
	g.change(nil, g.addrs()[len(g.founders):][:count])
	for g.changing {
		g.w.pass(time.Millisecond)
	}
	g.w.pass(150 * time.Millisecond) // so that the founders hear of it
	g.w.stop(g.added...)
}

func TestAnOldDiskDoesNotReviveAGroupThatRemovedNodesStillHold(t *testing.T) {
	t.Parallel()
	runGrowth(t, func(g growth) {
		old := g.founders[2]
		g.replaceDisks(g.founders[:2]...)
		g.beginRemoval(3)
		g.w.stop(old)
		old.data.disks = g.early[old]
		for range 2 {
			g.w.stop(old)
			old.start()
			g.w.pass(8 * time.Second)
		}
		startAll(g.added...)
	})
}

// The old disk has also lost its last writes. Its replicas then count as blank, and wait only for the active nodes.
// In about one seed of twenty, an empty replica hears it first, after its restart check and before it has caught up.
func TestAnOldAndDamagedDiskDoesNotReviveAGroupThatRemovedNodesStillHold(t *testing.T) {
	t.Parallel()
	runGrowthAfter(t, 40, func(*cluster) {}, func(g growth) {
		old := g.founders[2]
		g.replaceDisks(g.founders[:2]...)
		g.beginRemoval(3)
		g.w.stop(old)
		var views [raftstore.Lanes]raftstore.View
		var short [raftstore.Lanes]bool
		for lane, early := range g.early[old] {
			views[lane], short[lane], old.data.disks[lane] = early, true, nil
		}
		if _, err := raftstore.Salvage(views, short, nil, func(lane int, changes []raftstore.Change) {
			old.data.disks[lane] = old.data.disks[lane].changed(changes)
		}); err != nil {
			g.w.fail("%v", err)
		}
		old.data.repairing = true
		old.start()
		g.w.pass(8 * time.Second)
		startAll(g.added...)
	})
}

// One founder is cut off from before the growth, and removed as dead. It has not restarted, so it has no restart check.
func TestAFrozenNodeDoesNotReviveAGroupThatRemovedNodesStillHold(t *testing.T) {
	t.Parallel()
	isolate := func(c *cluster) {
		for _, other := range c.nodes {
			c.w.cut(c.nodes[2].machine, other.machine, time.Hour)
			c.w.cut(other.machine, c.nodes[2].machine, time.Hour)
		}
		c.nodes[2].retired = true // so that nobody waits for it
	}
	runGrowthAfter(t, 5, isolate, func(g growth) {
		g.change(nil, []string{g.founders[2].name})
		g.settle()
		g.replaceDisks(g.founders[:2]...)
		g.beginRemoval(2)
		clear(g.w.network)
		g.w.pass(15 * time.Second)
		startAll(g.added...)
	})
}

func TestATrustedDiskDoesNotStartAGroupThatRemovedNodesStillHold(t *testing.T) {
	t.Parallel()
	runGrowth(t, func(g growth) {
		g.mayLose = true // a trusted disk always reports one
		trusted := g.founders[0]
		g.beginRemoval(3)
		g.w.stop(trusted)
		trusted.data.trusted = true
		trusted.start()
		trusted.data.trusted = false
		g.w.pass(10 * time.Second)
		startAll(g.added...)
	})
}

func TestAGroupComesBackFromTwoEmptyDisksThoughRemovedNodesAreGone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w := newWorld(seed, Options{})
		err := w.run(func() {
			w.latency = time.Millisecond
			c := w.newCluster(3, 3, 2)
			w.cluster, c.mayFork, c.mayLose = c, true, true
			startAll(c.nodes...)
			c.settle()
			w.startScribe()
			for _, gone := range c.nodes[:2] {
				w.stop(gone)
				gone.retired = true
				c.change([]string{c.addHost().name}, []string{gone.name})
				c.settle()
				w.pass(time.Second)
			}
			left := slices.Clone(c.nodes[2:])
			w.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
			w.stop(left...)
			wipe(left[1:]...)
			startAll(left...)
			c.settle()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// All three disks of a group are lost, so nobody can bring it back.
func TestAWhollyLostGroupStartsAgain(t *testing.T) {
	knownbug.Open(t, "WA4", "has not reached this node yet")
	for seed := range uint64(2) {
		w := newWorld(seed, Options{})
		err := w.run(func() {
			w.latency = oneOf(w, time.Millisecond, 5*time.Millisecond)
			c := w.newCluster(3, 3, 4)
			w.cluster, c.mayFork, c.mayLose = c, true, true
			startAll(c.nodes...)
			c.settle()
			s := w.startScribe()
			c.change([]string{c.addHost().name}, nil)
			c.settle()
			spared := oneOf(w, c.nodes...)
			lost := slices.DeleteFunc(slices.Clone(c.nodes), func(h *host) bool { return h == spared })
			wipe(lost...)
			startAll(lost...)
			c.settle()
			clear(s.confirmed)
			w.pass(10 * time.Second)
			w.stop(c.nodes...)
			startAll(c.nodes...)
			c.settle()
			s.stopped = true
			if w.pass(5 * time.Second); s.lost() || len(s.confirmed) < len(s.logs) {
				w.fail("the store does not keep what is written afterwards")
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// While one of four nodes is dead, the others restart, so each has groups that wait for it. A node is added, and they restart again.
func TestAChangeOfNodesOutlastsARestartWhileGroupsWait(t *testing.T) {
	t.Parallel()
	changes := 0
	for dead := range 4 {
		w := newWorld(uint64(dead), Options{})
		err := w.run(func() {
			w.latency = time.Millisecond
			c := w.newCluster(3, 3, 8)
			w.cluster, c.mayFork = c, true
			startAll(c.nodes...)
			c.settle()
			c.change([]string{c.addHost().name}, nil)
			c.settle()
			living := slices.Delete(slices.Clone(c.nodes), dead, dead+1)
			w.stop(c.nodes...)
			startAll(living...)
			w.pass(5 * time.Second)
			added := c.addHost()
			added.retired = true // so it does not start
			c.change([]string{added.name}, nil)
			if w.pass(15 * time.Second); c.changing {
				return // the layout's own group waits too
			}
			changes++
			w.stop(c.nodes...)
			startAll(living...)
			w.pass(5 * time.Second)
			for _, h := range living {
				if version := h.data.node.Status().Layout.Version; version != c.layout.Version {
					w.fail("%s has layout %d, not %d", h.name, version, c.layout.Version)
				}
			}
		})
		if err != nil {
			t.Errorf("without node %d: %v", dead, err)
		}
	}
	if changes == 0 {
		t.Error("no change was confirmed")
	}
}
