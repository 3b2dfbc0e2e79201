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

// A mark pins the newest cut of every manuscript in the partition, and loads none; see marks.go in package manuscriptlog.
//
// A Cut must record exactly the marks that are before it in the log. So the marks change only as the last step of ordering a
// commit, under the lock that orders Cuts, and that commit takes every Cut which has been ordered so far.
type markState struct {
	catalog.Marks              // with the changes of the commit that is under way; every owner.Host points to its Live
	waiting       []markChange // for the next commit
	taken         []markChange // in the one that is under way

	// Readings of the backups' marks may overtake each other, so they are numbered.
	readings, lastRead int
}

// A markChange is applied, and is done once that is saved. Both are called with the lock.
type markChange struct {
	apply func(*catalog.Marks) error
	done  func(end store.Pos, err error)
}

func (p *partition) changeMarks(c markChange) {
	if p.phase != owning {
		c.done(store.Pos{}, errDeposed)
		return
	}
	p.marks.waiting = append(p.marks.waiting, c)
	p.commitAnyway()
}

// takeMarks follows the table's Take. It returns the marks if the commit must state them.
func (p *partition) takeMarks() *catalog.Marks {
	ms := &p.marks
	for _, c := range ms.waiting {
		if err := c.apply(&ms.Marks); err != nil {
			c.done(store.Pos{}, err)
		} else {
			ms.taken = append(ms.taken, c)
		}
	}
	ms.waiting = nil
	if len(ms.taken) == 0 && p.round.first.Number > 0 {
		return nil
	}
	return &ms.Marks // only the commit loop changes them, so it can read them without the lock
}

// finishChanges tells those who wait for some changes how those have ended.
func finishChanges(changes *[]markChange, end store.Pos, err error) {
	for _, c := range *changes {
		c.done(end, err)
	}
	*changes = nil
}

// inheritMarks returns the marks for a takeover. A log states none if it is new, restored or of format 3.
func (p *partition) inheritMarks(ctx context.Context, records []store.Record) (catalog.Marks, error) {
	logged, err := catalog.LastMarks(records)
	if err != nil {
		return catalog.Marks{}, err
	} else if logged != nil {
		if p.set.cfg.GaveUpArchive {
			dropArchiveMarks(logged)
		}
		return *logged, nil
	}
	live, _, err := catalog.ReadBackupMarks(ctx, p.store)
	return catalog.Marks{Live: live}, err
}

func dropArchiveMarks(marks *catalog.Marks) {
	marks.Live, marks.Sealed = slices.DeleteFunc(marks.Live, isOfArchive), nil
}

func isOfArchive(m manuscriptlog.Mark) bool { return m.Archive }
func isOfFile(m manuscriptlog.Mark) bool    { return !m.Archive }
func isComplete(m manuscriptlog.Mark) bool  { return m.Complete }
func isUnderWay(m manuscriptlog.Mark) bool  { return m.Archive && !m.Complete }

// readBackupMarks brings the log's copy of the backup files' marks up to date, and then answers the call, if there is one.
// A backup makes that call whenever it has changed them. In case it dies first, each round looks too.
func (p *partition) readBackupMarks(c *caller) {
	ms, env := &p.marks, p.set.Env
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
		files, end, err := catalog.ReadBackupMarks(ctx, p.store)
		p.mu.Lock()
		defer p.Unlock()
		if err != nil || end.Number == 0 { // a record that has been lost releases nothing
			done(end, err)
			return
		}
		if c == nil && slices.Equal(files, slices.DeleteFunc(slices.Clone(ms.Live), isOfArchive)) {
			return
		}
		p.changeMarks(markChange{done: done, apply: func(marks *catalog.Marks) error {
			if reading > ms.lastRead {
				ms.lastRead, marks.Live = reading, append(slices.DeleteFunc(marks.Live, isOfFile), files...)
				p.table.NoteMarks()
			}
			return nil
		}})
	})
}

// forgetArchive releases the marks of an archive that this server no longer ships to.
func (p *partition) forgetArchive(c caller) {
	p.changeMarks(markChange{
		apply: func(marks *catalog.Marks) error {
			if p.set.cfg.Archive == nil {
				dropArchiveMarks(marks)
			}
			return nil
		},
		done: func(_ store.Pos, err error) { c.answerForPartition(true, err) },
	})
}

// A Marker logs the passes of the archive for one ownership of one partition. Its calls block, and fail once that has ended.
//
//	Mark     pins the state at the mark, beside that of the last complete pass
//	Seal     from here on the pass may be published, so no later Mark may void it
//	Release  it is known to be published, so the pass before it needs its pins no more
//
// So the archive never holds more than two cuts of a manuscript, however long it is out of reach.
type Marker struct{ p *partition }

var (
	errSealed = errors.New("a sealed pass must be published and released before another begins")
	errNoMark = errors.New("only a pass that has a mark and a manifest can be sealed")
)

// Mark begins a pass, and voids any that was not sealed. It returns the record at which the marked state ends.
func (m *Marker) Mark(ctx context.Context) (store.Pos, error) {
	s := m.p.set
	return m.change(ctx, func(marks *catalog.Marks) error {
		if marks.Sealed != nil {
			return errSealed
		}
		mark := manuscriptlog.Mark{ID: manuscriptlog.MarkID(s.Env.Random()), Time: s.Stamp(), Archive: true}
		marks.Live = append(slices.DeleteFunc(marks.Live, isUnderWay), mark)
		return nil
	})
}

// Seal logs the manifest that the last mark's pass will be published as. It may be repeated.
func (m *Marker) Seal(ctx context.Context, manifest []byte) error {
	_, err := m.change(ctx, func(marks *catalog.Marks) error {
		switch {
		case len(manifest) == 0 || !slices.ContainsFunc(marks.Live, isUnderWay):
			return errNoMark
		case marks.Sealed != nil && !slices.Equal(marks.Sealed, manifest):
			return errSealed
		}
		marks.Sealed = slices.Clone(manifest)
		return nil
	})
	return err
}

// Release logs that the sealed pass is published, if there is one.
func (m *Marker) Release(ctx context.Context) error {
	_, err := m.change(ctx, func(marks *catalog.Marks) error {
		if marks.Sealed == nil {
			return nil
		}
		marks.Live, marks.Sealed = slices.DeleteFunc(marks.Live, isComplete), nil
		for i := range marks.Live {
			marks.Live[i].Complete = marks.Live[i].Archive
		}
		return nil
	})
	return err
}

// Sealed returns the manifest of the pass that is sealed and not released, perhaps by an earlier owner; or nil.
func (m *Marker) Sealed() []byte {
	m.p.mu.Lock()
	defer m.p.mu.Unlock()
	return m.p.savedSeal
}

// change waits until a change is saved. If the context ends before a commit has taken it, it never happens.
func (m *Marker) change(ctx context.Context, apply func(*catalog.Marks) error) (store.Pos, error) {
	type result struct {
		end store.Pos
		err error
	}
	var outcome atomic.Pointer[result]
	m.p.mu.Lock()
	m.p.changeMarks(markChange{
		apply: func(marks *catalog.Marks) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return apply(marks)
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
	stop := start(p.number, &Marker{p})
	p.mu.Lock()
	p.stopArchive = stop
	tooLate := p.phase == stopped
	p.mu.Unlock()
	if tooLate {
		stop()
	}
}
