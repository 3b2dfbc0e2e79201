package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/recovery"
)

// A loss of saved edits is noticed by the store, by an owner whose log and file disagree, or through a laptop: see
// loss.go in package owner. Whoever notices begins a recovery. Every owner then gives its partitions up and takes them
// over again, which checks each manuscript against its file and makes each laptop ask anew.

var errNewRecovery = errors.New("a recovery has begun")

// ReportLoss begins a recovery, unless another has begun since the takeover, and gives the partition up. An owner that
// has been replaced sees the same signs as after a loss, so it first makes sure that it has not.
func (p *partition) ReportLoss(name, sign string) {
	if p.reportingLoss {
		return
	}
	p.reportingLoss = true
	s, known := p.set, p.recovery.ID
	s.Env.Go(func() {
		ctx, cancel := s.Env.Timeout(host.StoreTimeout)
		defer cancel()
		last, err := p.store.Peek(ctx, catalog.PartitionLog(p.number))
		if owner, _ := catalog.ReadRecord(last); err == nil && (owner.Epoch != p.epoch.Load() || owner.Addr != s.Addr) {
			err = errDeposed
		}
		if err == nil {
			s.Log.Error("saved edits have been lost, so a recovery begins; see stet recovery", "manuscript", name, "sign", sign)
			_, err = recovery.Change(ctx, p.store, func(r *recovery.Setting) {
				if r.ID == known {
					r.BeginAfterLoss(uint32(s.Env.Random()), time.Unix(int64(s.Stamp()), 0))
					r.WentUnnoticedFor(s.node.Uptime())
				}
			})
		}
		p.stop(errors.Join(errNewRecovery, err))
	})
}

// dropDiverged leaves out the manuscripts whose files do not match the partition's log, since one of the two has gone
// back. Edits that were saved on top of such a log could never reach the file.
func (p *partition) dropDiverged(ctx context.Context, found []*catalog.Recent, setting recovery.Setting) (_ []*catalog.Recent, err error) {
	if !setting.Loss || !setting.Open(p.set.SurelyNow()) {
		return found, nil
	}
	found = slices.DeleteFunc(found, func(r *catalog.Recent) bool {
		if err != nil || r.Ledger == nil {
			return false
		}
		var h catalog.Head
		if h, err = catalog.FileOf(p.store, r.Name).Head(ctx); errors.Is(err, catalog.ErrDamagedFile) {
			err = nil // which must not stop the rest of the partition
			return false
		} else if err != nil || r.Continues(h) {
			return false
		}
		p.set.metrics.Diverged.Inc()
		p.set.Log.Error("reloading a manuscript from its file", "manuscript", r.Name, "error", compactor.ErrDiverged)
		return true
	})
	return found, err
}
