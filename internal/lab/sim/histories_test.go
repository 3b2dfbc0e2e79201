package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// strikeOften runs a calamity on a fifth as many seeds as TestLossSeeds has.
func strikeOften(t *testing.T, event calamity, withoutID bool) {
	n := *lossSeeds / 5
	if testing.Short() {
		n = 2
	}
	for seed := range n {
		if r := runCalamity(*from+seed, Options{}, event, withoutID); r.Err != nil {
			t.Errorf("seed %d: %v", *from+seed, r.Err)
		}
	}
}

// upgrade restarts the nodes of a cluster without an id, one by one, as this release. No replica may be given up for that.
func (c *cluster) upgrade() {
	c.withoutID = false
	for _, h := range c.nodes[:c.first.Founders] {
		c.w.stop(h)
		h.start()
		c.settle()
	}
	c.w.pass(10 * time.Second)
	if c.w.paths[leftLostHistory] > 0 {
		c.w.fail("a sound replica was given up in an upgrade")
	}
}

// Release 1.0 has founded a cluster, and restored it into another. Both have the id 0.
func TestADiskFromBeforeARestoreOfRelease1DoesNotWin(t *testing.T) {
	strikeOften(t, calamity{"a disk from before a restore without ids returns", true, func(c *cluster, before *scribe) *scribe {
		w := c.w
		for range w.IntN(12) { // so that its terms may be the higher
			w.stop(c.nodes...)
			startAll(c.nodes...)
			c.settle()
		}
		before.stopped = true
		w.pass(4 * time.Second)
		odd := oneOf(w, c.nodes...)
		old := odd.data.disks
		wipe(c.nodes...)
		startAll(c.nodes...)
		c.settle()
		s := w.startScribe()
		c.upgrade()
		if w.stop(odd); w.chance(0.7) {
			w.stop(c.nodes...)
		}
		odd.data.disks = old
		startAll(c.nodes...)
		w.pass(2 * time.Second)
		return s
	}}, true)
}

// The earlier cluster had replaced a node, so its disk names members that the restored one never had. The nodes do take
// its layout, which is only a wish.
func TestMembersFromBeforeARestoreOfRelease1DoNotCount(t *testing.T) { otherMembersReturn(t, false) }

func TestTombstonesFromBeforeARestoreOfRelease1DoNotCount(t *testing.T) {
	otherMembersReturn(t, true)
}

// otherMembersReturn takes the seeds in which the returning disk had given up a group, or those in which it had not.
func otherMembersReturn(t *testing.T, tombstones bool) {
	strikeOften(t, calamity{"a disk with other members returns", true, func(c *cluster, before *scribe) *scribe {
		w, founders, homes := c.w, slices.Clone(c.nodes), c.layout.Homes[0]
		added := c.addHost()
		c.change([]string{added.name}, []string{c.layout.Addr(homes[0])})
		c.settle()
		odd, changed, gaveUp := c.host(c.layout.Addr(homes[1])), c.layout, false
		for p := range changed.Homes {
			gaveUp = gaveUp || slices.Contains(c.first.Homes[p], homes[1]) && !slices.Contains(changed.Homes[p], homes[1])
		}
		if gaveUp != tombstones {
			return before
		}
		before.stopped = true
		w.pass(4 * time.Second)
		old := odd.data.disks
		wipe(c.nodes...)
		added.retired, c.layout = true, c.first
		startAll(founders...)
		c.settle()
		s := w.startScribe()
		c.upgrade()
		w.stop(founders...)
		odd.data.disks = old
		startAll(founders...)
		w.pass(8 * time.Second)
		saved := len(s.confirmed[s.logs[0]])
		if w.pass(5 * time.Second); len(s.confirmed[s.logs[0]]) == saved {
			w.fail("nothing is saved")
		}
		added.retired, c.layout = false, changed
		added.start()
		return s
	}}, true)
}

func TestAClusterOfRelease1SurvivesEachCalamityOnceUpgraded(t *testing.T) {
	for _, event := range calamities {
		t.Run(event.name, func(t *testing.T) {
			t.Parallel()
			strikeOften(t, calamity{event.name, event.harmless, func(c *cluster, s *scribe) *scribe {
				c.upgrade()
				return event.strike(c, s)
			}}, true)
		})
	}
}

