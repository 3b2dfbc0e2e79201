package text

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stetsync/stet/delta"
)

var rootHistories = flag.Int("root-histories", 10, "random histories in which to question every root")

// Retention roots must not pile up. So after every cut, while laptops leave and return:
//
//   - the state is the one that a single cut would make of the whole history, so nothing is left over from earlier cuts;
//   - each root has a witness: late edits that read differently without it.
//
// A witness's insert goes after a character that its pin can name, and stops in one place. So there is at most one
// root for each pin and such character.
func TestEveryRootIsNeeded(t *testing.T) {
	t.Parallel()
	roots := 0
	for seed := range *rootHistories {
		rnd := rand.New(rand.NewPCG(uint64(seed), 0))
		d := New()
		d.Apply(Edit{Kind: Insert, Stamp: Stamp{0, 1, 1, 1}, Text: "abcdefghijklmnopqrst"})
		d.Compact(nil)
		whole, held := d.Clone(), []uint32{}
		for range 30 {
			for range rnd.IntN(30) {
				for _, e := range revise(rnd, d) {
					if d.Apply(e) != nil || whole.Apply(e) != nil {
						t.Fatalf("seed %d: %v is invalid", seed, e)
					}
				}
			}
			if held = slices.DeleteFunc(held, func(uint32) bool { return rnd.IntN(15) == 0 }); rnd.IntN(5) == 0 {
				held = append(held, d.Cut())
			}
			stepwise, _ := d.Compact(held)
			if atOnce, _ := whole.Clone().Compact(held); stepwise != atOnce {
				t.Fatalf("seed %d: cut %d depends on the cuts before it", seed, d.Cut())
			}
			whole.Compact(whole.Pins())

			before, witnessed := []run{}, 0
			for r := range d.all() {
				if r.deletionLogged() && !d.pins.anyIn(int32(r.stamp.Cut), r.died) && hasWitness(d, before, r) {
					witnessed++
				}
				before = append(before, *r)
			}
			if roots += witnessed; witnessed != d.Stats().Roots {
				t.Fatalf("seed %d: cut %d keeps %d roots, of which %d are needed", seed, d.Cut(), d.Stats().Roots, witnessed)
			}
		}
	}
	if t.Logf("%d roots were needed", roots); roots == 0 {
		t.Error("there were none")
	}
}

// revise makes one change to a short text. The first character stays, so that a mark under any pin can cover the rest.
func revise(rnd *rand.Rand, d *Doc) (edits []Edit) {
	me, at := Author{Replica: 1}, 1+rnd.IntN(d.Len())
	n := min(1+rnd.IntN(5), d.Len()-at)
	switch k := rnd.IntN(3); {
	case k == 0 || d.Len() < 10:
		edits, _ = d.Insert(me, at, "xyz"[rnd.IntN(3):])
	case k == 1:
		edits, _ = d.Delete(me, at, min(n, 3))
	default:
		a := delta.Attribute{Type: []string{"bold", "link", "comment"}[rnd.IntN(3)], Value: []string{"", "true"}[rnd.IntN(2)]}
		if a.Type == "comment" {
			a.Name = fmt.Sprint(d.Cut(), "/", rnd.IntN(2))
		}
		edits, _ = d.Mark(me, at, n, a)
	}
	return edits
}

// hasWitness looks for an insert under some pin, with at most one mark over it, that tells whether a root is there.
func hasWitness(d *Doc, before []run, root *run) bool {
	b := newBuilder(d.countRuns(), d.text)
	for r := range d.all() {
		if r != root {
			b.add(r)
		}
	}
	without := &Doc{state: newState(d.history, b, d.share())}
	differ := func(edits ...Edit) bool {
		x, y := d.Clone(), without.Clone()
		for _, e := range edits {
			if x.Apply(e) != nil || y.Apply(e) != nil {
				return false
			}
		}
		return !x.Delta().Equal(y.Delta())
	}
	for _, pin := range d.pins {
		insert := Edit{Kind: Insert, Stamp: Stamp{pin, 1 << 20, 2, 1}, Text: "!"}
		number := uint32(0)
		for _, r := range before { // its parent is the last record that does not outrank it
			if d.numberedIn(&r, pin) {
				number += r.length
				insert.At = Name{Number: number}
			} else if r.stamp.Cut <= pin {
				insert.At = Name{Stamp: r.stampAt(r.length - 1)}
			}
		}
		if differ(insert) {
			return true
		}
		for _, w := range d.writes(d.writes(nil, root.gapFormat), before[len(before)-1].gapFormat) {
			for _, under := range d.pins {
				if differ(insert, Edit{Kind: Mark, Stamp: Stamp{under, max(2, w.stamp.Era), 3, 1}, At: Name{Number: 1}, Key: d.key(w.attr), Value: "0"}) {
					return true
				}
			}
		}
	}
	return false
}
