package sim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
)

var movingSeeds = flag.Uint64("moving-seeds", 90, "how many seeds to run with moves, undos and verdicts")

func TestSeedsWithMoves(t *testing.T) {
	t.Parallel()
	if *seed != 0 {
		if r := Run(*seed, Options{Moves: true, Trace: os.Stdout}); r.Err != nil {
			t.Fatal(r.Err)
		}
		return
	}
	n := *movingSeeds
	if testing.Short() {
		n = 6
	}
	var mu sync.Mutex
	paths := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for seed := *from; seed < *from+n; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				r := Run(seed, Options{Moves: true})
				if r.Err != nil {
					t.Errorf("%s: %v; to trace it, give TestSeedsWithMoves -seed %d", r.Disaster, r.Err, seed)
				}
				mu.Lock()
				defer mu.Unlock()
				for path, times := range r.Paths {
					paths[path] += times
				}
			})
		}
	})
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		t.Logf("%10d %s", paths[path], path)
	}
	for _, path := range []string{"a writer's edit: move", "a Hide is undone", "an undo types a copy", "a tie is mended", "entry: adopt"} {
		if paths[path] == 0 && n >= 90 {
			t.Errorf("this never happened: %s", path)
		}
	}
}
