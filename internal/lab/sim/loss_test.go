package sim

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// These tests take the replicated store beyond one forgetful disk. Every confirmed record must then still be there, or
// else the store must have reported a loss. Two old disks leave it nothing to notice, so TestSeeds covers those, with
// laptops, as a Rollback; see rollback.go.

var lossSeeds = flag.Uint64("loss-seeds", 150, "how many seeds to run of the store with several lost or foreign disks")

// A scribe appends to a few logs, and remembers what was confirmed.
type scribe struct {
	w         *world
	logs      []store.Log
	confirmed map[store.Log][]string
	stopped   bool
	reads     *store.ReadSet
}

func (w *world) startScribe() *scribe {
	s := &scribe{w: w, confirmed: map[store.Log][]string{}, reads: new(store.ReadSet)}
	s.logs = []store.Log{{Kind: store.Partition, Name: "0"}, {Kind: store.Partition, Name: "1"}, {Kind: store.Manuscript, Name: "a"}}
	e := w.newClientMachine("scribe")
	client := raftstore.NewClient(e, w.cluster.addrs(), "")
	client.Expect(w.cluster.nodes[0].data.node.Status().Layout) // as datanode.Dial does
	for _, log := range s.logs {
		e.Go(func() {
			for ; !s.stopped; e.Sleep(w.between(0, 200*time.Millisecond)) {
				ctx, _ := e.Timeout(3 * time.Second)
				ctx = s.reads.Follow(ctx)
				name := fmt.Sprint("record ", w.Uint64())
				data := append([]byte(name+";"), make([]byte, oneOf(w, 0, 0, 0, 0, 20_000))...)
				last, err := client.Last(ctx, log)
				if err == nil && !s.stopped {
					_, err = client.Append(ctx, log, last.Pos, data)
				}
				if err == nil && !s.stopped {
					s.confirmed[log] = append(s.confirmed[log], name)
				}
			}
		})
	}
	return s
}

// readThrough returns the names of a log's records, as one node gives them.
func (w *world) readThrough(h *host, log store.Log) (names []string) {
	e, err := w.newClientMachine("reader"), errUnknown
	client := raftstore.NewClient(e, []string{h.name}, h.name)
	e.Go(func() {
		ctx, _ := e.Timeout(settleWithin)
		var records []store.Record
		records, err = client.Read(ctx, log, 0)
		for _, r := range records {
			names = append(names, nameOf(r))
		}
		client.Close()
	})
	for end := w.now + settleWithin; err != nil && w.now < end; {
		w.pass(100 * time.Millisecond)
	}
	if err != nil {
		w.fail("%s does not answer: %v", h.name, err)
	}
	return names
}

func (c *cluster) history() (h store.History) {
	e, through := c.w.newClientMachine("historian"), c.layout.Addr(c.layout.Active()[0])
	client := raftstore.NewClient(e, []string{through}, through)
	e.Go(func() {
		ctx, _ := e.Timeout(settleWithin)
		h, _ = client.History(ctx)
		client.Close()
	})
	for end := c.w.now + settleWithin; h == nil && c.w.now < end; {
		c.w.pass(100 * time.Millisecond)
	}
	return h
}

// lost reports whether a confirmed record is gone. The nodes must agree on every log.
func (s *scribe) lost() (lost bool) {
	w, c := s.w, s.w.cluster
	for _, log := range s.logs {
		var first []string
		for i, id := range c.layout.Active() {
			h := c.host(c.layout.Addr(id))
			names := w.readThrough(h, log)
			if i == 0 {
				first = names
			} else if !slices.Equal(names, first) {
				w.fail("%s has other records of %v than another node", h.name, log)
			}
		}
		lost = lost || slices.ContainsFunc(s.confirmed[log], func(name string) bool { return !slices.Contains(first, name) })
	}
	return lost
}

func (w *world) stop(hosts ...*host) {
	for _, h := range hosts {
		if h.process != nil {
			h.process.dropUnsent()
			w.kill(h.machine, w.chance(0.5))
		}
	}
}

func wipe(hosts ...*host) {
	for _, h := range hosts {
		h.w.stop(h)
		h.data.disks = [raftstore.Lanes]contents{}
	}
}

func startAll(hosts ...*host) {
	for _, h := range hosts {
		h.w.after(h.w.between(0, time.Second), nil, h.start)
	}
}

