package compactor

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/text"
)

// A Job brings a manuscript's file up to a saved point of its log, off the path of edits. It may be abandoned at
// any step and begun again by any owner.
type Job struct {
	compactor *Compactor
	due       time.Duration // its place in the line for a core, which each of its pieces keeps
	Pool      *Pool
	File      catalog.File
	Head      *catalog.Head // the file's, if known; the job leaves the new one here
	Ledger    *manuscriptlog.Ledger
	Tail      manuscriptlog.Segment // ends where the ledger does
	Dates     manuscriptlog.Dates   // of the changes in that
	Cut       uint64                // the index of a cut to compact at; or 0
	Loose     bool                  // see manuscriptlog.StoredLog.CompactLoosely

	// Archived, if set, waits briefly, and reports whether the archive has all of Tail.
	Archived func() bool

	// Run sets these.
	Seal               manuscriptlog.Entry
	Stats              text.Stats
	Written, Reclaimed int
	Failed             bool          // in computing, so the store is not to blame
	Versioning         time.Duration // the part of computed that made versions

	keeping catalog.Keeping // see history.go
	authors []byte

	// The manuscript uses these while the job runs.
	Computed  atomic.Int64 // the time that its finished pieces of work took
	computing atomic.Int64 // since when it has been at the present one; or 0
	abandoned atomic.Bool
}

var errAbandoned = errors.New("the job has been given up")

// ErrDiverged means that a manuscript's file and its owner's log are not the same history.
var ErrDiverged = owner.ErrDiverged

// Abandon has the job stop at its next step.
func (j *Job) Abandon() { j.abandoned.Store(true) }

// compute does a piece of the job's heavy work.
func (j *Job) compute(work func() error) error {
	if j.Cut == j.Ledger.Origin {
		return host.Caught(work) // erasing waits for no core
	}
	took, err := j.compactor.computeIn(j.Pool, j.due, func() error {
		if j.abandoned.Load() {
			return nil
		}
		j.computing.Store(int64(j.compactor.Env.Now()))
		return work()
	})
	j.computing.Store(0)
	j.Computed.Add(int64(took))
	j.Failed = err != nil
	if j.abandoned.Load() {
		return errAbandoned
	}
	return err
}

// ComputingFor returns for how long the job has computed so far. It may be called while that runs.
func (j *Job) ComputingFor(now time.Duration) time.Duration {
	total := time.Duration(j.Computed.Load())
	if since := time.Duration(j.computing.Load()); since > 0 {
		total += now - since
	}
	return total
}

// JobTimeout bounds a job's reading, and again its writing.
const JobTimeout = 6 * host.StoreTimeout

// Run does a job. It blocks.
func (cp *Compactor) Run(j *Job) error {
	j.compactor, j.due = cp, cp.Env.Now()+yieldsFor(j.Ledger.Weight+j.Ledger.Window.Weight)
	return j.run()
}

func (j *Job) run() (err error) {
	ctx, cancel := j.compactor.Env.Timeout(JobTimeout)
	defer cancel()
	var h catalog.Head
	var a manuscriptlog.StoredLog
	switch {
	case j.Cut > 0:
		h, a, err = j.File.Read(ctx)
	case j.Head == nil:
		h, err = j.File.Head(ctx)
	default:
		h = *j.Head
	}
	if err != nil {
		return err
	}
	if h.Ledger.Index < j.Tail.After || j.Ledger.Lacks(h.Ledger.Position()) {
		return ErrDiverged
	}
	fresh, err := j.Tail.From(h.Ledger.Index)
	if err != nil {
		return err
	}

	if j.Head == nil && j.Cut == 0 && h.Start > 1 && h.Base <= j.Ledger.Sealed {
		// The last trim is undone if the file has gone back in time. If not, this writes nothing.
		if err := j.File.Trim(ctx, h); err != nil {
			return err
		}
	}

	if err := j.noteKeeping(&h); err != nil {
		return err
	}
	if flaw.Planted(flaw.DateByWrite) && len(j.Dates) > 0 {
		j.Dates = manuscriptlog.Dates{{Index: j.Ledger.Index, Time: j.compactor.Stamp()}}
	}
	h.AddDates(j.Dates)
	before := h.Stored
	if j.Cut > 0 {
		a.Segments = append(slices.Clip(a.Segments), fresh)
		h, err = j.compact(ctx, h, a)
		j.Written, j.Reclaimed = h.Stored, max(0, before-h.Stored)
		if err == nil && j.Cut == j.Ledger.Origin && j.Ledger.Erased {
			err = j.finishErasure()
		}
	} else if fresh.After < fresh.Last {
		if fresh, err = fresh.Pack(); err == nil {
			h, err = j.File.Write(ctx, h, manuscriptlog.StoredLog{Segments: []manuscriptlog.Segment{fresh}}, j.Ledger)
		}
		j.Written = h.Stored - before
	}
	j.Head = &h
	return err
}

