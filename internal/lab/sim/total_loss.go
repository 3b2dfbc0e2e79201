package sim

import (
	"context"
	"errors"
	"time"

	"github.com/stetsync/stet/internal/archive"
	stetbackup "github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
	"github.com/stetsync/stet/internal/witness"
)

// With an archive, the disasters that go back in time take these forms:
//
//	Restore, Restores   Every disk is lost, or comes back older than the archive. The operator restores the archive.
//	Rollback            The disks come back old. If the witness refuses them, the operator keeps them, and begins another archive.

// loseCluster destroys every disk after so long, or puts back those of now.
func (w *world) loseCluster(d time.Duration) {
	if w.chance(0.5) {
		w.after(d, nil, func() { w.whenRestorable(w.restoreArchive) })
		return
	}
	w.copyDisks(func(history store.History, putBack func()) {
		w.after(d, nil, func() {
			w.whenRestorable(func() {
				if history.Includes(w.bucket.history()) {
					w.restoreArchive()
					return
				}
				w.count(nil, "the disks are older than the archive")
				putBack()
				w.mustRefuse = true
			})
		})
	})
}

func (w *world) whenRestorable(lose func()) {
	switch w.bucket.check(); {
	case w.healed || w.restoring || w.disaster == Restore && w.recovery.ID != 0:
	case w.bucket.held == nil || w.backingUp:
		w.after(retryEvery, nil, func() { w.whenRestorable(lose) })
	default:
		w.restoring = true
		lose()
	}
}

// copyDisks calls use with what the store's disks hold, and a function that stops every server and gives the store those disks again.
func (w *world) copyDisks(use func(_ store.History, putBack func())) {
	if w.restoring {
		return
	}
	if c := w.cluster; c != nil {
		c.copyDisks(func(putBack func()) {
			w.asOperator(func(ctx context.Context, st store.Store) error {
				history, err := st.History(ctx) // which the copies have no more than
				if err == nil {
					use(history, putBack)
				}
				return err
			})
		})
		return
	}
	old := w.store.clone()
	use(old.history(), func() {
		w.stopServers()
		w.store.goBack(old)
	})
}

func (w *world) stopServers() {
	for _, h := range w.hosts() {
		h.crash()
	}
}

// history returns all that the archive's manifests were read from. That is nothing while it has only what the store was restored from.
func (b *bucket) history() store.History {
	all := store.History{}
	snapshot, err := archive.Open(context.Background(), b.objects, nil)
	for partition := 0; err == nil && snapshot.Generation != b.restored && partition < snapshot.Generation.Partitions; partition++ {
		head, _ := archive.ReadHead(context.Background(), b.objects, snapshot.Generation, partition)
		for epoch, index := range head.History {
			all[epoch] = max(all[epoch], index)
		}
	}
	return all
}

// refused has the operator do as a witness says, some time later.
func (w *world) refused(by *bucket, why error) {
	if by != w.bucket || w.isRefused || w.restoring && !w.mustRefuse {
		return
	} else if !w.mustRefuse && !w.forgot {
		if errors.Is(why, witness.ErrUnfilled) && by.restored != (archive.Generation{}) {
			return // it was so when the hearing began, and saying so stops nothing
		}
		w.fail("the witness refuses a store that has lost nothing: %v", why)
	}
	w.count(nil, "the witness refuses the store")
	w.isRefused = true
	w.after(w.while(), nil, func() {
		if w.isRefused = false; w.mustRefuse {
			w.mustRefuse = false
			w.restoreArchive()
			return
		}
		w.count(nil, "old disks are kept, with a new archive")
		w.stopServers()
		w.bucket = w.newBucket()
	})
}

// restoreArchive empties every disk, and does as stet restore does.
func (w *world) restoreArchive() {
	w.count(nil, "the archive is restored")
	w.stopServers()
	w.store.restore(nil)
	if c := w.cluster; c != nil {
		c.wipe()
	}
	w.recovery = recovery.Setting{ID: w.Uint32() | 1, Until: epoch.Add(1000 * week)}
	w.wentBack()
	var snapshot *archive.Snapshot
	var logs []stetbackup.Log
	var copies []catalog.Copy
	w.after(w.while(), nil, func() {
		var err error
		w.bucket.readings++
		if snapshot, err = archive.Open(context.Background(), w.bucket.objects, nil); err == nil {
			err = snapshot.Each(context.Background(), 1,
				func(log stetbackup.Log) error { logs = append(logs, log); return nil },
				func(c catalog.Copy) error { copies = append(copies, c); return nil })
		}
		if err != nil {
			w.fail("the archive cannot be restored: %v", err)
		}
		w.bucket.restored = snapshot.Generation
		w.rewindTo(copies)
		w.asOperator(func(ctx context.Context, st store.Store) error { return w.fill(ctx, st, snapshot, logs, copies) })
	})
}

func (w *world) rewindTo(copies []catalog.Copy) {
	for _, h := range w.histories {
		h.tip = h.entries[manuscriptlog.Position{}]
		for _, c := range copies {
			if c.Name == h.name {
				h.tip = h.entryOf(c)
			}
		}
		h.ledger = h.tip.ledger()
	}
}

// fill is backup.Restore without its goroutines.
func (w *world) fill(ctx context.Context, st store.Store, snapshot *archive.Snapshot, logs []stetbackup.Log, copies []catalog.Copy) error {
	restore, err := catalog.BeginRestore(ctx, st, w.config.Partitions, snapshot.ID)
	if err != nil {
		return err
	}
	var steps []func() error
	for _, log := range logs {
		if log.Log == recovery.Log {
			old, _ := recovery.Decode(log.Records[len(log.Records)-1])
			w.recovery.Key = old.Key
		} else {
			steps = append(steps, func() error { return restore.PutLog(ctx, log.Log, log.Records) })
		}
	}
	for _, c := range copies {
		if c.Ledger.Index > 0 {
			steps = append(steps, func() error { return restore.Put(ctx, c) })
		}
	}
	restore.Archived = true
	steps = append(steps, func() error {
		_, err := recovery.Change(ctx, st, func(s *recovery.Setting) { *s = w.recovery })
		return err
	}, func() error { return snapshot.AllowNext(ctx, st) }, func() error { return restore.Finish(ctx) })
	if restore.Filled {
		steps = nil
	}
	if err := first(steps...); err != nil {
		return err
	}
	if w.restoring = false; w.disaster == Restores {
		w.after(w.between(0, 20*time.Second), nil, w.endRecovery)
	}
	return nil
}

// asOperator runs a program that talks to the store until it succeeds, or the store is replaced.
func (w *world) asOperator(program func(context.Context, store.Store) error) {
	e, restores := w.newClientMachine("operator"), w.store.restores
	e.Go(func() {
		var st store.Store = storeClient{e, restores}
		if w.cluster != nil {
			client := raftstore.NewClient(e, w.cluster.addrs(), "")
			defer client.Close()
			st = client
		}
		for ; w.store.restores == restores; e.Sleep(retryEvery) {
			if ctx, _ := e.Timeout(20 * time.Second); program(store.Unwitnessed(ctx), st) == nil {
				return
			}
		}
	})
}

// The cellar is a witness.Node. It needs the witness whenever it has been replaced or has gone back.

func (c *cellar) NeedsWitness() bool { return c.withheld }
func (c *cellar) Unheard(string)     {}
func (c *cellar) Refuse(string)      { c.withheld = true }

func (c *cellar) Vouch(h store.History) { c.withheld = c.withheld && h[c.started] == 0 }
