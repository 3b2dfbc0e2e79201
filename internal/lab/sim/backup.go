package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
)

// A backup is all of the store's logs at one moment.
type backup struct{ logs logs }

// retryEvery is how often an operator's program repeats a request that may have been lost.
const retryEvery = 300 * time.Millisecond

// backUp does as stet backup does: it logs a point, pins again what has been cut since, reads, and then releases the backup point of the
// backup before. It calls done once all that is over. Only one is made at a time.
func (w *world) backUp(done func()) {
	if w.backingUp || w.disaster == Restore && w.recovery.ID != 0 {
		return
	}
	w.backingUp = true
	point := w.noteBackup()
	marked := map[*history]bool{}
	var try func()
	try = func() {
		switch {
		case w.healed:
		case len(marked) < len(w.histories):
			for _, h := range w.histories {
				w.operate(h.name, link.ReadBackupPoints, 0, func(link.Report) { marked[h] = true })
			}
			w.after(oneOf(w, retryEvery, 10*retryEvery), nil, try) // a slow backup meets cuts
		case !w.pinAll(point):
			w.after(retryEvery, nil, try)
		default:
			w.count(nil, "a backup is made")
			w.backups = append(w.backups, backup{maps.Clone(w.store.logs)})
			w.setBackupPoints(point)
			w.backingUp = false
			done()
		}
	}
	try()
}

// noteBackup adds a new backup's point to the cluster's record.
func (w *world) noteBackup() manuscriptlog.BackupPoint {
	point := manuscriptlog.BackupPoint{ID: manuscriptlog.BackupPointID(w.Uint64())}
	w.setBackupPoints(append(w.backupPoints(), point)...)
	w.hasBackedUp = true
	return point
}

func (w *world) backupPoints() manuscriptlog.BackupPoints {
	points, _ := catalog.BackupPointsIn(w.store.logs.last(catalog.BackupsLog).Data) // none, if there is no record
	return points
}

// setBackupPoints changes the record. Owners that are not told find that out within a round.
func (w *world) setBackupPoints(points ...manuscriptlog.BackupPoint) {
	record, _ := json.Marshal(map[string]any{"marks": append(manuscriptlog.BackupPoints{}, points...)})
	w.store.put(catalog.BackupsLog, record)
}

// pinAll asks for the pins that a backup lacks, and reports whether there were none.
func (w *world) pinAll(point manuscriptlog.BackupPoint) bool {
	pinned := true
	for _, h := range w.histories {
		if !h.ledger.IsPinnedBy(point.ID) {
			w.count(nil, "a backup pins a manuscript again")
			w.operate(h.name, link.PinAgain, h.ledger.PinRequest(point.ID), func(link.Report) {})
			pinned = false
		}
	}
	return pinned
}

// restore loses the cluster, and starts it again from a backup, in recovery.
func (w *world) restore() {
	if w.healed || w.disaster == Restore && w.recovery.ID != 0 {
		return
	}
	if w.backingUp {
		w.after(retryEvery, nil, w.restore)
		return
	}
	from := w.backups[len(w.backups)-1]
	if w.disaster == Restores {
		from = oneOf(w, w.backups...)
	}
	w.count(nil, "a backup is restored")
	w.stopServers()
	setting := w.store.logs[recovery.Log] // its key is older than any backup
	w.store.restore(from.logs)
	w.store.overwrite(recovery.Log, setting)
	w.recovery = recovery.Setting{ID: w.Uint32() | 1, Until: epoch.Add(1000 * week)}
	w.writeRecovery()
	w.wentBack()
	for _, h := range w.histories {
		h.tip = h.storedTip()
		h.ledger = h.tip.ledger()
	}
	if w.disaster == Restores {
		w.after(w.between(0, 20*time.Second), nil, w.endRecovery)
	}
}

// storedTip returns the last entry that the store has of a manuscript.
func (h *history) storedTip() *entry {
	stored := h.stored()
	ledger, err := stored.LedgerAt(stored.Last())
	if err != nil {
		h.w.fail("the backup of %s cannot be read: %v", h.name, err)
	}
	return h.entries[ledger.Position()]
}

func (w *world) endRecovery() {
	if w.restoring {
		return
	}
	w.count(nil, "a recovery ends")
	w.recovery.Until = time.Time{}
	if w.cluster == nil {
		w.writeRecovery()
		return
	}
	w.asOperator(func(ctx context.Context, st store.Store) error {
		_, err := recovery.Change(ctx, st, func(s *recovery.Setting) { s.Until = time.Time{} })
		return err
	})
}

// writeRecovery writes the setting as an operator's program would, keeping the cluster's key.
func (w *world) writeRecovery() {
	records := w.store.logs[recovery.Log]
	if n := len(records); n > 0 {
		old, _ := recovery.Decode(records[n-1].Data)
		w.recovery.Key = old.Key
	}
	w.store.put(recovery.Log, w.recovery.Encode())
}

// finishRecovery waits until every laptop that can has been back, and then ends the recovery.
func (w *world) finishRecovery() {
	if w.recovery.ID == 0 {
		return
	}
	w.within(settleWithin, func() error {
		for _, h := range w.histories {
			for _, c := range w.books(h) {
				status := c.Status()
				waits := status.Refusal != nil && status.Refusal.Code == protocol.OfferFirst
				back := status.Following && c.Ledger().Branch == w.recovery.ID || c.laptop.reader
				if c.laptop.process == nil || !back && !waits {
					return fmt.Errorf("%v has not been back since the restore: %+v", c, status)
				}
			}
		}
		return nil
	})
	w.endRecovery()
}

// storedRecovery returns the setting as the store has it.
func (w *world) storedRecovery() (setting recovery.Setting) {
	if records := w.store.logs[recovery.Log]; len(records) > 0 {
		setting, _ = recovery.Decode(records[len(records)-1].Data)
	}
	return setting
}

// endRecoveriesAfterLosses is an operator who gives each recovery that has begun by itself some seconds, and then ends
// it.
func (w *world) endRecoveriesAfterLosses() {
	seen := w.storedRecovery()
	w.after(2*time.Second, nil, func() {
		setting := w.storedRecovery()
		if setting.Loss && setting.ID == seen.ID && setting.Open(setting.Began) {
			w.count(nil, "a recovery after a loss ends")
			setting.Until = time.Time{}
			if w.cluster != nil {
				w.cluster.put(recovery.Log, w.store.logs.last(recovery.Log).Pos, setting.Encode())
			} else {
				w.store.put(recovery.Log, setting.Encode())
			}
		}
		w.endRecoveriesAfterLosses()
	})
}

// checkLoss demands that a recovery begins by itself if a laptop can prove a loss, and never without one.
// A reader cannot, and nobody can to a store that has gone back to before it had a key, as that is a new cluster.
func (w *world) checkLoss() {
	noticed := w.paths["server: saved edits have been lost, so a recovery begins; see stet recovery"] > 0
	noticed = noticed || w.disaster == Rollback && w.paths[lossReported] > 0
	fellBack := w.paths["a writer's fallback: the service has gone back to an earlier state"] > 0
	switch {
	case noticed && !w.forgot:
		w.fail("a loss has been reported, and there was none")
	case noticed && fellBack:
		w.count(nil, "a loss is noticed, and some writer falls back")
	case noticed:
		w.count(nil, "a loss is noticed, and no writer falls back")
	case fellBack && w.forgot && !w.forgotKey:
		w.fail("a writer has read what the store has lost, and no recovery has begun")
	}
}
