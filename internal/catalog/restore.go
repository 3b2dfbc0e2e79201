package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A Restore fills an empty store. It takes its layout log first, with a record that no server accepts, and
// writes the real layout only when all else is there. All that it appends depends only on the backup and the layout,
// and a repeated append is the same append, so after any failure it can simply be run again.
type Restore struct {
	// Filled means that an earlier run got as far as Finish. Servers may be at work, so nothing more may be put.
	Filled bool

	store      store.Store
	partitions int
	claim      store.Pos

	mu  sync.Mutex
	due map[string]*manuscriptlog.Ledger // manuscripts that have a cut coming
}

const restoring = "being restored from backup "

// restoredCommit is about how many bytes of notes a restore puts in one commit.
const restoredCommit = 256 << 10

// ErrNotEmpty means that a store already holds something else.
var ErrNotEmpty = errors.New("restore only into new, empty stores, before any server has used them")

// BeginRestore claims the store for the backup with the given id.
func BeginRestore(ctx context.Context, s store.Store, partitions int, id string) (*Restore, error) {
	claim := restoring + id + " as " + layout(partitions)
	records, err := s.Read(ctx, layoutLog, 0)
	if err != nil {
		return nil, err
	}
	if len(records) > 0 && string(records[0].Data) != claim {
		return nil, fmt.Errorf("the store is already %s: %w", records[len(records)-1].Data, ErrNotEmpty)
	}
	for kind := store.Partition; kind < store.Kinds && len(records) == 0; kind++ {
		if names, err := s.List(ctx, kind); err != nil {
			return nil, err
		} else if len(names) > 0 {
			return nil, fmt.Errorf("the store has data in it: %w", ErrNotEmpty)
		}
	}
	r := &Restore{Filled: len(records) > 1, store: s, partitions: partitions, due: map[string]*manuscriptlog.Ledger{}}
	r.claim, err = s.Append(ctx, layoutLog, store.Pos{}, []byte(claim))
	if errors.Is(err, store.ErrConflict) {
		return nil, fmt.Errorf("the store has just been taken: %w", ErrNotEmpty)
	}
	return r, err
}

// Put writes a manuscript's file. It may be called from many goroutines.
func (r *Restore) Put(ctx context.Context, c Copy) error {
	if l := c.Ledger; Erasable(l) || l.Sealed < l.Checkpoint {
		r.mu.Lock()
		r.due[c.Name] = l
		r.mu.Unlock()
	}
	_, err := FileOf(r.store, c.Name).Write(ctx, Head{Extras: Extras{Past: c.Past}}, c.Archive, c.Ledger)
	return err
}

// PutLog writes a setting, or a log that is attached to a manuscript. It may be called from many goroutines.
func (r *Restore) PutLog(ctx context.Context, log store.Log, records [][]byte) (err error) {
	var end store.Pos
	for _, data := range records {
		if end, err = r.store.Append(ctx, log, end, data); err != nil {
			return err
		}
	}
	return nil
}

// Finish lets servers use the store.
func (r *Restore) Finish(ctx context.Context) error {
	// An owner tends only the manuscripts that its log mentions, and deleted text must go though nobody opens them.
	ends := make([]store.Pos, r.partitions)
	sections := make([]wire.Writer, r.partitions)
	flush := func(p int) (err error) {
		if len(sections[p]) > 0 {
			_, ends[p], err = AppendCommit(ctx, r.store, p, Record{Epoch: 1}, ends[p], sections[p])
		}
		sections[p] = nil
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(r.due)) {
		l, p := r.due[name], PartitionOf(name, r.partitions)
		Section{Name: name, Entries: manuscriptlog.Segment{After: l.Index, Last: l.Index}, Ledger: l.Encode()}.Write(&sections[p])
		if len(sections[p]) > restoredCommit {
			if err := flush(p); err != nil {
				return err
			}
		}
	}
	for p := range sections {
		if err := flush(p); err != nil {
			return err
		}
	}
	_, err := r.store.Append(ctx, layoutLog, r.claim, []byte(layout(r.partitions)))
	return err
}
