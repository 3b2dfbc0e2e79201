package archive

import (
	"context"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/store"
)

// A poller spares a server's shippers most of their questions. A partition's files may be in any group, so each shipper would ask
// every group in each pass. Instead one of them asks each group about all partitions, and the others share that round.
// A shipper still asks a group itself, unless the poller is sure that it has no news for it.
type poller struct {
	mu           sync.Mutex
	begun, ended int // rounds
	isBusy       bool
	groups       map[int]*watched
	down         map[int]bool          // the groups that have failed to answer, and whether each is being asked again
	slowUntil    map[int]time.Duration // see callGroup
}

// watched is what the poller has seen of one group, without a break.
type watched struct {
	from, upto uint64 // indexes
	seen       store.History
	changed    map[int]uint64 // by partition: none of its logs has changed after this index
}

// gatherShare of the time between passes is spent waiting for other shippers to join a round.
const gatherShare = 100

// refresh returns after a round that began after the call.
func (sc *poller) refresh(s *shipper) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for wanted, pause := sc.begun+1, s.newPause(); sc.ended < wanted; {
		if sc.isBusy {
			sc.without(pause)
			continue
		}
		sc.isBusy = true
		sc.without(func() { s.env.Sleep(s.cfg.Every / gatherShare) })
		sc.begun++
		var panicked error
		sc.without(func() {
			panicked = s.each(s.host.Partitions, askers, func(i int) error {
				sc.poll(s, s.host.Partitions+i)
				return nil
			})
		})
		if panicked != nil {
			clear(sc.groups)
		}
		sc.ended, sc.isBusy = sc.begun, false
	}
}

// without releases the lock for some work.
func (sc *poller) without(work func()) {
	sc.mu.Unlock()
	defer sc.mu.Lock()
	work()
}

// poll asks a group what has changed since the last round. If that fails or is much, the poller forgets the group.
func (sc *poller) poll(s *shipper, group int) {
	const beyondAll = 1 << 62
	sc.mu.Lock()
	defer sc.mu.Unlock()
	w := sc.groups[group]
	if w == nil {
		w = &watched{from: beyondAll, upto: beyondAll, changed: map[int]uint64{}}
	}
	query := store.ChangeQuery{Group: group, OfAll: true, Partitions: s.host.Partitions, Since: w.upto, After: w.upto, Seen: w.seen}
	if isAskedAgain, isDown := sc.down[group]; isDown {
		delete(sc.groups, group)
		if !isAskedAgain {
			sc.askAgain(s, query)
		}
		return
	}
	var page store.Changes
	var seen store.History
	var err error
	sc.without(func() { page, seen, err = s.changes(query) })
	if err != nil || page.More {
		delete(sc.groups, group)
		return
	}
	for _, c := range page.Logs {
		w.changed[c.Partition(s.host.Partitions)] = page.Upto
	}
	w.from, w.upto, w.seen = min(w.from, page.Upto), page.Upto, seen
	sc.groups[group] = w
}

// skip returns how far a cursor can move without missing a change of its partition, if the poller knows.
func (sc *poller) skip(group, partition int, c cursor) (upto uint64, seen store.History, isKnown bool) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	w := sc.groups[group]
	if w == nil || len(c.seen) == 0 || !w.seen.Includes(c.seen) || c.after < max(w.from, w.changed[partition]) {
		return 0, nil, false
	}
	return w.upto, w.seen, true
}

// changes returns a page of a group's changes, and where the group stood.
func (s *shipper) changes(query store.ChangeQuery) (page store.Changes, _ store.History, err error) {
	var reads store.ReadSet
	err = s.callGroup(query.Group, func(ctx context.Context) error {
		page, err = s.host.Store.Changes(reads.Follow(ctx), query)
		return err
	})
	return page, reads.Seen(), err
}
