package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// The text is the same whether Ann types the letters, or each is typed by a laptop that then leaves.
func TestALaptopThatHasLeftCostsFewBytes(t *testing.T) {
	t.Parallel()
	stored := func(letters int, byLeavers bool) int {
		s, random := newThinScene(t, 0), rand.New(rand.NewPCG(2, 2))
		for i := range letters {
			m, err := Open(nil, Options{Name: fmt.Sprint("editor", i), Random: random.Uint64})
			if s.ok(nil, err); !byLeavers {
				m = s.ann
			}
			s.talk(m)
			s.ok(m.Insert(0, "x"))
			if byLeavers {
				m.Leave()
				s.talk(m)
			}
			if s.talk(m); byLeavers {
				s.links[m].Close()
			}
			s.Now += 600
			s.ok(nil, s.Cut())
			s.talk(s.ann)
		}
		s.ok(nil, s.Cut())
		bytes, err := s.StoredBytes()
		s.ok(nil, err)
		return bytes
	}
	for _, n := range []int{10, 100, 1000} {
		each := (stored(n, true) - stored(n, false)) / n
		if t.Logf("%d leavers: %d bytes each", n, each); each > 100 || n*each > 7000 {
			t.Error("that is too much")
		}
	}
}
