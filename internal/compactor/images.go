package compactor

import (
	"context"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/text"
)

// This file is what an owner does for package images.

// Images returns a manuscript's images.
func (cp *Compactor) Images(name string) images.Set {
	return images.Of(cp.Store, name)
}

// maxMissed bounds how many laptops an upload asks about. The others keep the image if they stay away.
const maxMissed = 8

// AgeOfUpload returns the age of an image that is about to be stored in a manuscript.
func (cp *Compactor) AgeOfUpload(ctx context.Context, name string) (images.Age, error) {
	report, err := cp.cfg.Call(ctx, name, link.Stat, 0)
	if err != nil || report.Ledger.Recovery.Open { // laptops may have seen it in the lost log
		return images.Age{}, err
	}
	age := images.Age{First: report.Ledger.Newest().Cut, History: historyOf(report.Ledger)}
	grants := slices.DeleteFunc(unconfirmed(report.Ledger), func(g images.Grant) bool {
		return g.Cut != age.First || !report.Ledger.Member(g.Laptop).IsLaptop()
	})
	for _, g := range grants[:min(len(grants), maxMissed)] {
		seen, err := cp.cfg.Call(ctx, name, link.MayHaveSeenMarks, g.Laptop)
		if err != nil {
			return age, err
		}
		if !seen.Done {
			age.Missed = append(age.Missed, g)
		}
	}
	return age, nil
}

