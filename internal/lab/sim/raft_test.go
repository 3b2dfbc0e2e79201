package sim

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/store"
)

// These tests run the replicated store alone, with more faults than the whole system could make progress under.
// Rival clients append to, trim and read a few logs, and porcupine checks that the answers are linearizable.

var storeSeeds = flag.Uint64("store-seeds", 200, "how many seeds to run of the store alone")

// A storeCall names records by their data, which is different for each.
type storeCall struct {
	log    store.Log
	op     string
	number uint64 // of the record that an append follows, or a trim relies on
	after  string // that record
	data   string
	keep   uint64
}

type storeAnswer struct {
	unknown, conflict bool
	log               modelLog
}

type modelLog struct {
	first   uint64
	records []string
}

func (l modelLog) end() uint64 { return l.first + uint64(len(l.records)) - 1 }

func (l modelLog) at(number uint64) string {
	if number < l.first || number > l.end() {
		return ""
	}
	return l.records[number-l.first]
}

func (l modelLog) equal(other modelLog) bool {
	return l.first == other.first && slices.Equal(l.records, other.records)
}

// storeModel is what store.Store's comments say.
var storeModel = porcupine.Model{
	Init:  func() any { return modelLog{first: 1} },
	Equal: func(a, b any) bool { return a.(modelLog).equal(b.(modelLog)) },
	Step: func(state, input, output any) (bool, any) {
		l, call, answer := state.(modelLog), input.(storeCall), output.(storeAnswer)
		ok := true
		switch call.op {
		case "read":
			return l.equal(answer.log), l
		case "last":
			return l.end() == answer.log.end() && l.at(l.end()) == answer.log.at(l.end()), l
		case "append":
			if l.end() == call.number && l.at(call.number) == call.after {
				l.records = append(slices.Clip(l.records), call.data)
			}
			ok = l.at(call.number+1) == call.data
		case "trim":
			ok = call.number < l.first || l.at(call.number) == call.after
			if ok && call.keep > l.first {
				l = modelLog{call.keep, l.records[call.keep-l.first:]}
			}
		}
		// An append that reports a conflict may have succeeded at an earlier try, and have been trimmed since.
		return answer.unknown || ok != answer.conflict || call.op == "append" && answer.conflict && call.data == answer.log.at(1), l
	},
}

// storeClients keeps clients at work, and records what they are told.
type storeClients struct {
	w       *world
	logs    []store.Log
	history map[store.Log][]porcupine.Operation
	working int
	written int
	trimmed map[string]bool // records that were committed and then trimmed
}

func nameOf(r store.Record) string {
	name, _, _ := bytes.Cut(r.Data, []byte(";"))
	return string(name)
}

func (s *storeClients) do(e *env, client store.Store, call storeCall, end store.Record) (last store.Record, err error) {
	ctx, _ := e.Timeout(oneOf(s.w, 2*time.Second, 30*time.Second, 30*time.Second))
	began, last := s.w.now, end
	var records []store.Record
	call.number, call.after = end.Number, nameOf(end)
	switch call.op {
	case "read":
		records, err = client.Read(ctx, call.log, 0)
	case "last":
		if last, err = client.Last(ctx, call.log); last.Number > 0 {
			records = []store.Record{last}
		}
	case "append":
		s.written++
		call.data = fmt.Sprint("record ", s.written)
		last.Data = []byte(call.data + ";")
		if s.w.chance(0.01) {
			last.Data = append(last.Data, make([]byte, 150_000)...) // so that a copy takes several chunks
		}
		last.Pos, err = client.Append(ctx, call.log, end.Pos, last.Data)
	case "trim":
		call.keep = end.Number - min(end.Number-1, s.w.Uint64N(5))
		err = client.Trim(ctx, call.log, call.keep, end.Pos)
	}
	answer := storeAnswer{conflict: errors.Is(err, store.ErrConflict), log: modelLog{first: 1}}
	for i, r := range records {
		answer.log.first, answer.log.records = r.Number-uint64(i), append(answer.log.records, nameOf(r))
	}
	if answer.conflict && s.trimmed[call.data] {
		answer.log.records = []string{call.data}
	}
	s.w.say(e.host.machine, "%+v: %v %v", call, answer.log, err)
	op := porcupine.Operation{Input: call, Output: answer, Call: int64(began), Return: int64(s.w.now)}
	if err != nil && !answer.conflict {
		answer.unknown = true
		op.Output, op.Return = answer, math.MaxInt64
	}
	if !answer.unknown || call.op == "append" || call.op == "trim" {
		s.history[call.log] = append(s.history[call.log], op)
	}
	return last, err
}

