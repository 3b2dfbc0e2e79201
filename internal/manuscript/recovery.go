package manuscript

import (
	"errors"
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
)

func (t *Table) lastRestore() owner.Restore {
	r := t.recovery
	return owner.Restore{ID: r.ID, Recovering: r.Open(t.node.SurelyNow()), Loss: r.Loss, Report: r.Report, Began: uint64(max(0, r.Began.Unix()))}
}

// NoteRecovery passes any change in the cluster's recovery on to the manuscripts in memory.
func (t *Table) NoteRecovery() {
	now := t.lastRestore()
	if now == t.restore {
		return
	}
	t.restore = now
	for _, m := range t.list {
		if m.owner != nil {
			m.owner.LastRestore, m.clean = now, false
		}
	}
}

// endAfterChecking goes on with a call that ends a manuscript's recovery. The ending names the last report of a loss, and any later
// one undoes it. So the owner must know of all that came before the call.
func (m *manuscript) endAfterChecking(c call) {
	owner := m.owner
	m.table.log.CheckLosses(func(knowsAll bool) {
		if c.knowsLosses = true; !knowsAll || m.owner != owner || m.table.released {
			c.Caller.Refuse(link.RefuseMoved)
		} else {
			m.call(c)
		}
	})
}

// adopt takes up the furthest state that a laptop has offered, if there is one. The slow part is done without the lock,
// and the adoption itself is one commit.
func (m *manuscript) adopt() {
	node, offer := m.table.node, m.owner.NextOffer()
	if m.adopting || node.Env.Now() < m.retryAt {
		return
	}
	if m.owner.Merged != nil && (node.cfg.KeepVersions > 0 || !m.owner.MergedIsSaved()) {
		m.keepMerged()
		return
	}
	if offer == nil {
		return
	}
	m.adopting = true
	base, versions := m.owner.Tail(0).After, node.compactor.VersionsOf(m.name, m.owner.Ledger())
	m.background(func() func() {
		ctx, cancel := node.Env.Timeout(host.StoreTimeout)
		defer cancel()
		h, archive, err := m.file.Read(ctx)
		if err == nil {
			offer.Past = h.Past
			offer.Bases, err = node.compactor.Versions(m.name).Bases(ctx, node.SurelyNow())
		}
		var release func()
		if err == nil {
			release, err = node.compactor.ReserveForOffer(offer, archive)
		}
		if err == nil {
			defer release()
			// An offer that makes this panic stays marked as unsound, and is turned down.
			_, _ = node.compactor.Compute(func() error { offer.Prepare(archive); return nil })
			if state, subject := offer.Unmerged(); state != nil {
				ctx, cancel := node.Env.Timeout(compactor.JobTimeout)
				defer cancel()
				err = versions.KeepUnmerged(ctx, *state, subject, node.Date())
			}
		}
		return func() {
			m.adopting = false
			switch {
			case errors.Is(err, compactor.ErrTooHeavy):
				m.owner.Park(offer, err)
				node.Log.Error("a laptop's state must wait for an owner with more memory", "manuscript", m.name, "error", err)
				m.adopt()
			case err != nil:
				m.fileFailed("read", err)
			case m.fileDiverged(h, base):
				m.reload(compactor.ErrDiverged)
			case m.owner.ProvesLoss(offer):
				m.adopting = true // the laptop offers again to the next owner
				m.table.log.ReportLoss(m.name, "a laptop has read entries that the store lacks")
			default:
				if wasMerging := offer.Merging(); m.owner.Adopt(offer) {
					node.Log.Info("adopted a laptop's state", "manuscript", m.name, "reached", m.owner.Ledger().Recovery.Reached.Index)
				} else if offer.Merging() && !wasMerging {
					node.Log.Warn("a laptop's state cannot be adopted, and is merged by paragraphs", "manuscript", m.name, "why", offer.WhyMerging())
				}
				m.table.commitSoon(m)
			}
		}
	})
}

// keepMerged stores the state that was last merged as a base, once its edits are saved. If the owner dies in between, the
// same changes may be merged again, which adds nothing unless somebody has changed those paragraphs meanwhile.
func (m *manuscript) keepMerged() {
	if !m.owner.MergedIsSaved() {
		return
	}
	node, base, ledger := m.table.node, m.owner.Merged, m.owner.Ledger().Clone()
	log := node.compactor.VersionsOf(m.name, ledger)
	m.adopting = true
	m.background(func() func() {
		ctx, cancel := node.Env.Timeout(compactor.JobTimeout)
		defer cancel()
		err := log.KeepBases(ctx, []manuscriptlog.Base{*base}, node.Date(), node.cfg.KeepVersions)
		return func() {
			m.adopting = false
			if err != nil {
				m.fileFailed("keep a base of", err)
				return
			}
			m.owner.Merged = nil
			m.adopt()
		}
	})
}

// loadIncomplete takes up the partition's manuscripts that have had a gap, so that the server's state names those that wait.
func (t *Table) loadIncomplete() {
	for _, name := range slices.Sorted(maps.Keys(t.recovery.Gaps)) {
		if catalog.PartitionOf(name, t.node.Partitions) == t.number {
			t.manuscript(name).load()
		}
	}
}

// ClosedGaps returns the manuscripts' gaps that have been filled or given up. The setting must forget them, or the next
// recovery would wait for them again. It goes by the files, since a Catalog may have read the partition's log earlier.
func (t *Table) ClosedGaps() map[string]manuscriptlog.Gap {
	closed := maps.Clone(t.recovery.Gaps)
	maps.DeleteFunc(closed, func(name string, _ manuscriptlog.Gap) bool {
		m := t.manuscripts[name]
		return m == nil || m.head == nil || t.recovery.Lacks(name, m.head.Ledger)
	})
	return closed
}
