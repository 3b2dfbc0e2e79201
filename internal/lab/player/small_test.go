package player

import (
	"flag"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/text"
)

var deep = flag.Bool("deep", false, "enumerate longer small histories")

// A family is every history that starts in one way, and then makes up to so many moves. A move is any one edit that
// a laptop can make, and what follows it.
type family struct {
	name, start string
	depth, deep int                                          // in every run, and with -deep
	edits       func(by string, n int, letter string) []step // all those of a text of n characters
	follow      func(move int) []string                      // the ways to make a move; EDIT stands for the edit
}

var families = []family{
	{
		name:  "two laptops",
		start: "a: insert 0 xy; a: mark 0 1 bold; a: sync; cut; a: sync; b: sync",
		edits: everyEdit,
		depth: 2, deep: 3,
		follow: func(int) []string {
			return []string{
				"a: EDIT", "a: EDIT; a: sync", "a: EDIT; a: live; cut; a: live",
				"b: EDIT", "b: EDIT; b: sync", "b: EDIT; b: live; cut; b: live",
			}
		},
	},
	{
		name:  "one laptop away",
		start: "a: insert 0 x; a: sync; b: sync; cut; a: live",
		edits: everyEdit,
		depth: 3, deep: 5,
		follow: func(move int) []string {
			if move == 0 {
				return []string{"b: EDIT"}
			}
			return []string{"a: EDIT", "a: EDIT; a: live; cut; a: live"}
		},
	},
	{
		name:  "two laptops rearrange",
		start: "a: insert 0 xyz; a: sync; cut; a: sync; b: sync",
		edits: everyRearrangement,
		depth: 2, deep: 3,
		follow: func(move int) []string {
			if move == 0 {
				return []string{"b: EDIT"}
			}
			return []string{"a: EDIT; a: live" + strings.Repeat("; cut; a: live", text.Grace+1), "a: EDIT"}
		},
	},
}

func parseSteps(lines string) (steps []step) {
	for line := range strings.SplitSeq(lines, ";") {
		steps = append(steps, parseStep(line))
	}
	return steps
}

// everyEdit lists the edits of a text of n characters.
func everyEdit(by string, n int, letter string) (edits []step) {
	for at := range n + 1 {
		if edits = append(edits, do(by, "insert", at, letter)); at < n {
			edits = append(edits, do(by, "delete", at, 1))
		}
		for length := 1; at+length <= n; length++ {
			edits = append(edits, do(by, "mark", at, length, "bold"), do(by, "unmark", at, length, "bold"), do(by, "mark", at, length, "link", letter))
		}
	}
	return edits
}

func everyRearrangement(by string, n int, letter string) []step {
	edits := []step{do(by, "unhide")}
	for at := range n + 1 {
		edits = append(edits, do(by, "insert", at, letter))
		for length := 1; at+length <= n && length <= 2; length++ {
			edits = append(edits, do(by, "drop", at, length), do(by, "keep", at, length))
			for to := range n + 1 {
				if to < at || to > at+length {
					edits = append(edits, do(by, "move", at, length, to))
				}
			}
		}
	}
	return edits
}

// each calls f, from several goroutines, with every history of the family.
func (fam family) each(t *testing.T, depth int, f func([]step)) {
	end := parseSteps("a: read; b: read; a: sync; cut; a: sync; cut; b: sync; b: read; settle")
	level := [][]step{parseSteps(fam.start)}
	for move := range depth {
		var mu sync.Mutex
		var nextLevel [][]step
		inParallel(t, len(level), func(i int) {
			w := newWorld(text.Pinned)
			_ = w.take(level[i]...) // it has been judged already
			for _, way := range fam.follow(move) {
				steps := parseSteps(way)
				for _, edit := range fam.edits(steps[0].by, w.devices[steps[0].by].Doc().Len(), string(rune('A'+move))) {
					history := slices.Concat(level[i], []step{edit}, steps[1:])
					if f(slices.Concat(history, end)); move < depth-1 {
						mu.Lock()
						nextLevel = append(nextLevel, history)
						mu.Unlock()
					}
				}
			}
		})
		level = nextLevel
	}
}

func TestEverySmallHistoryReadsAsTheReplay(t *testing.T) {
	t.Parallel()
	for _, fam := range families {
		t.Run(fam.name, func(t *testing.T) {
			depth := fam.depth
			if *deep {
				depth = fam.deep
			} else if testing.Short() {
				depth--
			}
			var played atomic.Int64
			fam.each(t, depth, func(steps []step) {
				if err := underEveryPolicy(steps, nil); err != nil {
					report(t, fam.name, steps, err)
				}
				played.Add(1)
			})
			t.Logf("%d histories of up to %d moves", played.Load(), depth)
		})
	}
}
