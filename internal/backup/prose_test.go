package backup_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
)

// prose deals out words that repeat as a language's do, and counts how often each must be in the final text.
type prose struct {
	words *rand.Zipf
	owed  map[string]int
	typed int
}

func (p *prose) phrase(r *rand.Rand) (s string) {
	for range 1 + r.IntN(6) {
		w := fmt.Sprint("w", p.words.Uint64())
		p.owed[w]++
		p.typed++
		s += w + " "
	}
	return s
}

// Where texts must be compared, words that two writers typed at one place can be taken for the same. Nowhere else.
func TestProseAheadOfTheBackup(t *testing.T) {
	const chance = 4 // words, since a few seeds are a small sample
	for cuts := range 4 {
		var typed, lost, extra atomic.Int64
		t.Cleanup(func() {
			t.Logf("lostCuts=%v,newCuts=%v: of %d words, %d are missing and %d are extra", cuts&1 != 0, cuts&2 != 0, typed.Load(), lost.Load(), extra.Load())
			if cuts&1 == 0 && lost.Load() > 0 || lost.Load() > typed.Load()/3000+chance {
				t.Error("too many are missing")
			}
		})
		for n := range 2 * *seeds {
			p := plot{together: n%2 == 0, lostCuts: cuts&1 != 0, newCuts: cuts&2 != 0}
			t.Run(fmt.Sprintf("%v,seed=%d", p, n/2), func(t *testing.T) {
				t.Parallel()
				r := rand.New(rand.NewPCG(uint64(n/2), uint64(cuts)))
				words := &prose{words: rand.NewZipf(r, 1.1, 2, 3000), owed: map[string]int{}}
				s := &story{Site: apitest.New(t, 1).Start(server.Config{}), t: t, rand: r, prose: words}
				for _, w := range strings.Fields(s.play(p).Text()) {
					words.owed[w]--
				}
				typed.Add(int64(words.typed))
				for _, n := range words.owed {
					lost.Add(int64(max(n, 0)))
					extra.Add(int64(max(-n, 0)))
				}
			})
		}
	}
}
