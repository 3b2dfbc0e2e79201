package importer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/versions"
)

// CatchUp returns a manuscript as it is stored now. It first keeps the versions that the next cut would, so that they
// can be listed a moment after a deletion, and are numbered before any version that is added next.
func (im *Importer) CatchUp(ctx context.Context, name string) (catalog.Copy, error) {
	c, err := im.Server.Read(ctx, name)
	if err != nil || !c.Ledger.Exists() || im.KeepVersions == 0 {
		return c, err
	}
	return c, im.Server.VersionsOf(name, c.Ledger).KeepMoments(ctx, c.StoredLog, im.Now(), im.KeepVersions)
}

// Now is the time as a version stores it.
func (im *Importer) Now() time.Time { return time.Unix(im.Server.Date().Unix(), 0).UTC() }

// keepVersion keeps an automatic version of a reading, with the files that stand for it, unless those are turned off or it is empty.
func (im *Importer) keepVersion(ctx context.Context, r *Request, reason versions.Reason, reading delta.Delta, from versions.Source, files ...versions.File) (versions.Version, error) {
	return im.keepVersionAnd(ctx, r, reason, reading, from, func(s *versions.Set, _ versions.Version) {
		for _, f := range files {
			s.AddFile(f)
		}
	})
}

// keepVersionAnd stores more in the same write.
func (im *Importer) keepVersionAnd(ctx context.Context, r *Request, reason versions.Reason, reading delta.Delta, from versions.Source, more func(*versions.Set, versions.Version)) (kept versions.Version, err error) {
	if im.KeepVersions == 0 || len(reading) == 0 {
		return kept, nil
	} else if r.uncounted != nil {
		return kept, r.uncounted
	}
	if reason != versions.Export { // which is too frequent to be worth a search
		if _, err := im.CatchUp(ctx, r.Name); err != nil {
			return kept, err
		}
	}
	v := versions.Version{Reason: reason, Author: r.Claims.Subject, Time: im.Now()}
	v.Expires = v.Time.Add(im.KeepVersions)
	err = im.Server.VersionsOf(r.Name, from.Ledger).Update(ctx, func(s *versions.Set) (err error) {
		if kept, err = s.AddFrom(from, v, reading); err == nil {
			more(s, kept)
		}
		return err
	})
	if errors.Is(err, versions.ErrErasedMeanwhile) && reason != versions.Export { // for those, keepBase tells the user
		return kept, nil // it has gone with the others, as if it had been stored a moment sooner
	}
	return kept, err
}

// keepBase keeps a reading as a version, so that a file which names it can be merged when it comes back. Only somebody
// who may import can make the service store anything. It fails unless the versions are damaged, which must keep nobody from the text, or
// have just been erased.
func (im *Importer) keepBase(ctx context.Context, r *Request, reading delta.Delta, from versions.Source, lost *document.Losses, files ...versions.File) error {
	if r.Claims.Level(r.Name) < auth.Suggest {
		return nil
	}
	_, err := im.keepVersion(ctx, r, versions.Export, reading, from, files...)
	if err == nil || ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, catalog.ErrErased) {
		return err
	}
	im.Log.Warn("cannot keep the version of an export", "manuscript", r.Name, "error", err)
	lost.Add(versionNotStored)
	return nil
}

const versionNotStored = "the file's version could not be stored, so it cannot be merged if others edit meanwhile"

// KeepBefore keeps an automatic version of what a laptop shows, however heavily that is marked. It returns its ID, or 0.
func (im *Importer) KeepBefore(ctx context.Context, v *Laptop, reason versions.Reason) (int, error) {
	reading := versions.ReadAnyhow(v.Doc(), conversion.ToCompare.Affords).Pack()
	kept, err := im.keepVersion(ctx, v.request, reason, reading, v.source())
	return kept.ID, err
}

// findVersion returns the stored text with a digest, provided that the log has had it.
func (im *Importer) findVersion(ctx context.Context, name string, l *manuscriptlog.Ledger, set *versions.Set, digest string) (_ delta.Delta, found bool, err error) {
	found = slices.ContainsFunc(set.Files(), func(f versions.File) bool { return f.Digest == digest && l.HasReceipt(f.ID) })
	for _, v := range slices.Backward(set.List()) {
		if v.Digest != digest {
			continue
		}
		if !found {
			found, err = im.hasEffectOf(ctx, name, l, set.Since(v, l))
		}
		if err != nil {
			return nil, false, err
		} else if found {
			reading, err := set.Read(v.ID)
			return versions.Unpack(reading).Text, err == nil, err
		}
	}
	return nil, false, nil
}

func (im *Importer) hasEffectOf(ctx context.Context, name string, l *manuscriptlog.Ledger, at manuscriptlog.Place) (bool, error) {
	readPast := func() (manuscriptlog.Past, error) {
		c, err := im.Server.Read(ctx, name)
		if err != nil {
			return manuscriptlog.Past{}, err
		}
		return c.Past.Extend(c.StoredLog, c.StoredLog.Last())
	}
	return im.Server.Versions(name).HasEffectOf(ctx, l, readPast, at, im.Now())
}

// CountErasures comes before a request reads a text that it may keep as a version. A failure stops only the keeping.
func (im *Importer) CountErasures(ctx context.Context, r *Request) {
	set, err := im.Server.Versions(r.Name).Load(ctx)
	if r.uncounted = err; err == nil {
		r.erasures = set.Erasures()
	}
}

// Source describes what a request has read of a manuscript with the given ledger, for a version that must not be missed.
func (r *Request) Source(l *manuscriptlog.Ledger, order versions.Order) (versions.Source, error) {
	return r.source(l, order), r.uncounted
}

func (v *Laptop) source() versions.Source { return v.request.source(v.Ledger(), v.Doc().StoredOrder()) }

// source is the same, for one that may be.
func (r *Request) source(l *manuscriptlog.Ledger, order versions.Order) versions.Source {
	return versions.Source{Ledger: l, Erasures: r.erasures, Order: order}
}
