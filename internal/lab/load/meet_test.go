package load

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/cluster"
)

func join(t *testing.T, info cluster.Info, shard Shard) (*Meeting, error) {
	m, err := Join(t.Context(), Config{Cluster: info, Shard: shard, Dir: t.TempDir(), Patience: time.Minute}, "shards")
	if err == nil {
		t.Cleanup(m.Close)
	}
	return m, err
}

func TestShardsAgreeOnWhenToStart(t *testing.T) {
	t.Parallel()
	info := newSite(t)
	var starts [3]time.Time
	var all sync.WaitGroup
	for i, shard := range []Shard{{0, 2}, {1, 4}, {3, 4}} {
		all.Go(func() { starts[i] = apitest.Must(apitest.Must(join(t, info, shard)).Wait(t.Context())) })
	}
	if all.Wait(); !starts[0].Equal(starts[1]) || !starts[1].Equal(starts[2]) {
		t.Errorf("they start at %v", starts)
	}
	if _, err := join(t, info, Shard{0, 2}); err == nil || !strings.Contains(err.Error(), "--prefix") {
		t.Errorf("a shard that joins an earlier run gets %v", err)
	}
}

func TestTheOthersWaitForAShardThatHasFailedAndJoinedAgain(t *testing.T) {
	t.Parallel()
	info := newSite(t)
	apitest.Must(join(t, info, Shard{0, 2})).Close() // it fails while it sets its stage,
	second := apitest.Must(join(t, info, Shard{0, 2}))
	apitest.Must(0, second.write(t.Context(), shardReady)) // and then once it is ready
	second.Close()
	third := apitest.Must(join(t, info, Shard{0, 2}))

	other := apitest.Must(join(t, info, Shard{1, 2}))
	apitest.Must(0, other.write(t.Context(), shardReady))
	if start, staging, err := other.read(); !start.IsZero() || len(staging) != 1 || err != nil {
		t.Fatalf("the other starts at %v, and waits for %v; %v", start, staging, err)
	}
	start := apitest.Must(third.Wait(t.Context()))
	var others time.Time
	for deadline := time.Now().Add(time.Minute); others.IsZero() && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		others, _, _ = other.read()
	}
	if !others.Equal(start) || third.Tries != 3 || other.Tries != 1 {
		t.Errorf("they start at %v and %v, after %d and %d tries", start, others, third.Tries, other.Tries)
	}
}
