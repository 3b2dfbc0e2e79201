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

// AddGap records a manuscript's gap.
func (r *Recovery) AddGap(name string, gap manuscriptlog.Gap) {
	if r.Gaps == nil {
		r.Gaps = map[string]manuscriptlog.Gap{}
	}
	r.Gaps[name] = gap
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

// Lacks reports whether a manuscript with this ledger has a gap that it has neither filled nor given up.
func (r Recovery) Lacks(name string, l *manuscriptlog.Ledger) bool {
	givenUp := r.HasBegunIn(l) && !l.Recovery.Open
	return !l.Fills(r.Gaps[name]) && !givenUp
}

// HasBegunIn reports whether a manuscript with this ledger has logged the recovery.
func (r Recovery) HasBegunIn(l *manuscriptlog.Ledger) bool {
	return l.HasBranch(l.BranchFor(r.ID, r.Report))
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
