package versions

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// unmergedName is that of each version that KeepUnmerged makes.
const unmergedName = "Saved before a restore, and not merged"

// Those may exceed the limits on named versions by so much. Nothing else may, so people cannot use this room up.
const reservedNamed, reservedBytes = maxNamed, 2 * maxNamedBytes

// KeepUnmerged keeps the text of a lost state that the manuscript may not take: it is of a later book of the name, or from after a
// lost discard. The version is named, since it is the service's only copy. Nothing is kept twice, nor from before an erasure.
func (l Log) KeepUnmerged(ctx context.Context, state manuscriptlog.Base, author string, now time.Time) error {
	err := l.Update(ctx, func(s *Set) error {
		bases, err := l.bases().Load(ctx)
		if err != nil {
			return err
		}
		if erased, err := bases.predatesErasure(state.Ledger); err != nil || erased || slices.Contains(s.handled, baseID(state)) {
			return err
		}
		reading, err := state.Text()
		if err != nil {
			return err
		}
		s.markHandled(baseID(state))
		v := Version{Reason: Named, Name: unmergedName, Author: author, Time: now, Origin: ^uint64(0), book: state.Ledger.Book(), usesReserve: true}
		if same, _ := s.Find(reading.Digest()); same.Reason == Named || len(reading) == 0 {
			return nil
		}
		if v, err = s.add(v, reading); err == nil {
			s.setPlace(nowhere, factVersion, v.ID)
		}
		return err
	})
	if errors.Is(err, ErrFull) || errors.Is(err, ErrDamaged) || errors.Is(err, manuscriptlog.ErrTooManyMarks) {
		return nil // it would fail again, and its laptop keeps a copy
	}
	return err
}
