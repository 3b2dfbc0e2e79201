package images

import "context"

// An Age says which laptops can have seen a reference to an image: those that hold First or a later cut. The zero Age
// means any.
//
// An upload starts it at the newest cut. But a reference may get through long before the bytes, so each one can make it
// older. A sweep sees to those that are still stored, and NoteDropped to the rest.
type Age struct {
	First uint32 `json:"first,omitempty"`
	History

	// Missed lists grants of First whose laptops had gone before anything was marked under it. A cut is granted to all
	// who seem to be connected, so a laptop that has just left often holds one that it never heard of.
	Missed []Grant `json:"missed,omitempty"`
}

// A History is a ledger's Origin and Branch. Cuts are numbered afresh when a text is discarded, and a restore forgets
// what laptops have seen, so an Age means nothing in another History.
type History struct {
	Origin uint64 `json:"origin,omitempty"`
	Branch uint32 `json:"branch,omitempty"`
}

// A Grant is a cut that a laptop holds and has not confirmed. If the laptop comes back, it asks with a higher number.
type Grant struct {
	Laptop uint64 `json:"laptop"`
	Ask    uint64 `json:"ask"`
	Cut    uint32 `json:"cut"`
}

// covers reports whether an Age has the holders of another's first cut among its own.
func (a Age) covers(b Age) bool { return a.older(b).First == a.First }

func (a Age) older(b Age) Age {
	switch {
	case a.History != b.History:
		return Age{}
	case b.First < a.First:
		return b
	}
	return a
}

// During returns the same set, but has Put start a new image at the given Age.
func (s Set) During(newest Age) Set {
	s.uploadedAt = newest
	return s
}

// NoteDropped records the Age of a reference that a cut is about to drop, whether or not the image has arrived.
//
// A note for an image that has not arrived takes a log, so it fails with ErrFull after maxNotes of those. They take no
// room from uploads.
func (s Set) NoteDropped(ctx context.Context, src string, age Age) error {
	return retrying(func() error {
		im, err := s.look(ctx, s.logOf(src))
		if err != nil {
			return err
		}
		h := im.header
		switch {
		case im.whole() && im.covers(age), im.Seen != nil && im.Seen.covers(age):
			return nil
		case im.whole():
			h.Age = im.older(age)
		case im.Seen != nil:
			h = header{State: removed, Seen: new(im.Seen.older(age))}
		default: // an upload that is going on starts again
			h = header{State: removed, Seen: &age}
			if err := s.charge(ctx, im, Usage{Notes: 1}); err != nil {
				return err
			}
		}
		return s.advance(ctx, im, h, nil)
	})
}

// maxNotes is how many missing images a manuscript can get notes for between two sweeps.
const maxNotes = 2 * MaxCount