func (s *storeClients) start(name string, pause time.Duration) {
	w, e := s.w, s.w.newClientMachine(name)
	// Some ask a certain node first, as an owner does, so that followers and deposed leaders are asked too.
	client := w.cluster.newClient(e, oneOf(w, "", oneOf(w, w.cluster.addrs()...)))
	ends := map[store.Log]store.Record{}
	s.working++
	e.Go(func() {
		for ; !w.healed; e.Sleep(w.between(0, pause)) {
			call := storeCall{log: oneOf(w, s.logs...), op: oneOf(w, "append", "append", "append", "last", "read", "trim")}
			if call.op == "trim" && ends[call.log].Number == 0 {
				continue
			}
			last, err := s.do(e, client, call, ends[call.log])
			if errors.Is(err, store.ErrConflict) {
				last, err = s.do(e, client, storeCall{log: call.log, op: "last"}, store.Record{})
			}
			if err == nil {
				ends[call.log] = last
			}
		}
		for w.cluster.changing || w.cluster.unsettled() != nil {
			e.Sleep(time.Second) // a client learns of new nodes only when it asks something
		}
		for _, log := range s.logs {
			for err := errUnknown; err != nil; {
				_, err = s.do(e, client, storeCall{log: log, op: "read"}, store.Record{})
			}
		}
		s.working--
	})
}

func runStore(seed uint64, o Options) Result { return runStoreAfter(seed, o, func(*cluster) {}) }

func runStoreAfter(seed uint64, o Options, prepare func(*cluster)) Result {
	w := newWorld(seed, o)
	s := &storeClients{w: w, history: map[store.Log][]porcupine.Operation{}, trimmed: map[string]bool{}}
	err := w.run(func() {
		w.latency = oneOf(w, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond)
		replicas := oneOf(w, 1, 3, 3, 3, 3, 5, 5)
		c := w.newCluster(replicas+oneOf(w, 0, 0, 0, 1), replicas, 1+w.IntN(2))
		w.cluster = c
		prepare(c)
		held := logs{}
		c.onCommit = func(_ *machine, log store.Log, r store.Record) {
			if r.Data != nil {
				held[log] = append(held[log], r)
				return
			}
			for ; held[log][0].Number < r.Number; held[log] = held[log][1:] {
				s.trimmed[nameOf(held[log][0])] = true
			}
		}
		for _, h := range c.nodes {
			h.start()
		}
		s.logs = []store.Log{{Kind: store.Partition, Name: "0"}, {Kind: store.Partition, Name: "1"}, {Kind: store.Manuscript, Name: "a"}}
		for i := range 2 + w.IntN(3) {
			s.start(fmt.Sprint("client", i), oneOf(w, 30*time.Millisecond, 300*time.Millisecond))
		}
		d := w.between(5*time.Second, 30*time.Second)
		w.luck = luck{delay: oneOf(w, 0, 0, 0.0002, 0.002), lag: oneOf(w, 0, 0, 0.001)}
		c.misbehave(d, oneOf(w, 500*time.Millisecond, 2*time.Second, 5*time.Second))
		w.pass(d)

		w.count(nil, "the faults stop")
		w.healed, w.luck, w.network = true, luck{}, nil
		w.pass(max(0, w.lastFault-w.now))
		w.within(settleWithin, func() error {
			if err := c.unsettled(); err != nil {
				return err
			} else if c.changing || s.working > 0 {
				return errors.New("a client is still waiting")
			}
			return first(c.stranded, c.unevenlyLed, func() error { return s.stillStored(c) })
		})
		for _, log := range s.logs {
			if !porcupine.CheckOperations(storeModel, s.history[log]) {
				w.fail("the answers about %v are not linearizable", log)
			}
		}
	})
	return Result{Err: err, Hash: w.hash.Sum64(), Paths: w.paths, Elapsed: w.now}
}

