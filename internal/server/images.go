package server

import (
	"context"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/text"
)

// This file is what an owner does for package images.

// Images returns a manuscript's images.
func (s *Server) Images(name string) images.Set {
	return images.Of(s.cfg.Store, name)
}

// maxMissed bounds how many laptops an upload asks about. The others keep the image if they stay away.
const maxMissed = 8

// AgeOfUpload returns the age of an image that is about to be stored in a manuscript.
func (s *Server) AgeOfUpload(ctx context.Context, name string) (images.Age, error) {
	report, err := s.Call(ctx, name, Stat, 0)
	if err != nil || report.Ledger.Recovery.Open { // laptops may have seen it in the lost log
		return images.Age{}, err
	}
	age := images.Age{First: report.Ledger.Newest().Cut, Origin: report.Ledger.Origin}
	grants := slices.DeleteFunc(unconfirmed(report.Ledger), func(g images.Grant) bool {
		return g.Cut != age.First || !report.Ledger.Member(g.Laptop).IsLaptop()
	})
	for _, g := range grants[:min(len(grants), maxMissed)] {
		online, err := s.Call(ctx, name, MayBeOnline, g.Laptop)
		if err != nil {
			return age, err
		}
		if !online.Done {
			age.Missed = append(age.Missed, g)
		}
	}
	return age, nil
}

func unconfirmed(l *manuscriptlog.Ledger) (grants []images.Grant) {
	for i := range l.Members {
		if m := &l.Members[i]; m.Granted != manuscriptlog.NoCut {
			grants = append(grants, images.Grant{Laptop: m.ID, Ask: m.Ask, Cut: m.Granted})
		}
	}
	return grants
}

// sweepSomeImages is called hourly. A sweep reads the whole text, so each manuscript has its turn once a day.
func (s *Server) sweepSomeImages() {
	now := s.env.Wall()
	s.SweepImages(now, func(name string) bool { return int(crc32.ChecksumIEEE([]byte(name))%24) == now.UTC().Hour() })
}

// SweepImages takes a step towards removing the unused images of those manuscripts that this server owns and are due.
func (s *Server) SweepImages(now time.Time, due func(manuscript string) bool) {
	owned := s.basicState().Epochs
	if len(owned) == 0 {
		return
	}
	st := s.cfg.Store
	ctx, cancel := s.env.Timeout(jobTimeout)
	all, err := images.List(ctx, st)
	if cancel(); err != nil {
		s.log.Warn("cannot list the images", "error", err)
	}
	for name, logs := range all {
		if _, mine := owned[PartitionOf(name, s.cfg.Partitions)]; !mine || !due(name) || s.stopped.Load() {
			continue
		}
		if err := s.sweepImagesOf(name, logs, now); err != nil {
			s.metrics.failures.Inc()
			s.log.Warn("cannot remove unused images", "manuscript", name, "error", err)
		}
	}
}

func (s *Server) sweepImagesOf(name string, logs []store.Log, now time.Time) error {
	ctx, cancel := s.env.Timeout(10 * time.Minute)
	defer cancel()
	needsCut, err := s.Images(name).Sweep(ctx, logs, now, func() (images.Uses, error) { return s.imageUses(ctx, name) })
	if err == nil && needsCut {
		_, err = s.Call(ctx, name, Cut, 0)
	}
	return err
}

// imageUses reads the text before the versions, since a cut moves references from the one to the other.
func (s *Server) imageUses(ctx context.Context, name string) (u images.Uses, err error) {
	recovery, _, err := ReadRecovery(ctx, s.cfg.Store)
	if err != nil || recovery.Open(s.surelyNow()) {
		return images.Uses{Recovering: true}, err
	}
	c, err := s.Read(ctx, name)
	if err != nil {
		return u, err
	}
	if c.Ledger.Erased {
		return images.Uses{Deleted: true}, nil
	}
	release, err := s.reserveMemory(ctx, c.Archive, caught)
	if err != nil {
		return u, err
	}
	defer release()
	state, err := c.Archive.At(c.Ledger.Index)
	if err != nil {
		return u, err
	}
	u = images.Uses{Newest: c.Ledger.Newest().Cut, Granted: unconfirmed(c.Ledger), Origin: c.Ledger.Origin, Shown: shownImages(state.Doc)}
	for i := range c.Ledger.Members {
		if held := c.Ledger.Members[i].Held; held != manuscriptlog.NoCut {
			u.Held = append(u.Held, held)
		}
	}
	u.Sources = slices.Collect(maps.Keys(u.Shown))
	collect := func(a delta.Attribute) {
		u.Sources = append(u.Sources, imagesIn(a)...)
	}
	versions, err := s.Versions(name).Load(ctx)
	if err != nil {
		return u, err
	}
	return u, versions.EachAttribute(collect)
}

func imagesIn(a delta.Attribute) []string {
	return blocks.Images(delta.Delta{{Attributes: delta.Attributes{a}}})
}

// shownImages returns what images.Uses has as Shown.
func shownImages(doc *text.Doc) map[string]uint32 {
	ages, shown := doc.Ages(), map[string]uint32{}
	for _, mark := range doc.Marks() {
		for _, src := range imagesIn(mark.Attribute) {
			cut := ages.Oldest(mark.At, mark.Len)
			if other, known := shown[src]; !known || cut < other {
				shown[src] = cut
			}
		}
	}
	return shown
}
