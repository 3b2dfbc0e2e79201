package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A manuscript whose notes cannot be folded must not stop the rest of its partition. But its file may lack the entries of
// those notes, which were saved. So the owner begins a recovery, and writes the gap into the cluster's setting. The
// manuscript then answers nobody until laptops have filled the gap, or its recovery has ended.

// ErrIncomplete is for a manuscript whose gap is open.
var ErrIncomplete = fmt.Errorf("%w: it lacks saved edits, and waits for the laptops that hold them", ErrDamagedFile)

// unreadableLog keeps the notes of a manuscript that could not be folded.
func unreadableLog(manuscript string) store.Log {
	return store.Log{Kind: store.Setting, Name: "unreadable " + manuscript}
}

func (r *Recovery) addGap(name string, gap manuscriptlog.Gap) {
	if r.Gaps == nil {
		r.Gaps = map[string]manuscriptlog.Gap{}
	}
	r.Gaps[name] = gap
}

// setAside copies a damaged manuscript's notes out of the partition's log, before that is trimmed, and records its gap.
// It returns the cluster's setting as it is afterwards.
func (p *partition) setAside(ctx context.Context, m *recent, records []store.Record, setting Recovery) (Recovery, error) {
	s := p.server
	s.metrics.diverged.Inc()
	s.log.Error("a manuscript's latest entries cannot be read, and are set aside", "manuscript", m.name, "error", m.damage)
	if err := p.copyNotes(ctx, m.name, records); err != nil {
		return setting, err
	}
	h, err := fileOf(p.store, m.name).head(ctx)
	if errors.Is(err, ErrDamagedFile) {
		return setting, nil // so nothing of it can be served
	} else if err != nil || h.ledger.Index >= m.last {
		return setting, err
	}
	ownIDs, err := ReadOwnIDs(ctx, p.store, setting)
	if err != nil {
		return setting, err
	}
	s.log.Error("saved edits have been lost, so a recovery begins; see stet recovery", "manuscript", m.name, "sign", m.damage)
	now := time.Unix(int64(s.stamp()), 0)
	return ChangeRecovery(ctx, p.store, func(r *Recovery) {
		if !r.Open(now) || r.hasBegunIn(h.ledger, ownIDs[m.name]) { // no recovery adopts the states of its own branch
			r.beginAfterLoss(uint32(s.env.Random()), now)
		}
		r.Loss = true
		r.addGap(m.name, manuscriptlog.Gap{Branch: h.ledger.Branch, Last: max(m.last, r.Gaps[m.name].Last)})
	})
}

func (p *partition) copyNotes(ctx context.Context, name string, records []store.Record) error {
	var notes wire.Writer
	_ = EachNote(records, func(_ uint64, n Note) error { // recoverLog has read them all
		if n.Name == name {
			n.write(&notes)
		}
		return nil
	})
	log := unreadableLog(name)
	end, err := p.store.Last(ctx, log)
	for chunk := range slices.Chunk(notes, chunkBytes) {
		if err == nil {
			end.Pos, err = p.store.Append(ctx, log, end.Pos, chunk)
		}
	}
	return err
}

// loadIncomplete takes up the partition's manuscripts that have had a gap, so that the server's state names those that wait.
func (p *partition) loadIncomplete() {
	for _, name := range slices.Sorted(maps.Keys(p.recovery.Gaps)) {
		if PartitionOf(name, p.server.cfg.Partitions) == p.number {
			p.manuscript(name).load()
		}
	}
}

// closedGaps returns those of the partition's that have been filled or given up. The setting must forget them, or the next
// recovery would wait for them again. It goes by the files, since a Catalog may have read the partition's log earlier.
func (p *partition) closedGaps() map[string]manuscriptlog.Gap {
	closed := maps.Clone(p.recovery.Gaps)
	maps.DeleteFunc(closed, func(name string, _ manuscriptlog.Gap) bool {
		m := p.manuscripts[name]
		return m == nil || m.head == nil || p.recovery.Lacks(name, m.head.ledger, p.ownIDs[name])
	})
	return closed
}

// Lacks reports whether a manuscript with this ledger has a gap that it has neither filled nor given up. See ReadOwnIDs for ownID, which may be 0.
func (r Recovery) Lacks(name string, l *manuscriptlog.Ledger, ownID uint32) bool {
	givenUp := r.hasBegunIn(l, ownID) && !l.Recovery.Open
	return !l.Fills(r.Gaps[name]) && !givenUp
}

func (r Recovery) hasBegunIn(l *manuscriptlog.Ledger, ownID uint32) bool {
	return l.HasBranch(r.ID) || ownID != 0 && l.HasBranch(ownID)
}

// checkComplete fails if a manuscript with this ledger is known to lack saved entries.
func (c *Catalog) checkComplete(name string, l *manuscriptlog.Ledger) error {
	if c.recovery.Lacks(name, l, c.ownIDs[name]) && c.recovery.Open(time.Now()) {
		return ErrIncomplete
	}
	if r := c.recent[name]; r != nil && r.damage != nil && l.Index < r.last {
		return fmt.Errorf("%w: its latest entries: %w", ErrDamagedFile, r.damage)
	}
	return nil
}
