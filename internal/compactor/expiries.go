package compactor

import (
	"context"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
)

// Expired versions are looked for every few minutes, and a library may have millions of logs of them. So a server reads each
// of its own once, and remembers when that next has a version to erase. From then on it asks the store only which have changed.
// All this can be forgotten: after any doubt, or on gaining a partition, it starts again.

// expiries is what a server knows of those logs.
type expiries struct {
	owned   map[int]uint64       // the partitions that it covers
	cursors []cursor             // by group, of those that have such logs
	due     map[string]time.Time // by name; the zero time if the log has to be read
}

// A cursor is how far the changes of a group are known, and in which history.
type cursor struct {
	after uint64
	seen  store.History
}

// sweepExpired erases the expired versions of the manuscripts that this server owns.
func (cp *Compactor) sweepExpired() {
	owned, e := cp.cfg.Owned(), cp.expiries.Swap(nil)
	if len(owned) == 0 {
		return
	}
	isKnown := cp.try("*", func(ctx context.Context) (err error) {
		if e == nil || !e.narrowTo(owned) || cp.followChanges(ctx, e) != nil {
			e, err = cp.listVersions(ctx, owned)
		}
		return err
	})
	if !isKnown {
		return
	}
	for _, name := range e.dueBy(cp.SurelyNow()) {
		if cp.Stopped() {
			return
		} else if !cp.owns(owned, name) {
			delete(e.due, name)
			continue
		}
		cp.try(name, func(ctx context.Context) error {
			next, err := cp.Versions(name).SweepUntilNext(ctx, cp.SurelyNow())
			if e.due[name] = next; err == nil && next.IsZero() {
				delete(e.due, name)
			}
			return err
		})
	}
	cp.expiries.Store(e)
}

func (cp *Compactor) owns(owned map[int]uint64, name string) bool {
	_, mine := owned[catalog.PartitionOf(name, cp.Partitions)]
	return mine
}

// narrowTo reports whether all of some partitions are covered. From then on only those are.
func (e *expiries) narrowTo(owned map[int]uint64) bool {
	for partition := range owned {
		if _, covered := e.owned[partition]; !covered {
			return false
		}
	}
	e.owned = owned
	return true
}

func (e *expiries) dueBy(now time.Time) (names []string) {
	for name, due := range e.due {
		if !now.Before(due) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// listVersions starts afresh. It finds where each group stands before it lists the logs, so it misses no change.
func (cp *Compactor) listVersions(ctx context.Context, owned map[int]uint64) (*expiries, error) {
	const beyondAll = 1 << 62
	e := &expiries{owned, slices.Repeat([]cursor{{after: beyondAll}}, cp.Partitions), map[string]time.Time{}}
	if err := cp.followChanges(ctx, e); err != nil {
		return nil, err
	}
	names, err := cp.Store.List(ctx, store.Version)
	for _, name := range names {
		if cp.owns(owned, name) {
			e.due[name] = time.Time{}
		}
	}
	return e, err
}

func (cp *Compactor) followChanges(ctx context.Context, e *expiries) error {
	for i := 0; i < len(e.cursors); {
		c, reads := &e.cursors[i], new(store.ReadSet)
		query := store.ChangeQuery{Group: cp.Partitions + i, OfAll: true, Partitions: cp.Partitions, Since: c.after, After: c.after, Seen: c.seen}
		page, err := cp.Store.Changes(reads.Follow(ctx), query)
		if err != nil {
			return err
		}
		for _, changed := range page.Logs {
			if changed.Kind == store.Version && cp.owns(e.owned, changed.Name) {
				e.due[changed.Name] = time.Time{}
			}
		}
		if *c = (cursor{page.Upto, reads.Seen()}); !page.More {
			i++
		}
	}
	return nil
}
