package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// Three modes are off, so that a plain run has the usual mix of faults and the ideal store. make sim runs each.
//   - -dense finds faults of repeated restores: one came 14 times in 4,000 seeds, against twice in 16,666 with -rollbacks
//     (journal/simulator.md). Turn it on after a change to recovery.
//   - -raft finds faults between the real store and the rest. Its gain was not measured; journal/raft-store.md has its
//     runs. Turn it on after a change to the store.
//
// So are -archive and -imports, which would send the recorded seeds down other paths. Turn them on after a change to
// either feature. journal/witness.md has their runs.
var (
	seeds    = flag.Uint64("seeds", 600, "how many seeds to run")
	from     = flag.Uint64("from", 1, "the first of them")
	back     = flag.Bool("rollbacks", false, "run only those of them in which the store goes back in time")
	only     = flag.String("disaster", "", "the disaster of every seed, such as restore")
	dense    = flag.Bool("dense", false, "restore backups many times in every seed")
	raft     = flag.Bool("raft", false, "run the real store in them")
	imports  = flag.Bool("imports", false, "have servers import in them")
	archived = flag.Bool("archive", false, "give their clusters an archive")
	seed     = flag.Uint64("seed", 0, "the seed that TestSeed traces")
)

func flagged(trace io.Writer) Options {
	return Options{Trace: trace, Raft: *raft, Dense: *dense, Imports: *imports, Archive: *archived, Disaster: Disaster(*only)}
}

func init() {
	// Off by default; manuscriptlog.ForgetSoon says why, and when to turn it on.
	flag.BoolFunc("aged", "have ledgers forget laptops almost at once", func(string) error { manuscriptlog.ForgetSoon(); return nil })
}

// rare lists what a few hundred seeds must all have reached.
var rare = []string{
	"a log continues from an earlier entry", "a power cut loses writes", "a laptop's write fails", "a laptop has left",
	"a laptop renews its token", "a week has passed", "a large paste", "an edit arrives under an old cut",
	"an append to a partition is fenced", "an append to a file is fenced",
	"the store carries out an operation that has failed", "entry: retire", "entry: erase",
	"refusal: cannot follow", "refusal: offer first", "refusal: not adopted", "entry: adopt",
	"entry: mark-pin", "a backup pins a manuscript again", "refusal: ask again", "refusal: confirm first", "refusal: gap", "refusal: stale ask",
	"fallback: the manuscript was deleted and made again",
	"fallback: the service has gone back to an earlier state", "fallback: this laptop's disk is an old or second copy",
	"fallback: this laptop's pin was released", "server: reloading a manuscript from its file",
	"a grant waits after a start",
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	n := *seeds
	if testing.Short() {
		n = 12
	}
	var (
		mu        sync.Mutex
		next      atomic.Uint64
		workers   sync.WaitGroup
		paths     = map[string]int{}
		simulated time.Duration
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < n; i = next.Add(1) - 1 {
				if d := disasterOf(*from + i); *back && d != Rollback && d != OldLog {
					continue
				}
				r := Run(*from+i, flagged(nil))
				if r.Err != nil {
					t.Errorf("seed %d (%s): %v", *from+i, r.Disaster, r.Err)
				}
				mu.Lock()
				simulated += r.Elapsed
				for path, times := range r.Paths {
					paths[path] += times
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds, %v simulated; to trace one: go test ./internal/lab/sim -run 'TestSeed$' -seed N", n, simulated.Round(time.Second))
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		t.Logf("%10d %s", paths[path], path)
	}
	for _, path := range rare {
		if paths[path] == 0 && n >= 600 && !*back && !*dense && !*raft && *only == "" {
			t.Errorf("this never happened: %s", path)
		}
	}
}

func TestSomeSeedsWithRaft(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		if testing.Short() && seed > 3 {
			break
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := Run(seed, Options{Raft: true})
			if r.Err != nil {
				t.Errorf("%v; to trace it, give TestSeed -raft -seed %d", r.Err, seed)
			} else if seed < 4 && Run(seed, Options{Raft: true, Trace: io.Discard}).Hash != r.Hash {
				t.Error("it ran in two ways")
			}
		})
	}
}

func TestSomeSeedsWithOldOrEmptyDisksUnderLaptops(t *testing.T) {
	for seed := range uint64(12) {
		if testing.Short() && seed > 1 {
			break
		}
		if r := Run(seed, Options{Raft: true, Disaster: Rollback}); r.Err != nil {
			t.Errorf("%v; to trace it, give TestSeed -raft -disaster rollback -seed %d", r.Err, seed)
		}
	}
}

func TestSeed(t *testing.T) {
	if *seed == 0 {
		t.Skip("give -seed")
	}
	if r := Run(*seed, flagged(os.Stdout)); r.Err != nil {
		t.Fatal(r.Err)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(len(disasters)) {
		if plain, traced := Run(seed, Options{}), Run(seed, Options{Trace: io.Discard}); plain.Hash != traced.Hash {
			t.Errorf("seed %d ran in two ways", seed)
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	catch := func(bug string, plant Plant) {
		for seed := uint64(0); seed < 300*uint64(len(disasters)); seed += uint64(len(disasters)) {
			if r := Run(seed, Options{Plant: plant}); r.Err != nil {
				t.Logf("%s: seed %d: %v", bug, seed, r.Err)
				return
			}
		}
		t.Errorf("this went unnoticed: %s", bug)
	}
	for _, plant := range []Plant{AckBeforeSync, NoFencing, GrantBeforeLog} {
		catch(string(plant), plant)
	}
	for _, f := range []flaw.Flaw{flaw.EarlyConfirm, flaw.EarlyTrim} {
		undo := flaw.Plant(t, f)
		catch(string(f), "")
		undo()
	}
}
