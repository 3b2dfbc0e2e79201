package manuscript

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// A manuscript whose cut must wait for the end of a recovery, the release of a backup point or the expiry of a pin does not wait in memory. Its name goes
// on the partition's list, and it counts as clean. At every moment one of the store's logs has the name, so no takeover forgets it:
//
//	in the partition's log  ─▶  on the list                         ─▶  in the partition's log again
//	                            saved before that log is trimmed        the list drops it only when a round ends after that
//
// One release can make a whole day's manuscripts due, so they are woken a few at a time.
const (
	wakePerTick = 8
	maxAwake    = 1024 // that have been woken and are not clean yet, as each is for Settle after its cut
)

// A laterList is guarded by the partition's lock.
type laterList struct {
	waiting []catalog.Deferral // one for each thing that is waited for
	has     map[deferred]bool  // all in waiting
	unsaved []catalog.Deferral // those of them that the store lacks
	awake   []*manuscript

	reading bool
	isRead  bool      // the stored list has been merged into this one, and ends at end
	end     store.Pos // of that
	stored  int       // names in that, with those that have been woken since
}

type deferred struct {
	until uint64
	name  string
}

func (l *laterList) add(until uint64, name string) {
	if l.merge(until, name) {
		l.unsaved = withName(l.unsaved, until, name)
	}
}

func (l *laterList) merge(until uint64, name string) (isNew bool) {
	if l.has[deferred{until, name}] {
		return false
	}
	l.has[deferred{until, name}] = true
	l.waiting = withName(l.waiting, until, name)
	return true
}

func withName(list []catalog.Deferral, until uint64, name string) []catalog.Deferral {
	i := slices.IndexFunc(list, func(d catalog.Deferral) bool { return d.Until == until })
	if i < 0 {
		return append(list, catalog.Deferral{Until: until, Names: []string{name}})
	}
	list[i].Names = append(list[i].Names, name)
	return list
}

// Defer has a manuscript looked at once a backup point is released.
func (t *Table) Defer(name string, point uint64) { t.later.add(point, name) }

func (t *Table) isDue(until uint64) bool {
	if until >= catalog.AfterTime && until-catalog.AfterTime >= uint64(t.node.SurelyNow().Unix()) {
		return false
	}
	return !t.restore.Recovering && !t.points.Has(until)
}

// wakeForExpiry has a clean manuscript looked at again once a pin has expired. The time is rounded up by up to an eighth of the
// wait, so that the list has few times, and a manuscript under few of them.
func (m *manuscript) wakeForExpiry() {
	node := m.table.node
	if at, ok := m.owner.NextExpiry(uint64(node.cfg.PinLimit.Seconds())); ok {
		at = max(at, node.Stamp()+1)
		step := uint64(1) << bits.Len64((at-node.Stamp())/16)
		m.table.later.add(catalog.AfterTime+(at+step-1)/step*step, m.name)
	}
}

// wakeSome takes up a few of the manuscripts whose wait is over. It is called at each tick.
func (t *Table) wakeSome(now time.Duration) {
	l := &t.later
	if !l.isRead && !l.reading {
		t.readLater()
	}
	l.awake = slices.DeleteFunc(l.awake, func(m *manuscript) bool { return m.isThroughWaking(now) })
	room := min(wakePerTick*t.node.Share(), maxAwake*t.node.Share()-len(l.awake))
	for i := range l.waiting {
		d := &l.waiting[i]
		for ; room > 0 && len(d.Names) > 0 && t.isDue(d.Until); room-- {
			m := t.manuscript(d.Names[0])
			d.Names = d.Names[1:]
			delete(l.has, deferred{d.Until, m.name})
			m.clean, m.cuts.wokenAt = false, now
			m.load()
			l.awake = append(l.awake, m)
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(d catalog.Deferral) bool { return len(d.Names) == 0 })
}

// isThroughWaking reports whether the list can do without a woken manuscript. One that could not be read goes back on it.
func (m *manuscript) isThroughWaking(now time.Duration) bool {
	switch t := m.table; {
	case m.clean:
		return true
	case now < m.cuts.wokenAt+max(t.node.cfg.Settle, retryFile) || m.loading:
		return false
	case m.owner == nil:
		t.later.merge(catalog.AfterRecovery, m.name)
		return true
	default: // it is in use again, and waits for no turn to be cut
		return m.round.ledgerSaved == t.round && m.cuts.queuedAt == 0
	}
}

// readLater merges the stored list into the one in memory.
func (t *Table) readLater() {
	l, env := &t.later, t.node.Env
	l.reading = true
	env.Go(func() {
		ctx, cancel := env.Timeout(host.StoreTimeout)
		defer cancel()
		list, end, err := catalog.ReadDeferrals(ctx, t.node.Store, t.number)
		t.log.Lock()
		defer t.log.Unlock()
		l.reading, l.isRead, l.end, l.stored = false, err == nil, end, countNames(list)
		for _, d := range list {
			for _, name := range d.Names {
				l.merge(d.Until, name)
			}
		}
	})
}

func countNames(list []catalog.Deferral) (n int) {
	for _, d := range list {
		n += len(d.Names)
	}
	return n
}

// SaveLater comes before a trim, without the lock. It writes the list afresh once most of the stored names are no longer needed.
func (t *Table) SaveLater(ctx context.Context) error {
	l := &t.later
	t.log.Lock()
	isRead, end, added := l.isRead, l.end, l.unsaved
	list, write, stored := added, catalog.AppendDeferrals, l.stored
	if isRead {
		l.unsaved = nil
	}
	if isRead && l.stored > 2*(len(l.has)+len(l.awake)) {
		list, write, stored = l.needed(), catalog.ReplaceDeferrals, 0
	}
	t.log.Unlock()
	if len(list) == 0 {
		return nil
	} else if !isRead {
		return errors.New("the list of deferred manuscripts has not been read")
	}

	end, err := write(ctx, t.node.Store, t.number, end, list)
	t.log.Lock()
	defer t.log.Unlock()
	l.isRead, l.end, l.stored = err == nil, end, stored+countNames(list)
	if err != nil {
		l.unsaved = append(l.unsaved, added...)
	}
	return err
}

// needed returns all that the stored list must have.
func (l *laterList) needed() []catalog.Deferral {
	awake := catalog.Deferral{Until: catalog.AfterRecovery}
	for _, m := range l.awake {
		awake.Names = append(awake.Names, m.name)
	}
	return append(slices.Clone(l.waiting), awake)
}
