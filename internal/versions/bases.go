package versions

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
)

// The bases of a restored manuscript are kept as automatic versions in a second log, which nobody lists. So they are
// backed up, expire and are erased as the others are. A base's Since and its ledger are in its version's Name, and its note in Author.

const (
	basesSuffix = "\x00bases"
	maxBases    = 16
)

func (l Log) bases() Log {
	l.log.Name += basesSuffix
	return l
}

// Bases returns the stored bases.
func (l Log) Bases(ctx context.Context, now time.Time) (bases []manuscriptlog.Base, err error) {
	s, err := l.bases().Load(ctx)
	if err != nil {
		return nil, err
	}
	for _, v := range s.versions {
		r := &wire.Reader{Rest: []byte(v.Name)}
		base := manuscriptlog.Base{Since: manuscriptlog.ReadPlace(r), Note: v.Author, Text: func() (delta.Delta, error) { return s.Read(v.ID) }}
		if base.Ledger, err = manuscriptlog.DecodeLedger(r.Rest); err != nil {
			return nil, err
		}
		if !v.Expired(now) {
			bases = append(bases, base)
		}
	}
	return bases, nil
}

func (l Log) keepBasesIn(ctx context.Context, a manuscriptlog.Archive, now time.Time, lifetime time.Duration) error {
	var bases []manuscriptlog.Base
	err := l.compute(func() (err error) {
		if bases, err = a.Bases(); err != nil || len(bases) == 0 {
			return err
		}
		end, err := a.LedgerAt(a.Last())
		for i := 0; i < len(bases) && err == nil; i++ {
			bases[i].Since = end.Place()
		}
		return err
	})
	if err != nil {
		return err
	}
	return l.KeepBases(ctx, bases, now, lifetime)
}

// KeepBases stores some bases, unless that has been done.
func (l Log) KeepBases(ctx context.Context, bases []manuscriptlog.Base, now time.Time, lifetime time.Duration) error {
	for _, base := range bases {
		var name wire.Writer
		base.Since.Write(&name)
		name.Raw(base.Ledger.Encode())
		v := Version{Reason: Fallback, Name: string(name), Author: base.Note, Time: now, Expires: now.Add(lifetime)}
		if err := l.bases().Update(ctx, func(s *Set) error { return s.addBase(base, v) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Set) addBase(base manuscriptlog.Base, v Version) error {
	id := baseID(base)
	if slices.Contains(s.handled, id) || s.predatesErasure(base) {
		return nil
	}
	s.handled = append(s.handled, id)
	reading, err := base.Text()
	if errors.Is(err, manuscriptlog.ErrTooManyMarks) {
		return nil // nor could it be merged
	}
	if err == nil {
		err = s.Remove(func(old Version) bool { return old.ID <= s.lastID+1-maxBases })
	}
	if err != nil {
		return err
	}
	v.ID, v.Length, v.Digest = s.lastID+1, reading.Len(), reading.Digest()
	if err := s.encode(&v, reading, s.versions); err != nil {
		return err
	}
	s.lastID = v.ID
	s.versions = append(s.versions, v)
	return nil
}

// eraseBases erases the bases, and notes the branch on which the manuscript is. A state of a log that was lost before then
// may have the erased text, so none is stored later, whether the archive has it already or a laptop has yet to offer it.
func (l Log) eraseBases(ctx context.Context, a manuscriptlog.Archive) error {
	ledger, err := a.LedgerAt(a.Last())
	if err != nil || ledger.Branch == 0 {
		return err
	}
	return l.bases().clear(ctx, func(s *Set) error {
		s.handled = append(s.handled, momentID(branchNote), uint64(ledger.Branch))
		return nil
	})
}

// predatesErasure reports whether a base is of a log that had been lost when the bases were last erased.
func (s *Set) predatesErasure(base manuscriptlog.Base) bool {
	for i, id := range slices.Backward(s.handled) {
		if id == momentID(branchNote) && i+1 < len(s.handled) {
			return !base.Ledger.HasBranch(uint32(s.handled[i+1]))
		}
	}
	return false
}

func baseID(base manuscriptlog.Base) uint64 {
	at := base.Ledger.Place()
	return momentID(at.Term, at.Index, uint64(at.Branch), uint64(base.Since.Branch))
}
