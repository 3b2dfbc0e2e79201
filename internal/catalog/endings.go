package catalog

import (
	"context"
	"errors"
	"hash/crc32"

	"golang.org/x/sync/semaphore"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// An operator may end one manuscript's recovery, and so does deleting it. If a loss is reported afterwards, that manuscript needs a recovery again, and so a new
// branch. The cluster's recovery must keep its id, for the sake of the others: see ReportLoss. So each ending is noted with the date that the
// recovery had then. Once that date has moved on, the manuscript has an id of its own.

var endingsLog = store.Log{Kind: store.Setting, Name: "ended recoveries"}

// Endings writes those notes for one server.
type Endings struct {
	store store.Store
	turn  *semaphore.Weighted
}

// NewEndings returns those of a store.
func NewEndings(s store.Store) *Endings { return &Endings{s, semaphore.NewWeighted(1)} }

// Note comes before a manuscript's recovery is ended, or it is erased or discarded.
func (e *Endings) Note(ctx context.Context, name string) error {
	setting, _, err := ReadRecovery(ctx, e.store)
	if err != nil || !setting.Until.After(setting.Began) {
		return err
	}
	// Only one of those who append at once succeeds, so a server's requests take turns.
	if err := e.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer e.turn.Release(1)
	for {
		if setting, _, err = ReadRecovery(ctx, e.store); err != nil { // a loss may have moved its date meanwhile
			return err
		}
		record := wire.Writer{wire.Version}
		record.Uint32(setting.ID)
		record.Uint(uint64(setting.Began.Unix()))
		record.Text(name)
		last, err := e.store.Last(ctx, endingsLog)
		if err != nil || string(last.Data) == string(record) {
			return err
		}
		if _, err = e.store.Append(ctx, endingsLog, last.Pos, record); !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

// ReadOwnIDs returns the ids that some manuscripts have in place of the setting's, by their names.
func ReadOwnIDs(ctx context.Context, s store.Store, setting Recovery) (map[string]uint32, error) {
	if !setting.Loss {
		return nil, nil
	}
	records, err := s.Read(ctx, endingsLog, 0)
	if err != nil {
		return nil, err
	}
	ids := map[string]uint32{}
	for _, record := range records {
		r := wire.Reader{Rest: record.Data}
		if err := r.Version(); err != nil {
			return nil, err
		}
		id, began, name := r.Uint32(), r.Uint(), r.Text()
		if err := r.Done(); err != nil {
			return nil, err
		}
		if id == setting.ID && int64(began) < setting.Began.Unix() {
			ids[name] = crc32.ChecksumIEEE(record.Data) | 1
		}
	}
	return ids, nil
}
