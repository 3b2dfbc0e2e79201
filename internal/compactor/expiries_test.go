package compactor

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

// A watchedStore notes which logs are looked at.
type watchedStore struct {
	*store.Memory
	read        map[string]bool
	unreadable  string
	hasGoneBack bool
}

func (s *watchedStore) Last(ctx context.Context, log store.Log) (store.Record, error) {
	if s.read[log.Name] = true; log.Name == s.unreadable {
		return store.Record{}, context.DeadlineExceeded
	}
	return s.Memory.Last(ctx, log)
}

func (s *watchedStore) Changes(ctx context.Context, q store.ChangeQuery) (store.Changes, error) {
	if s.hasGoneBack && len(q.Seen) > 0 {
		return store.Changes{}, store.ErrConflict
	}
	return s.Memory.Changes(ctx, q)
}

type movedClock struct {
	host.Env
	ahead time.Duration
}

func (c *movedClock) Now() time.Duration { return c.Env.Now() + c.ahead }
func (c *movedClock) Wall() time.Time    { return c.Env.Wall().Add(c.ahead) }

func TestASweepReadsOnlyTheVersionsThatHaveChangedOrExpired(t *testing.T) {
	t.Parallel()
	st, clock, owned := &watchedStore{Memory: new(store.Memory)}, &movedClock{Env: host.Real(nil)}, map[int]uint64{0: 1}
	h := &host.Host{Env: clock, Store: st, Log: slog.New(slog.DiscardHandler), Partitions: 2}
	cp := New(h, Config{Owned: func() map[int]uint64 { return maps.Clone(owned) }}, Metrics{prometheus.NewCounter(prometheus.CounterOpts{Name: "failures"})})
	add := func(name string, lifetime time.Duration) {
		v := versions.Version{Reason: versions.Deletion, Time: clock.Wall(), Expires: clock.Wall().Add(lifetime)}
		err := cp.Versions(name).Update(t.Context(), func(s *versions.Set) error {
			_, err := s.Add(v, delta.Delta{{Insert: lifetime.String()}})
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	var names [2][]string // by partition
	for i := range 20 {
		name := fmt.Sprintf("book%02d", i)
		add(name, 100*time.Hour)
		names[catalog.PartitionOf(name, 2)] = append(names[catalog.PartitionOf(name, 2)], name)
	}
	sweep := func(when string, versionsLeft int, want ...string) {
		t.Helper()
		st.read = map[string]bool{}
		cp.sweepExpired()
		if got := slices.Sorted(maps.Keys(st.read)); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Errorf("%s, it read %v, and not %v", when, got, want)
		}
		st.unreadable, st.hasGoneBack = "", false
		for _, name := range slices.Concat(names[:]...) {
			sum, _ := cp.Versions(name).Summary(t.Context())
			versionsLeft -= sum.Count
		}
		if versionsLeft != 0 {
			t.Errorf("%s, it erased %d versions too many", when, versionsLeft)
		}
	}
	one := names[0][0]
	sweep("at first", 20, names[0]...)
	sweep("when nothing has changed", 20)
	add(one, time.Hour)
	add(names[1][0], time.Hour)
	sweep("after a change", 22, one)
	clock.ahead, st.unreadable = 2*time.Hour, one
	sweep("when the store fails", 22, one)
	sweep("after that", 21, one)
	sweep("after its own change", 21, one)
	sweep("at rest", 21)
	st.hasGoneBack = true
	sweep("in another history", 21, names[0]...)
	owned[1] = 1
	sweep("with another partition", 20, slices.Concat(names[:]...)...)
	clock.ahead = 101 * time.Hour
	sweep("when all have expired", 0, slices.Concat(names[:]...)...)
}
