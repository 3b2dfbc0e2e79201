package batching

import (
	"math"
	"testing"
	"time"
)

func TestTheWaitFollowsTheRateAndTheSpareCores(t *testing.T) {
	for _, c := range []struct {
		rate  int
		spare float64
		ms    int64
	}{
		{0, 8, 0}, {1000, 8, 0}, {2000, 8, 3}, {2000, math.Inf(1), 3}, {4000, 8, 12}, {1e6, 8, 12},
		{100, 0, 0}, {1000, 0.75, 3}, {4000, 0.75, 18}, {1e6, -1, 21},
	} {
		l := Load{Full: 4000, SpareCores: func() float64 { return c.spare }}
		l.Count(c.rate)
		if got := l.Wait(time.Second, 12*time.Millisecond); got.Milliseconds() != c.ms {
			t.Errorf("at %d a second, with %v cores spare, it is %v and not %d ms", c.rate, c.spare, got, c.ms)
		}
	}
}

func TestAThinProcessWaitsByTheLoadOfItsCluster(t *testing.T) {
	for _, c := range []struct {
		rate, among int
		ms          int64
	}{{1000, 1, 0}, {1000, 4, 3}, {1000, 100, 12}, {100, 1000, 12}, {50, 1000, 0}} {
		l := Load{Full: 4000, FullInAll: 8000, Among: func() float64 { return float64(c.among) }}
		l.Count(c.rate)
		if got := l.Wait(time.Second, 12*time.Millisecond); got.Milliseconds() != c.ms {
			t.Errorf("at %d a second, as one of %d, it is %v and not %d ms", c.rate, c.among, got, c.ms)
		}
	}
}
