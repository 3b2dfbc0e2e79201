package player

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

var passages = flag.Int("passages", 300, "how many pairs of passages to write in each style")

// A writingStyle says where in a passage of the given length its writer types next.
type writingStyle struct {
	name    string
	place   func(r *rand.Rand, length int) int
	wanders bool // the writer also deletes and formats, in the passage and before it
}

var writingStyles = []writingStyle{
	{name: "forwards", place: func(_ *rand.Rand, length int) int { return length }},
	{name: "backwards", place: func(*rand.Rand, int) int { return 0 }},
	{name: "moving about", place: func(r *rand.Rand, length int) int { return r.IntN(length + 1) }, wanders: true},
}

// writeTogether gives laptops a random past, with cuts and restarts, and leaves them all reading the same.
func writeTogether(r *rand.Rand, m *manuscript, laptops []*laptop) {
	for range r.IntN(30) {
		l := laptops[r.IntN(len(laptops))]
		step := script.Step{Op: script.Insert, At: r.IntN(l.Doc().Len() + 1), Text: "xyz"[r.IntN(3):], Len: 1 + r.IntN(2)}
		if r.IntN(3) == 0 {
			step.Op = script.Delete
		}
		must(l.edit(step))
		switch r.IntN(12) {
		case 0:
			check(m.service.Cut())
		case 1:
			l.save()
			check(l.start())
		case 2, 3, 4, 5:
			check(m.sync(l))
		}
	}
	syncAll(m, laptops)
}

func syncAll(m *manuscript, laptops []*laptop) {
	for _, l := range slices.Concat(laptops, laptops) {
		check(m.sync(l))
	}
}

// writePassage types one letter many times, starting at a position.
func writePassage(r *rand.Rand, l *laptop, style writingStyle, start int, letter string) {
	length := 0
	for range 1 + r.IntN(20) {
		switch choice := r.IntN(10); {
		case style.wanders && choice < 2 && length > 1:
			must(l.edit(script.Step{Op: script.Delete, At: start + r.IntN(length), Len: 1}))
			length--
		case style.wanders && choice == 2:
			must(l.edit(script.Step{Op: script.Mark, At: r.IntN(start + length + 1), Len: 3, Type: "bold"}))
		case style.wanders && choice == 3 && start > 0:
			must(l.edit(script.Step{Op: script.Insert, At: r.IntN(start), Text: "w"}))
			start++
		default:
			must(l.edit(script.Step{Op: script.Insert, At: start + style.place(r, length), Text: letter}))
			length++
		}
	}
}

// interleaves has two laptops write a passage each at one place while they are offline, and reports whether either
// passage is in pieces once they have synced. The service may take a cut, and a third laptop may write, meanwhile.
func interleaves(t *testing.T, seed int, style writingStyle) bool {
	r := rand.New(rand.NewPCG(uint64(seed), 0))
	m := must(newManuscript(script.DefaultDoc, text.Pinned, r.Uint64))
	laptops := []*laptop{must(m.open("a")), must(m.open("b")), must(m.open("c"))}
	writeTogether(r, m, laptops)
	start := r.IntN(laptops[0].Doc().Len() + 1)
	for i, letter := range []string{"A", "B", "C"}[:2+r.IntN(2)] {
		writePassage(r, laptops[i], style, start, letter)
		if r.IntN(4) == 0 {
			check(m.service.Cut())
		}
	}
	syncAll(m, laptops)

	read := laptops[0].Doc().Text()
	if other := laptops[1].Doc().Text(); other != read {
		t.Errorf("seed %d: a reads %q, and b %q", seed, read, other)
	}
	letters := slices.DeleteFunc([]rune(read), func(c rune) bool { return c > 'C' })
	pieces := slices.Compact(letters)
	count := len(pieces)
	slices.Sort(pieces)
	return count > len(slices.Compact(pieces))
}

func countInterleaved(t *testing.T, style writingStyle) int64 {
	var count atomic.Int64
	inParallel(t, *passages, func(seed int) {
		if interleaves(t, seed, style) {
			count.Add(1)
		}
	})
	t.Logf("%s: %d of %d interleave", style.name, count.Load(), *passages)
	return count.Load()
}

func TestPassagesWrittenApartStayWhole(t *testing.T) {
	t.Parallel()
	for _, style := range writingStyles {
		if countInterleaved(t, style) > 0 {
			t.Fail()
		}
	}
}

// Plain RGA keeps only forward typing whole.
func TestPassagesInterleaveWithoutEras(t *testing.T) {
	defer flaw.Plant(t, flaw.EraForEachEdit)()
	for _, style := range writingStyles[1:] {
		if countInterleaved(t, style) == 0 {
			t.Error("the flaw went unnoticed")
		}
	}
}
