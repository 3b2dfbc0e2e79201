package host

import (
	"math"
	"runtime"
	"testing"
	"time"
)

func TestNoMoreCoresAreSpareThanTheProcessMayUse(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	spare.mu.Lock()
	spare.sampled, spare.idle, spare.used = time.Now().Add(-time.Second), math.SmallestNonzeroFloat64, 0 // all idle time since the boot counts
	spare.mu.Unlock()
	sampleSpare()
	if cores := spare.cores.Load().spare; cores > 1 {
		t.Errorf("%v cores of 1 are spare", cores)
	}
}
