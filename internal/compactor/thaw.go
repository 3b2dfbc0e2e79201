package compactor

import (
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// Thaw does the work that an owner's Thawing has returned for a stored archive, once there is memory for it.
func (cp *Compactor) Thaw(stored manuscriptlog.Archive, work func() (manuscriptlog.Thawed, error)) (thawed manuscriptlog.Thawed, err error) {
	_, err = cp.WithText(stored, func() (err error) {
		thawed, err = work()
		return err
	})
	return thawed, err
}

// WithText does work that loads a stored archive's text, once there is memory for it.
func (cp *Compactor) WithText(stored manuscriptlog.Archive, work func() error) (took time.Duration, _ error) {
	ctx, cancel := cp.Env.Timeout(JobTimeout)
	defer cancel()
	release, err := cp.reserveMemory(ctx, stored, func(f func() error) error {
		_, err := cp.Compute(f)
		return err
	})
	if err != nil {
		return 0, err
	}
	defer release()
	return cp.Compute(work)
}
