package sim

import (
	"flag"
	"fmt"
	"os"
	"sync"
	"testing"
)

var coldSeeds = flag.Uint64("cold-seeds", 32, "how many seeds to run with pins that go cold almost at once")

func TestSeedsWithColdPins(t *testing.T) {
	t.Parallel()
	runColdSeeds(t, *coldSeeds, false)
}

func TestSeedsInWhichColdLaptopsReturnTogether(t *testing.T) {
	t.Parallel()
	var paths map[string]int
	t.Cleanup(func() {
		t.Logf("%d grafts, of which %d had several laptops' edits", paths["entry: graft"], paths[sharedGraft])
		if paths[sharedGraft] == 0 && *seed == 0 && !testing.Short() {
			t.Error("this never happened:", sharedGraft)
		}
	})
	paths = runColdSeeds(t, *coldSeeds*3/4, true)
}

// runColdSeeds returns the paths that will have been taken once its subtests have ended.
func runColdSeeds(t *testing.T, n uint64, mondays bool) map[string]int {
	var mu sync.Mutex
	first, name, paths := *from, t.Name(), map[string]int{}
	if *seed != 0 {
		first, n = *seed, 1
	} else if testing.Short() {
		n = 4
	}
	for nth := first; nth < first+n; nth++ {
		t.Run(fmt.Sprint(nth), func(t *testing.T) {
			t.Parallel()
			o := flagged(nil)
			o.Cold, o.Archive, o.Mondays, o.Moves = true, true, mondays, nth%3 == 0 && !o.Imports
			o.Typists = mondays && nth%24 >= 16 // in so short a text, nearly all others cross, and so share no graft
			if *seed != 0 {
				o.Trace = os.Stdout
			}
			r := Run(nth, o)
			if r.Err != nil {
				t.Errorf("%s: %v; to trace it, give %s -seed %d", r.Disaster, r.Err, name, nth)
			}
			mu.Lock()
			defer mu.Unlock()
			for path, times := range r.Paths {
				paths[path] += times
			}
		})
	}
	return paths
}