// leaveBehind lets a bare majority of one group's nodes save alone for a while, and returns them.
func (c *cluster) leaveBehind() (majority []*host) {
	w := c.w
	var hosts []*host
	for _, id := range c.layout.Homes[0] {
		hosts = append(hosts, c.host(c.layout.Addr(id)))
	}
	w.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	behind, d := hosts[:len(hosts)/2], w.between(time.Second, 4*time.Second)
	if w.chance(0.5) {
		w.stop(behind...)
		w.after(d, nil, func() { startAll(behind...) })
	} else {
		for _, h := range behind {
			for _, other := range w.machines() {
				w.cut(h.machine, other, d)
				w.cut(other, h.machine, d)
			}
		}
	}
	w.pass(d - time.Millisecond)
	return hosts[len(hosts)/2:]
}

func (c *cluster) settle() {
	c.w.within(settleWithin, func() error {
		if c.changing {
			return errors.New("the nodes are being changed")
		}
		return c.unsettled()
	})
}

// A calamity returns the scribe whose records count. If it is harmless, none may be lost, and no loss reported.
type calamity struct {
	name     string
	harmless bool
	strike   func(c *cluster, s *scribe) *scribe
}

var calamities = []calamity{
	{"most disks are emptied", false, func(c *cluster, s *scribe) *scribe {
		majority := c.leaveBehind()
		wipe(majority...)
		startAll(majority...)
		return s
	}},
	{"disks are emptied one after another", false, func(c *cluster, s *scribe) *scribe {
		for _, h := range c.leaveBehind() {
			wipe(h)
			h.start()
			c.w.pass(c.w.between(0, oneOf(c.w, 300*time.Millisecond, 1500*time.Millisecond)))
		}
		return s
	}},
	{"an old disk is trusted, and the absent nodes return", false, func(c *cluster, s *scribe) *scribe {
		w, old := c.w, map[*host][raftstore.Lanes]contents{}
		for _, h := range c.nodes {
			old[h] = h.data.disks
		}
		majority := c.leaveBehind()
		trusted, absent, away := majority[0], majority[1:], w.between(4*time.Second, 15*time.Second)
		if w.chance(0.5) {
			w.stop(absent...)
		}
		for _, h := range absent {
			h.resumes = w.now + away
			for _, other := range w.machines() {
				w.cut(h.machine, other, away)
				w.cut(other, h.machine, away)
			}
		}
		w.stop(trusted)
		trusted.data.disks, trusted.data.trusted = old[trusted], true
		trusted.start()
		trusted.data.trusted = false
		w.pass(away)
		startAll(absent...)
		return s
	}},
	{"a disk from before a restore returns", true, func(c *cluster, before *scribe) *scribe {
		w := c.w
		before.stopped = true
		odd := oneOf(w, c.nodes...)
		old := odd.data.disks
		wipe(c.nodes...)
		startAll(c.nodes...)
		c.settle()
		s := w.startScribe()
		w.pass(w.between(0, 3*time.Second))
		if w.stop(odd); w.chance(0.7) {
			w.stop(c.nodes...)
		}
		odd.data.disks = old
		startAll(c.nodes...)
		w.pass(8 * time.Second)
		saved := len(s.confirmed[s.logs[0]])
		if w.pass(5 * time.Second); len(s.confirmed[s.logs[0]]) == saved {
			w.fail("the others do not go on without %s", odd.name)
		}
		wipe(odd)
		odd.start()
		return s
	}},
	{"removed founders return empty", true, func(c *cluster, s *scribe) *scribe {
		w, founders, addrs := c.w, slices.Clone(c.nodes), c.addrs()
		var fresh []string
		for range c.layout.Replicas() {
			fresh = append(fresh, c.addHost().name)
		}
		c.change(fresh, addrs)
		c.settle()
		wipe(founders...)
		startAll(founders...)
		w.pass(12 * time.Second)
		for _, h := range founders {
			w.stop(h)
			h.retired = true
		}
		return s
	}},
}

const leftLostHistory = "server: the others have gone on without this node's replica; copying theirs"

func runLoss(seed uint64, o Options) Result {
	return runCalamity(seed, o, calamities[seed%uint64(len(calamities))])
}

