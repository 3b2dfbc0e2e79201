package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// strikeOften runs a calamity on a fifth as many seeds as TestLossSeeds has.
func strikeOften(t *testing.T, event calamity) {
	n := *lossSeeds / 5
	if testing.Short() {
		n = 2
	}
	for seed := range n {
		if r := runCalamity(*from+seed, Options{}, event); r.Err != nil {
			t.Errorf("seed %d: %v", *from+seed, r.Err)
		}
	}
}

// The disks that are trusted the second time are from before the first, so they do not know which terms that has used.
func TestADiskIsTrustedTwice(t *testing.T) {
	t.Parallel()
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
	}})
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

// replaceFounder makes a cluster of one node, and has a scribe write while it moves to another
// node. The server has read from the founder before that, and then hears nothing until the test lets it.
func replaceFounder(w *world) (c *cluster, s *scribe, read func() (records int, err error)) {
	w.latency = time.Millisecond
	c = w.newCluster(1, 1, 1)
	w.cluster, c.mayFork = c, true
	founder := c.nodes[0]
	founder.start()
	c.settle()
	s = w.startScribe()
	w.pass(10 * time.Second)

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
		s.stopped = true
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
	t.Parallel()
	for seed := range uint64(10) {
		w := newWorld(seed, Options{})
		err := w.run(func() {
			c, s, _ := replaceFounder(w)
			founder := c.nodes[0]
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
func TestARemovedNodeServesUntilItIsReplaced(t *testing.T) {
	w := newWorld(1, Options{})
	err := w.run(func() {
		w.latency = time.Millisecond
		c := w.newCluster(1, 1, 1)
		w.cluster, c.mayFork = c, true
		c.nodes[0].start()
		c.settle()
		s := w.startScribe()
		w.pass(10 * time.Second)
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

// One founder has nothing but tombstones, and the absent node has
// confirmed records that no other has. Only one disk is old, so the store must lose nothing.
func TestTombstonesAreBelieved(t *testing.T) {
	w := newWorld(1, Options{})
	err := w.run(func() {
		w.latency = time.Millisecond
		c := w.newCluster(3, 3, 1)
		w.cluster, c.mayFork = c, true
		removed, forgetful, away := c.nodes[0], c.nodes[1], c.nodes[2]
		startAll(c.nodes...)
		c.settle()
		s := w.startScribe()
		w.pass(10 * time.Second)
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
		forgetful.data.disks = old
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
