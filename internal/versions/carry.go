package versions

import (
	"context"
	"slices"
)

// AnyOrigin is for versions whose manuscript's text is about to be discarded. Release 1.0 marks them with the same number.
const AnyOrigin = 1 << 62

// CarryOver gives the versions at least the Ledger.Origin that their manuscript has once its text is discarded. They would
// otherwise be taken for those of a deleted manuscript, and erased. A version that is being added meanwhile is either
// spared too, or has to start again.
func (l Log) CarryOver(ctx context.Context, origin uint64) error {
	return l.Update(ctx, func(s *Set) error {
		s.rewrite = !s.carried()
		for i := range s.versions {
			if v := &s.versions[i]; v.Origin < origin {
				v.Origin, s.rewrite = origin, true
			}
		}
		return nil
	})
}

// IsLeftover reports whether a version is of an earlier manuscript than the one with the given Ledger.Origin. Release 1.0 can
// leave such a version, if it is saved while its manuscript is deleted.
func (v Version) IsLeftover(origin uint64) bool { return v.Origin < origin }

// DropLeftovers erases those. It usually reads only the last record.
func (l Log) DropLeftovers(ctx context.Context, origin uint64) error {
	if sum, err := l.Summary(ctx); err != nil || sum.Count == 0 || sum.origin >= origin {
		return err
	}
	return l.Update(ctx, func(s *Set) error { return s.Remove(func(v Version) bool { return v.IsLeftover(origin) }) })
}

// carried reports whether a discard has begun on the set's manuscript, now or earlier. It then spares the next version too.
func (s *Set) carried() bool {
	return slices.ContainsFunc(s.versions, func(v Version) bool { return v.Origin == AnyOrigin })
}