// compact does the cut's work on the whole stored log, and replaces the file with the result.
func (j *Job) compact(ctx context.Context, h catalog.Head, a manuscriptlog.StoredLog) (catalog.Head, error) {
	var from uint32
	var past manuscriptlog.Past
	if j.Ledger.Origin <= a.Base { // or else the cuts' numbers have started again
		var err error
		if from, err = firstNoted(h, a); err == nil && j.Ledger.NeedsPast() {
			err = j.compute(func() (err error) {
				past, err = h.Past.Extend(a, j.Cut)
				return err
			})
		}
		if err != nil {
			return h, err
		}
	}
	adopts := j.Ledger.Adopted > a.Base // a state whose cuts' notes were lost with their log
	a, dropped, err := j.compacted(ctx, a, h.History)
	if err != nil {
		return h, err
	}
	if j.Archived != nil && j.Archived() {
		if a, j.Seal, err = a.Archived(j.Seal); err != nil {
			return h, err
		}
	}
	noted, err := j.noteDroppedImages(dropped)
	if err != nil {
		return h, err
	}
	dates := h.Dates.FromCut(j.Cut, j.Ledger.Newest().Time)
	h.Extras = catalog.Extras{Past: past, History: catalog.History{Authors: j.authors, Dates: dates, IsKept: h.IsKept}}
	if noted && !adopts && holdsOlderCut(j.Ledger) {
		h.NotedFrom = &from
	}
	ctx, cancel := j.compactor.Env.Timeout(JobTimeout)
	defer cancel()
	if h.Base < j.Ledger.Origin && j.Ledger.Exists() {
		if err := j.compactor.Versions(j.File.Name()).NoteDiscard(ctx); err != nil {
			return h, err
		}
	}
	return j.File.Replace(ctx, h, a, j.Ledger)
}

// compacted is the part of a cut that needs the text in memory.
func (j *Job) compacted(ctx context.Context, a manuscriptlog.StoredLog, was catalog.History) (next manuscriptlog.StoredLog, dropped references, err error) {
	if j.Cut == j.Ledger.Origin { // erasing loads nothing
		err = j.compute(func() (err error) {
			next, j.Seal, j.Stats, err = a.CompactErased(j.Cut)
			return err
		})
		return next, nil, err
	}
	release, err := j.compactor.reserveMemory(ctx, a, j.compute)
	if err != nil {
		return a, nil, err
	}
	defer release()
	if err := j.keepVersions(a); err != nil {
		return a, nil, err
	} else if err := j.keepHistory(a, was); err != nil {
		return a, nil, err
	}
	compact := a.Compact
	if j.Loose {
		compact = a.CompactLoosely
	}
	err = j.compute(func() (err error) {
		if dropped, err = droppedImages(a, j.Cut); err == nil {
			next, j.Seal, j.Stats, err = compact(j.Cut)
		}
		return err
	})
	return next, dropped, err
}
