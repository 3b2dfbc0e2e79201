package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

// hides plays the script on standard input twice: with deletions, and with a Hide for each of over one character. The
// laptop "ann" is present. Any other leaves when it first syncs, and returns at its next sync.
func hides() {
	var all []script.Step
	check(script.Each(os.Stdin, func(s script.Step) error {
		all = append(all, s)
		return nil
	}))
	for _, hiding := range []bool{false, true} {
		p := newPlayer(text.Pinned)
		p.hides = hiding
		fmt.Printf("hides %v:", hiding)
		p.onStats = func() {
			report := get(text.Inspect(p.doc.SnapshotSmall()))
			fmt.Printf(" %d bytes (%d hidden);", report.Bytes, report.Hidden)
			if *columns {
				fmt.Println(report.Columns)
			}
		}
		pins := map[string]uint32{}
		for i, s := range all {
			if s.By == "" || s.By == "ann" {
				p.play(all[i : i+1])
				continue
			}
			if pin, away := pins[s.By]; s.Op == script.Sync && away {
				p.held = slices.DeleteFunc(p.held, func(cut uint32) bool { return cut == pin })
			} else if !away {
				pins[s.By], p.held = p.doc.Cut(), append(p.held, p.doc.Cut())
			}
		}
		for range text.Grace + 2 {
			p.cut()
		}
		p.onStats()
		fmt.Println()
	}
}

// moves compares a book with the same one after many moves, of which 60% are sentences, 38% paragraphs and 2% chapters.
func moves(o book.Options) {
	p := newPlayer(text.Pinned)
	p.play(steps(o))
	random, by := rand.New(rand.NewPCG(o.Seed, 7)), p.author("mover")
	var docs []*text.Doc
	counts, made := []int{0, 750, 5000}, 0
	for _, count := range counts {
		p.doc.Watch(func(delta.Delta) {})
		var took sample
		for ; made < count; made++ {
			at, n, to := randomMove(p.doc, random)
			took = append(took, timed(func() { p.log(get(p.doc.Move(by, at, n, to))) }))
			if made%250 == 0 {
				p.cut()
			}
		}
		for range 3 {
			p.cut()
		}
		if docs = append(docs, p.doc.Clone()); count > 0 {
			fmt.Printf("a watched move, up to %d: %v\n", count, took)
		}
	}
	// They take turns, so that a busy machine slows all alike.
	stored := make([][]byte, len(docs))
	keys, scattered, opens := make([]sample, len(docs)), make([]sample, len(docs)), make([]sample, len(docs))
	for i, d := range docs {
		stored[i] = d.SnapshotSmall()
	}
	for range 31 {
		for i, d := range docs {
			keys[i] = append(keys[i], typeKeys(d.Clone(), by, 50))
			scattered[i] = append(scattered[i], typeKeys(d.Clone(), by, 1))
			runtime.GC()
			opens[i] = append(opens[i], timed(func() { get(text.Load(stored[i])).Delta() }))
		}
	}
	for i, count := range counts {
		fmt.Printf("%d moves: %d bytes; at best a key %v, a key in a new place %v, an opening %v\n",
			count, len(stored[i]), slices.Min(keys[i]), slices.Min(scattered[i]), slices.Min(opens[i]))
	}
}

// randomMove picks a passage and a destination, each at the end of a sentence.
func randomMove(d *text.Doc, random *rand.Rand) (at, n, to int) {
	size, reach := 80, 1000
	switch k := random.IntN(100); {
	case k < 2:
		size, reach = d.Len()/30, d.Len()
	case k < 40:
		size, reach = 600, 30_000
	}
	sentenceEnd := func(pos int) int {
		pos = max(0, min(pos, d.Len()))
		before, _, _ := strings.Cut(d.Range(pos, 200).Text(), ". ")
		return min(pos+len([]rune(before))+2, d.Len())
	}
	for n == 0 || at <= to && to <= at+n {
		at = sentenceEnd(random.IntN(d.Len() - size))
		n, to = sentenceEnd(at+size/2)-at, sentenceEnd(at-reach+random.IntN(2*reach+size))
	}
	return at, n, to
}

// typeKeys returns the time that a watched key and its echo take, if so many are typed in each place.
func typeKeys(d *text.Doc, by text.Author, inARow int) time.Duration {
	const keys = 5000
	random := rand.New(rand.NewPCG(1, 1))
	d.Watch(func(delta.Delta) {})
	key := func(at int) {
		for _, e := range get(d.Insert(by, at, "x")) {
			check(d.Apply(e))
		}
	}
	key(1) // these build the indexes
	for _, e := range get(d.Mark(by, 1, 1, delta.Attribute{Type: "bold", Value: "true"})) {
		check(d.Apply(e))
	}
	runtime.GC()
	return timed(func() {
		for range keys / inARow {
			at := random.IntN(d.Len())
			for i := range inARow {
				key(at + i)
			}
		}
	}) / keys
}
