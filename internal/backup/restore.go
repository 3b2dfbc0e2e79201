package backup

import (
	"context"
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
)

// DefaultRecovery is how long a restored cluster waits for laptops that are ahead of its backup.
const DefaultRecovery = recovery.DefaultPeriod

// A Target is where a backup is restored to. There need not be as many stores or partitions as it was made from.
type Target struct {
	Store      store.Store // new and empty
	Partitions int
	Recovery   time.Duration // for so long no manuscript is cut, and laptops' states are adopted

	// Now, unless it is nil, tells the time in place of this machine's clock.
	Now    func(context.Context) time.Time
	Revoke []auth.Revocation // those that the backup lacks are added, before any server can start

	Archived bool // the stream is made of an archive, which therefore holds a backup point on what is restored

	// BeforeFinish, unless it is nil, is called once all is stored and before any server can start. It may be called again.
	BeforeFinish func(context.Context, store.Store) error
}

// Restore fills empty stores from a backup, and begins a recovery. No server will use the stores until it has
// succeeded. After a failure, call it again with the same backup and stores.
func Restore(ctx context.Context, from io.Reader, to Target, progress Progress) (Summary, error) {
	var restore *catalog.Restore
	var lost recovery.Setting // it has the key under which the lost cluster attested laptops' positions
	summary, err := visitor{
		workers: writers,
		begin: func(ctx context.Context, summary Summary) (err error) {
			restore, err = catalog.BeginRestore(ctx, pacedStore{to.Store, semaphore.NewWeighted(maxAppending)}, to.Partitions, summary.ID)
			return err
		},
		log: func(ctx context.Context, log Log) error {
			switch {
			case restore.Filled || len(log.Records) == 0 || log.Kind == store.Setting && !catalog.IsPortable(log.Log):
				return nil
			case log.Log == recovery.Log:
				old, err := recovery.Decode(log.Records[len(log.Records)-1])
				lost = old
				return err
			}
			return restore.PutLog(ctx, log.Log, log.Records)
		},
		manuscript: func(ctx context.Context, c catalog.Copy) error {
			if restore.Filled || c.Ledger.Index == 0 {
				return nil
			}
			return restore.Put(ctx, c)
		},
	}.visit(ctx, from, progress)
	if err != nil {
		return summary, err
	}
	summary.Repeated = restore.Filled
	return summary, step(ctx, func(ctx context.Context) error {
		if err := addRevocations(ctx, to.Store, to.Revoke, restore.Filled); err != nil || restore.Filled {
			return err
		}
		if err := beginRecovery(ctx, to, summary, lost); err != nil {
			return err
		}
		reads := new(store.ReadSet)
		if err := noteMade(reads.Follow(ctx), to.Store, summary.ID, reads); err != nil {
			return err
		}
		if to.BeforeFinish != nil {
			if err := to.BeforeFinish(ctx, to.Store); err != nil {
				return err
			}
		}
		restore.Archived = to.Archived
		return restore.Finish(ctx)
	})
}

// RevokeAgain adds the revocations that a store lacks, after its restore has finished.
func RevokeAgain(ctx context.Context, to store.Store, revocations []auth.Revocation) error {
	return step(ctx, func(ctx context.Context) error { return addRevocations(ctx, to, revocations, true) })
}

// addRevocations stores those that are missing. Servers that are running would take them for new ones, and so for the
// tokens that have been issued since, unless they come as amendments.
func addRevocations(ctx context.Context, to store.Store, revocations []auth.Revocation, isInUse bool) error {
	records, err := to.Read(ctx, Revocations, 0)
	if err != nil {
		return err
	}
	var end store.Pos
	stored := map[string]bool{}
	for _, r := range records {
		stored[string(r.Data)] = true
		end = r.Pos
	}
	for _, r := range revocations {
		original, _ := json.Marshal(r)
		r.Amends = r.Amends || isInUse && r.Subject != ""
		data, _ := json.Marshal(r)
		if stored[string(original)] || stored[string(data)] {
			continue
		}
		if end, err = to.Append(ctx, Revocations, end, data); err != nil {
			return err
		}
		stored[string(data)] = true
	}
	return nil
}

// beginRecovery may be repeated, since no server has seen what an interrupted restore wrote.
func beginRecovery(ctx context.Context, to Target, summary Summary, lost recovery.Setting) error {
	s, err := readSeries(ctx, to.Store)
	if err != nil {
		return err
	}
	id := 1 + rand.Uint32N(math.MaxUint32)
	if summary.Pinned { // it may be restored again
		s.Newest, s.BackupPoints, s.Recovery = summary.Label, manuscriptlog.BackupPoints{summary.point()}, &id
		if err := s.save(ctx, to.Store); err != nil {
			return err
		}
	}
	now := time.Now()
	if to.Now != nil {
		now = to.Now(ctx)
	}
	if now.Before(summary.Time) { // a new machine's clock may not have been set, and the recovery must not be over already
		now = summary.Time
	}
	setting := recovery.Setting{Key: lost.Key, ID: id, Began: now, Until: now.Add(to.Recovery), Lapses: lost.Lapses}
	setting.AddLapse(summary.wholeUntil(), now)
	_, err = recovery.Change(ctx, to.Store, func(r *recovery.Setting) { *r = setting })
	return err
}

// maxAppending bounds the bytes of the appends that are under way. With more than a slow link carries in a moment, the
// store's client would take the nodes for silent, and send everything again.
const maxAppending = 2 * store.MaxRecord

// A pacedStore makes each append a step, and keeps within maxAppending.
type pacedStore struct {
	store.Store
	room *semaphore.Weighted
}

func (s pacedStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (end store.Pos, err error) {
	size := min(int64(len(data)), maxAppending)
	if err := s.room.Acquire(ctx, size); err != nil {
		return end, err
	}
	defer s.room.Release(size)
	err = step(ctx, func(ctx context.Context) (err error) {
		end, err = s.Store.Append(ctx, log, after, data)
		return err
	})
	return end, err
}
