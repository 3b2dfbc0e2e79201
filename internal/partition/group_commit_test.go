package partition

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stetsync/stet/internal/batching"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

func TestGroupCommit(t *testing.T) {
	const us = time.Microsecond
	type commit struct{ joins, takes, starts time.Duration }
	for name, c := range map[string]struct {
		rate    int
		commits []commit
	}{
		"an idle node commits at once":             {0, []commit{{0, 500, 0}, {600, 500, 600}}},
		"those that come meanwhile go together":    {fullLoad / 4, []commit{{0, 500, 0}, {100, 500, 500}, {400, 500, 500}}},
		"a stuck commit holds up the rest once":    {0, []commit{{0, 90_000, 0}, {100, 500, 12_000}, {12_100, 500, 12_500}}},
		"half of the load waits a quarter as long": {fullLoad / 2, []commit{{0, 500, 0}, {100, 500, 3000}}},
		"no load waits longer than the longest":    {9 * fullLoad, []commit{{0, 500, 0}, {100, 500, 12_000}, {9000, 500, 12_000}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := &groupCommit{env: host.Real(nil), longest: 12 * time.Millisecond, load: batching.Load{Full: fullLoad}}
			b.load.Share(b.env.Now())
			b.load.Count(c.rate)
			time.Sleep(time.Second)
			start := time.Now()
			var all sync.WaitGroup
			for i, commit := range c.commits {
				time.Sleep(time.Until(start.Add(commit.joins * us)))
				all.Add(1)
				b.join(func(entry *store.BatchEntry) {
					defer all.Done()
					if entry.GiveUp(); time.Since(start) != commit.starts*us {
						t.Errorf("%s: commit %d starts at %v", name, i, time.Since(start))
					}
					time.Sleep(commit.takes * us)
				})
			}
			all.Wait()
		})
	}
}
