package compactor

import (
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// PinCost returns how many bytes a cut of a manuscript would save if some laptops were retired first, beyond what it
// would save anyway. It takes both cuts on copies, so it costs as much as they would.
func (cp *Compactor) PinCost(stored manuscriptlog.Archive, retire func(*manuscriptlog.Member) bool) (saved int, err error) {
	ctx, cancel := cp.Env.Timeout(JobTimeout)
	defer cancel()
	release, err := cp.reserveMemory(ctx, stored, host.Caught)
	if err != nil {
		return 0, err
	}
	defer release()
	_, err = cp.Compute(func() error {
		with, err := stored.At(stored.Last())
		if err != nil {
			return err
		}
		without := manuscriptlog.State{Ledger: with.Ledger.Clone(), Doc: with.Doc.Clone()}
		for i := range without.Ledger.Members {
			if retire(&without.Ledger.Members[i]) {
				_ = without.Apply(&manuscriptlog.Entry{Kind: manuscriptlog.Retire, Member: i}) // it names a member, so it fits
			}
		}
		for _, state := range []manuscriptlog.State{with, without} {
			if err := state.Apply(&manuscriptlog.Entry{Kind: manuscriptlog.Cut, Policy: cp.cfg.Policy}); err != nil {
				return err
			}
		}
		saved = max(0, len(with.SnapshotSmall())-len(without.SnapshotSmall()))
		return nil
	})
	return saved, err
}
