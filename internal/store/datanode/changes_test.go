//go:build linux

package datanode

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/store"
)

// A feed follows the bulk group of a store with one partition.
type feed struct {
	upto  uint64
	reads store.ReadSet
}

func (f *feed) next(t *testing.T, s store.Store) (all []store.Change) {
	t.Helper()
	for since, more := f.upto, true; more; {
		page := must(s.Changes(f.reads.Follow(patient(t)), store.ChangeQuery{Group: 1, Partitions: 1, Since: since, After: f.upto, Seen: f.reads.Seen()}))
		all, f.upto, more = append(all, page.Logs...), page.Upto, page.More
	}
	return all
}

func (f *feed) expect(t *testing.T, s store.Store, want ...store.Change) {
	t.Helper()
	if got := f.next(t, s); !slices.Equal(got, want) {
		t.Fatalf("the changes are %+v, not %+v", got, want)
	}
}

// testChanges calls upset between a trim and the question about it, with a trimmed record, and goes on with the store that it returns.
func testChanges(t *testing.T, s store.Store, upset func(trimmed []byte) store.Store) {
	a, b, image := &model{log: logOf(store.Manuscript, "a")}, &model{log: logOf(store.Manuscript, "b")}, &model{log: logOf(store.Image, "a\x00b")}
	b.fill(t, s, 3, 10)
	a.fill(t, s, 3, 10)
	(&model{log: logOf(store.Partition, "0")}).fill(t, s, 1, 10)
	var f feed
	f.expect(t, s, store.Change{Log: b.log, First: 1, From: 1, End: 3, Bytes: 30}, store.Change{Log: a.log, First: 1, From: 1, End: 3, Bytes: 30})
	f.expect(t, s)
	image.fill(t, s, 1, 10)
	b.fill(t, s, 1, 10)
	image.fill(t, s, 1, 10)
	f.expect(t, s, store.Change{Log: b.log, First: 1, From: 4, End: 4, Bytes: 10}, store.Change{Log: image.log, First: 1, From: 1, End: 2, Bytes: 20})
	trimmed := a.records[0].Data
	must(0, a.trim(patient(t), s, 1))
	s = upset(trimmed)
	f.expect(t, s, store.Change{Log: a.log, First: 3, From: 4, End: 3})

	if page := must(s.ReadPage(patient(t), b.log, 2, 11)); !sameRecords(page, b.records[1:3]) {
		t.Errorf("a page of 11 bytes has %d records of 10", len(page))
	}
	ahead := f.reads.Seen()
	for epoch := range ahead {
		ahead[epoch] += 1000
	}
	if _, err := s.Changes(patient(t), store.ChangeQuery{Group: 1, Partitions: 1, Seen: ahead}); !errors.Is(err, store.ErrConflict) {
		t.Errorf("a question from another history gave %v", err)
	}
	if _, err := s.Changes(patient(t), store.ChangeQuery{Group: 2, Partitions: 1}); err == nil {
		t.Error("a group that does not exist has changes")
	}
}

func TestChangesInMemory(t *testing.T) {
	s := new(store.Memory)
	testChanges(t, s, func([]byte) store.Store { return s.Clone() })
}

// The node that answers has only a copy of the group, which was taken after the Raft log had passed the trim.
func TestChangesFromARefilledNode(t *testing.T) {
	t.Parallel()
	peers, secret := []string{freeAddr(t), freeAddr(t), freeAddr(t)}, auth.NewSecret()
	start := func(i int) *Node {
		return startNode(t, Config{Dir: t.TempDir(), Peers: peers, Index: i, Secret: secret, Partitions: 1, Sweep: time.Second})
	}
	nodes := []*Node{start(0), start(1), start(2)}
	testChanges(t, nodes[0].Client(), func(trimmed []byte) store.Store {
		for _, n := range nodes {
			must(0, n.Ready(patient(t)))
			awaitErased(t, n.cfg.Dir, trimmed)
		}
		must(0, nodes[0].Close())
		refilled := start(0)
		must(0, refilled.Ready(patient(t)))
		return refilled.Client()
	})
}

func TestChangesComeInPagesAndByPartition(t *testing.T) {
	t.Parallel()
	const logs, partitions = 9000, 2
	s := startNode(t, Config{Dir: "/", FS: vfs.NewMem(), Partitions: partitions}).Client()
	var writers sync.WaitGroup
	for first := range 50 {
		writers.Go(func() {
			for i := first; i < logs; i += 50 {
				must(s.Append(t.Context(), logOf(store.Image, fmt.Sprint("book ", i/3, "\x00", i)), store.Pos{}, nil))
			}
		})
	}
	writers.Wait()
	found, pages := map[store.Log]bool{}, 0
	for i := range partitions * partitions {
		q := store.ChangeQuery{Group: partitions + i/partitions, Partition: i % partitions, Partitions: partitions}
		for more := true; more; pages++ {
			page := must(s.Changes(patient(t), q))
			q.After, more = page.Upto, page.More
			for _, c := range page.Logs {
				var book int
				must(fmt.Sscanf(c.Name, "book %d", &book))
				if found[c.Log] || store.PartitionOf(fmt.Sprint("book ", book), partitions) != q.Partition {
					t.Fatalf("%q has come twice, or for the wrong partition", c.Name)
				}
				found[c.Log] = true
			}
		}
	}
	if len(found) != logs || pages != 2*partitions*partitions {
		t.Errorf("%d logs of %d came, in %d pages", len(found), logs, pages)
	}
}
