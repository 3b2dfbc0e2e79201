// Command anchor-marks compares three ways to lay an anchor's mark on its words: what each stores, and how often it takes in what
// an absent co-editor has typed. See journal/lasting-anchors.md.
package main

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/text"
)

const anchors = 1000

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// play anchors passages of some length, with a mark of its own on each of the first few characters. Meanwhile a co-editor replaces
// each passage, less a margin at both ends, unless that is negative.
func play(prose string, length, alone, margin int) (bytes, edits, astray int) {
	d, ann, random := text.New(), text.Author{Replica: 1}, rand.New(rand.NewPCG(1, 2))
	log := func(made []text.Edit, err error) int {
		for _, e := range must(made, err) {
			must(0, d.Apply(e))
		}
		return len(made)
	}
	log(d.Insert(ann, 0, prose))
	absent := d.Clone()
	for i := anchors - 1; i >= 0 && length > 0; i-- {
		at, mark := i*500+random.IntN(100), delta.Attribute{Type: "anchor", Name: strconv.FormatUint(random.Uint64(), 36), Value: "true"}
		for k := range alone {
			edits += log(d.Mark(ann, at+k, 1, mark))
		}
		if edits += log(d.Mark(ann, at+alone, length-alone, mark)); margin >= 0 {
			log(absent.Edit(text.Author{Replica: 2, Hides: true}, delta.Delta{{Retain: at + margin}, {Insert: "§"}, {Delete: length - 2*margin}}))
		}
	}
	must(d.Compact(nil))
	for _, m := range d.Marks() {
		astray += strings.Count(d.Range(m.At, m.Len).Text(), "§")
	}
	return len(d.SnapshotSmall()), edits, astray
}

func main() {
	prose := book.Prose(1, 600_000)
	plain, _, _ := play(prose, 0, 0, -1)
	for _, length := range []int{8, 400} {
		for _, alone := range []int{0, 1, length} {
			bytes, edits, _ := play(prose, length, alone, -1)
			_, _, whole := play(prose, length, alone, 0)
			_, _, middle := play(prose, length, alone, 2)
			fmt.Printf("%d characters: %d edits, %.1f bytes; of %d, %d take in a replacement of all, and %d one of the middle\n",
				length, edits/anchors, float64(bytes-plain)/anchors, anchors, whole, middle)
		}
	}
}
