package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/store"
)

// Join returns a manuscript from copies of its file's records, and what its partition's log has of it, which may be nil.
// That was copied at the given time. One whose file is damaged comes as from ReadRaw.
func Join(name string, file []store.Record, recent *Recent, copied time.Time) (Copy, error) {
	c := &Catalog{files: map[string]File{name: FileOf(copiedLog{records: file}, name)}, recent: map[string]*Recent{name: recent}, readAt: copied}
	whole, err := c.Read(context.Background(), name)
	if errors.Is(err, ErrDamagedFile) {
		return c.ReadRaw(context.Background(), name)
	}
	return whole, err
}

// A copiedLog is as much of a store as reading a whole file takes.
type copiedLog struct {
	store.Store
	records []store.Record
}

func (l copiedLog) Read(context.Context, store.Log, uint64) ([]store.Record, error) {
	return l.records, nil
}

var errHasEntries = errors.New("it has entries")

// MayHoldEntries reports whether some consecutive records of a partition's log have any entry of a manuscript. It takes that for
// granted of a part of a commit, which cannot be read by itself.
func MayHoldEntries(records []store.Record) bool {
	err := EachSection(records, func(_ uint64, n Section) error {
		if n.Entries.Last > n.Entries.After {
			return errHasEntries
		}
		return nil
	})
	return err != nil || slices.ContainsFunc(records, func(stored store.Record) bool {
		r, _ := ReadRecord(stored.Data)
		return r.more
	})
}

// ArchiveLog is where package archive notes which generations the store has begun.
var ArchiveLog = store.Log{Kind: store.Setting, Name: "archive"}