func (c *cluster) unevenlyLed() error {
	for p, homes := range c.layout.Homes {
		if h := c.host(c.layout.Addr(homes[0])); !h.data.node.Leads(p) {
			return fmt.Errorf("%s does not lead partition %d", h.name, p)
		}
	}
	return nil
}

// stillStored says which disk has a record that has been trimmed.
func (s *storeClients) stillStored(c *cluster) error {
	for _, h := range c.nodes {
		for _, held := range slices.Concat(h.data.disks[:]...) {
			_, rest, found := strings.Cut(string(held.Value[:min(len(held.Value), 64)]), "record ")
			if number, _, _ := strings.Cut(rest, ";"); found && s.trimmed["record "+number] && !h.retired {
				return fmt.Errorf("%s still has record %s", h.name, number)
			}
		}
	}
	return nil
}

func TestStoreSeeds(t *testing.T) {
	t.Parallel()
	n := *storeSeeds
	if testing.Short() {
		n = 10
	}
	var (
		mu      sync.Mutex
		next    atomic.Uint64
		workers sync.WaitGroup
		paths   = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < n; i = next.Add(1) - 1 {
				r := runStore(*from+i, Options{})
				if r.Err != nil {
					t.Errorf("seed %d: %v", *from+i, r.Err)
				}
				mu.Lock()
				for path, times := range r.Paths {
					paths[path] += times
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds; to trace one: go test ./internal/lab/sim -run 'TestStoreSeed$' -seed N", n)
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		t.Logf("%10d %s", paths[path], path)
	}
	for _, path := range []string{"server: copied a group", "server: dropping a replica", "server: passing a group on", "damage is found", "a store's disk goes back in time"} {
		if paths[path] == 0 && n >= 200 {
			t.Errorf("this never happened: %s", path)
		}
	}
}

func TestStoreSeed(t *testing.T) {
	if *seed == 0 {
		t.Skip("give -seed")
	}
	if r := runStore(*seed, Options{Trace: os.Stdout}); r.Err != nil {
		t.Fatal(r.Err)
	}
}

func TestAStoreSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		first, second := runStore(seed, Options{}), runStore(seed, Options{})
		if first.Hash != second.Hash {
			t.Errorf("seed %d ran in two ways", seed)
		}
	}
}

func TestPlantedStoreBugsAreCaught(t *testing.T) {
	for _, f := range []flaw.Flaw{flaw.NoRestartCheck, flaw.NoFloor, flaw.RestartCheckByQuorum, flaw.AckUnsynced, flaw.StaleReads, flaw.BelieveCommits} {
		t.Run(string(f), func(t *testing.T) {
			defer flaw.Plant(t, f)()
			for seed := range uint64(2000) {
				if r := runStore(seed, Options{}); r.Err != nil {
					t.Logf("seed %d: %.200v", seed, r.Err)
					return
				}
			}
			t.Error("it went unnoticed")
		})
	}
}

func TestANodeThatNoRelayCanReachHandsItsPartitionsOver(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w := newWorld(seed, Options{Raft: true, Disaster: None})
		err := w.run(func() {
			if w.build(verify); w.cluster.layout.Replicas() == 1 {
				return
			}
			w.keepWorking(100 * time.Millisecond)
			w.pass(5 * time.Second)
			h := w.histories[0]
			partition := catalog.PartitionOf(h.name, w.config.Partitions)
			owner := w.cluster.host(w.cluster.layout.Addr(w.cluster.layout.Homes[partition][0]))
			for _, relay := range w.servers {
				w.cut(relay.machine, owner.machine, time.Hour)
				w.cut(owner.machine, relay.machine, time.Hour)
			}
			w.healed = true
			w.pass(2 * time.Second)
			w.operate(h.name, link.Cut, 0, func(link.Report) {})
			w.within(10*time.Second, func() error {
				if owner.data.node.Leads(partition) {
					return fmt.Errorf("%s still leads", owner.name)
				}
				return w.disagreement()
			})
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
