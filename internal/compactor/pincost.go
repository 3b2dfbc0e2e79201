package compactor

import (
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// PinCosts returns, for each choice of laptops, how many bytes a cut of a manuscript would save if those were retired first,
// beyond what it would save anyway. It takes all those cuts on copies, so it costs as much as they would.
func (cp *Compactor) PinCosts(stored manuscriptlog.Archive, choices ...func(*manuscriptlog.Member) bool) ([]int, error) {
	ctx, cancel := cp.Env.Timeout(JobTimeout)
	defer cancel()
	release, err := cp.reserveMemory(ctx, stored, host.Caught)
	if err != nil {
		return nil, err
	}
	defer release()
	saved := make([]int, len(choices))
	_, err = cp.Compute(func() error {
		state, err := stored.At(stored.Last())
		if err != nil {
			return err
		}
		with, err := cp.sizeAfterCut(state, func(*manuscriptlog.Member) bool { return false })
		for i := 0; i < len(choices) && err == nil; i++ {
			var without int
			without, err = cp.sizeAfterCut(state, choices[i])
			saved[i] = max(0, with-without)
		}
		return err
	})
	return saved, err
}

// sizeAfterCut retires some laptops in a copy of a state, cuts that, and returns the size of its snapshot.
func (cp *Compactor) sizeAfterCut(state manuscriptlog.State, retire func(*manuscriptlog.Member) bool) (int, error) {
	state = manuscriptlog.State{Ledger: state.Ledger.Clone(), Doc: state.Doc.Clone()}
	for i := range state.Ledger.Members {
		if retire(&state.Ledger.Members[i]) {
			_ = state.Apply(&manuscriptlog.Entry{Kind: manuscriptlog.Retire, Member: i}) // it names a member, so it fits
		}
	}
	if err := state.Apply(&manuscriptlog.Entry{Kind: manuscriptlog.Cut, Policy: cp.cfg.Policy}); err != nil {
		return 0, err
	}
	return len(state.SnapshotSmall()), nil
}
