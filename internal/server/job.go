package server

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// A job brings a manuscript's file up to a saved point of its log, off the path of edits. It may be abandoned at
// any step and begun again by any owner.
type job struct {
	server *Server
	lane   *lane
	file   catalog.File
	head   *catalog.Head // the file's, if known; the job leaves the new one here
	ledger *manuscriptlog.Ledger
	tail   manuscriptlog.Segment // ends where the ledger does
	cut    uint64                // the index of a cut to compact at; or 0

	seal               manuscriptlog.Entry
	stats              text.Stats
	written, reclaimed int
	failed             bool          // in computing, so the store is not to blame
	versioning         time.Duration // the part of computed that made versions

	// The manuscript uses these while the job runs.
	computed  atomic.Int64 // the time that its finished pieces of work took
	computing atomic.Int64 // since when it has been at the present one; or 0
	abandoned atomic.Bool
}

var errAbandoned = errors.New("the job has been given up")

// compute does a piece of the job's heavy work.
func (j *job) compute(work func() error) error {
	if j.cut == j.ledger.Origin {
		return caught(work) // erasing waits for no core
	}
	took, err := j.server.computeIn(j.lane, func() error {
		if j.abandoned.Load() {
			return nil
		}
		j.computing.Store(int64(j.server.env.Now()))
		return work()
	})
	j.computing.Store(0)
	j.computed.Add(int64(took))
	j.failed = err != nil
	if j.abandoned.Load() {
		return errAbandoned
	}
	return err
}

func (j *job) computingFor(now time.Duration) time.Duration {
	total := time.Duration(j.computed.Load())
	if since := time.Duration(j.computing.Load()); since > 0 {
		total += now - since
	}
	return total
}

// jobTimeout bounds a job's reading, and again its writing.
const jobTimeout = 6 * storeTimeout

func (j *job) run() (err error) {
	ctx, cancel := j.server.env.Timeout(jobTimeout)
	defer cancel()
	var h catalog.Head
	var a manuscriptlog.Archive
	switch {
	case j.cut > 0:
		h, a, err = j.file.Read(ctx)
	case j.head == nil:
		h, err = j.file.Head(ctx)
	default:
		h = *j.head
	}
	if err != nil {
		return err
	}
	if h.Ledger.Index < j.tail.After || j.ledger.Lacks(h.Ledger.Position()) {
		return errDiverged
	}
	fresh, err := j.tail.From(h.Ledger.Index)
	if err != nil {
		return err
	}

	if j.head == nil && j.cut == 0 && h.Start > 1 && h.Base <= j.ledger.Sealed {
		// The last trim is undone if the file has gone back in time. If not, this writes nothing.
		if err := j.file.Trim(ctx, h); err != nil {
			return err
		}
	}

	before := h.Stored
	if j.cut > 0 {
		a.Segments = append(slices.Clip(a.Segments), fresh)
		h, err = j.compact(ctx, h, a)
		j.written, j.reclaimed = h.Stored, max(0, before-h.Stored)
		if err == nil && j.cut == j.ledger.Origin && j.ledger.Erased {
			err = j.finishErasure()
		}
	} else if fresh.After < fresh.Last {
		if fresh, err = fresh.Pack(); err == nil {
			h, err = j.file.Write(ctx, h, manuscriptlog.Archive{Segments: []manuscriptlog.Segment{fresh}}, j.ledger)
		}
		j.written = h.Stored - before
	}
	j.head = &h
	return err
}

// compact does the cut's work on the whole archive, and replaces the file with the result.
func (j *job) compact(ctx context.Context, h catalog.Head, a manuscriptlog.Archive) (catalog.Head, error) {
	var from uint32
	var past manuscriptlog.Past
	if j.ledger.Origin <= a.Base { // or else the cuts' numbers have started again
		var err error
		if from, err = firstNoted(h, a); err == nil && j.ledger.NeedsPast() {
			err = j.compute(func() (err error) {
				past, err = h.Past.Extend(a, j.cut)
				return err
			})
		}
		if err != nil {
			return h, err
		}
	}
	adopts := j.ledger.Adopted > a.Base // a state whose cuts' notes were lost with their log
	a, dropped, err := j.compacted(ctx, a)
	if err != nil {
		return h, err
	}
	noted, err := j.noteDroppedImages(dropped)
	if err != nil {
		return h, err
	}
	h.Extras = catalog.Extras{Past: past}
	if noted && !adopts && holdsOlderCut(j.ledger) {
		h.NotedFrom = &from
	}
	ctx, cancel := j.server.env.Timeout(jobTimeout)
	defer cancel()
	if h.Base < j.ledger.Origin && j.ledger.Exists() {
		if err := j.server.Versions(j.file.Name()).NoteDiscard(ctx); err != nil {
			return h, err
		}
	}
	return j.file.Replace(ctx, h, a, j.ledger)
}

// compacted is the part of a cut that needs the text in memory.
func (j *job) compacted(ctx context.Context, a manuscriptlog.Archive) (next manuscriptlog.Archive, dropped references, err error) {
	if j.cut == j.ledger.Origin { // erasing loads nothing
		err = j.compute(func() (err error) {
			next, j.seal, j.stats, err = a.CompactErased(j.cut)
			return err
		})
		return next, nil, err
	}
	release, err := j.server.reserveMemory(ctx, a, j.compute)
	if err != nil {
		return a, nil, err
	}
	defer release()
	if err := j.keepVersions(a); err != nil {
		return a, nil, err
	}
	err = j.compute(func() (err error) {
		if dropped, err = droppedImages(a, j.cut); err == nil {
			next, j.seal, j.stats, err = a.Compact(j.cut)
		}
		return err
	})
	return next, dropped, err
}
