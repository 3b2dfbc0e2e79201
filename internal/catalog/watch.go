package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/store"
)

// A Watch is a store for a backup to read, which notices if a group goes back in time meanwhile.
//
// It writes marks, which are tiny records, to a log in each group. A group that has a mark has all that came before it, but
// perhaps nothing later:
//
//	mark | disks copied | version written | version read | disks put back
//
// So it notes where each log ended as it was read, writes new marks, and then looks for those ends again. One that is there came
// before the new mark. Each mark is written after the one before, so the last vouches for all that was read from its group.
type Watch struct {
	store.Store
	marks []logEnd // the last in each group

	mu        sync.Mutex
	unchecked []logEnd // of what has been read, oldest first
}

type logEnd struct {
	log store.Log
	end store.Pos
}

// CheckEvery is how often to call Watch.Check. It is short, since an end that has been trimmed away shows nothing, and
// partitions' logs are trimmed every few seconds.
const CheckEvery = time.Second

const (
	checkers  = 32
	keptMarks = 1000 // other backups that are running look for theirs
	trimEvery = 100  // marks
)

// errTrimmed means that a log has moved on too far to show whether it had a record.
var errTrimmed = errors.New("the record has been trimmed")

// Watch returns one for the witnesses' store. Only its Read may be called from several goroutines.
func (ws Witnesses) Watch() *Watch {
	w := &Watch{Store: ws.store}
	for _, log := range store.OnePerGroup(markPrefix, len(ws.all)/2) {
		w.marks = append(w.marks, logEnd{log: log})
	}
	return w
}

// Read implements store.Store.
func (w *Watch) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	records, err := w.Store.Read(ctx, log, from)
	if len(records) > 0 {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.unchecked = append(w.unchecked, logEnd{log, records[len(records)-1].Pos})
	}
	return records, err
}

// Check writes new marks that vouch for all that has been read. After any error but ErrWentBack, it may be called again.
func (w *Watch) Check(ctx context.Context) error {
	w.mu.Lock()
	ends := slices.Clone(w.unchecked)
	w.mu.Unlock()
	if err := eachGroup(w.marks, func(m *logEnd) error { return w.renew(ctx, m) }); err != nil {
		return err
	}
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(checkers)
	for _, e := range ends {
		group.Go(func() error {
			if _, err := endAfter(working, w.Store, e.log, e.end); !errors.Is(err, errTrimmed) {
				return err
			}
			return nil // reading it again might never end, if it is trimmed more often than it can be read
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unchecked = w.unchecked[len(ends):]
	return nil
}

// FindMarks returns nil if each group still has its last mark. It writes nothing.
func (w *Watch) FindMarks(ctx context.Context) error {
	return eachGroup(w.marks, func(m *logEnd) error {
		_, err := endAfter(ctx, w.Store, m.log, m.end)
		return err
	})
}

// renew writes a mark somewhere after the given one, and moves that there.
func (w *Watch) renew(ctx context.Context, m *logEnd) error {
	for {
		end, err := endAfter(ctx, w.Store, m.log, m.end)
		if err == nil {
			end, err = w.Append(ctx, m.log, end, Record{Addr: rand.Text()}.Encode()) // see witness.read
		}
		if errors.Is(err, store.ErrConflict) {
			continue
		} else if err != nil {
			return err
		}
		m.end = end
		if end.Number > keptMarks && end.Number%trimEvery == 0 {
			_ = w.Trim(ctx, m.log, end.Number-keptMarks, end) // or else a later one does
		}
		return nil
	}
}

// endAfter returns where a log ends, if it still has the record at a position, or that is the zero Pos.
func endAfter(ctx context.Context, s store.Store, log store.Log, at store.Pos) (store.Pos, error) {
	if at.Number == 0 {
		last, err := s.Last(ctx, log)
		return last.Pos, err
	}
	records, err := s.Read(ctx, log, at.Number)
	switch {
	case err != nil:
		return store.Pos{}, err
	case len(records) > 0 && records[0].Number > at.Number:
		return store.Pos{}, errTrimmed
	case len(records) == 0 || records[0].Pos != at:
		return store.Pos{}, ErrWentBack
	}
	return records[len(records)-1].Pos, nil
}
