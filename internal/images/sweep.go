package images

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/store"
)

// Grace is how long an image must have been unused before it is removed. It covers what no pin does: a clipboard, or
// a program that uploads an image some time before the text that shows it.
const Grace = 7 * 24 * time.Hour

// Uses is what may refer to a manuscript's images.
type Uses struct {
	Deleted    bool     // the manuscript is deleted, so nothing refers to them
	Recovering bool     // a laptop may still bring back a text that nobody else has seen
	Sources    []string // in the text, or in any version
	Newest     uint32   // its newest cut
	Held       []uint32 // the cuts that laptops and backups have confirmed
	Granted    []Grant  // and those that they have not
	History    History

	// The holders of cuts before FirstNoted may have seen any image. Some later cut has dropped references without a note, because
	// it was made by release 1.0 or had too many.
	FirstNoted uint32

	// Doubt is how much earlier than a sweep's time it may really be.
	Doubt time.Duration

	// Shown gives, for each source in the stored snapshot and log, the oldest cut whose holders can have seen it there.
	Shown map[string]uint32
}

// Sweep takes one step for each of the given images. One that nothing refers to becomes unused. It is removed once
//
//   - it has been unused for Grace, and
//   - every pin is later than the cut in which it became unused, or older than the image; see Age.
//
// A laptop confirms a cut only behind all its earlier edits. So by then, whatever any laptop wrote while it could still
// see the image is in the text. Sweep reports whether a cut is needed for the pins to move on.
//
// It calls uses after it has looked at the images, so an upload or a claim in between makes its step fail harmlessly.
func (s Set) Sweep(ctx context.Context, logs []store.Log, now time.Time, uses func() (Uses, error)) (needsCut bool, err error) {
	usage, usageEnd, err := s.usage(ctx)
	if err != nil {
		return false, err
	}
	var all []*image
	for _, log := range logs {
		im, err := s.look(ctx, log)
		if err != nil {
			return false, err
		}
		all = append(all, im)
	}
	u := Uses{}
	if slices.ContainsFunc(all, func(im *image) bool { return im.whole() }) {
		if u, err = uses(); err != nil || u.Recovering {
			return false, err
		}
	}
	used := map[store.Log]bool{}
	for _, src := range u.Sources {
		used[s.logOf(src)] = true
	}

	shown := map[store.Log]uint32{}
	for src, cut := range u.Shown {
		shown[s.logOf(src)] = cut
	}

	var left Usage
	for _, im := range all {
		age := im.Age
		if age.History != u.History {
			age = Age{}
		}
		if cut, ok := shown[im.log]; ok {
			age = age.older(Age{First: cut, History: u.History})
		}
		if err := s.step(ctx, im, used[im.log], age, u, now); err != nil && !errors.Is(err, store.ErrConflict) {
			return false, err
		}
		if im.whole() {
			left = Usage{Count: left.Count + 1, Bytes: left.Bytes + im.Size}
		}
		needsCut = needsCut || im.State == unused && im.Cut == u.Newest
	}
	if left != usage.Usage {
		if err := s.setUsage(ctx, usageEnd, left); !errors.Is(err, store.ErrConflict) {
			return needsCut, err
		}
	}
	return needsCut, nil
}

func (s Set) step(ctx context.Context, im *image, used bool, age Age, u Uses, now time.Time) error {
	switch {
	case !im.whole() || u.Deleted: // an upload that is still going on starts again
		return s.remove(ctx, im)
	case used && (im.State == unused || age.First != im.First):
		return s.advance(ctx, im, header{State: stored, Size: im.Size, Age: age}, nil)
	case used:
		return nil
	case im.State == stored:
		return s.advance(ctx, im, header{State: unused, Size: im.Size, Age: age, Since: now.Unix(), Cut: u.Newest}, nil)
	}
	mayHaveSeen := func(cut uint32) bool { return (age.First <= cut || cut < u.FirstNoted) && cut <= im.Cut }
	missed := func(g Grant) bool { return slices.Contains(age.Missed, g) && g.Cut >= u.FirstNoted }
	pinned := slices.ContainsFunc(u.Held, mayHaveSeen) ||
		slices.ContainsFunc(u.Granted, func(g Grant) bool { return mayHaveSeen(g.Cut) && !missed(g) })
	if pinned || now.Add(-u.Doubt).Sub(time.Unix(im.Since, 0)) < Grace {
		return nil
	}
	return s.remove(ctx, im)
}