func historyOf(l *manuscriptlog.Ledger) images.History {
	return images.History{Origin: l.Origin, Branch: l.Branch}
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
func (cp *Compactor) sweepSomeImages() {
	now := cp.Date()
	cp.SweepImages(now, func(name string) bool { return int(crc32.ChecksumIEEE([]byte(name))%24) == now.UTC().Hour() })
}

// SweepImages takes a step towards removing the unused images of those manuscripts that this server owns and are due.
func (cp *Compactor) SweepImages(now time.Time, due func(manuscript string) bool) {
	owned := cp.cfg.Owned()
	if len(owned) == 0 {
		return
	}
	st := cp.Store
	ctx, cancel := cp.Env.Timeout(JobTimeout)
	all, err := images.List(ctx, st)
	if cancel(); err != nil {
		cp.Log.Warn("cannot list the images", "error", err)
	}
	for name, logs := range all {
		if _, mine := owned[catalog.PartitionOf(name, cp.Partitions)]; !mine || !due(name) || cp.Stopped() {
			continue
		}
		if err := cp.sweepImagesOf(name, logs, now); err != nil {
			cp.metrics.Failures.Inc()
			cp.Log.Warn("cannot remove unused images", "manuscript", name, "error", err)
		}
	}
}

func (cp *Compactor) sweepImagesOf(name string, logs []store.Log, now time.Time) error {
	ctx, cancel := cp.Env.Timeout(10 * time.Minute)
	defer cancel()
	needsCut, err := cp.Images(name).Sweep(ctx, logs, now, func() (images.Uses, error) { return cp.imageUses(ctx, name, now) })
	if err == nil && needsCut {
		_, err = cp.cfg.Call(ctx, name, link.Cut, 0)
	}
	return err
}

// imageUses reads the text before the versions, since a cut moves references from the one to the other.
func (cp *Compactor) imageUses(ctx context.Context, name string, now time.Time) (u images.Uses, err error) {
	setting, _, err := recovery.Read(ctx, cp.Store)
	if err != nil || setting.Open(cp.SurelyNow()) {
		return images.Uses{Recovering: true}, err
	}
	c, err := cp.Read(ctx, name)
	if err != nil {
		return u, err
	}
	if c.Ledger.Erased {
		return images.Uses{Deleted: true}, nil
	}
	if err := cp.retireDeadImports(ctx, name, c.Ledger, now); err != nil {
		return u, err
	}
	release, err := cp.reserveMemory(ctx, c.StoredLog, host.Caught)
	if err != nil {
		return u, err
	}
	defer release()
	ever, atEnd, err := imagesShown(c.StoredLog, c.Ledger.Index)
	if err != nil {
		return u, err
	}
	u = images.Uses{Newest: c.Ledger.Newest().Cut, Granted: unconfirmed(c.Ledger), History: historyOf(c.Ledger), Shown: ever}
	h, file, err := catalog.FileOf(cp.Store, name).Read(ctx)
	if err != nil {
		return u, err
	}
	if u.FirstNoted, err = firstNoted(h, file); err != nil {
		return u, err
	}
	earliest, latest := cp.WallRange()
	u.Doubt = latest.Sub(earliest)
	files, _, err := catalog.ReadBackupPoints(ctx, cp.Store) // the archive keeps its own images for as long as it needs them
	if err != nil {
		return u, err
	}
	for _, m := range c.Ledger.MembersUnder(files) {
		if m.Held != manuscriptlog.NoCut {
			u.Held = append(u.Held, m.Held)
		}
	}
	u.Sources = slices.Collect(maps.Keys(atEnd))
	collect := func(a delta.Attribute) {
		u.Sources = append(u.Sources, imagesIn(a)...)
	}
	versions, err := cp.Versions(name).Load(ctx)
	if err != nil {
		return u, err
	}
	return u, versions.EachAttribute(collect)
}

// retireDeadImports frees the images for the next sweep. Otherwise only a cut would, and a finished book takes none.
func (cp *Compactor) retireDeadImports(ctx context.Context, name string, l *manuscriptlog.Ledger, now time.Time) error {
	for _, m := range l.Members {
		if m.IsImporter() && !m.Gone() && now.Unix() > int64(m.Seen+manuscriptlog.ImportSilence) {
			if _, err := cp.cfg.Call(ctx, name, link.Retire, m.ID); err != nil {
				return err
			}
		}
	}
	return nil
}

func imagesIn(a delta.Attribute) []string {
	return blocks.Images(delta.Delta{{Attributes: delta.Attributes{a}}})
}

// references give, for each image's source, the oldest cut whose holders can have seen it.
type references map[string]uint32

func (r references) add(src string, cut uint32) {
	if other, known := r[src]; !known || cut < other {
		r[src] = cut
	}
}

func (r references) addVisible(doc *text.Doc) {
	ages := doc.Ages()
	for _, mark := range doc.MarksWhere(func(a delta.Attribute) bool { return len(imagesIn(a)) > 0 }) {
		for _, src := range imagesIn(mark.Attribute) {
			r.add(src, ages.Oldest(mark.At, mark.Len))
		}
	}
}

// imagesShown returns the references that a stored log's text has had at any time up to an index, and those that it has there.
func imagesShown(a manuscriptlog.StoredLog, index uint64) (ever, atEnd references, err error) {
	if may, err := mayShowImages(a, index); !may || err != nil {
		return nil, nil, err
	}
	state, err := a.At(a.Base)
	if err != nil {
		return nil, nil, err
	}
	ever, atEnd = references{}, references{}
	ever.addVisible(state.Doc)
	err = state.Doc.Batch(func() error {
		return a.Each(a.Base, index, func(e *manuscriptlog.Entry) error {
			for _, src := range imagesInEdits(e.Edits) {
				ever.add(src, state.Ledger.Newest().Cut)
			}
			if e.Kind == manuscriptlog.Adopt {
				adopted, err := manuscriptlog.ThawSnapshot(e.Snapshot)
				if err != nil {
					return err
				}
				ever.addVisible(adopted.Doc)
			}
			return state.Apply(e)
		})
	})
	if err != nil {
		return nil, nil, err
	}
	atEnd.addVisible(state.Doc)
	return ever, atEnd, nil
}

// mayShowImages saves a book without images from being loaded.
func mayShowImages(a manuscriptlog.StoredLog, index uint64) (may bool, err error) {
	oldest := uint32(manuscriptlog.NoCut) // an edit can bring back only what its own pin keeps
	err = a.Each(a.Base, index, func(e *manuscriptlog.Entry) error {
		may = may || e.Kind == manuscriptlog.Adopt || len(imagesInEdits(e.Edits)) > 0
		if len(e.Edits) > 0 {
			oldest = min(oldest, e.Edits[0].Stamp.Cut)
		}
		return nil
	})
	if may || err != nil || len(a.Snapshot) == 0 {
		return may, err
	}
	ledger, encoded, err := manuscriptlog.SplitSnapshot(a.Snapshot)
	if err != nil {
		return false, err
	}
	if text.IsShelf(encoded) && ledger.Window.Edits > 0 {
		return true, nil // an adopted state has edits beside its shelf
	}
	return text.MentionsFrom(encoded, blocks.ImagePrefix, oldest)
}

func imagesInEdits(edits []text.Edit) (sources []string) {
	for i := range edits {
		if e := &edits[i]; e.Kind == text.Mark {
			sources = append(sources, imagesIn(delta.Attribute{Name: e.Key.Name, Value: e.Value})...)
		}
		for _, mark := range edits[i].Wording() {
			sources = append(sources, imagesIn(mark.Attribute)...)
		}
	}
	return sources
}

// droppedImages returns the references of which the text will no longer tell, or not from how early on, after a checkpoint.
func droppedImages(a manuscriptlog.StoredLog, checkpoint uint64) (references, error) {
	// A Cut shows the same images, and makes none younger. So it need be taken only if some have been dropped just before it.
	isCut := false
	err := a.Each(max(a.Base, checkpoint-1), max(a.Base, checkpoint), func(e *manuscriptlog.Entry) error {
		isCut = e.Kind == manuscriptlog.Cut
		return nil
	})
	if err == nil && isCut {
		if dropped, err := droppedBy(a, checkpoint-1); err != nil || len(dropped) == 0 {
			return nil, err
		}
	}
	return droppedBy(a, checkpoint)
}

func droppedBy(a manuscriptlog.StoredLog, index uint64) (references, error) {
	ever, atEnd, err := imagesShown(a, index)
	maps.DeleteFunc(ever, func(src string, first uint32) bool {
		cut, shown := atEnd[src]
		return shown && cut <= first
	})
	return ever, err
}

// noteDroppedImages runs before a cut replaces the file. If it fails, so does the cut, which is tried again.
func (j *Job) noteDroppedImages(dropped references) (all bool, _ error) {
	set := j.compactor.Images(j.File.Name())
	for _, src := range slices.Sorted(maps.Keys(dropped)) {
		if j.abandoned.Load() {
			return false, errAbandoned
		}
		ctx, cancel := j.compactor.Env.Timeout(JobTimeout)
		err := set.NoteDropped(ctx, src, images.Age{First: dropped[src], History: historyOf(j.Ledger)})
		if cancel(); errors.Is(err, images.ErrFull) {
			j.compactor.Log.Warn("a text has referred to very many images that do not exist", "manuscript", j.File.Name())
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}

// firstNoted returns the oldest cut of whose holders it is known which images they can have seen, given a whole file.
func firstNoted(h catalog.Head, a manuscriptlog.StoredLog) (uint32, error) {
	if h.NotedFrom != nil {
		return *h.NotedFrom, nil
	}
	l, err := a.LedgerAt(a.Base)
	if err != nil {
		return 0, err
	}
	return l.Newest().Cut, nil
}

// holdsOlderCut reports whether a ledger keeps any cut but its newest. If not, nobody can need to know what was noted.
func holdsOlderCut(l *manuscriptlog.Ledger) bool { return len(l.Pins) > 1 }
