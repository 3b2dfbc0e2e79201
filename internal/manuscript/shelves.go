package manuscript

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
)

// This file is what a partition does for a manuscript whose old pins are on a shelf; see cold.go in package owner.

const (
	thawedFor = 2 * time.Minute // a thawed snapshot is kept for the next laptop

	// A cut's work is done while the archive catches up. If that takes longer than this, the snapshot keeps its trail instead.
	archivePatience = 3 * time.Second
	archivePoll     = 20 * time.Millisecond
)

func (cfg *Config) shelfRule() owner.ShelfRule {
	return owner.ShelfRule{From: cfg.ShelveFrom, Archive: cfg.AfterArchived != nil}
}

// watchArchive lets a cut's job find out whether the archive has all that is saved now.
func (m *manuscript) watchArchive(j *compactor.Job) (stop func()) {
	node := m.table.node
	if j.Cut == 0 || j.Ledger.Shelving.Stage < manuscriptlog.Trailing || node.cfg.AfterArchived == nil {
		return func() {}
	}
	var archived atomic.Bool
	deadline := node.Env.Now() + min(archivePatience, node.cfg.EraseWithin/8)
	j.Archived = func() bool {
		for !archived.Load() && node.Env.Now() < deadline {
			node.Env.Sleep(archivePoll)
		}
		return archived.Load()
	}
	return node.cfg.AfterArchived(m.table.number, func(err error) { archived.Store(err == nil) })
}

// thaw is sendArchive for a file that laptops cannot take as it is.
func (m *manuscript) thaw(a manuscriptlog.Archive) {
	node := m.table.node
	m.owner.Lend(a)
	if m.job != nil && m.job.Cut > 0 && m.owner.IsFolding() { // a thaw would do all that work again, in as much memory
		m.catchUp.notBefore = node.Env.Now() + retryFile
		return
	}
	work := m.owner.Thawing(a)
	if work == nil {
		m.sendArchive(a)
		return
	}
	m.catchUp.reading, m.catchUp.thawing = true, true
	m.background(func() func() {
		thawed, err := node.compactor.Thaw(a, work)
		return func() {
			if m.catchUp.reading, m.catchUp.thawing = false, false; err != nil {
				m.fileFailed("thaw", err)
				if errors.Is(err, compactor.ErrTooHeavy) {
					m.owner.Lend(a) // some that have asked meanwhile may need no thaw
					m.owner.CannotThaw(err)
					m.cuts.trouble = "laptops cannot open it: " + firstLine(err) // and a cut needs as much
				}
				return
			}
			m.owner.TakeThawed(thawed, node.Stamp())
			m.catchUp.thawedEnds = node.Env.Now() + thawedFor
			m.sendArchive(a)
			m.maintain(node.Env.Now()) // a cut that is due goes before the next thaw
		}
	})
}
