package archive

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
)

// A gatedStore answers no read of a file until so many have been asked for.
type gatedStore struct {
	store.Store
	awaited *atomic.Int32
}

func (s gatedStore) ReadPage(ctx context.Context, log store.Log, from uint64, bytes int) ([]store.Record, error) {
	if log.Kind == store.Manuscript {
		for s.awaited.Add(-1); s.awaited.Load() > 0; {
			time.Sleep(time.Millisecond) // if they never come, the test's own limit ends it
		}
	}
	return s.Store.ReadPage(ctx, log, from, bytes)
}

// At the peak, a hundred of a partition's files change each second. See journal/archive-at-the-peak.md.
func TestABacklogOfFilesTakesFewTripsToTheStore(t *testing.T) {
	r := newRig(t)
	gate := gatedStore{r.store, new(atomic.Int32)}
	r.takeOverThrough(gate)
	r.ok(r.pass())
	for i, written := 0, 0; written < 400; i++ {
		if log := (store.Log{Kind: store.Manuscript, Name: fmt.Sprint("book ", i)}); log.Partition(rigPartitions) == 0 {
			r.append(log, noise(300))
			written++
		}
	}
	gate.awaited.Store(100)
	r.ok(r.pass())
}

func TestCopiersAreBoundedByWhatTheyMayHold(t *testing.T) {
	some := func(n, bytes int) []change {
		return slices.Repeat([]change{{Change: store.Change{Bytes: bytes}}}, n)
	}
	for _, c := range []struct {
		changes []change
		want    int
	}{
		{nil, copiers},
		{some(100, 300), 25},
		{some(100_000, 300), 256},
		{some(1000, 50*pageBytes), 2 * copiers},
		{slices.Concat(some(1000, 300), some(100, pageBytes/4)), 8 * copiers},
	} {
		if got := copiersFor(c.changes); got != c.want {
			t.Errorf("%d changes have %d copiers, and should have %d", len(c.changes), got, c.want)
		}
	}
}
