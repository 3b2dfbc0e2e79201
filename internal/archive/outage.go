package archive

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// A partition goes on saving edits while a group of files has no quorum, so a pass may leave that group out. The archive then has
// the group's logs as of the last pass that reached it. A file there may have been written since, and its entries trimmed from the
// partition's log. So the archive discards that log's records only after a pass has heard every group.
//
// Such a pass is published, but counts as failed: nobody is told that anything is archived, and nothing is tidied.
// No group may be left out while the mirror needsAll, which is until a pass has heard them all, after any of these:
//
//   - records were trimmed from the partition's log before they had been copied;
//   - an upload failed, so that a file may be half there;
//   - the mirror has started afresh, or from a draft.

var errGroupDown error = passing{errors.New("part of the store does not answer, so only the rest is being archived")}

// followTrim comes after step 2. If that has heard every group, the files have all that the partition's log had lost by step 1.
func (m *mirror) followTrim() error {
	if m.leftOut {
		return nil
	}
	keep := m.logKeep
	m.needsAll, m.logKeep = false, 0
	return m.add(catalog.PartitionLog(m.partition), keep, nil)
}

// keepUpWithLog takes step 1 after a pass has failed, while the packer has room, so that an outage of the archive leaves no gap.
func (m *mirror) keepUpWithLog() {
	if !m.needsAll && m.packer.queued < queuedBytes-pageBytes {
		_, _ = m.copyChanges([]int{0}, beforePoint) // the next pass reports any failure
	}
}

// leavesOut reports whether this pass does without a cursor's group.
func (m *mirror) leavesOut(cursor int) bool {
	isLeftOut := !m.needsAll && m.s.poller.isDown(m.group(cursor))
	m.leftOut = m.leftOut || isLeftOut
	return isLeftOut
}

func (sc *poller) isDown(group int) bool {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	_, isDown := sc.down[group]
	return isDown
}

// groupPatience is how long a group may hold the others up. It outlasts a failover.
const groupPatience = 3 * time.Second

// callGroup is call, and takes a group that does not answer for down. One that is only slow is given longer the next time.
func (s *shipper) callGroup(group int, f func(context.Context) error) error {
	if group < s.host.Partitions { // no pass can do without the partition's own
		return s.call(f)
	}
	sc, limit, began := &s.poller, groupPatience, s.env.Now()
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if began < sc.slowUntil[group] {
		limit = host.StoreTimeout
	}
	var err error
	sc.without(func() { err = s.callWithin(limit, f) })
	if s.env.Now()-began >= groupPatience {
		sc.slowUntil[group] = s.env.Now() + 2*host.StoreTimeout
	}
	if err == nil || errors.Is(err, store.ErrConflict) || errors.Is(err, ErrNotOwned) {
		return err
	}
	if _, isDown := sc.down[group]; !isDown {
		sc.down[group] = false
	}
	return passing{err}
}

// A settingCache answers for catalog.ArchiveLog while its group is down, so that a partition can be taken over meanwhile.
// A setting that is out of date names a generation which is still this store's.
type settingCache struct {
	store.Store
	isDown func() bool
	last   atomic.Pointer[store.Record]
}

func (c *settingCache) Last(ctx context.Context, log store.Log) (store.Record, error) {
	if last := c.last.Load(); last != nil && c.isDown() {
		return *last, nil
	}
	last, err := c.Store.Last(ctx, log)
	if err == nil {
		c.last.Store(&last)
	}
	return last, err
}

func (a *Archiver) settingGroup() int { return catalog.ArchiveLog.Group(a.host.Partitions) }

// cacheSetting keeps the cache filled, even on a node that owns nothing.
func (a *Archiver) cacheSetting() {
	a.setting = &settingCache{Store: a.host.Store, isDown: func() bool { return a.poller.isDown(a.settingGroup()) }}
	read := func() {
		a.host.Env.Go(func() {
			ctx, cancel := a.host.Env.Timeout(host.StoreTimeout)
			defer cancel()
			_, _ = a.setting.Last(ctx, catalog.ArchiveLog) // or the next time
		})
	}
	read()
	a.host.Every(host.StoreTimeout, read)
}

// settingEnd returns where catalog.ArchiveLog ends.
func (s *shipper) settingEnd() (end store.Pos, err error) {
	err = s.callGroup(s.settingGroup(), func(ctx context.Context) error {
		last, err := s.setting.Last(ctx, catalog.ArchiveLog)
		end = last.Pos
		return err
	})
	return end, err
}

// askAgain asks a group that is down in the background, so that no round waits for it. The caller holds the lock.
func (sc *poller) askAgain(s *shipper, query store.ChangeQuery) {
	sc.down[query.Group] = true
	s.env.Go(func() {
		err := host.Caught(func() error {
			_, _, err := s.changes(query)
			return err
		})
		sc.mu.Lock()
		defer sc.mu.Unlock()
		if sc.down[query.Group] = false; err == nil {
			delete(sc.down, query.Group)
		}
	})
}