func runCalamity(seed uint64, o Options, event calamity) Result {
	w := newWorld(seed, o)
	err := w.run(func() {
		w.latency = oneOf(w, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond)
		replicas := oneOf(w, 3, 3, 3, 5)
		c := w.newCluster(replicas+oneOf(w, 0, 0, 1, 3), replicas, oneOf(w, 1, 2, 4))
		w.cluster, c.mayLose, c.mayFork = c, !event.harmless, true
		startAll(c.nodes...)
		c.settle()
		s := w.startScribe()
		w.pass(w.between(0, 3*time.Second))
		w.count(nil, event.name)
		s = event.strike(c, s)
		w.pass(w.between(0, 5*time.Second))
		c.settle()
		s.stopped = true
		w.pass(10 * time.Second)
		switch lost, reported, included := s.lost(), w.paths[lossReported] > 0, c.history().Includes(s.reads.Seen()); {
		case lost && included:
			w.fail("%s: a confirmed record is gone, and the history includes its answer", event.name)
		case !included && !reported:
			w.fail("%s: the history lacks an answer, and no loss was reported", event.name)
		case lost && !reported:
			w.fail("%s: a confirmed record is gone, and no loss was reported", event.name)
		case w.paths[leftLostHistory] > len(c.nodes)*raftstore.Lanes*len(c.layout.Homes):
			w.fail("replicas give up what they have copied, again and again")
		case lost:
			w.count(nil, "records are lost, and that is reported")
		}
	})
	return Result{Err: err, Hash: w.hash.Sum64(), Paths: w.paths, Elapsed: w.now}
}

