package partition

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

// A backup point pins the newest cut of every manuscript in the partition, and loads none; see backup_points.go in package manuscriptlog.
//
// A Cut must record exactly the points that are before it in the log. So the points change only as the last step of ordering a
// commit, under the lock that orders Cuts, and that commit takes every Cut which has been ordered so far.
type pointState struct {
	catalog.BackupPoints               // with the changes of the commit that is under way; every owner.Host points to its Live
	waiting              []pointChange // for the next commit
	taken                []pointChange // in the one that is under way

	// Readings of the backups' points may overtake each other, so they are numbered.
	readings, lastRead int
}

// A pointChange is applied, and is done once that is saved. Both are called with the lock.
type pointChange struct {
	apply func(*catalog.BackupPoints) error
	done  func(end store.Pos, err error)
}

func (p *partition) changePoints(c pointChange) {
	if p.phase != owning {
		c.done(store.Pos{}, errDeposed)
		return
	}
	p.points.waiting = append(p.points.waiting, c)
	p.commitAnyway()
}

// takePoints follows the table's Take. It returns the points if the commit must state them.
func (p *partition) takePoints() *catalog.BackupPoints {
	ms := &p.points
	for _, c := range ms.waiting {
		if err := c.apply(&ms.BackupPoints); err != nil {
			c.done(store.Pos{}, err)
		} else {
			ms.taken = append(ms.taken, c)
		}
	}
	ms.waiting = nil
	if len(ms.taken) == 0 && p.round.first.Number > 0 {
		return nil
	}
	return &ms.BackupPoints // only the commit loop changes them, so it can read them without the lock
}

// finishChanges tells those who wait for some changes how those have ended.
func finishChanges(changes *[]pointChange, end store.Pos, err error) {
	for _, c := range *changes {
		c.done(end, err)
	}
	*changes = nil
}

// inheritPoints returns the points for a takeover. A log states none if it is new, restored or of format 3.
func (p *partition) inheritPoints(ctx context.Context, records []store.Record) (catalog.BackupPoints, error) {
	logged, err := catalog.LastBackupPoints(records)
	if err != nil {
		return catalog.BackupPoints{}, err
	} else if logged != nil {
		if p.set.cfg.GaveUpArchive {
			dropArchivePoints(logged)
		}
		return *logged, nil
	}
	live, _, err := catalog.ReadBackupPoints(ctx, p.store)
	return catalog.BackupPoints{Live: live}, err
}

func dropArchivePoints(points *catalog.BackupPoints) {
	points.Live, points.Sealed = slices.DeleteFunc(points.Live, isOfArchive), nil
}

func isOfArchive(m manuscriptlog.BackupPoint) bool { return m.Archive }
func isOfFile(m manuscriptlog.BackupPoint) bool    { return !m.Archive }
func isComplete(m manuscriptlog.BackupPoint) bool  { return m.Complete }
func isUnderWay(m manuscriptlog.BackupPoint) bool  { return m.Archive && !m.Complete }

// readBackupPoints brings the log's copy of the backup files' points up to date, and then answers the call, if there is one.
// A backup makes that call whenever it has changed them. In case it dies first, each round looks too.
func (p *partition) readBackupPoints(c *caller) {
	ms, env := &p.points, p.set.Env
	ms.readings++
	reading := ms.readings
	done := func(_ store.Pos, err error) {
		if c != nil {
			c.answerForPartition(true, err)
		}
	}
	env.Go(func() {
		ctx, cancel := env.Timeout(host.StoreTimeout)
		defer cancel()
		files, end, err := catalog.ReadBackupPoints(ctx, p.store)
		p.mu.Lock()
		defer p.Unlock()
		if err != nil || end.Number == 0 { // a record that has been lost releases nothing
			done(end, err)
			return
		}
		if c == nil && slices.Equal(files, slices.DeleteFunc(slices.Clone(ms.Live), isOfArchive)) {
			return
		}
		p.changePoints(pointChange{done: done, apply: func(points *catalog.BackupPoints) error {
			if reading > ms.lastRead {
				ms.lastRead, points.Live = reading, append(slices.DeleteFunc(points.Live, isOfFile), files...)
				p.table.NoteBackupPoints()
			}
			return nil
		}})
	})
}

