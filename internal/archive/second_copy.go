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

// ForgetSecondCopy leaves a store as if it had never begun one, so that its next archive is its first. Call it before any shipper
// starts. It reports whether the store has ever had one, whose pins may be left.
func ForgetSecondCopy(ctx context.Context, st store.Store) (hasHad bool, _ error) {
	s, err := readSetting(ctx, st)
	if err != nil || s.Current == nil || s.Current.Location != SecondCopy {
		return s.HadSecondCopy, err
	}
	return true, changeSetting(ctx, st, func(s *setting) {
		s.Begun = slices.DeleteFunc(s.Begun, func(b begun) bool { return b.Location == SecondCopy })
		s.Current, s.Behind, s.HadSecondCopy = nil, nil, true
	})
}
