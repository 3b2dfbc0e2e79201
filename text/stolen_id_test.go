package text_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stetsync/stet/text"
)

// An owner refuses the replica id of another laptop's last eight runs, and forgets older ones. Those write no more, and all
// that they wrote is logged. So whatever a thief writes under such an id, no honest edit fails, and all read as the replay does.
func TestTheReplicaIDOfARunThatHasEndedIsOfNoUseToAThief(t *testing.T) {
	t.Parallel()
	for seed := range *histories / 4 {
		h := randomHistory{
			world: newWorld(text.Pinned), Rand: rand.New(rand.NewPCG(uint64(seed), 1)),
			length: 12, burst: 4, comments: 3, away: map[*laptop]int{},
		}
		h.join()
		h.join()
		h.join()
		for step := range 200 {
			l := h.laptops[h.IntN(len(h.laptops))]
			if h.edit(l); step >= h.away[l] {
				h.connect(l, step)
			}
			if l.pushed > 0 && l.pushed == len(l.edits) && h.IntN(4) == 0 {
				h.ended = append(h.ended, l.author.Replica)
				l.author.Replica = uint64(100 + step)
			}
			if len(h.ended) > 0 && h.IntN(3) == 0 {
				h.attack()
			}
			if h.IntN(30) == 0 {
				h.cut()
			}
		}
		h.settle()
		for _, l := range h.laptops {
			h.inspect(l)
		}
		h.reread()
	}
}
