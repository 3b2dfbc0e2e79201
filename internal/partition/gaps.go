package partition

import (
	"context"
	"errors"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
)

// A manuscript whose sections cannot be folded must not stop the rest of its partition. But its file may lack the entries of
// those sections, which were saved. So the owner begins a recovery, and writes the gap into the cluster's setting. The
// manuscript then answers nobody until laptops have filled the gap, or its recovery has ended.

// setAside copies a damaged manuscript's sections out of the partition's log, before that is trimmed, and records its gap.
// It returns the cluster's setting as it is afterwards.
func (p *partition) setAside(ctx context.Context, m *catalog.Recent, records []store.Record, setting recovery.Setting) (recovery.Setting, error) {
	s := p.set
	s.metrics.Diverged.Inc()
	s.Log.Error("a manuscript's latest entries cannot be read, and are set aside", "manuscript", m.Name, "error", m.Damage)
	if err := catalog.SetSectionsAside(ctx, p.store, m.Name, records); err != nil {
		return setting, err
	}
	h, err := catalog.FileOf(p.store, m.Name).Head(ctx)
	if errors.Is(err, catalog.ErrDamagedFile) {
		return setting, nil // so nothing of it can be served
	} else if err != nil || h.Ledger.Index >= m.Last {
		return setting, err
	}
	s.Log.Error("saved edits have been lost, so a recovery begins; see stet recovery", "manuscript", m.Name, "sign", m.Damage)
	now := time.Unix(int64(s.Stamp()), 0)
	return recovery.Change(ctx, p.store, func(r *recovery.Setting) {
		if !r.Open(now) || r.HasBegunIn(h.Ledger) { // no recovery adopts the states of its own branch
			r.BeginAfterLoss(uint32(s.Env.Random()), now)
		}
		r.Loss = true
		r.AddLapse(nil, now)
		r.AddGap(m.Name, manuscriptlog.Gap{Branch: h.Ledger.Branch, Last: max(m.Last, r.Gaps[m.Name].Last)})
	})
}
