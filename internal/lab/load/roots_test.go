package load

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

var rootEdits = flag.Float64("root-edits", 0, "play the workload on the engine alone up to so many edits, and print its roots")

// A desk is one manuscript on the engine alone.
type desk struct{ *text.Doc }

func (d desk) do(s script.Step) {
	var edits []text.Edit
	me := text.Author{Replica: 1}
	switch name, value := s.MarkValue(); {
	case !s.Clamp(d.Len()):
	case s.Op == script.Insert:
		edits = apitest.Must(d.Insert(me, s.At, s.Text))
	case s.Op == script.Delete:
		edits = apitest.Must(d.Delete(me, s.At, s.Len))
	default:
		edits = apitest.Must(d.Mark(me, s.At, s.Len, delta.Attribute{Type: s.Type, Name: name, Value: value}))
	}
	d.log(edits)
}

func (d desk) log(edits []text.Edit) {
	for _, e := range edits {
		apitest.Must(0, d.Apply(e))
	}
}

func TestRetypingReplacesTheTextAndKeepsEveryMark(t *testing.T) {
	const length, marks = 240, 100
	d, typist := desk{text.New()}, typist{rng: rand.New(rand.NewPCG(1, 1)), size: length}
	d.do(script.Step{Op: script.Insert, Text: strings.Repeat("abc", length/3)})
	for i := range marks {
		d.do(separateMark(typist.rng, i, marks, length))
	}
	apitest.Must(d.Compact(nil))
	want := d.Delta()
	if s := d.Stats(); s.MarkRuns != marks {
		t.Errorf("some marks hide or join others: %+v", s)
	}
	for range 2000 {
		d.log(apitest.Must(d.Edit(text.Author{Replica: 1}, typist.retyping(d.Doc))))
	}
	for pos := range d.Len() + 1 {
		if d.Anchor(pos).Name.Number != 0 {
			t.Fatalf("character %d was there from the start", pos)
		}
	}
	if !d.Delta().Equal(want) {
		t.Errorf("it reads %v and not %v", d.Delta(), want)
	}
}

// The manuscripts and their shares of the typing are those of the twenty minutes in journal/results/absent.md. The
// full-size one is not aged, and no writer is ever offline.
func TestRootsLevelOffOnceTheAbsentLaptopsTextIsGone(t *testing.T) {
	if *rootEdits == 0 {
		t.Skip("it needs -root-edits")
	}
	b := &Builtin{Seed: 1, Laptops: 300, Docs: 100, FullShare: 0.01, FullSize: 600_000, FullMarks: 5000, RevisedShare: 0.5}
	apitest.Must(0, b.Plan())
	const doublings, cutEvery = 10, 5000
	type place struct {
		kind string
		stop int
	}
	sums := map[place]struct{ roots, seen, deleted, bytes int }{}
	var mu sync.Mutex
	var all []int
	var weight float64
	for i := range b.docs {
		all, weight = append(all, i), weight+b.docs[i].weight()
	}
	editsAt := func(stop int) float64 { return *rootEdits / float64(int(1)<<(doublings-1-stop)) }
	parallel(t.Context(), runtime.GOMAXPROCS(0), all, func(i int) {
		p, d, rng := &b.docs[i], desk{text.New()}, rand.New(rand.NewPCG(b.Seed, uint64(i)+1))
		kind, marks := "ordinary", p.size/1000
		if p.full {
			kind, marks = "full-size", b.FullMarks
		} else if p.scatter > 0 {
			kind = "revised"
		}
		d.do(script.Step{Op: script.Insert, Text: excerpt(rng, p.size)})
		for range marks {
			d.do(markStep(rng, p.size))
		}
		apitest.Must(d.Compact(nil))
		away, seen, typist := []uint32{d.Cut()}, d.Len(), p.typist(rng)
		typist.cursor = d.Cursor(rng.IntN(seen+1), text.Left)
		for stop, n := 0, 0; stop < doublings; stop++ {
			for ; n < int(editsAt(stop)*p.weight()/weight); n++ {
				if n%cutEvery == 0 {
					apitest.Must(d.Compact(away))
				}
				s := typist.next(d.Len())
				if d.do(s); s.Op == script.Insert {
					typist.cursor.Move(s.At + utf8.RuneCountInString(s.Text))
				}
			}
			apitest.Must(d.Compact(away))
			stats, bytes := d.Stats(), len(d.SnapshotSmall())
			if stats.Roots > seen+1 || stats.Tombstones > seen {
				t.Errorf("manuscript %d had %d characters when the laptop left, and holds %+v", i, seen, stats)
			}
			mu.Lock()
			sum := sums[place{kind, stop}]
			sum.roots, sum.seen, sum.deleted, sum.bytes = sum.roots+stats.Roots, sum.seen+seen, sum.deleted+stats.Tombstones, sum.bytes+bytes
			sums[place{kind, stop}] = sum
			mu.Unlock()
		}
	})
	for _, kind := range []string{"revised", "ordinary", "full-size"} {
		for stop := range doublings {
			s := sums[place{kind, stop}]
			t.Logf("%-9s %5.1f million edits in all: %5d roots in %4d kB; %5.1f%% is left of the %d characters that absent laptops saw",
				kind, editsAt(stop)/1e6, s.roots, s.bytes/1000, 100-100*float64(s.deleted)/float64(s.seen), s.seen)
		}
	}
}
