package manuscript

import (
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
)

// This file is what is done for a manuscript whose old pins are on a shelf; see cold.go in package owner.

const (
	// A cut's work is done while the archive catches up. If that takes longer than this, the snapshot keeps its trail instead.
	archivePatience = 3 * time.Second
	archivePoll     = 20 * time.Millisecond
)

func (cfg *Config) shelfRule() owner.ShelfRule {
	return owner.ShelfRule{From: cfg.ShelveFrom, Archive: cfg.AfterArchived != nil, BusyFrom: owner.ShelveBusyFrom}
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
