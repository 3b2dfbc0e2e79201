package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// ErrIncomplete is for a manuscript whose gap is open.
var ErrIncomplete = fmt.Errorf("%w: it lacks saved edits, and waits for the laptops that hold them", ErrDamagedFile)

// unreadableLog keeps the sections of a manuscript that could not be folded.
func unreadableLog(manuscript string) store.Log {
	return store.Log{Kind: store.Setting, Name: "unreadable " + manuscript}
}

// SetSectionsAside copies a manuscript's sections out of the records of its partition's log, which FoldLog must have read.
func SetSectionsAside(ctx context.Context, s store.Store, name string, records []store.Record) error {
	var sections wire.Writer
	_ = EachSection(records, func(_ uint64, n Section) error {
		if n.Name == name {
			n.Write(&sections)
		}
		return nil
	})
	log := unreadableLog(name)
	end, err := s.Last(ctx, log)
	for chunk := range slices.Chunk(sections, chunkBytes) {
		if err == nil {
			end.Pos, err = s.Append(ctx, log, end.Pos, chunk)
		}
	}
	return err
}

// CheckComplete fails if a manuscript with this ledger is known to lack saved entries.
func (c *Catalog) CheckComplete(name string, l *manuscriptlog.Ledger) error {
	if c.recovery.Lacks(name, l) && c.recovery.Open(time.Now()) {
		return ErrIncomplete
	}
	if r := c.recent[name]; r != nil && r.Damage != nil && l.Index < r.Last {
		return fmt.Errorf("%w: its latest entries: %w", ErrDamagedFile, r.Damage)
	}
	return nil
}
