package versions

import (
	"context"
	"time"
)

// carried is the Origin of versions while their manuscript is being erased and made again. No erasure makes it Stale.
const carried = 1 << 62

// CarryOver keeps the versions through a reset of their manuscript, which would otherwise erase them. It is given the
// manuscript's Ledger.Origin, and reset returns the new one.
func (l Log) CarryOver(ctx context.Context, now time.Time, origin uint64, reset func() (origin uint64, err error)) error {
	err := l.Update(ctx, func(s *Set) error {
		err := s.Remove(func(v Version) bool { return v.Stale(now, origin) })
		for i := range s.versions {
			s.versions[i].Origin = carried
		}
		s.rewrite = true
		return err
	})
	if err != nil {
		return err
	}
	if origin, err = reset(); err != nil {
		return err
	}
	return l.Update(ctx, func(s *Set) error {
		for i := range s.versions {
			if s.versions[i].Origin == carried {
				s.versions[i].Origin = origin
			}
		}
		s.rewrite = true
		return nil
	})
}

// DropCarried erases what a CarryOver that failed has left. Deleting a manuscript erases all its other versions.
func (l Log) DropCarried(ctx context.Context) error {
	if summary, err := l.Summary(ctx); err != nil || summary.Count == 0 {
		return err
	}
	return l.Update(ctx, func(s *Set) error {
		return s.Remove(func(v Version) bool { return v.Origin == carried })
	})
}
