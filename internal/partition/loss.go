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

// reportLoss begins a recovery, unless another has begun since the takeover, and gives the partition up. An owner that
// has been replaced sees the same signs as after a loss, so it first makes sure that it has not.
func (p *partition) reportLoss(manuscript, sign string) {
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
			s.Log.Error("saved edits have been lost, so a recovery begins; see stet recovery", "manuscript", manuscript, "sign", sign)
			_, err = recovery.Change(ctx, p.store, func(r *recovery.Setting) {
				if r.ID == known {
					r.BeginAfterLoss(uint32(s.Env.Random()), time.Unix(int64(s.Stamp()), 0))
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

// The disks may be old if the server has only just started, or most of the store has just returned. Only a laptop can show
// that. Its state cannot be adopted once the manuscript has been cut, or written under a cut that the lost log has dropped.
// So such work is held, to give laptops time to connect. Whatever they typed is kept without that too, but by the fallback.
const (
	startHold    = 20 * time.Second // if nobody is waiting for it
	operatorHold = 5 * time.Second
	editHold     = 2 * time.Second // if edits are
)

func (m *manuscript) holds(now, hold time.Duration) bool {
	p, s := m.partition, m.partition.set
	return m.cuts.inherited && now < max(time.Duration(s.firstTakeover.Load()), p.outageEnded)+min(hold, s.cfg.EraseWithin/8)
}

// holdsEdits reports whether it is too soon for a grant or a cut that edits are waiting for. A server may own nothing until
// a failover, long after its start, and that must not stall anybody.
func (m *manuscript) holdsEdits(now time.Duration) bool {
	p := m.partition
	return m.holds(now, editHold) && (p.outageEnded > 0 || now < p.set.startedAt+startHold)
}

// holdsCuts reports whether it is too soon to order a cut, or to compact at one that the last owner has ordered.
func (m *manuscript) holdsCuts(now time.Duration) bool {
	switch {
	case m.owner.NeedsCut():
		return m.holdsEdits(now)
	case m.cuts.requested:
		return m.holds(now, operatorHold)
	}
	return m.holds(now, startHold)
}

// A Wait is a manuscript that waits for the laptops that may hold its lost edits.
type Wait struct {
	Name    string `json:"name"`
	Laptops int    `json:"laptops"` // that are not back
}

// Waits returns the first few of the server's.
func (s *Set) Waits(most int) (waits []Wait) {
	for _, p := range s.partitions() {
		p.mu.Lock()
		for _, m := range p.list {
			if m.owner != nil && len(waits) < most && (m.owner.Awaited() > 0 || m.owner.Incomplete()) {
				waits = append(waits, Wait{m.name, m.owner.Awaited()})
			}
		}
		p.mu.Unlock()
	}
	return waits
}
