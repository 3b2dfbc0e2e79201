package text

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The short call has all three cores when the long one begins, and the long one gets them once that has ended.
func TestCallsShareCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := &SharedCores{Most: func() int { return 3 }}
		var calls sync.WaitGroup
		var running, done [2]atomic.Int32
		start := func(call, items int) {
			calls.Go(func() {
				_ = Effort{Cores: 8, Shared: shared}.each(items, func(int) error {
					running[call].Add(1)
					time.Sleep(10 * time.Second)
					running[call].Add(-1)
					done[call].Add(1)
					return nil
				})
			})
		}
		expect := func(after time.Duration, short, long int32) {
			t.Helper()
			if time.Sleep(after); running[0].Load() != short || running[1].Load() != long {
				t.Errorf("the calls have %d and %d cores, not %d and %d", running[0].Load(), running[1].Load(), short, long)
			}
		}
		start(0, 3)
		expect(time.Second, 3, 0)
		start(1, 20)
		expect(time.Second, 3, 1)
		expect(10*time.Second, 0, 3)
		if calls.Wait(); done[0].Load() != 3 || done[1].Load() != 20 || shared.busy.Load() != 0 {
			t.Errorf("%d and %d items are done, and %d cores are busy", done[0].Load(), done[1].Load(), shared.busy.Load())
		}
	})
}
