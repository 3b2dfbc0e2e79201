package archive

import (
	"context"
	"slices"

	"github.com/stetsync/stet/internal/store"
)

// A store that is alone, and was given no archive, keeps one beside its own files: the second copy. That outlasts damage to those, but
// not the disk, so nothing else may rely on it. No other store can be writing it, and it is copied along with the disk.

// SecondCopy is its Location, wherever the directory is moved.
const SecondCopy = "DATA/archive, on the same disk"

// IsSecondCopy reports whether the archive is lost with the store's disk.
func (c Config) IsSecondCopy() bool { return c.Location == SecondCopy }

// ForgetSecondCopy leaves a store as if it had never begun one, so that its next archive, if any, is its first. But if the copy has
// been moved there, the store goes on from it. Call this before any shipper starts. It reports whether the store has ever had a copy,
// whose pins may be left.
func ForgetSecondCopy(ctx context.Context, st store.Store, next *Config) (hasHad bool, _ error) {
	s, err := readSetting(ctx, st)
	if err != nil || s.Current == nil || s.Current.Location != SecondCopy {
		return s.HadSecondCopy, err
	}
	if next != nil { // if that cannot be read, it may have the copy
		l, err := listGenerations(ctx, next.Objects)
		if err != nil || slices.ContainsFunc(l.all, func(g Generation) bool { return s.find(g) != nil }) {
			return true, nil
		}
	}
	return true, changeSetting(ctx, st, func(s *setting) {
		s.Begun = slices.DeleteFunc(s.Begun, func(b begun) bool { return b.Location == SecondCopy })
		s.Current, s.Behind, s.HadSecondCopy = nil, nil, true
	})
}
