package archive

import (
	"errors"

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
//   - records were trimmed from the partition's log before they had been copied, or a tidying may have found some gone;
//   - a copy broke off, so that a file may be half there;
//   - the mirror has started afresh, or from a draft.

var errGroupDown = errors.New("part of the store does not answer, so only the rest is being archived")

// followTrim comes after step 2. If that has heard every group, the files have all that the partition's log had lost by step 1.
func (m *mirror) followTrim() error {
	if m.leftOut {
		return nil
	}
	keep := m.logKeep
	m.needsAll, m.logKeep = false, 0
	return m.add(catalog.PartitionLog(m.partition), keep, nil)
}

// leavesOut reports whether this pass does without a cursor's group.
func (m *mirror) leavesOut(cursor int) bool {
	isLeftOut := !m.needsAll && m.s.scout.isDown(m.group(cursor))
	m.leftOut = m.leftOut || isLeftOut
	return isLeftOut
}

func (sc *scout) isDown(group int) bool {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	_, isDown := sc.down[group]
	return isDown
}

// probe asks a group that is down in the background, so that no round waits for it. The caller holds the lock.
func (sc *scout) probe(s *shipper, query store.ChangeQuery) {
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
