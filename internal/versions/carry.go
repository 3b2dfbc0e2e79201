package versions

import (
	"context"
	"errors"
	"slices"
)

// AnyOrigin is for versions whose manuscript's text is about to be discarded. Release 1.0 marks them with the same number.
const AnyOrigin = 1 << 62

// CarryOver gives the versions at least the Ledger.Origin that their manuscript has once its text is discarded. A node of
// release 1.0 would otherwise take them for those of a deleted manuscript, and erase them.
func (l Log) CarryOver(ctx context.Context, origin uint64) error {
	return l.Update(ctx, func(s *Set) error {
		for i := range s.versions {
			if v := &s.versions[i]; v.Origin < origin {
				v.Origin, s.rewrite = origin, true
			}
		}
		return nil
	})
}

// Release 1.0 could store a version just after it had deleted the manuscript. It hid that one by its Origin, and swept it within
// the hour. An Origin means that only as long as no later release has discarded the text, since that keeps versions which it
// has not marked. Such a discard is noted before the file can show it, and the two logs are in one group of the store.

// NoteDiscard ends the judging of versions by their Origin, for good. Damaged versions are never judged.
func (l Log) NoteDiscard(ctx context.Context) error {
	if _, err := l.Load(ctx); errors.Is(err, errUndecodable) {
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

// DropLeftovers erases those. The origin must be that of the snapshot in the manuscript's file, and the log's guard must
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
