package main

import (
	"fmt"
	"slices"

	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

// size prints the snapshot at every stats step, the last of which is after everyone has confirmed.
func size(o book.Options) {
	for _, o.Away = range []bool{false, true} {
		all := steps(o)
		for _, policy := range []text.Policy{text.Pinned, text.Settled} {
			if policy == text.Settled && !o.Away {
				continue // the same as pinned
			}
			var quick, small, roots []int
			var most text.Stats
			p := newPlayer(policy)
			p.record = true
			p.onStats = func() {
				quick, small = append(quick, len(p.doc.Snapshot())/1000), append(small, len(p.doc.SnapshotSmall())/1000)
				roots = append(roots, p.doc.Stats().Roots)
				if s := p.doc.Stats(); s.Tombstones > most.Tombstones {
					most = s
				}
			}
			p.play(all)
			verify(p.doc.Delta(), p.windows)
			fmt.Printf("away %v, %v: at most %+v; at the end %+v\n  Snapshot, kB:      %v\n  SnapshotSmall, kB: %v\n  roots:             %v\n",
				o.Away, policy, most, p.doc.Stats(), quick, small, roots)
		}
	}
}

// pins has laptops leave at evenly spread cuts, once the text has its full length, and never return.
func pins(o book.Options) {
	const first, leaving = 250, 1000 // cuts
	o.Cuts = first + leaving
	all := steps(o)
	for i, s := range slices.Backward(all) { // stop before the cuts that settle the end
		if s.IsEdit() {
			all = all[:i+1]
			break
		}
	}
	fmt.Println("| laptops | policy | Snapshot, kB | SnapshotSmall, kB | tombstones | roots | mark runs | a cut | an open | one edit from each |")
	fmt.Println("| --: | --- | --: | --: | --: | --: | --: | --: | --: | --: |")
	for _, c := range []struct {
		laptops int
		policy  text.Policy
	}{{0, text.Pinned}, {1, text.Pinned}, {10, text.Pinned}, {100, text.Pinned}, {1000, text.Pinned}, {1000, text.Settled}} {
		p := newPlayer(c.policy)
		p.record = true
		var late []text.Edit
		for i := range all {
			p.play(all[i : i+1])
			if n := len(p.held); all[i].Op == script.Cut && n < c.laptops && int(p.doc.Cut()) == first+n*leaving/c.laptops {
				p.held = append(p.held, p.doc.Cut())
				late = append(late, text.Edit{Stamp: text.Stamp{Cut: p.doc.Cut(), Era: 1, Tick: 1, Replica: uint64(n)},
					At: text.Name{Number: uint32(p.doc.Len() / 2)}, Text: "late"})
			}
		}
		p.sync()
		cut := repeat(3, p.cut)
		snapshot, stats := p.doc.Snapshot(), p.doc.Stats()
		open := repeat(3, func() { get(text.Load(snapshot)).Delta() })
		fmt.Printf("| %d | %v | %d | %d | %d | %d | %d | %.0f ms | %.0f ms | %d ms |\n", c.laptops, c.policy, len(snapshot)/1000,
			len(p.doc.SnapshotSmall())/1000, stats.Tombstones, stats.Roots, stats.MarkRuns, 1000*cut.median(), 1000*open.median(),
			timed(func() { p.log(late) }).Milliseconds())
		verify(p.doc.Delta(), p.windows)
	}
}
