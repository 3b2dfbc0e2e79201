package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// These tests are of the rule for when the replicated store needs its witness (raftstore/witness.go). The witness here is an
// ideal one, which knows every answer that the store has given. So no answer may ever be older than an earlier one.

var vouchingSeeds = flag.Uint64("vouching-seeds", 40, "how many seeds to run of the store under an ideal witness")

type idealWitness struct {
	*cluster
	reads   store.ReadSet
	away    bool
	answers int
}

func (w *world) startWitnessed(nodes, replicas int) *idealWitness {
	w.latency = oneOf(w, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond)
	v := &idealWitness{cluster: w.newCluster(nodes, replicas, oneOf(w, 1, 2))}
	w.cluster, v.witnessed, v.mayFork, v.mayLose = v.cluster, true, true, true
	startAll(v.nodes...)
	v.testify()
	v.settle()
	v.keepWriting(store.Log{Kind: store.Partition, Name: "0"})
	w.pass(time.Second)
	return v
}

func (v *idealWitness) testify() {
	e := v.w.newClientMachine("witness")
	client := v.newClient(e, "")
	e.Go(func() {
		for ; ; e.Sleep(200 * time.Millisecond) {
			ctx, _ := e.Timeout(time.Second)
			known := v.reads.Seen()
			history, err := client.History(store.Unwitnessed(ctx))
			for _, h := range v.nodes {
				if err == nil && !v.away && history.Includes(known) && h.process != nil {
					h.data.node.Vouch(history)
				}
			}
		}
	})
}

func (v *idealWitness) keepWriting(log store.Log) {
	e := v.w.newClientMachine("writer")
	client := v.newClient(e, "")
	e.Go(func() {
		for end := (store.Pos{}); ; e.Sleep(50 * time.Millisecond) {
			ctx, _ := e.Timeout(time.Second)
			last, err := client.Last(v.reads.Follow(ctx), log)
			if err != nil {
				continue
			}
			if v.answers++; last.Number < end.Number || last.Number == end.Number && last.Pos != end {
				v.w.fail("the store serves record %d, and has served %d", last.Number, end.Number)
			}
			end = last.Pos
			_, _ = client.Append(ctx, log, end, []byte("record"))
		}
	})
}

func (c *cluster) homes(partition int) (hosts []*host) {
	for _, id := range c.layout.Homes[partition] {
		hosts = append(hosts, c.host(c.layout.Addr(id)))
	}
	return hosts
}

// mostDisksGoBack freezes a minority, which may include the leader. The others go on, and then return with the disks of that moment.
func mostDisksGoBack(seed uint64) error {
	w := newWorld(seed, Options{})
	return w.run(func() {
		replicas := oneOf(w, 3, 3, 5)
		v := w.startWitnessed(replicas+oneOf(w, 0, 0, 1), replicas)
		hosts := v.homes(0)
		w.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
		minority, majority, d := hosts[:replicas/2], hosts[replicas/2:], w.between(3*time.Second, 6*time.Second)
		old := map[*host][raftstore.Lanes]contents{}
		for _, h := range majority {
			old[h] = h.data.disks
		}
		for _, h := range minority {
			h.resumes = w.now + oneOf(w, d, d, 0)
			for _, other := range w.machines() {
				w.cut(h.machine, other, d)
				w.cut(other, h.machine, d)
			}
		}
		w.pass(d - time.Millisecond)
		w.stop(majority...)
		for _, h := range majority {
			h.data.disks = oneOf(w, old[h], old[h], old[h], [raftstore.Lanes]contents{})
		}
		startAll(majority...)
		w.pass(15 * time.Second)
	})
}

func TestMostDisksGoBackAndNothingOldIsServed(t *testing.T) {
	for seed := range *vouchingSeeds {
		if err := mostDisksGoBack(seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	for _, f := range []flaw.Flaw{flaw.OneVoucher, flaw.NoColdElection} {
		undo, caught := flaw.Plant(t, f), false
		for seed := uint64(0); seed < 200 && !caught; seed++ {
			caught = mostDisksGoBack(seed) != nil
		}
		if undo(); !caught {
			t.Errorf("this went unnoticed: the store %s", f)
		}
	}
}

func TestOrdinaryFaultsNeedNoWitness(t *testing.T) {
	t.Parallel()
	for seed := range *vouchingSeeds {
		w := newWorld(seed, Options{})
		err := w.run(func() {
			replicas := oneOf(w, 3, 3, 5)
			v := w.startWitnessed(replicas+oneOf(w, 0, 0, 1), replicas)
			v.away = true
			for _, h := range slices.Concat(v.nodes, v.nodes) {
				oneOf(w, h.crash, h.crash, v.changeNodes,
					func() { w.isolate(h.machine) },
					func() { w.pause(h.machine) },
					func() { wipe(h); h.start() },
				)()
				for w.pass(time.Millisecond); v.changing || v.unsettled() != nil; w.pass(10 * time.Millisecond) {
					if w.now > w.lastFault+5*settleWithin {
						w.fail("%v", v.unsettled())
					}
				}
			}
			w.pass(max(0, w.lastFault-w.now))
			v.settle()
			before := v.answers
			if w.pass(5 * time.Second); v.answers == before {
				w.fail("the store does not answer")
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
