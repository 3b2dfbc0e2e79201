package server

import (
	"context"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

// This file is what an owner does for package versions.

// keepVersions runs before a cut discards an archive's log. If it fails, so does the cut, which is tried again.
func (j *job) keepVersions(a manuscriptlog.Archive) error {
	s := j.server
	log := s.VersionsOf(j.file.Name(), j.ledger).Computing(j.compute)
	timeout := func() (context.Context, context.CancelFunc) { return s.env.Timeout(jobTimeout) }
	ctx, cancel := timeout()
	defer cancel()
	if err := log.NoteAdoptedImports(ctx, j.ledger, a); err != nil || s.cfg.KeepVersions == 0 {
		return err
	}
	// Deleted text waits for half of EraseWithin, and the store's sweep takes a quarter. That leaves a quarter for the whole cut.
	before := j.computed.Load()
	err := log.KeepAllMoments(timeout, s.cfg.EraseWithin/8, a, s.Date(), s.cfg.KeepVersions)
	j.versioning = time.Duration(j.computed.Load() - before)
	return err
}

// Versions returns the log of a manuscript's versions. Its heavy work shares the cores that cuts may use.
func (s *Server) Versions(name string) versions.Log {
	return versions.Of(s.cfg.Store, name).Computing(func(work func() error) error {
		_, err := s.compute(work)
		return err
	})
}

// When leftover versions and unused images are looked for: soon after a start, in case the server never stays up for long, and
// then hourly.
const (
	firstSweep    = 5 * time.Minute
	sweepInterval = time.Hour
)

func (s *Server) startSweeping() {
	// An expired version may be missed once, if its partition changes hands. The store's own sweep takes another quarter.
	often := min(s.cfg.EraseWithin/4, sweepInterval)
	s.sweepAfter(often, often, func() { s.sweepEach(s.sweepExpired) })
	s.sweepAfter(firstSweep, sweepInterval, func() {
		s.sweepEach(s.sweepLeftovers)
		s.sweepSomeImages()
	})
}

func (s *Server) sweepAfter(wait, interval time.Duration, sweep func()) {
	s.env.After(wait, func() {
		if s.stopped.Load() {
			return
		}
		s.env.Go(func() {
			sweep()
			s.sweepAfter(interval, interval, sweep)
		})
	})
}

// SweepVersions erases the expired and leftover versions now.
func (s *Server) SweepVersions() {
	s.sweepEach(s.sweepExpired)
	s.sweepEach(s.sweepLeftovers)
}

func (s *Server) sweepExpired(ctx context.Context, name string) error {
	return s.Versions(name).Sweep(ctx, s.surelyNow())
}

// sweepEach sweeps each log of versions of the manuscripts that this server owns, though nobody may have them open.
func (s *Server) sweepEach(sweep func(ctx context.Context, name string) error) {
	owned := s.basicState().Epochs
	if len(owned) == 0 {
		return
	}
	try := func(manuscript string, step func(context.Context) error) {
		ctx, cancel := s.env.Timeout(jobTimeout)
		defer cancel()
		if err := step(ctx); err != nil {
			s.metrics.failures.Inc()
			s.log.Warn("cannot erase expired versions", "manuscript", manuscript, "error", err)
		}
	}
	st := s.cfg.Store
	var names []string
	try("*", func(ctx context.Context) (err error) {
		names, err = st.List(ctx, store.Version)
		return err
	})
	for _, name := range names {
		if _, mine := owned[catalog.PartitionOf(name, s.cfg.Partitions)]; !mine || s.stopped.Load() {
			continue
		}
		try(name, func(ctx context.Context) error { return sweep(ctx, name) })
	}
}

// sweepLeftovers erases the versions that release 1.0, or a backup, has left of a deleted manuscript.
func (s *Server) sweepLeftovers(ctx context.Context, name string) error {
	if sum, err := s.Versions(name).Summary(ctx); err != nil || sum.Count == 0 || protocol.CheckName(name) != nil {
		return err
	}
	h, err := catalog.FileOf(s.cfg.Store, name).Head(ctx)
	if err != nil {
		return err
	} else if !h.Ledger.Erased {
		return s.dropLeftovers(ctx, name, h)
	}
	recovery, _, err := catalog.ReadRecovery(ctx, s.cfg.Store)
	if err != nil || recovery.Open(s.surelyNow()) { // a laptop may bring back the manuscript that they are of
		return err
	}
	report, err := s.Call(ctx, name, link.Stat, 0)
	if err != nil || !report.Ledger.Erased {
		return err
	}
	return s.ClearAttached(ctx, name, report.Ledger)
}

// DropLeftovers erases the versions that release 1.0 has left of an earlier manuscript with a living one's name.
func (s *Server) DropLeftovers(ctx context.Context, name string) error {
	h, err := catalog.FileOf(s.cfg.Store, name).Head(ctx)
	if err != nil {
		return err
	}
	return s.dropLeftovers(ctx, name, h)
}

func (s *Server) dropLeftovers(ctx context.Context, name string, h catalog.Head) error {
	origin := h.Ledger.Origin
	if h.Base < origin {
		return nil // if that was a discard, it has yet to be noted
	}
	unchanged := func(ctx context.Context) error {
		h, err := catalog.FileOf(s.cfg.Store, name).Head(ctx)
		if err == nil && (h.Ledger.Origin != origin || h.Base < origin) {
			return catalog.ErrErased
		}
		return err
	}
	return s.Versions(name).Guarded(unchanged).DropLeftovers(ctx, origin)
}
