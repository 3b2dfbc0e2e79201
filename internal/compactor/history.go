package compactor

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/authors"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// This file is what a cut does if the cluster keeps authors or hourly versions. With both off it does nothing.

// KeepingFor returns what is kept of a manuscript's past. Of comments nothing is, so that a deleted remark is gone.
func (cp *Compactor) KeepingFor(name string) (_ catalog.Keeping, isKnown bool) {
	if cp.cfg.Keeping == nil || strings.HasSuffix(name, auth.CommentsSuffix) {
		return catalog.Keeping{}, true
	}
	return cp.cfg.Keeping()
}

// noteKeeping comes before a write to the file. A cut of a file that has a history waits until it is known whether that is still wanted.
func (j *Job) noteKeeping(h *catalog.Head) error {
	keeping, isKnown := j.compactor.KeepingFor(j.File.Name())
	if !isKnown && h.IsKept && j.Cut > 0 && j.Cut != j.Ledger.Origin {
		return errors.New("the store's setting for authors and history has not been read yet")
	} else if isKnown {
		j.keeping, h.IsKept = keeping, keeping.Any()
	}
	return nil
}

// keepHistory runs before a cut discards a stored log's entries, and leaves the next record of authors in the job.
func (j *Job) keepHistory(a manuscriptlog.StoredLog, was catalog.History) error {
	cp := j.compactor
	if j.keeping.History > 0 {
		timeout := func() (context.Context, context.CancelFunc) { return cp.Env.Timeout(JobTimeout) }
		before := j.Computed.Load()
		err := cp.VersionsOf(j.File.Name(), j.Ledger).Computing(j.compute).KeepHours(timeout, cp.cfg.EraseWithin/32, a, j.Ledger, was.Dates, j.keeping.History)
		if j.Versioning += time.Duration(j.Computed.Load() - before); err != nil {
			return err
		}
	}
	if !j.keeping.Authors {
		return nil
	}
	return j.compute(func() error {
		err := host.Caught(func() error {
			record, err := authors.Decode(was.Authors)
			if err == nil {
				record, err = record.Fold(a, was.Dates, j.Cut)
			}
			if err == nil {
				j.authors, err = record.Encode()
			}
			return err
		})
		if err != nil { // a cut never fails for this
			cp.metrics.Failures.Inc()
			cp.Log.Error("the authors of a manuscript's present text are lost", "manuscript", j.File.Name(), "error", err)
		}
		return nil
	})
}
