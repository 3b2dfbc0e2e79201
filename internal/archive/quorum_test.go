package archive

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/store"
)

// A failingGroup has lost its quorum, or does so after it has read some more pages.
type failingGroup struct {
	store.Store
	pages atomic.Int64
}

var failing = catalog.ArchiveLog.Group(rigPartitions)

func (s *failingGroup) check(group int) error {
	if group == failing && s.pages.Load() <= 0 {
		return errors.New("no quorum")
	}
	return nil
}

func (s *failingGroup) Changes(ctx context.Context, q store.ChangeQuery) (store.Changes, error) {
	page, err := s.Store.Changes(ctx, q)
	return page, errors.Join(err, s.check(q.Group))
}

func (s *failingGroup) Last(ctx context.Context, log store.Log) (store.Record, error) {
	last, err := s.Store.Last(ctx, log)
	return last, errors.Join(err, s.check(log.Group(rigPartitions)))
}

func (s *failingGroup) ReadPage(ctx context.Context, log store.Log, from uint64, bytes int) ([]store.Record, error) {
	if log.Group(rigPartitions) == failing {
		defer s.pages.Add(-1)
	}
	page, err := s.Store.ReadPage(ctx, log, from, bytes)
	return page, errors.Join(err, s.check(log.Group(rigPartitions)))
}

// imageIn returns a log of the second partition, in the failing group or the other.
func imageIn(isFailing bool) store.Log {
	for n := 0; ; n++ {
		if log := image(n); log.Partition(rigPartitions) == 1 && log.Group(rigPartitions) == failing == isFailing {
			return log
		}
	}
}

func withFailingGroup(t *testing.T) (*rig, *failingGroup) {
	r := newRig(t)
	st := &failingGroup{Store: r.store}
	st.pages.Store(1 << 30)
	r.takeOverThrough(st)
	r.append(imageIn(true), noise(10))
	r.ok(r.tidy())
	return r, st
}

// wantTheRestArchived demands that a new write is archived, and that the failing group's log is as it was.
func (r *rig) wantTheRestArchived(want contents) {
	r.Helper()
	r.append(imageIn(false), noise(10))
	want[imageIn(false)] = r.stored()[imageIn(false)]
	for range 3 {
		if r.shippers[1].pass() == nil {
			r.Error("a pass counts, though a group is down")
		}
	}
	r.wantArchived(want)
}

func TestAGroupThatFailsHalfwayThroughAFileHoldsUpNoOther(t *testing.T) {
	r, st := withFailingGroup(t)
	want := r.stored()
	r.replace(imageIn(true), noise(pageBytes))
	r.append(imageIn(true), noise(pageBytes))
	st.pages.Store(1)
	r.wantTheRestArchived(want)
}

func TestAGroupThatFailsJustAfterATidyingHoldsUpNoOther(t *testing.T) {
	r, st := withFailingGroup(t)
	r.replace(imageIn(true), noise(10))
	r.shippers[1].mirror.tidyAt = 0
	r.ok(r.pass())
	st.pages.Store(0)
	r.wantTheRestArchived(r.stored())
}

func TestAPartitionIsTakenOverWhileTheSettingsGroupIsDown(t *testing.T) {
	r, st := withFailingGroup(t)
	st.pages.Store(0)
	r.shippers[1] = r.shippers[0].newShipper(1, r.points[1], r.shippers[0].given)
	r.wantTheRestArchived(r.stored())
}

func TestAGroupThatFailsWhileTheArchiveIsBehindHoldsUpNoOther(t *testing.T) {
	knownbug.Open(t, "KN131", "that it should have")
	r, st := withFailingGroup(t)
	for range 2 {
		r.replace(catalog.PartitionLog(1), catalog.Record{Epoch: 1}.Encode())
	}
	st.pages.Store(0)
	r.wantTheRestArchived(r.stored())
}

func TestAGroupThatFailsInAnOutageOfTheArchiveHoldsUpNoOther(t *testing.T) {
	for _, fails := range []string{"/packs/", "/manifests/"} {
		t.Run(fails, func(t *testing.T) {
			r, st := withFailingGroup(t)
			r.objects.fails = func(name string) bool { return strings.Contains(name, fails) }
			r.append(imageIn(false), noise(10))
			for range 3 {
				r.replace(catalog.PartitionLog(1), catalog.Record{Epoch: 1}.Encode())
				if r.shippers[1].pass() == nil {
					t.Fatal("a pass counts in the outage")
				}
			}
			r.objects.fails = nil
			st.pages.Store(0)
			r.wantTheRestArchived(r.stored())
		})
	}
}
