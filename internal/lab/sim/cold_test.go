package sim

import (
	"flag"
	"fmt"
	"os"
	"testing"
)

var coldSeeds = flag.Uint64("cold-seeds", 32, "how many seeds to run with pins that go cold almost at once")

func TestSeedsWithColdPins(t *testing.T) {
	t.Parallel()
	first, n := *from, *coldSeeds
	if *seed != 0 {
		first, n = *seed, 1
	} else if testing.Short() {
		n = 4
	}
	for nth := first; nth < first+n; nth++ {
		t.Run(fmt.Sprint(nth), func(t *testing.T) {
			t.Parallel()
			o := flagged(nil)
			o.Cold, o.Archive, o.Moves = true, true, nth%3 == 0 && !o.Imports
			if *seed != 0 {
				o.Trace = os.Stdout
			}
			if r := Run(nth, o); r.Err != nil {
				t.Errorf("%s: %v; to trace it, give TestSeedsWithColdPins -seed %d", r.Disaster, r.Err, nth)
			}
		})
	}
}
