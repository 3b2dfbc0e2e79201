// Command engine measures package text on a made-up manuscript, and checks each reading against the replay.
// docs/results.md explains the figures.
//
//	go run ./bench/engine [flags] speed   # applying, opening, cutting and merging a backlog; beside -peers, if any
//	go run ./bench/engine [flags] size    # snapshots over the history, with and without a laptop away
//	go run ./bench/engine [flags] pins    # many laptops, each away since a different cut
//	go run ./bench/engine [flags] away    # all that the service stores, over the floor, with a laptop away or a backup
//	go run ./bench/engine visitors        # the same for a real paper, with up to 1,000 laptops that never return
//	go run ./bench/engine [flags] moves   # bytes, a key and an opening after 750 and 5,000 moves
//	go run ./bench/engine hides <script   # snapshots at a script's stats steps, with deletions and with Hides
package main

import (
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/lab/book"
)

var (
	seed      = flag.Uint64("seed", 1, "of the manuscript")
	scale     = flag.Float64("scale", 1, "of the manuscript: 1 is 600,000 live characters, 9 million typed and 250,000 marks")
	marks     = flag.String("marks", "", "only this mode: history or visible")
	peers     = flag.String("peers", "", "others to run on the same scripts, such as loro,automerge,yjs")
	undoSteps = flag.Int("undo", 200, "for hides: how many can be undone; 0 for all")
	columns   = flag.Bool("columns", false, "list each snapshot's columns, for hides")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if measure := map[string]func(){"visitors": visitors, "hides": hides}[flag.Arg(0)]; measure != nil {
		measure()
		return
	}
	measure := map[string]func(book.Options){"speed": speed, "size": size, "pins": pins, "away": away, "moves": moves}[flag.Arg(0)]
	if measure == nil {
		log.Fatal("usage: engine [flags] speed|size|pins|away|moves|visitors|hides")
	}
	for _, mode := range []string{"history", "visible"} {
		if *marks == "" || *marks == mode {
			fmt.Printf("\n## marks %s, scale %g, seed %d\n\n", mode, *scale, *seed)
			measure(book.Options{Seed: *seed, Scale: *scale, Visible: mode == "visible", Cuts: 200})
		}
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func get[T any](v T, err error) T {
	check(err)
	return v
}

// A sample is the times of several runs.
type sample []time.Duration

func repeat(n int, f func()) (s sample) {
	for range n {
		s = append(s, timed(f))
	}
	return s
}

func (s sample) median() float64 { return slices.Sorted(slices.Values(s))[len(s)/2].Seconds() }

func (s sample) String() string {
	return fmt.Sprintf("%.1f ms (%.1f to %.1f)", 1000*s.median(), 1000*slices.Min(s).Seconds(), 1000*slices.Max(s).Seconds())
}
