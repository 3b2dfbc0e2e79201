package owner

import (
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// This file is the part of an Owner that makes old pins cold, and answers laptops from the shelf that then holds those. The
// laptop's end is thin.go in package replica. What is decided here changes what is stored and sent, never how a manuscript reads.

// A ShelfRule says when a manuscript is put on a shelf.
type ShelfRule struct {
	From    uint64 // the least weight at which it is; 0 for never
	Archive bool   // the cluster has one, so laptops may be thin
}

// ShelveFrom is the usual ShelfRule.From. A lighter manuscript gains too little for the work of thawing it for each newcomer.
const ShelveFrom = 512 << 10

// Absent laptops' pins stay hot until the edits since the oldest weigh this part of the text.
const hotShare = 8

// nextShelving returns that of the Cut which is about to be logged.
func (o *Owner) nextShelving(policy text.Policy) manuscriptlog.Shelving {
	l, rule := o.ledger, o.Shelves
	next, newest := l.Shelving, l.Newest().Cut
	isLight := l.Weight+l.Window.Weight < rule.From && next.Stage == manuscriptlog.Plain
	if rule.From == 0 || policy != text.Pinned || isLight {
		return manuscriptlog.Shelving{}
	}

	if hot := l.Hot(l.Held()); len(hot) == 0 || hot[0] == newest {
		next.Burden = 0
	}
	isBurdened := next.Burden > l.Weight/hotShare
	isAway := slices.ContainsFunc(l.Members, func(m manuscriptlog.Member) bool { return m.IsLaptop() && min(m.Held, m.Granted) < newest })
	hasCold := l.Pins[0].Cut < next.HotFrom
	switch {
	case !isAway && !hasCold || !isBurdened && next.Stage == manuscriptlog.Plain:
		next.Stage = manuscriptlog.Plain
	case !rule.Archive:
		next.Stage = manuscriptlog.Shelved
	case next.Stage != manuscriptlog.Thin || next.Unarchived > manuscriptlog.MaxWeight:
		next.Stage = manuscriptlog.Trailing
	}

	next.Unarchived += l.Window.Weight
	if next.Stage != manuscriptlog.Thin {
		next.HotFrom, next.Unarchived = 0, 0
	} else if isBurdened {
		next.HotFrom, next.Burden = newest, 0
	}
	next.Burden += l.Window.Weight
	return next
}

// noteCold is given each entry before the ledger is. It reports whether some follower may lack a pin for it, and for none before.
func (o *Owner) noteCold(e *manuscriptlog.Entry) (isFirst bool) {
	if e.Kind == manuscriptlog.Cut || e.Kind == manuscriptlog.Adopt || e.Kind == manuscriptlog.Erase {
		o.coldEdits, o.Thawed, o.returns = nil, manuscriptlog.Thawed{}, returns{held: o.returns.held}
	}
	if !o.ledger.IsCold(e) {
		return false
	}
	if o.coldEdits == nil {
		o.coldEdits = map[uint32]uint64{}
	}
	cut := e.Edits[0].Stamp.Cut
	isFirst = o.coldEdits[cut] == 0
	o.coldEdits[cut] = o.ledger.Index + 1
	return isFirst
}

// MustThaw reports whether the stored archive may be of no use to a laptop as it is. An adopted state may hold a shelf too.
func (o *Owner) MustThaw(a manuscriptlog.Archive) bool {
	return o.ledger.Shelving.HotFrom > 0 || o.ledger.Adopted > a.Base && a.With(o.Tail(a.Last())).AdoptsShelf() || a.HoldsShelf()
}

// coldPinsOf returns the cut under which a session's laptop may have edits to send, if that is cold.
func (o *Owner) coldPinsOf(s *Session) []uint32 {
	if held := o.ledger.Member(s.id).Held; s.Write && held < o.ledger.Shelving.HotFrom {
		return []uint32{held}
	}
	return nil
}

// serves reports whether a laptop can follow the whole log from a thawed archive on, and then has some pins.
func (o *Owner) serves(t *manuscriptlog.Thawed, pins []uint32) bool {
	for cut, last := range o.coldEdits {
		if last > t.Base && !slices.Contains(t.Pins, cut) {
			return false
		}
	}
	return len(t.Snapshot) > 0 && t.Base >= o.ledger.Checkpoint && t.Last() >= o.base && manuscriptlog.HasAll(t.Pins, pins)
}

// Thawing is for the laptops that still wait after an archive has been lent. It returns the work that makes a Thawed for some of
// them, or nil if none needs one. The work is slow, and does not touch the owner. The host then lends the archive again.
func (o *Owner) Thawing(stored manuscriptlog.Archive) func() (manuscriptlog.Thawed, error) {
	if !o.NeedsArchive() || stored.Last() < o.base || !o.MustThaw(stored) {
		return nil
	}
	var own []uint32
	if o.turnNeedsThaw() {
		for _, s := range o.returns.held {
			own = append(own, o.coldPinsOf(s)...)
		}
	}
	for _, s := range o.needArchive {
		own = append(own, o.coldPinsOf(s)...)
	}
	a := stored.With(o.Tail(stored.Last()))
	return func() (manuscriptlog.Thawed, error) { return a.Thaw(own) }
}