// forgetArchive releases the points of an archive that this server no longer ships to.
func (p *partition) forgetArchive(c caller) {
	p.changePoints(pointChange{
		apply: func(points *catalog.BackupPoints) error {
			if p.set.cfg.Archive == nil {
				dropArchivePoints(points)
			}
			return nil
		},
		done: func(_ store.Pos, err error) { c.answerForPartition(true, err) },
	})
}

// A PointLogger logs the passes of the archive for one ownership of one partition. Its calls block, and fail once that has ended.
//
//	LogPoint pins the state at the point, beside that of the last complete pass
//	Seal     from here on the pass may be published, so no later LogPoint may void it
//	Release  it is known to be published, so the pass before it needs its pins no more
//
// So the archive never holds more than two cuts of a manuscript, however long it is out of reach.
type PointLogger struct{ p *partition }

var (
	errSealed  = errors.New("a sealed pass must be published and released before another begins")
	errNoPoint = errors.New("only a pass that has a mark and a manifest can be sealed")
)

// LogPoint begins a pass, and voids any that was not sealed. It returns the record at which the pinned state ends.
func (m *PointLogger) LogPoint(ctx context.Context) (store.Pos, error) {
	s := m.p.set
	return m.change(ctx, func(points *catalog.BackupPoints) error {
		if points.Sealed != nil {
			return errSealed
		}
		point := manuscriptlog.BackupPoint{ID: manuscriptlog.BackupPointID(s.Env.Random()), Time: s.Stamp(), Archive: true}
		points.Live = append(slices.DeleteFunc(points.Live, isUnderWay), point)
		return nil
	})
}

// Seal logs the manifest that the last point's pass will be published as. It may be repeated.
func (m *PointLogger) Seal(ctx context.Context, manifest []byte) error {
	_, err := m.change(ctx, func(points *catalog.BackupPoints) error {
		switch {
		case len(manifest) == 0 || !slices.ContainsFunc(points.Live, isUnderWay):
			return errNoPoint
		case points.Sealed != nil && !slices.Equal(points.Sealed, manifest):
			return errSealed
		}
		points.Sealed = slices.Clone(manifest)
		return nil
	})
	return err
}

// Release logs that the sealed pass is published, if there is one.
func (m *PointLogger) Release(ctx context.Context) error {
	_, err := m.change(ctx, func(points *catalog.BackupPoints) error {
		if points.Sealed == nil {
			return nil
		}
		points.Live, points.Sealed = slices.DeleteFunc(points.Live, isComplete), nil
		for i := range points.Live {
			points.Live[i].Complete = points.Live[i].Archive
		}
		return nil
	})
	return err
}

// Sealed returns the manifest of the pass that is sealed and not released, perhaps by an earlier owner; or nil.
func (m *PointLogger) Sealed() []byte {
	m.p.mu.Lock()
	defer m.p.mu.Unlock()
	return m.p.savedSeal
}

// change waits until a change is saved. If the context ends before a commit has taken it, it never happens.
func (m *PointLogger) change(ctx context.Context, apply func(*catalog.BackupPoints) error) (store.Pos, error) {
	type result struct {
		end store.Pos
		err error
	}
	var outcome atomic.Pointer[result]
	m.p.mu.Lock()
	m.p.changePoints(pointChange{
		apply: func(points *catalog.BackupPoints) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return apply(points)
		},
		done: func(end store.Pos, err error) { outcome.Store(&result{end, err}) },
	})
	m.p.Unlock()
	for wait := time.Millisecond; ; wait = min(wait*5/4, host.Tick) { // an Env can block only by sleeping
		if r := outcome.Load(); r != nil {
			return r.end, r.err
		} else if err := ctx.Err(); err != nil {
			return store.Pos{}, err
		}
		m.p.set.Env.Sleep(wait)
	}
}

// startArchive follows a takeover, without the lock.
func (p *partition) startArchive() {
	start := p.set.cfg.Archive
	if start == nil {
		return
	}
	stop := start(p.number, &PointLogger{p})
	p.mu.Lock()
	p.stopArchive = stop
	tooLate := p.phase == stopped
	p.mu.Unlock()
	if tooLate {
		stop()
	}
}
