package text

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// The slow way lists all that shows in each format, and compares the lists.
func TestAChangeUnderALimitIsTheDifferenceOfWhatShows(t *testing.T) {
	changes := map[int]int{} // by their length
	for seed := range uint64(60) {
		r, d := rand.New(rand.NewPCG(seed, 1)), New()
		names, limit := []int{6, 40, 900}[seed%3], []int{1, 2, 5, 64, 254}[seed%5]
		var hidden [2]bool
		reader := func(i int) *formatReader {
			return &formatReader{formatTable: &d.formatTable, limit: limit, fewerComments: int(seed) % 4 * limit / 3, marksHidden: &hidden[i]}
		}
		var from format
		for step := range 3 * names {
			key := Key{Type: []string{"comment", "comment", "comment", "aside", "term"}[r.IntN(5)], Name: fmt.Sprint(r.IntN(names)), Since: r.Uint32N(3)}
			if r.IntN(8) == 0 {
				key = Key{Type: fmt.Sprint("style", r.IntN(names))}
			}
			a := attr{key, []string{"", "1", "2", "3"}[r.IntN(4)]}
			w := markWriter{formatTable: &d.formatTable, write: newWrite(d.intern(a), a)}
			w.stamp.Tick, w.unsent = uint32(step+1), r.IntN(4) == 0
			to := w.apply(from)
			got, want := reader(0).changeOf(from, to, w.attr), reader(1).change(from, to)
			if !got.Equal(want) || hidden[0] != hidden[1] {
				t.Fatalf("seed %d, step %d, %v: got %v, want %v; hidden: %v", seed, step, a, got, want, hidden)
			}
			changes[len(want)]++
			from = to
		}
	}
	if changes[0] == 0 || changes[1] == 0 || changes[2] == 0 {
		t.Errorf("some kind of change never happened: %v", changes)
	}
}
