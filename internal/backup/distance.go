package backup

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/store"
)

// A backup waits for the store two or three times for each manuscript. If the store is far away it therefore has more of them under
// way, in proportion to the round trip. That asks no more work a second of the store than a backup from nearby does.
const (
	nearby   = 8 * time.Millisecond
	maxReach = 8 // each manuscript that is under way is in memory
)

// reach returns how many times as many manuscripts to read at once as from nearby. It times some, which lie in groups all over the store.
func reach(ctx context.Context, st store.Store, names []string) (int, error) {
	if len(names) <= readers {
		return 1, nil
	}
	var total atomic.Int64
	err := forEach(ctx, readers, names[:readers], inSteps(func(ctx context.Context, name string) error {
		quickest := time.Hour // so that a busy store does not seem far
		for range 3 {
			began := time.Now()
			if _, err := st.Read(ctx, store.Log{Kind: store.Manuscript, Name: name}, 1<<62); err != nil {
				return err
			}
			quickest = min(quickest, time.Since(began))
		}
		total.Add(int64(quickest))
		return nil
	}))
	return min(1+int(time.Duration(total.Load())/readers/nearby), maxReach), err
}
