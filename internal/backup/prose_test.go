package backup_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
)

// prose deals out words that repeat as a language's do, and counts how often each must be in the final text.
type prose struct {
	words *rand.Zipf
	owed  map[string]int
	typed int
	gone  map[string]bool // the tags of deleted words
}

// phrase types some words. Each is tagged with a link of its own, which no comparison of texts looks at.
func (p *prose) phrase(r *rand.Rand, at int) delta.Delta {
	b := new(delta.Builder).Retain(at, nil)
	for range 1 + r.IntN(6) {
		w := fmt.Sprint("w", p.words.Uint64())
		p.owed[w]++
		p.typed++
		b.Insert(w+" ", delta.Attributes{{Type: "link", Value: fmt.Sprintf(`"/%d"`, p.typed)}})
	}
	return b.Delta()
}

// delete counts a word once, however many delete it. After a salvage it may stand for an equal one, so its tag says nothing.
func (p *prose) delete(word string, first delta.Op, salvaged bool) {
	if tag := first.Attributes.Get("link", ""); salvaged || !p.gone[tag] {
		p.gone[tag] = true
		p.owed[word]--
	}
}

func TestProseAheadOfTheBackup(t *testing.T) {
	for cuts := range 4 {
		var typed, lost, extra atomic.Int64
		t.Cleanup(func() {
			t.Logf("lostCuts=%v,newCuts=%v: of %d words, %d are missing and %d are extra", cuts&1 != 0, cuts&2 != 0, typed.Load(), lost.Load(), extra.Load())
		})
		for n := range 2 * *seeds {
			p := plot{together: n%2 == 0, lostCuts: cuts&1 != 0, newCuts: cuts&2 != 0}
			t.Run(fmt.Sprintf("%v,seed=%d", p, n/2), func(t *testing.T) {
				t.Parallel()
				r := rand.New(rand.NewPCG(uint64(n/2), uint64(cuts)))
				words := &prose{words: rand.NewZipf(r, 1.1, 2, 3000), owed: map[string]int{}, gone: map[string]bool{}}
				s := &story{Site: apitest.New(t, 1).Start(server.Config{}), t: t, rand: r, prose: words}
				for _, w := range strings.Fields(s.play(p).Text()) {
					words.owed[w]--
				}
				typed.Add(int64(words.typed))
				for w, n := range words.owed {
					if n > 0 {
						t.Errorf("%d of %s are missing", n, w)
					}
					lost.Add(int64(max(n, 0)))
					extra.Add(int64(max(-n, 0)))
				}
			})
		}
	}
}