// The disks that are trusted the second time are from before the first, so they do not know which terms that has used.
func TestADiskIsTrustedTwice(t *testing.T) {
	strikeOften(t, calamity{"old disks are trusted twice", false, func(c *cluster, s *scribe) *scribe {
		w, old := c.w, map[*host][raftstore.Lanes]contents{}
		var hosts []*host
		for _, id := range c.layout.Homes[0] {
			hosts = append(hosts, c.host(c.layout.Addr(id)))
		}
		absent, trusted := hosts[:len(hosts)/2], hosts[len(hosts)/2:]
		for _, h := range trusted {
			old[h] = h.data.disks
		}
		for range 2 {
			w.stop(c.nodes...)
			for _, h := range c.nodes {
				if slices.Contains(trusted, h) {
					h.data.disks = old[h]
				}
				if h.data.trusted = !slices.Contains(absent, h); h.data.trusted {
					h.start()
				}
				h.data.trusted = false
			}
			w.pass(w.between(5*time.Second, 8*time.Second))
			startAll(absent...)
			c.settle()
			w.pass(w.between(0, 5*time.Second))
		}
		return s
	}}, false)
}

// The operator empties the disk that a node's problem names, so it must not name a sound one.
func TestADiskFromBeforeARestoreBlamesItself(t *testing.T) {
	w := newWorld(1, Options{})
	err := w.run(func() {
		w.latency = time.Millisecond
		c := w.newCluster(3, 3, 1)
		w.cluster, c.mayFork = c, true
		startAll(c.nodes...)
		c.settle()
		odd := c.nodes[0]
		old := odd.data.disks
		wipe(c.nodes...)
		startAll(c.nodes...)
		c.settle()
		w.stop(odd)
		odd.data.disks = old
		odd.start()
		w.pass(3 * time.Second)
		if problem := odd.data.node.Status().Problem; !strings.Contains(problem, "this node's disk may be from before a restore") {
			w.fail("it says: %s", problem)
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// The founders are reinstalled from an image that still has release 1.0, so they make up no id.
func TestRemovedFoundersThatReturnWithRelease1DoNoHarm(t *testing.T) {
	event := calamities[slices.IndexFunc(calamities, func(c calamity) bool { return c.name == "removed founders return empty" })]
	strikeOften(t, calamity{event.name, true, func(c *cluster, s *scribe) *scribe {
		c.upgrade()
		c.withoutID = true
		return event.strike(c, s)
	}}, true)
}

// A server that reaches only those founders must get the real records, or no answer.
func TestRemovedFoundersThatReturnWithRelease1ServeNobody(t *testing.T) {
	w := newWorld(1, Options{})
	err := w.run(func() {
		w.latency = time.Millisecond
		c := w.newCluster(1, 1, 1)
		w.cluster, c.mayFork, c.withoutID = c, true, true
		founder := c.nodes[0]
		founder.start()
		c.settle()
		s := w.startScribe()
		w.pass(time.Second)
		s.stopped, c.withoutID = true, false
		c.change([]string{c.addHost().name}, []string{founder.name})
		c.settle()
		wipe(founder)
		c.withoutID = true
		founder.start()

		e := w.newClientMachine("server")
		w.cut(e.host.machine, c.nodes[1].machine, time.Hour)
		client := raftstore.NewClient(e, c.addrs(), "")
		client.Expect(c.nodes[1].data.node.Status().Layout)
		e.Go(func() {
			ctx, _ := e.Timeout(3 * time.Second)
			if records, err := client.Read(ctx, s.logs[0], 0); err == nil && len(records) == 0 {
				w.fail("the log reads as empty")
			}
		})
		w.pass(4 * time.Second)
	})
	if err != nil {
		t.Error(err)
	}
}

// replaceFounder makes a cluster of one node with release 1.0, upgrades it, and has a scribe write while it moves to another
// node. The server has read from the founder before that, and then hears nothing until the test lets it.
func replaceFounder(w *world) (c *cluster, s *scribe, read func() (records int, err error)) {
	w.latency = time.Millisecond
	c = w.newCluster(1, 1, 1)
	w.cluster, c.mayFork, c.withoutID = c, true, true
	founder := c.nodes[0]
	founder.start()
	c.settle()
	s = w.startScribe()
	c.upgrade()

	e := w.newClientMachine("server")
	client := raftstore.NewClient(e, c.addrs(), "")
	read = func() (n int, err error) {
		e.Go(func() {
			ctx, _ := e.Timeout(3 * time.Second)
			records, failed := client.Read(ctx, s.logs[0], 0)
			n, err = len(records), failed
		})
		w.pass(4 * time.Second)
		return n, err
	}
	if n, err := read(); n == 0 {
		w.fail("the server reads nothing: %v", err)
	}
	c.change([]string{c.addHost().name}, []string{founder.name})
	c.settle()
	w.pass(5 * time.Second)
	return c, s, read
}

// The server has missed the founder's removal, and nobody else can reach the founder to tell it.
func TestAServerThatMissedARemovalDoubtsTheReinstalledFounder(t *testing.T) {
	w := newWorld(1, Options{})
	err := w.run(func() {
		c, s, read := replaceFounder(w)
		founder := c.nodes[0]
		s.stopped, c.withoutID = true, true
		w.cut(c.nodes[1].machine, founder.machine, time.Hour)
		wipe(founder)
		founder.start()
		if n, err := read(); err == nil && n == 0 {
			w.fail("the log reads as empty")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAReinstalledFounderDoesNotTakeOverAClusterWithOneReplica(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(seed, Options{})
		err := w.run(func() {
			c, s, _ := replaceFounder(w)
			founder := c.nodes[0]
			c.withoutID = true
			wipe(founder)
			founder.start()
			w.pass(30 * time.Second)
			saved := len(s.confirmed[s.logs[0]])
			if w.pass(3 * time.Second); len(s.confirmed[s.logs[0]]) == saved {
				w.fail("nothing is saved")
			}
			s.stopped = true
			if w.pass(4 * time.Second); s.lost() {
				w.fail("a confirmed record is gone")
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The removed founder holds the group for as long as the node that replaces it cannot write.
func TestARemovedNodeServesWhileAnotherNamesItAsTheLeader(t *testing.T) {
	w := newWorld(1, Options{})
	err := w.run(func() {
		w.latency = time.Millisecond
		c := w.newCluster(1, 1, 1)
		w.cluster, c.mayFork, c.withoutID = c, true, true
		c.nodes[0].start()
		c.settle()
		s := w.startScribe()
		c.upgrade()
		added := c.addHost()
		c.change([]string{added.name}, []string{c.nodes[0].name})
		for added.process == nil || added.data.node.Status().Replicas == 0 {
			w.pass(time.Millisecond)
		}
		added.data.sync = 10 * time.Minute
		w.pass(3 * time.Second)
		saved := len(s.confirmed[s.logs[0]])
		if w.pass(3 * time.Second); len(s.confirmed[s.logs[0]]) == saved {
			w.fail("nothing is saved")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// With more nodes than replicas, all the members of some group are back on 1.0 while the last node still needs it.
func TestTheLastUpgradedNodeReachesGroupsThatHaveGoneBackToRelease1(t *testing.T) {
	for _, upgraded := range []int{4, 5} { // of five
		w := newWorld(1, Options{})
		err := w.run(func() {
			w.latency = time.Millisecond
			c := w.newCluster(5, 3, 5)
			w.cluster, c.mayFork, c.withoutID = c, true, true
			startAll(c.nodes...)
			c.settle()
			restart := func(withoutID bool, hosts ...*host) {
				c.withoutID = withoutID
				for _, h := range hosts {
					w.stop(h)
					h.start()
					c.settle()
				}
				w.pass(10 * time.Second)
			}
			e, last := w.newClientMachine("owner"), c.nodes[3]
			client := raftstore.NewClient(e, c.addrs(), last.name)
			appendToAll := func() {
				saved := 0
				for partition := range c.layout.Homes {
					e.Go(func() {
						ctx, _ := e.Timeout(3 * time.Second)
						log := store.Log{Kind: store.Partition, Name: fmt.Sprint(partition)}
						end, err := client.Last(ctx, log)
						if _, err2 := client.Append(ctx, log, end.Pos, []byte("record")); err == nil && err2 == nil {
							saved++
						}
					})
				}
				if w.pass(4 * time.Second); saved < len(c.layout.Homes) {
					w.fail("only %d partitions take a record", saved)
				}
			}
			restart(false, c.nodes[:upgraded]...)
			for _, h := range c.nodes { // so that the client has heard each on this release
				e.Go(func() {
					ctx, _ := e.Timeout(time.Second)
					_, _ = client.Status(ctx, h.name)
				})
			}
			appendToAll()
			restart(true, c.nodes[:3]...)
			appendToAll()
		})
		if err != nil {
			t.Errorf("with %d upgraded: %v", upgraded, err)
		}
	}
}

// reinstallFounder moves a cluster of one node to another, and starts the founder empty while the two cannot reach each other
// for so long. It returns a read by a new server that knows only the founder.
func reinstallFounder(w *world, apart time.Duration) (read func() (records int, err error)) {
	w.latency = time.Millisecond
	c := w.newCluster(1, 1, 1)
	w.cluster, c.mayFork = c, true
	founder := c.nodes[0]
	founder.start()
	c.settle()
	s := w.startScribe()
	w.pass(time.Second)
	s.stopped = true
	c.change([]string{c.addHost().name}, []string{founder.name})
	c.settle()
	wipe(founder)
	if apart == 0 {
		w.pass(max(0, w.lastFault-w.now) + 2*time.Second) // until the connections to its last process have ended
	}
	w.cut(c.nodes[1].machine, founder.machine, apart)
	founder.start()

	e := w.newClientMachine("server")
	client := raftstore.NewClient(e, []string{founder.name}, "")
	return func() (n int, err error) {
		e.Go(func() {
			ctx, _ := e.Timeout(3 * time.Second)
			records, failed := client.Read(ctx, s.logs[0], 0)
			n, err = len(records), failed
		})
		w.pass(4 * time.Second)
		return n, err
	}
}

func TestReinstalledFoundersStopServingOnceTheirClusterReachesThem(t *testing.T) {
	w := newWorld(1, Options{})
	err := w.run(func() {
		read := reinstallFounder(w, 4*time.Second)
		_, _ = read()
		w.pass(15 * time.Second)
		if n, err := read(); err == nil && n == 0 {
			w.fail("the log still reads as empty")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestReinstalledFoundersThatTheirClusterCanReachNeverServe(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(seed, Options{})
		err := w.run(func() {
			if n, err := reinstallFounder(w, 0)(); err == nil && n == 0 {
				w.fail("the log reads as empty")
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestANewServerThatReachesOnlyReinstalledFoundersGetsNoAnswer(t *testing.T) {
	knownbug.Open(t, "BD2", "the log reads as empty")
	w := newWorld(1, Options{})
	err := w.run(func() {
		if n, err := reinstallFounder(w, time.Hour)(); err == nil && n == 0 {
			w.fail("the log reads as empty")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// The earlier cluster had removed a founder, whose disk therefore has nothing but tombstones of release 1.0.
func TestADiskWithoutReplicasFromBeforeARestoreOfRelease1StopsNoGroup(t *testing.T) {
	knownbug.Open(t, "BD3", "nothing is saved")
	w := newWorld(1, Options{})
	err := w.run(func() {
		w.latency = time.Millisecond
		c := w.newCluster(3, 3, 1)
		w.cluster, c.mayFork, c.withoutID = c, true, true
		founders, odd := slices.Clone(c.nodes), c.nodes[0]
		startAll(founders...)
		c.settle()
		added := c.addHost()
		c.change([]string{added.name}, []string{odd.name})
		c.settle()
		w.pass(4 * time.Second)
		old := odd.data.disks
		wipe(c.nodes...)
		added.retired, c.layout = true, c.first
		startAll(founders...)
		c.settle()
		s := w.startScribe()
		c.upgrade()

		w.stop(founders...)
		odd.data.disks = old
		startAll(founders...)
		w.pass(8 * time.Second)
		saved := len(s.confirmed[s.logs[0]])
		if w.pass(5 * time.Second); len(s.confirmed[s.logs[0]]) == saved {
			w.fail("nothing is saved")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// The three founders have the same kinds of disk as in the test above, but here the tombstones are true: the absent node has
// confirmed records that no other has. Only one disk is old, so the store must lose nothing.
func TestTrueTombstonesOfRelease1AreBelieved(t *testing.T) {
	w := newWorld(1, Options{})
	err := w.run(func() {
		w.latency = time.Millisecond
		c := w.newCluster(3, 3, 1)
		w.cluster, c.mayFork, c.withoutID = c, true, true
		removed, forgetful, away := c.nodes[0], c.nodes[1], c.nodes[2]
		startAll(c.nodes...)
		c.settle()
		s := w.startScribe()
		c.upgrade()
		c.withoutID = true
		wipe(removed)
		removed.start()
		c.settle()

		w.stop(away)
		old, added := forgetful.data.disks, c.addHost()
		c.change([]string{added.name}, []string{removed.name})
		for end := w.now + settleWithin; removed.data.node.Status().Replicas > 0; w.pass(100 * time.Millisecond) {
			if w.now > end {
				w.fail("the groups do not move")
			}
		}
		w.pass(3 * time.Second)
		w.stop(c.nodes...)
		c.withoutID, forgetful.data.disks = false, old
		startAll(removed, forgetful, away)
		w.pass(15 * time.Second)
		added.start()
		c.settle()
		s.stopped = true
		if w.pass(4 * time.Second); s.lost() {
			w.fail("a confirmed record is gone")
		}
	})
	if err != nil {
		t.Error(err)
	}
}
