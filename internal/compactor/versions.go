package compactor

import (
	"context"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

// This file is what an owner does for package versions.

// keepVersions runs before a cut discards a stored log's entries. If it fails, so does the cut, which is tried again.
func (j *Job) keepVersions(a manuscriptlog.StoredLog) error {
	cp := j.compactor
	if cp.cfg.KeepVersions == 0 {
		return nil
	}
	log := cp.VersionsOf(j.File.Name(), j.Ledger).Computing(j.compute)
	timeout := func() (context.Context, context.CancelFunc) { return cp.Env.Timeout(JobTimeout) }
	// Deleted text waits for half of EraseWithin, and the store's sweep takes a quarter. That leaves a quarter for the whole cut.
	before := j.Computed.Load()
	err := log.KeepAllMoments(timeout, cp.cfg.EraseWithin/8, a, cp.Date(), cp.cfg.KeepVersions)
	j.Versioning = time.Duration(j.Computed.Load() - before)
	if err != nil || !strings.HasSuffix(j.File.Name(), auth.CommentsSuffix) {
		return err
	}
	ctx, cancel := timeout()
	defer cancel()
	return log.NoteThreads(ctx, a)
}

// Versions returns the log of a manuscript's versions. Its heavy work shares the cores that cuts may use.
func (cp *Compactor) Versions(name string) versions.Log {
	return versions.Of(cp.Store, name).Computing(func(work func() error) error {
		_, err := cp.Compute(work)
		return err
	})
}

// When leftover versions and unused images are looked for: soon after a start, in case the server never stays up for long, and
// then hourly.
const (
	firstSweep    = 5 * time.Minute
	sweepInterval = time.Hour
)

// StartSweeping has versions and images swept until the host stops.
func (cp *Compactor) StartSweeping() {
	// An expired version may be missed once, if its partition changes hands. The store's own sweep takes another quarter.
	often := min(cp.cfg.EraseWithin/4, sweepInterval)
	cp.sweepAfter(often, often, cp.sweepExpired)
	cp.sweepAfter(firstSweep, sweepInterval, func() {
		cp.sweepEach(cp.sweepLeftovers)
		cp.sweepSomeImages()
	})
}

func (cp *Compactor) sweepAfter(wait, interval time.Duration, sweep func()) {
	cp.Env.After(wait, func() {
		if cp.Stopped() {
			return
		}
		cp.Env.Go(func() {
			sweep()
			cp.sweepAfter(interval, interval, sweep)
		})
	})
}

// SweepVersions erases the expired and leftover versions now.
func (cp *Compactor) SweepVersions() {
	cp.sweepExpired()
	cp.sweepEach(cp.sweepLeftovers)
}

// try takes one step of a sweep, and reports whether that succeeded.
func (cp *Compactor) try(manuscript string, step func(context.Context) error) bool {
	ctx, cancel := cp.Env.Timeout(JobTimeout)
	defer cancel()
	err := step(ctx)
	if err != nil {
		cp.metrics.Failures.Inc()
		cp.Log.Warn("cannot erase expired versions", "manuscript", manuscript, "error", err)
	}
	return err == nil
}

// sweepEach sweeps each log of versions of the manuscripts that this server owns, though nobody may have them open.
func (cp *Compactor) sweepEach(sweep func(ctx context.Context, name string) error) {
	owned := cp.cfg.Owned()
	if len(owned) == 0 {
		return
	}
	var names []string
	cp.try("*", func(ctx context.Context) (err error) {
		names, err = cp.Store.List(ctx, store.Version)
		return err
	})
	for _, name := range names {
		if cp.owns(owned, name) && !cp.Stopped() {
			cp.try(name, func(ctx context.Context) error { return sweep(ctx, name) })
		}
	}
}

// sweepLeftovers erases the versions that release 1.0, or a backup, has left of a deleted manuscript.
func (cp *Compactor) sweepLeftovers(ctx context.Context, name string) error {
	if sum, err := cp.Versions(name).Summary(ctx); err != nil || sum.Count == 0 || protocol.CheckName(name) != nil {
		return err
	}
	h, err := catalog.FileOf(cp.Store, name).Head(ctx)
	if err != nil {
		return err
	} else if !h.Ledger.Erased {
		return cp.dropLeftovers(ctx, name, h)
	}
	setting, _, err := recovery.Read(ctx, cp.Store)
	if err != nil || setting.Open(cp.SurelyNow()) { // a laptop may bring back the manuscript that they are of
		return err
	}
	report, err := cp.cfg.Call(ctx, name, link.Stat, 0)
	if err != nil || !report.Ledger.Erased {
		return err
	}
	return cp.ClearAttached(ctx, name, report.Ledger)
}

// DropLeftovers erases the versions that release 1.0 has left of an earlier manuscript with a living one's name.
func (cp *Compactor) DropLeftovers(ctx context.Context, name string) error {
	h, err := catalog.FileOf(cp.Store, name).Head(ctx)
	if err != nil {
		return err
	}
	return cp.dropLeftovers(ctx, name, h)
}

func (cp *Compactor) dropLeftovers(ctx context.Context, name string, h catalog.Head) error {
	origin := h.Ledger.Origin
	if h.Base < origin {
		return nil // if that was a discard, it has yet to be noted
	}
	unchanged := func(ctx context.Context) error {
		h, err := catalog.FileOf(cp.Store, name).Head(ctx)
		if err == nil && (h.Ledger.Origin != origin || h.Base < origin) {
			return catalog.ErrErased
		}
		return err
	}
	return cp.Versions(name).WithCheck(unchanged).DropLeftovers(ctx, origin)
}
