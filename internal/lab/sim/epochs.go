package sim

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/store"
)

// The cellar has groups as the real store does. Each counts its writes, and begins an epoch at each election and after going back.

// A cellarState is all that a cellar's disks hold.
type cellarState struct {
	logs    logs
	written map[store.Log][]uint64 // the index at which each record that is held was appended
	changed map[store.Log]uint64   // that of each log's last append or trim
	groups  []cellarGroup
}

type cellarGroup struct {
	earlier      store.History // never changed in place
	epoch, index uint64
}

func (g cellarGroup) history() store.History {
	h := store.History{g.epoch: g.index}
	maps.Copy(h, g.earlier)
	return h
}

func (s cellarState) clone() cellarState {
	return cellarState{maps.Clone(s.logs), maps.Clone(s.written), maps.Clone(s.changed), slices.Clone(s.groups)}
}

func (s cellarState) groupOf(log store.Log) *cellarGroup {
	return &s.groups[log.Group(len(s.groups)/2)]
}

func (s cellarState) history() store.History {
	all := store.History{}
	for _, g := range s.groups {
		maps.Copy(all, g.history())
	}
	return all
}

// noteWrite follows each change to a log.
func (s cellarState) noteWrite(log store.Log, appended bool) {
	g, written := s.groupOf(log), s.written[log]
	if g.index++; appended {
		written = append(slices.Clip(written), g.index)
	}
	s.written[log], s.changed[log] = written[max(0, len(written)-len(s.logs[log])):], g.index
}

// overwrite gives a log other records, as if its last change had written them all.
func (s cellarState) overwrite(log store.Log, records []store.Record) {
	s.logs[log], s.written[log] = records, slices.Repeat([]uint64{s.changed[log]}, len(records))
	if len(records) == 0 {
		delete(s.changed, log)
	}
}

func (c *cellar) beginEpoch(g *cellarGroup) {
	if g.epoch != 0 {
		g.earlier = g.history()
	}
	c.epochs++
	g.epoch, g.index = c.epochs, g.index+1
}

// restore replaces the store by a new one with the given logs.
func (c *cellar) restore(from logs) {
	c.restores++
	c.goBack(cellarState{logs{}, map[store.Log][]uint64{}, map[store.Log]uint64{}, make([]cellarGroup, 2*c.w.config.Partitions)})
	for _, log := range slices.SortedFunc(maps.Keys(from), compareLogs) {
		for i := range from[log] {
			c.logs[log] = from[log][:i+1]
			c.noteWrite(log, true)
		}
	}
}

func compareLogs(a, b store.Log) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name))
}

// goBack starts the store on old disks.
func (c *cellar) goBack(to cellarState) {
	c.cellarState = to.clone()
	for i := range c.groups {
		c.beginEpoch(&c.groups[i])
	}
	c.started, c.withheld = c.epochs, c.w.Archive
}

// takeBack gives one log its old records. Its group forgets its history since then, though not the other logs.
func (c *cellar) takeBack(log store.Log, to cellarState) {
	g := c.groupOf(log)
	reached := g.index
	*g = *to.groupOf(log)
	c.beginEpoch(g)
	g.index = max(g.index, reached)
	c.logs[log], c.written[log], c.changed[log] = to.logs[log], to.written[log], to.changed[log]
}

func (c storeClient) History(ctx context.Context) (store.History, error) {
	return call(ctx, c, 0, func() (store.History, error) { return c.w.store.history(), nil })
}

// Changes often gives short pages, as a large library would.
func (c storeClient) Changes(ctx context.Context, q store.ChangeQuery) (store.Changes, error) {
	return call(ctx, c, q.Group, func() (store.Changes, error) {
		s := c.w.store
		if !s.groups[q.Group].history().Includes(q.Seen) {
			return store.Changes{}, store.ErrConflict
		}
		changed := slices.DeleteFunc(slices.Collect(maps.Keys(s.changed)), func(log store.Log) bool {
			return s.changed[log] <= q.After || log.Group(q.Partitions) != q.Group || !q.IsAbout(log)
		})
		slices.SortFunc(changed, func(a, b store.Log) int { return cmp.Or(cmp.Compare(s.changed[a], s.changed[b]), compareLogs(a, b)) })
		page := store.Changes{Upto: s.groups[q.Group].index}
		if n := oneOf(c.w, 1, 2, len(changed)); n < len(changed) {
			changed, page.Upto, page.More = changed[:n], s.changed[changed[n]]-1, true
		}
		for _, log := range changed {
			records, end := s.logs[log], s.logs.last(log).Number
			change := store.Change{Log: log, First: records[0].Number, From: end + 1, End: end}
			for i := len(records) - 1; i >= 0 && s.written[log][i] > q.Since; i-- {
				change.From, change.Bytes = records[i].Number, change.Bytes+len(records[i].Data)
			}
			page.Logs = append(page.Logs, change)
		}
		return page, nil
	})
}
