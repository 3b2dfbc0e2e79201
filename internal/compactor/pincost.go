package compactor

import (
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// PinCosts returns, for each choice of laptops, how many bytes a cut of a manuscript would save if those were retired first,
// beyond what it would save anyway. It takes all those cuts on copies, so it costs as much as they would.
func (cp *Compactor) PinCosts(stored manuscriptlog.StoredLog, choices ...func(*manuscriptlog.Member) bool) ([]int, error) {
	ctx, cancel := cp.Env.Timeout(JobTimeout)
	defer cancel()
	release, err := cp.reserveMemory(ctx, stored, host.Caught)
	if err != nil {
		return nil, err
	}
	defer release()
	saved := make([]int, len(choices))
	_, err = cp.Compute(func() error {
		with, err := stored.SizeAfterCut(cp.cfg.Policy, func(*manuscriptlog.Member) bool { return false })
		for i := 0; i < len(choices) && err == nil; i++ {
			var without int
			without, err = stored.SizeAfterCut(cp.cfg.Policy, choices[i])
			saved[i] = max(0, with-without)
		}
		return err
	})
	return saved, err
}
