package text_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// crowded returns a full-size text with 10,000 marks, on which 100 writers have made 30,000 keystrokes since its cut.
func crowded() *text.Doc {
	d, rnd := text.New(), rand.New(rand.NewPCG(1, 0))
	log := func(edits []text.Edit, err error) {
		must(err)
		for _, e := range edits {
			must(d.Apply(e))
		}
	}
	log(d.Insert(text.Author{Replica: 1}, 0, strings.Repeat("Let it stand, said the proofreader. ", 16_667)))
	for i := range 10_000 {
		a := []delta.Attribute{{Type: "bold", Value: "true"}, {Type: "italic", Value: "true"}, {Type: "comment", Name: fmt.Sprint(i), Value: "true"}}[i%3]
		log(d.Mark(text.Author{Replica: 1}, rnd.IntN(d.Len()-40), 1+rnd.IntN(40), a))
	}
	_, err := d.Compact(nil)
	must(err)
	var cursors []*text.Cursor
	for range 100 {
		cursors = append(cursors, d.Cursor(rnd.IntN(d.Len()), text.Right))
	}
	for range 30_000 {
		i := rnd.IntN(len(cursors))
		if by, at := (text.Author{Replica: uint64(2 + i)}), cursors[i].Pos(); rnd.IntN(8) == 0 && at > 0 {
			log(d.Delete(by, at-1, 1))
		} else {
			log(d.Insert(by, at, "x"))
		}
	}
	return d
}

func TestACutInStepsIsTheSameCut(t *testing.T) {
	if testing.Short() {
		t.Skip()
	}
	from, rnd := crowded(), rand.New(rand.NewPCG(2, 0))
	for _, most := range []int{3, 1000} { // finished early, and stepped to the end
		d, plain := from.Clone(), from.Clone()
		digest, err := plain.Compact(plain.Pins())
		must(err)
		cut, err := d.StartCut(d.Pins())
		must(err)
		steps := 0
		for ; steps < most && !cut.Step(); steps++ {
			for i := range 30 {
				author, other := []*text.Doc{d, plain}[i%2], []*text.Doc{plain, d}[i%2]
				var patch delta.Builder
				patch.Retain(rnd.IntN(d.Len()-900), nil).Insert("new", nil).Delete(rnd.IntN(300))
				patch.Retain(rnd.IntN(600), delta.Attributes{{Type: "bold", Value: "true"}})
				edits, err := author.Edit(text.Author{Replica: uint64(1 + i%2)}, patch.Delta())
				must(err)
				for _, e := range edits {
					must(author.Apply(e))
					must(other.Apply(e))
				}
			}
		}
		shown := d.Delta()
		if d.FinishCut(); steps < 3 || d.Digest() != digest || !shown.Equal(plain.Delta()) || !bytes.Equal(d.Snapshot(), plain.Snapshot()) {
			t.Errorf("the two differ after %d steps", steps)
		}
	}
}

// Freeing formats renumbers them in every run, even in leaves that no edit has touched.
func TestFormatsAreFreedDuringACut(t *testing.T) {
	d := text.New()
	log := func(edits []text.Edit, err error) {
		must(err)
		must(d.Apply(edits[0]))
	}
	link := func(at, n int) {
		log(d.Mark(text.Author{Replica: 1}, at, 1, delta.Attribute{Type: "link", Value: fmt.Sprint(n)}))
	}
	log(d.Insert(text.Author{Replica: 1}, 0, strings.Repeat("x", 200)))
	for i := range 200 {
		link(199-i, i)
	}
	want, err := d.Clone().Compact(nil)
	must(err)
	_, err = d.StartCut(nil)
	must(err)
	for i := range 2000 {
		link(0, 200+i)
	}
	if d.FinishCut(); d.Digest() != want {
		t.Error("later marks have changed the cut")
	}
}

// BenchmarkSteps reports the longest step of a cut, as a mean over the cuts.
func BenchmarkSteps(b *testing.B) {
	from, steps, sum := crowded(), 0, time.Duration(0)
	for range b.N {
		cut, err := from.Clone().StartCut(from.Pins())
		must(err)
		var longest time.Duration
		for done := false; !done; steps++ {
			start := time.Now()
			done = cut.Step()
			longest = max(longest, time.Since(start))
		}
		sum += longest
	}
	b.ReportMetric(float64(sum)/float64(b.N), "ns/op")
	b.ReportMetric(float64(steps)/float64(b.N), "steps/op")
}

// BenchmarkCut times each part of a cut, up to the end of the keystroke that follows it.
func BenchmarkCut(b *testing.B) {
	from := crowded()
	var cut *text.Cut
	var err error
	compact := func(d *text.Doc) { _, err = d.Compact(d.Pins()) }
	start := func(d *text.Doc) { cut, err = d.StartCut(d.Pins()) }
	work := func(*text.Doc) { cut.Work() }
	keystroke := func(d *text.Doc) { _, err = d.Insert(text.Author{Replica: 1}, d.Len()/2, "x") }
	for _, c := range []struct {
		name          string
		before, timed []func(*text.Doc)
	}{
		{"Compact", nil, []func(*text.Doc){compact, keystroke}},
		{"StartCut", nil, []func(*text.Doc){start, keystroke}},
		{"Work", []func(*text.Doc){start}, []func(*text.Doc){work}},
		{"FinishCut", []func(*text.Doc){start, work}, []func(*text.Doc){(*text.Doc).FinishCut, keystroke}},
		{"Snapshot", []func(*text.Doc){compact}, []func(*text.Doc){func(d *text.Doc) { d.Snapshot() }}},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for range b.N {
				b.StopTimer()
				d := from.Clone()
				edits, _ := d.Insert(text.Author{Replica: 1}, 0, "x") // which gives the clone room to type in
				must(d.Apply(edits[0]))
				for i, step := range append(c.before, c.timed...) {
					if i == len(c.before) {
						b.StartTimer()
					}
					step(d)
					must(err)
				}
			}
		})
	}
}
