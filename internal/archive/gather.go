package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/store"
)

// A part is one partition of a Snapshot.
type part struct {
	manifest
	snapshot *Snapshot
	key      indexKey // nil if it is not encrypted
}

// An index is a partition's whole index, from which its logs are put together again. Each pack is downloaded once. A shared pack's
// records wait in memory until the last shared pack of their log has come; only then are the log's own, large packs fetched.
type index struct {
	*part
	packs []pack // oldest first
	logs  map[store.Log]*scattered
	files int // of manuscripts, among those

	mu sync.Mutex
}

// scattered is a log that has yet to be put together.
type scattered struct {
	keep    uint64
	own     []pack // those that hold nothing else
	awaited int    // extents in shared packs
	records []store.Record
	damage  error // of one of those
}

func (p *part) readIndex(ctx context.Context) (*index, error) {
	x := &index{part: p, logs: map[store.Log]*scattered{}}
	for _, name := range p.chapters {
		packs, err := p.readChapter(ctx, p.snapshot.objects, name, p.key, map[ref][]byte{})
		if err != nil {
			return nil, err
		}
		x.packs = append(x.packs, packs...)
	}
	x.packs = append(x.packs, p.recent...)
	for _, pack := range x.packs {
		for _, e := range pack.extents {
			if x.logs[e.Log] == nil {
				x.logs[e.Log] = &scattered{}
				if e.Kind == store.Manuscript {
					x.files++
				}
			}
			x.logs[e.Log].keep = max(x.logs[e.Log].keep, e.keep)
		}
	}
	return x, nil
}

// gather visits each log of the wanted kinds, with the records that it has not discarded. Each kind can be gathered once.
func (x *index) gather(ctx context.Context, workers int, wants func(store.Kind) bool, visit func(store.Log, []store.Record) error) error {
	isNeeded := func(e extent) bool { return wants(e.Kind) && e.to > max(e.from, x.logs[e.Log].keep) }
	var tasks []func(context.Context) error
	for _, p := range slices.Backward(x.packs) { // a log's newest records are its smallest, so those wait
		if !slices.ContainsFunc(p.extents, isNeeded) {
			continue
		}
		if first := x.logs[p.extents[0].Log]; len(p.extents) == 1 {
			first.own = append(first.own, p)
			continue
		}
		for _, e := range p.extents {
			if isNeeded(e) {
				x.logs[e.Log].awaited++
			}
		}
		tasks = append(tasks, func(ctx context.Context) error {
			complete, err := x.shareOut(ctx, p, isNeeded)
			for i := 0; i < len(complete) && err == nil; i++ {
				err = x.finish(ctx, complete[i], visit)
			}
			return err
		})
	}
	var unshared []store.Log
	for log, s := range x.logs {
		if wants(log.Kind) && s.awaited == 0 {
			unshared = append(unshared, log)
		}
	}
	slices.SortFunc(unshared, compareLogs)
	for _, log := range unshared {
		tasks = append(tasks, func(ctx context.Context) error { return x.finish(ctx, log, visit) })
	}
	return runAll(ctx, workers, tasks)
}

// shareOut gives the records of a shared pack to their logs, and returns those that await no more.
func (x *index) shareOut(ctx context.Context, p pack, isNeeded func(extent) bool) (complete []store.Log, _ error) {
	records, err := x.readPack(ctx, p)
	if errors.Is(err, ErrDamaged) {
		records = make([][]store.Record, len(p.extents))
	} else if err != nil {
		return nil, err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for i, e := range p.extents {
		if !isNeeded(e) {
			continue
		}
		s := x.logs[e.Log]
		for _, r := range records[i] {
			s.records = append(s.records, store.Record{Pos: r.Pos, Data: bytes.Clone(r.Data)}) // or the whole pack would wait
		}
		s.damage = cmp.Or(s.damage, err)
		if s.awaited--; s.awaited == 0 {
			complete = append(complete, e.Log)
		}
	}
	return complete, nil
}

// finish visits a log whose shared packs have all been read.
func (x *index) finish(ctx context.Context, log store.Log, visit func(store.Log, []store.Record) error) error {
	records, err := x.assemble(ctx, x.logs[log])
	if err != nil {
		damage := Damage{Err: err, Partition: x.partition, Log: log}
		if log.Kind == store.Partition {
			damage.Affected = x.withFiles()
		}
		if !x.snapshot.doesWithout(damage) {
			return fmt.Errorf("%v %q: %w", log.Kind, log.Name, err)
		} else if log.Kind != store.Setting || len(records) == 0 {
			return nil
		}
	}
	return visit(log, records)
}

// assemble fetches a log's own packs, and returns all of its records; or with ErrDamaged, those that are sound.
func (x *index) assemble(ctx context.Context, s *scattered) ([]store.Record, error) {
	records, damage := s.records, s.damage
	s.records = nil
	for _, p := range s.own {
		if more, err := x.readPack(ctx, p); err == nil {
			records = append(records, more[0]...)
		} else if damage = err; !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	records = slices.DeleteFunc(records, func(r store.Record) bool { return r.Number < s.keep })
	slices.SortFunc(records, func(a, b store.Record) int { return cmp.Compare(a.Number, b.Number) })
	records = slices.CompactFunc(records, func(a, b store.Record) bool { return a.Number == b.Number && bytes.Equal(a.Data, b.Data) })
	if damage != nil {
		return records, damage
	}
	isSound := len(records) > 0
	for i, r := range records {
		isSound = isSound && r.Number == records[0].Number+uint64(i)
	}
	if !isSound {
		return nil, fmt.Errorf("%w: %s lacks a record, or has two versions of one", ErrDamaged, x.manifestName(x.pass))
	}
	return records, nil
}

func (p *part) readPack(ctx context.Context, pack pack) ([][]store.Record, error) {
	data, err := p.fetch(ctx, p.snapshot.objects, pack.ref)
	if err == nil && p.key != nil {
		data, err = p.snapshot.unlock(data)
	}
	if err != nil {
		return nil, err
	}
	records, err := decodePack(data, pack.extents)
	if err != nil {
		return nil, unreadable(p.packs()+pack.String(), err)
	}
	return records, nil
}

// runAll stops at the first error.
func runAll(ctx context.Context, workers int, tasks []func(context.Context) error) error {
	if workers <= 1 {
		for _, task := range tasks {
			if err := task(ctx); err != nil {
				return err
			}
		}
		return nil
	}
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for i := 0; i < len(tasks) && working.Err() == nil; i++ {
		group.Go(func() error { return tasks[i](working) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