func TestLossSeeds(t *testing.T) {
	t.Parallel()
	n := *lossSeeds
	if testing.Short() {
		n = 5
	}
	var (
		mu      sync.Mutex
		next    atomic.Uint64
		workers sync.WaitGroup
		paths   = map[string]int{} // seeds that took each
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < n; i = next.Add(1) - 1 {
				r := runLoss(*from+i, Options{})
				if r.Err != nil {
					t.Errorf("seed %d: %v", *from+i, r.Err)
				}
				mu.Lock()
				for path := range r.Paths {
					paths[path]++
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds; to trace one: go test ./internal/lab/sim -run 'TestLossSeed$' -seed N", n)
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		t.Logf("%10d %s", paths[path], path)
	}
	for _, path := range []string{
		"records are lost, and that is reported",
		leftLostHistory,
		"server: refusing a node of another cluster, such as one from before a restore",
	} {
		if paths[path] == 0 && n >= 150 {
			t.Errorf("this never happened: %s", path)
		}
	}
}

func TestLossSeed(t *testing.T) {
	if *seed == 0 {
		t.Skip("give -seed")
	}
	if r := runLoss(*seed, Options{Trace: os.Stdout}); r.Err != nil {
		t.Fatal(r.Err)
	}
}

// pausedLeader tells the story that the restart check's fence is for. Of five nodes, only B has acknowledged a write when the
// leader pauses. B forgets, and restarts with C and E. Once they have done without the leader, its message reaches D,
// whose acknowledgement would be the third. Then B, C and E elect one of themselves.
func pausedLeader(seed uint64) error {
	w := newWorld(seed, Options{})
	return w.run(func() {
		w.latency = time.Millisecond
		c := w.newCluster(5, 5, 1)
		w.cluster, c.mayFork = c, true
		startAll(c.nodes...)
		c.settle()
		w.within(settleWithin, c.unevenlyLed)
		var hosts []*host
		for _, id := range c.layout.Homes[0] {
			hosts = append(hosts, c.host(c.layout.Addr(id)))
		}
		leader, d, b, restarted := hosts[0], hosts[1], hosts[2], hosts[2:]
		log, old := store.Log{Kind: store.Partition, Name: "0"}, b.data.disks
		for _, h := range hosts[1:] {
			if h != b {
				w.cut(leader.machine, h.machine, time.Hour)
			}
		}
		e, confirmed := w.newClientMachine("writer"), false
		for _, h := range hosts[1:] {
			w.cut(e.host.machine, h.machine, time.Hour)
		}
		client := raftstore.NewClient(e, []string{leader.name}, leader.name)
		e.Go(func() {
			ctx, _ := e.Timeout(20 * time.Second)
			_, err := client.Append(ctx, log, store.Pos{}, []byte("record"))
			confirmed = err == nil
		})
		w.pass(150 * time.Millisecond)
		leader.resumes = w.now + 8*time.Second
		for _, h := range restarted {
			w.kill(h.machine, false)
		}
		b.data.disks = old
		for _, h := range restarted {
			h.start()
		}
		for end := w.now + 5*time.Second; slices.ContainsFunc(restarted, checking); w.pass(time.Millisecond) {
			if w.now > end {
				w.fail("four nodes of five wait for the fifth: %v", c.unsettled())
			}
		}
		for _, h := range restarted {
			w.cut(h.machine, d.machine, time.Hour)
			w.cut(d.machine, h.machine, time.Hour)
		}
		delete(w.network, [2]*machine{leader.machine, d.machine})
		for end := leader.resumes + 2*time.Second; !confirmed && w.now < end; {
			w.pass(time.Millisecond)
		}
		w.stop(leader)
		if confirmed && len(w.readThrough(b, log)) == 0 {
			w.fail("a confirmed record is gone")
		}
	})
}

func checking(h *host) bool {
	problem := h.data.node.Status().Problem
	return problem == "group 0 is starting" || strings.HasPrefix(problem, "group 0 waits")
}

func TestTheRestartCheckFencesTheVoterThatItDoesWithout(t *testing.T) {
	for seed := range uint64(10) {
		if err := pausedLeader(seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	defer flaw.Plant(t, flaw.NoFence)()
	for seed := range uint64(10) {
		if err := pausedLeader(seed); err != nil {
			t.Log("without the fence:", err)
			return
		}
	}
	t.Error("without the fence, nothing went wrong")
}

// An operator replaces a disk as soon as all the founders say that they are ready, and the power fails. One founder's disk is slow.
func TestANodeIsReadyOnlyOnceItsDiskIsNoLongerBlank(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, Options{})
		err := w.run(func() {
			w.latency = time.Millisecond
			c := w.newCluster(3, 3, 1)
			w.cluster, c.mayFork, c.nodes[2].data.sync = c, true, 2*time.Second
			startAll(c.nodes...)
			for c.unsettled() != nil && w.now < settleWithin {
				w.pass(time.Millisecond)
			}
			w.stop(c.nodes...)
			wipe(c.nodes[0])
			startAll(c.nodes...)
			c.settle()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// One founder has heard from the other, and so serves. The other dies before it has written anything.
func TestTheNodesAreNotChangedBeforeEveryGroupHasBegun(t *testing.T) {
	for seed := range uint64(6) {
		w := newWorld(seed, Options{})
		err := w.run(func() {
			w.latency = time.Millisecond
			c := w.newCluster(2, 1, 2)
			w.cluster, c.mayLose = c, true
			late := c.nodes[seed%2]
			late.data.sync = time.Hour
			for _, h := range c.nodes {
				h.start()
			}
			w.pass(time.Second)
			w.stop(late)
			c.change([]string{c.addHost().name}, nil)
			w.pass(5 * time.Second)
			late.data.sync = time.Millisecond
			late.start()
			c.settle()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// A new node loses power just after it has acknowledged its copy, for which it may be made a voter. Then one other disk is emptied.
func TestANewVoterIsNotTakenForAnEmptiedDisk(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                     string
		followersSync, afterCopy time.Duration
	}{
		{"it has all the entries", time.Millisecond, 10 * time.Millisecond},
		{"it lacks uncommitted ones", 2 * time.Second, time.Millisecond},
	} {
		for seed := range uint64(10) {
			w := newWorld(seed, Options{})
			if err := w.run(func() { interruptNewcomer(w, test.followersSync, test.afterCopy) }); err != nil {
				t.Errorf("%s, seed %d: %v", test.name, seed, err)
			}
		}
	}
}

func interruptNewcomer(w *world, followersSync, afterCopy time.Duration) {
	w.latency = time.Millisecond
	c := w.newCluster(3, 3, 1)
	w.cluster, c.mayFork = c, true
	startAll(c.nodes...)
	c.settle()
	s := w.startScribe()
	w.pass(3 * time.Second)
	emptied, removed, added := c.nodes[1], c.nodes[2], c.addHost()
	for _, h := range c.nodes {
		h.data.sync = time.Millisecond
	}
	await := func(state func(raftstore.GroupStatus) bool) {
		for added.process == nil || !slices.ContainsFunc(added.data.node.Status().Groups, state) {
			if w.pass(time.Millisecond); w.now > settleWithin {
				w.fail("no group reaches the new node")
			}
		}
	}

	c.change([]string{added.name}, []string{removed.name})
	await(func(raftstore.GroupStatus) bool { return true })
	emptied.data.sync, removed.data.sync = followersSync, followersSync
	await(func(g raftstore.GroupStatus) bool { return g.Applied > 0 })
	w.pass(afterCopy)
	w.kill(added.machine, true)
	emptied.data.sync, removed.data.sync, s.stopped = time.Millisecond, time.Millisecond, true
	w.pass(8 * time.Second)

	wipe(emptied)
	startAll(emptied, added)
	if c.settle(); s.lost() {
		w.fail("a confirmed record is gone")
	}
}
