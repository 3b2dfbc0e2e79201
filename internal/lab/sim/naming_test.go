package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store/raftstore"
)

// withoutID returns a settled node's disks as they would be in a cluster that release 1.0 founded.
func withoutID(disks [raftstore.Lanes]contents) [raftstore.Lanes]contents {
	nodeKey := []byte{0xff, 0xff}
	if stored, _ := disks[raftstore.Urgent].Get(nodeKey); stored != nil {
		const idAndProposals = 8 + 1
		old := append([]byte{1}, stored[1:len(stored)-idAndProposals]...)
		disks[raftstore.Urgent] = disks[raftstore.Urgent].changed([]raftstore.Change{{Key: nodeKey, Value: old}})
	}
	return disks
}

// stopAsRelease1 stops some nodes, and takes the cluster's id off their disks.
func (c *cluster) stopAsRelease1(hosts ...*host) {
	c.w.stop(hosts...)
	for _, h := range hosts {
		h.data.disks = withoutID(h.data.disks)
	}
}

// upgrade starts such nodes, and returns a scribe for the cluster under its new id, which checks the last one's records too.
func (c *cluster) upgrade(last *scribe, hosts ...*host) *scribe {
	c.dismiss(last)
	c.stopAsRelease1(hosts...)
	startAll(hosts...)
	return c.carryOn(last)
}

func (c *cluster) dismiss(s *scribe) {
	s.stopped = true
	c.w.pass(4 * time.Second)
}

func (c *cluster) carryOn(last *scribe) *scribe {
	c.settle()
	if c.w.paths[leftLostHistory] > 0 {
		c.w.fail("a sound replica was given up in an upgrade")
	}
	s := c.w.startScribe()
	s.confirmed, s.reads = last.confirmed, last.reads
	return s
}

func (c *cluster) expectSaving(s *scribe) {
	c.w.pass(8 * time.Second)
	saved := len(s.confirmed[s.logs[0]])
	if c.w.pass(5 * time.Second); len(s.confirmed[s.logs[0]]) == saved {
		c.w.fail("nothing is saved")
	}
}

func TestAnUpgradeThatIsCutShortIsFinishedByTheNextStart(t *testing.T) {
	t.Parallel()
	strikeOften(t, calamity{"an upgrade is cut short", true, func(c *cluster, s *scribe) *scribe {
		w := c.w
		c.dismiss(s)
		c.stopAsRelease1(c.nodes...)
		emptied := oneOf(w, c.nodes...)
		for range 1 + w.IntN(12) {
			h := oneOf(w, c.nodes...)
			if w.stop(h); h == emptied && w.chance(0.3) {
				wipe(h)
			}
			for _, h := range c.nodes {
				if h.process == nil && w.chance(0.8) {
					h.start()
				}
			}
			w.pass(w.between(0, oneOf(w, 100*time.Millisecond, 600*time.Millisecond)))
		}
		w.stop(c.nodes...)
		startAll(c.nodes...)
		return c.carryOn(s)
	}})
}

// A member has been removed, and its successor has yet to write anything.
func TestAnUpgradeWaitsForRemovedNodesThatStillVote(t *testing.T) {
	t.Parallel()
	strikeOften(t, calamity{"an upgrade comes in a removal", true, func(c *cluster, s *scribe) *scribe {
		w := c.w
		leaving := c.host(c.layout.Addr(c.layout.Homes[0][1]))
		added := c.addHost()
		added.data.sync = time.Hour
		c.change([]string{added.name}, []string{leaving.name})
		w.pass(3 * time.Second)
		c.dismiss(s)
		votes := slices.ContainsFunc(leaving.data.node.Status().Groups, func(g raftstore.GroupStatus) bool { return slices.Contains(g.Voters, leaving.data.id) })
		c.stopAsRelease1(c.nodes...)
		unnamed := *c.layout
		unnamed.Cluster = 0
		added.data.sync, added.data.layout = time.Millisecond, &unnamed
		startAll(slices.DeleteFunc(slices.Clone(c.nodes), func(h *host) bool { return h == leaving })...)
		w.pass(3 * time.Second)
		leaving.start()
		s = c.carryOn(s)
		if votes && leaving.data.node.Identity() == nil {
			w.fail("the removed node has been left out")
		}
		return s
	}})
}

func TestAClusterOfRelease1SurvivesEachCalamityOnceUpgraded(t *testing.T) {
	t.Parallel()
	for _, event := range calamities {
		t.Run(event.name, func(t *testing.T) {
			t.Parallel()
			strikeOften(t, calamity{event.name, event.harmless, func(c *cluster, s *scribe) *scribe {
				return event.strike(c, c.upgrade(s, c.nodes...))
			}})
		})
	}
}

// Release 1.0 has founded a cluster, and restored it into another, so neither has an id. A disk of the first has higher terms, or
// members that the second never had, or only tombstones. It returns after the second has been upgraded.
func TestADiskFromBeforeARestoreOfRelease1TakesNoPart(t *testing.T) {
	t.Parallel()
	strikeOften(t, calamity{"a disk from before a restore without ids returns", true, func(c *cluster, before *scribe) *scribe {
		w, founders := c.w, slices.Clone(c.nodes)
		for range w.IntN(12) {
			w.stop(c.nodes...)
			startAll(c.nodes...)
			c.settle()
		}
		if w.chance(0.7) {
			added := c.addHost()
			c.change([]string{added.name}, []string{c.layout.Addr(c.layout.Homes[0][0])})
			c.settle()
			added.retired = true
		}
		c.dismiss(before)
		odd := c.host(c.first.Addr(oneOf(w, c.first.Homes[0]...)))
		old := withoutID(odd.data.disks)
		wipe(c.nodes...)
		c.layout = c.first
		startAll(founders...)
		c.settle()
		s := c.upgrade(w.startScribe(), founders...)
		if w.stop(odd); w.chance(0.7) {
			w.stop(founders...)
		}
		odd.data.disks = old
		startAll(founders...)
		c.expectSaving(s)
		if problem := odd.data.node.Status().Problem; !strings.Contains(problem, "from before a restore or an upgrade") {
			w.fail("it says: %s", problem)
		}
		wipe(odd)
		odd.start()
		return s
	}})
}

// The absent node's disk is then no longer the cluster's, and must be emptied.
func TestTrustedDisksAreUpgradedWithoutANodeThatIsDown(t *testing.T) {
	t.Parallel()
	strikeOften(t, calamity{"an upgrade lacks a node", false, func(c *cluster, s *scribe) *scribe {
		c.dismiss(s)
		c.stopAsRelease1(c.nodes...)
		absent := c.nodes[len(c.nodes)-1]
		for _, h := range c.nodes[:len(c.nodes)-1] {
			h.data.trusted = true
			h.start()
			h.data.trusted = false
		}
		c.w.pass(10 * time.Second)
		next := c.w.startScribe()
		c.expectSaving(next)
		wipe(absent)
		absent.start()
		c.settle()
		if c.dismiss(next); s.lost() {
			c.w.fail("a record from before the upgrade is gone")
		}
		return next
	}})
}
