package catalog

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/store"
)

// A disk cannot know that it is old, and each group of the store can go back in time by itself. But a group keeps its writes
// in one order. So when a backup has read everything, it leaves its id in a log in each group, a witness. As long as every
// witness has that id, no group has gone back to before what the backup read. A Watch shows that none
// went back while it read.

const (
	witnessPrefix = "witness "
	markPrefix    = outboxPrefix + witnessPrefix // for a Watch's long logs, so that release 1.0 leaves them out of its backups
	maxWitnessed  = 1000                         // backups that a witness remembers
)

func isWitness(log store.Log) bool {
	return strings.HasPrefix(log.Name, witnessPrefix) || strings.HasPrefix(log.Name, markPrefix)
}

// Witnesses are those of one store, as they were read.
type Witnesses struct {
	store store.Store
	all   []witness
}

type witness struct {
	log     store.Log
	end     store.Pos
	backups []string // oldest first
}

// ErrWentBack means that the store has lost some writes since a backup began.
var ErrWentBack = errors.New("the store has gone back in time meanwhile")

// NewWitnesses returns those of a store, unread.
func NewWitnesses(s store.Store, partitions int) Witnesses {
	ws := Witnesses{store: s}
	for _, log := range store.OnePerGroup(witnessPrefix, partitions) {
		ws.all = append(ws.all, witness{log: log})
	}
	return ws
}

// ReadWitnesses reads those of a store that is in use. One that cannot be read knows of no backup.
func ReadWitnesses(ctx context.Context, s store.Store) (Witnesses, error) {
	partitions, err := partitionsOf(ctx, s)
	if err != nil {
		return Witnesses{}, err
	}
	ws := NewWitnesses(s, partitions)
	_ = ws.each(func(w *witness) error { return w.read(ctx, s) })
	return ws, nil
}

// Held returns the ids of the backups since which the store has lost nothing. It is never nil.
func (ws Witnesses) Held() []string {
	count, held := map[string]int{}, []string{}
	for _, w := range ws.all {
		for _, id := range w.backups {
			if count[id]++; count[id] == len(ws.all) {
				held = append(held, id)
			}
		}
	}
	return held
}

// Add notes that the store has all that a backup has. It may be repeated.
func (ws Witnesses) Add(ctx context.Context, id string) error {
	return ws.each(func(w *witness) error {
		for {
			if err := w.add(ctx, ws.store, id); !errors.Is(err, store.ErrConflict) {
				return err
			}
		}
	})
}

func (ws Witnesses) each(f func(*witness) error) error { return eachGroup(ws.all, f) }

// eachGroup returns all the errors, so that none hides an ErrWentBack.
func eachGroup[T any](all []T, f func(*T) error) error {
	var group errgroup.Group
	group.SetLimit(64)
	errs := make([]error, len(all))
	for i := range all {
		group.Go(func() error { errs[i] = f(&all[i]); return nil })
	}
	return errors.Join(group.Wait(), errors.Join(errs...))
}

// A witness's last record has its list. Release 1.0 takes a witness among the urgent logs for a partition's, so the list stands
// in place of the address in a record that has no notes.
func (w *witness) read(ctx context.Context, s store.Store) error {
	last, err := s.Last(ctx, w.log)
	if err != nil {
		return err
	}
	list, _ := ReadRecord(last.Data)
	w.end, w.backups = last.Pos, strings.Fields(list.Addr)
	return nil
}

func (w *witness) add(ctx context.Context, s store.Store, id string) error {
	known, reached := w.backups, w.end.Number
	if err := w.read(ctx, s); err != nil {
		return err
	}
	if w.end.Number < reached || len(known) > 0 && !slices.Contains(w.backups, known[len(known)-1]) {
		return ErrWentBack
	} else if slices.Contains(w.backups, id) {
		return nil
	}
	kept := w.backups[max(0, len(w.backups)+1-maxWitnessed):]
	end, err := s.Append(ctx, w.log, w.end, Record{Addr: strings.Join(kept, " ") + " " + id}.Encode())
	if err != nil {
		return err
	}
	w.end = end
	return s.Trim(ctx, w.log, end.Number, end)
}
