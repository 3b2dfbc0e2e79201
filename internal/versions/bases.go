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
// The one named version there has no text. Its Name is the manuscript's ledger at the last erasure.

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
		if isErasure(v) {
			continue
		}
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

func (l Log) keepBasesIn(ctx context.Context, a manuscriptlog.StoredLog, now time.Time, lifetime time.Duration) error {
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
	if slices.Contains(s.handled, id) {
		return nil
	}
	if erased, err := s.predatesErasure(base.Ledger); err != nil || erased {
		return err
	}
	s.handled = append(s.handled, id)
	reading, err := base.Text()
	if errors.Is(err, manuscriptlog.ErrTooManyMarks) {
		return nil // nor could it be merged
	}
	if err == nil {
		err = s.Remove(func(old Version) bool { return !isErasure(old) && old.ID <= s.lastID+1-maxBases })
	}
	if err != nil {
		return err
	}
	return s.appendBase(v, reading)
}

func (s *Set) appendBase(v Version, reading delta.Delta) error {
	v.ID, v.Length, v.Digest = s.lastID+1, reading.Len(), reading.Digest()
	if err := s.encode(&v, reading, s.versions); err != nil {
		return err
	}
	s.lastID = v.ID
	s.versions = append(s.versions, v)
	return nil
}

// eraseBases erases the bases, and keeps the manuscript's ledger in their place. A state that has not grown from that one may have
// the erased text, so none is stored later, whether the stored log has it already or a laptop has yet to offer it.
func (l Log) eraseBases(ctx context.Context, ledger *manuscriptlog.Ledger) error {
	ledger.Details = nil // no cut would erase them here
	return l.bases().clear(ctx, func(s *Set) error { return s.appendBase(Version{Reason: Named, Name: string(ledger.Encode())}, nil) })
}

// predatesErasure reports whether a state is from before the bases were last erased, or of a log that had been lost by then.
func (s *Set) predatesErasure(state *manuscriptlog.Ledger) (bool, error) {
	if len(s.versions) == 0 || !isErasure(s.versions[0]) {
		return false, nil
	}
	erased, err := manuscriptlog.DecodeLedger([]byte(s.versions[0].Name))
	if err != nil {
		return false, err
	}
	return !state.MayContain(erased), nil
}

func isErasure(v Version) bool { return v.Reason == Named }

func baseID(base manuscriptlog.Base) uint64 {
	at := base.Ledger.Place()
	return momentID(at.Term, at.Index, uint64(at.Branch), uint64(base.Since.Branch))
}
