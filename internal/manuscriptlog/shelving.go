package manuscriptlog

import (
	"slices"

	"github.com/stetsync/stet/internal/wire"
)

// A Stage says where a manuscript's old pins are kept.
type Stage uint32

const (
	Plain    Stage = iota // the service and the laptops hold one snapshot with all of them
	Trailing              // the service has them on a text.Shelf; laptops still hold them all, and keep a trail (trail.go)
	Thin                  // the archive has reached the start of that trail, so pins may be cold
)

// Shelving is what a ledger knows of that. Each Cut sets it. It is zero for a Plain manuscript that is light.
type Shelving struct {
	Stage      Stage
	HotFrom    uint32 // older pins are cold: a laptop drops them at each cut
	Burden     uint64 // the weight of the windows since the oldest hot pin, by which the owner chooses HotFrom
	Unarchived uint64 // the weight of the windows in the trail, apart from the present one, and 1 for each
}

func (s *Shelving) write(w *wire.Writer) {
	w.Uint32(uint32(s.Stage))
	w.Uint32(s.HotFrom)
	w.Uint(s.Burden)
	w.Uint(s.Unarchived)
}

func (s *Shelving) read(r *wire.Reader) {
	*s = Shelving{Stage(r.Uint32()), r.Uint32(), r.Uint(), r.Uint()}
	r.Require(s.isWellFormed())
}

// isWellFormed is for one that has been written out, which a zero one never is.
func (s *Shelving) isWellFormed() bool {
	return *s != Shelving{} && (s.Stage == Thin || s.Stage < Thin && s.HotFrom == 0)
}

// IsCold reports whether an entry has edits under a cold pin.
func (l *Ledger) IsCold(e *Entry) bool {
	return len(e.Edits) > 0 && e.Edits[0].Stamp.Cut < l.Shelving.HotFrom
}

// Hot returns those of some cuts that the ledger keeps, and that are not cold.
func (l *Ledger) Hot(cuts []uint32) []uint32 {
	return slices.DeleteFunc(among(cuts, l.Kept()), func(cut uint32) bool { return cut < l.Shelving.HotFrom })
}

// Fits reports whether a replica's text can have some pins: all the hot ones, and any of the cold.
func (l *Ledger) Fits(pins []uint32) bool {
	kept := l.Kept()
	return slices.Equal(among(pins, kept), pins) && slices.Equal(l.Hot(pins), l.Hot(kept))
}

// Needs returns the cold pins that a replica must hold to apply the log's next entry.
func (l *Ledger) Needs(e *Entry) []uint32 {
	if l.IsCold(e) {
		return []uint32{e.Edits[0].Stamp.Cut}
	}
	if e.Kind != Cut || e.Shelving.HotFrom >= l.Shelving.HotFrom {
		return nil
	}
	kept := e.Policy.Pins(l.Kept(), l.Held())
	return slices.DeleteFunc(kept, func(cut uint32) bool { return cut < e.Shelving.HotFrom || cut >= l.Shelving.HotFrom })
}

// HasAll reports whether some sorted pins include all that are wanted.
func HasAll(pins, wanted []uint32) bool { return len(among(wanted, pins)) == len(wanted) }

// among returns a copy of those cuts that are in a sorted list.
func among(cuts, sorted []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(cuts), func(cut uint32) bool {
		_, found := slices.BinarySearch(sorted, cut)
		return !found
	})
}
