package versions

import (
	"context"
	"errors"
	"slices"
)

// Release 1.0 could store a version just after it had deleted the manuscript. It hid that one by its Origin, and swept it within
// the hour. An Origin means that only as long as no later release has discarded the text, since that keeps versions which it
// has not marked. Such a discard is noted before the file can show it, and the two logs are in one group of the store.

// NoteDiscard ends the judging of versions by their Origin, for good. Damaged versions are never judged.
func (l Log) NoteDiscard(ctx context.Context) error {
	if _, err := l.Load(ctx); errors.Is(err, ErrDamaged) {
		return nil
	}
	return l.Update(ctx, func(s *Set) error {
		s.markHandled(momentID(discardNote))
		return nil
	})
}

// HasLeftovers reports whether some versions may be those that release 1.0 has left of a manuscript before the one with the
// given Ledger.Origin.
func (s *Set) HasLeftovers(origin uint64) bool {
	return !slices.Contains(s.handled, momentID(discardNote)) &&
		slices.ContainsFunc(s.versions, func(v Version) bool { return v.Origin < origin })
}

// DropLeftovers erases those. The origin must be that of the snapshot in the manuscript's file, and the log's check must
// check that it still is. It usually reads only the last record.
func (l Log) DropLeftovers(ctx context.Context, origin uint64) error {
	if sum, err := l.Summary(ctx); err != nil || sum.Count == 0 || sum.origin >= origin {
		return err
	}
	return l.Update(ctx, func(s *Set) error {
		if !s.HasLeftovers(origin) {
			return nil
		}
		return s.Remove(func(v Version) bool { return v.Origin < origin })
	})
}
