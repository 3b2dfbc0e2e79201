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
	// Archived is set before Finish if an archive has what is restored. That then holds a backup point, until a later pass is complete.
	Archived bool

	store      store.Store
	partitions int
	claim      store.Pos

	mu       sync.Mutex
	unsealed map[string]*manuscriptlog.Ledger // manuscripts in the middle of a cut
	deferred []string                         // those that have a cut coming once the recovery is over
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
	r := &Restore{Filled: len(records) > 1, store: s, partitions: partitions, unsealed: map[string]*manuscriptlog.Ledger{}}
	r.claim, err = s.Append(ctx, layoutLog, store.Pos{}, []byte(claim))
	if errors.Is(err, store.ErrConflict) {
		return nil, fmt.Errorf("the store has just been taken: %w", ErrNotEmpty)
	}
	return r, err
}

// Put writes a manuscript's file. It may be called from many goroutines.
func (r *Restore) Put(ctx context.Context, c Copy) error {
	r.mu.Lock()
	if l := c.Ledger; l.Sealed < l.Checkpoint {
		r.unsealed[c.Name] = l
	} else if Erasable(l) || l.InTrash() || l.Hiding.CutsLeft > 0 || len(l.CostlyBackupPoints()) > 0 {
		r.deferred = append(r.deferred, c.Name)
	}
	r.mu.Unlock()
	h := Head{Changed: c.Dates.Last(), Extras: Extras{Past: c.Past, History: c.History}}
	h.Dates = manuscriptlog.Dates(nil).Add(c.Dates...) // format 6 has one for each write
	_, err := FileOf(r.store, c.Name).Write(ctx, h, c.StoredLog, c.Ledger)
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
	// An owner tends only the manuscripts that its log or its list mentions, and deleted text must go though nobody opens them.
	unsealed, deferred := r.byPartition(slices.Collect(maps.Keys(r.unsealed))), r.byPartition(r.deferred)
	for p := range r.partitions {
		if err := r.startLog(ctx, p, unsealed[p]); err != nil {
			return err
		}
		if _, err := AppendDeferrals(ctx, r.store, p, store.Pos{}, []Deferral{{AfterRecovery, deferred[p]}}); err != nil {
			return err
		}
	}
	_, err := r.store.Append(ctx, layoutLog, r.claim, []byte(layout(r.partitions)))
	return err
}

func (r *Restore) byPartition(names []string) [][]string {
	slices.Sort(names)
	parts := make([][]string, r.partitions)
	for _, name := range names {
		p := PartitionOf(name, r.partitions)
		parts[p] = append(parts[p], name)
	}
	return parts
}

// startLog writes a partition's log, if there is anything to say.
func (r *Restore) startLog(ctx context.Context, partition int, unsealed []string) (err error) {
	var end store.Pos
	var sections wire.Writer
	for i, name := range unsealed {
		l := r.unsealed[name]
		Section{Name: name, Entries: manuscriptlog.Segment{After: l.Index, Last: l.Index}, Ledger: l.Encode()}.Write(&sections)
		if len(sections) > restoredCommit || i == len(unsealed)-1 {
			if _, end, err = AppendCommit(ctx, r.store, partition, Record{Epoch: 1}, end, nil, sections); err != nil {
				return err
			}
			sections = nil
		}
	}
	if !r.Archived {
		return nil
	}
	live, _, err := ReadBackupPoints(ctx, r.store)
	if err == nil {
		live = append(live, manuscriptlog.BackupPoint{ID: manuscriptlog.BackupPointID(r.claim.Sum), Archive: true, Complete: true})
		_, _, err = AppendCommit(ctx, r.store, partition, Record{Epoch: 1}, end, &BackupPoints{Live: live}, nil)
	}
	return err
}
