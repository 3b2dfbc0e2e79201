package manuscript

import (
	"errors"
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/catalog"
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
			m.host.LastRestore, m.clean = now, false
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

// afterAdopting follows a job of that lane.
func (m *manuscript) afterAdopting(j *owner.Job, err error) {
	log := m.table.node.Log
	switch {
	case errors.Is(err, owner.ErrTooHeavy):
		log.Error("a laptop's state must wait for an owner with more memory", "manuscript", m.name, "error", err)
		m.startJobs(owner.Adopting)
	case errors.Is(err, owner.ErrLoss):
		m.table.log.ReportLoss(m.name, err.Error())
	case err != nil && j.Kind == owner.KeepBase:
		m.fileFailed("keep a base of", err)
	case err != nil:
		m.fileFailed("read", err)
	case j.Kind == owner.KeepBase:
		m.startJobs(owner.Adopting)
	default:
		if j.Adopted {
			log.Info("adopted a laptop's state", "manuscript", m.name, "reached", m.owner.Ledger().Recovery.Reached.Index)
		} else if j.WhyMerging != "" {
			log.Warn("a laptop's state cannot be adopted, and is merged by paragraphs", "manuscript", m.name, "why", j.WhyMerging)
		}
		m.table.commitSoon(m)
	}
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
