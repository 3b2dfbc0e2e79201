package text

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

var batches = flag.Int("batches", 120, "random logs to apply with and without a Batch")

// DeferMarks makes a Batch defer marks from now until it next applies them, however little they have cost.
func (d *Doc) DeferMarks() { d.deferred.effort = math.MaxInt32 }

// crossed writes a log in which laptops mark long stretches without seeing each other's latest edits. Some are under
// an old cut, and a few marks share a stamp. A nil entry is a cut.
func crossed(rnd *rand.Rand) (log []*Edit) {
	d := New()
	for range 1 + rnd.IntN(12) {
		var round []Edit
		for replica := range uint64(3) {
			l, by := d.Clone(), Author{Replica: 1 + replica}
			for range rnd.IntN(25) {
				at := rnd.IntN(l.Len() + 1)
				var edits []Edit
				switch n := rnd.IntN(l.Len() - at + 1); rnd.IntN(6) {
				case 0:
					edits, _ = l.Delete(by, at, min(n, 5))
				case 1, 2:
					edits, _ = l.Insert(by, at, strings.Repeat("é", 1+rnd.IntN(9)))
				default:
					a := delta.Attribute{Type: []string{"bold", "link", "comment"}[rnd.IntN(3)], Value: []string{"", "true", `"x"`}[rnd.IntN(3)]}
					if a.Type == "comment" {
						a.Name = fmt.Sprint(rnd.IntN(40))
					}
					if edits, _ = l.Mark(by, at, n, a); len(edits) > 0 && rnd.IntN(20) == 0 {
						edits = append(edits, edits[0])
						edits[len(edits)-1].Value = `"twin"`
					}
				}
				round = append(round, edits...)
			}
		}
		cutAt, cut := rnd.IntN(3*len(round)+1), d.Cut()
		for i := range round {
			if i == cutAt {
				d.Compact([]uint32{cut})
				log = append(log, nil)
			}
			d.Apply(round[i])
			log = append(log, &round[i])
		}
	}
	return log
}

func TestABatchChangesNothingButTheCost(t *testing.T) {
	defer func(was int) { shortMark = was }(shortMark)
	heldBack := 0
	for seed := range uint64(*batches) {
		log, plain, batched := crossed(rand.New(rand.NewPCG(seed, 0))), New(), New()
		shortMark = []int{0, 2, 8}[seed%3]
		batched.Batch(func() error {
			for _, e := range log {
				if e == nil {
					a, _ := plain.Compact([]uint32{plain.Cut()})
					if b, _ := batched.Compact([]uint32{batched.Cut()}); a != b {
						t.Fatalf("seed %d: the digests differ", seed)
					}
				} else if a, b := plain.Apply(*e), batched.Apply(*e); (a == nil) != (b == nil) {
					t.Fatalf("seed %d: %v, but %v", seed, a, b)
				}
			}
			heldBack += len(batched.deferred.marks)
			return nil
		})
		if err := batched.Verify(); err != nil || !bytes.Equal(plain.Snapshot(), batched.Snapshot()) || !plain.Delta().Equal(batched.Delta()) {
			t.Fatalf("seed %d: the documents differ, or: %v", seed, err)
		}
	}
	if heldBack < *batches {
		t.Errorf("only %d marks were held", heldBack)
	}
}
