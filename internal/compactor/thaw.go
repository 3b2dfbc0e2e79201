package compactor

import "github.com/stetsync/stet/internal/manuscriptlog"

// Thaw does the work that an owner's Thawing has returned for a stored archive, once there is memory for it.
func (cp *Compactor) Thaw(stored manuscriptlog.Archive, work func() (manuscriptlog.Thawed, error)) (thawed manuscriptlog.Thawed, _ error) {
	ctx, cancel := cp.Env.Timeout(JobTimeout)
	defer cancel()
	compute := func(f func() error) error {
		_, err := cp.Compute(f)
		return err
	}
	release, err := cp.reserveMemory(ctx, stored, compute)
	if err != nil {
		return thawed, err
	}
	defer release()
	err = compute(func() (err error) {
		thawed, err = work()
		return err
	})
	return thawed, err
}
