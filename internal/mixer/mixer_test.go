package mixer

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// codeAll codes each number in every way.
func codeAll(c *Coder, numbers []uint32) (got []uint32) {
	defer c.Close()
	for i, n := range numbers {
		x := uint32(i % 3)
		got = append(got, One(c.Bit(0, n%2 == 1, x, 0, 1, 2)), c.Number(1, n, x, 0), c.Signed(2, n, x, 0), c.Below(n%1000, 1000))
	}
	return got
}

func FuzzWhatIsWrittenIsRead(f *testing.F) {
	f.Add([]byte{0, 1, 2, 31, 32, 255, 255, 0, 0})
	f.Add(append(make([]byte, 3000), 32))
	f.Fuzz(func(t *testing.T, b []byte) {
		var numbers, want []uint32
		for _, v := range b {
			n := uint32(1)<<(v%33) - 1 - uint32(v/64)
			numbers, want = append(numbers, n), append(want, n%2, n, n, n%1000)
		}
		w := NewWriter(3, len(b))
		codeAll(w, numbers)
		if got := codeAll(NewReader(3, len(b), w.Finish()), make([]uint32, len(b))); !slices.Equal(got, want) {
			t.Errorf("%v was read as %v", want, got)
		}
		codeAll(NewReader(3, len(b), b), numbers) // any bytes read as something
	})
}

func TestItComesNearTheEntropy(t *testing.T) {
	const bits = 100_000
	for _, p := range []float64{0.5, 0.1, 0.002} {
		random, w, set := rand.New(rand.NewPCG(1, 2)), NewWriter(1, bits), 0.0
		for i := range uint32(bits) {
			rare := random.Float64() < p
			w.Bit(0, rare != (i%2 == 0), 0, i%5, i%2, i%7) // only the third context helps
			set += float64(One(rare))
		}
		entropy := -(set*math.Log2(p) + (bits-set)*math.Log2(1-p)) / 8
		if got := len(w.Finish()); float64(got) > 1.02*entropy+30 {
			t.Errorf("at %v it takes %d bytes, and the entropy is %.0f", p, got, entropy)
		}
	}
}
