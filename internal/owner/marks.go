package owner

import (
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// This file gives backups and the archive their pins. marks.go in package manuscriptlog shows how.

// recordMarks comes just before a Cut, and in the same commit. Afterwards each live mark has a row, and no other holds a pin.
func (o *Owner) recordMarks() {
	o.pinForMarks(o.cutsOfMarks())
	o.retireReleased(anyCut)
}

func anyCut(uint32) bool { return true }

// cutsOfMarks returns the cut that each live mark keeps, or one with NoCut.
func (o *Owner) cutsOfMarks() (cuts []manuscriptlog.Pin) {
	for _, mark := range *o.host.Marks {
		cut := manuscriptlog.Pin{Cut: manuscriptlog.NoCut}
		if kept := o.ledger.Pin(o.ledger.CutOf(mark.ID)); kept != nil {
			cut = *kept
		}
		cuts = append(cuts, cut)
	}
	return cuts
}

// pinForMarks makes the rows say what cutsOfMarks has returned. An Adopt may have come between, which replaces both the cuts and the rows.
func (o *Owner) pinForMarks(cuts []manuscriptlog.Pin) {
	for i, mark := range *o.host.Marks {
		cut := cuts[i].Cut
		if kept := o.ledger.Pin(cut); kept == nil || kept.ID != cuts[i].ID {
			cut = manuscriptlog.NoCut
		}
		row, inherited := o.ledger.RowOf(mark.ID), mark.ID == manuscriptlog.InheritedMark
		switch {
		case inherited && (row != nil || cut == manuscriptlog.NoCut):
		case mark.Lost && o.ledger.Adopted == o.ledger.Checkpoint && o.Recovering(): // its cut is the furthest state's
		case row != nil && (row.Oldest() == cut || cut == manuscriptlog.NoCut):
		default:
			o.log(o.ledger.MarkEntry(mark, cut, *o.host.Marks))
		}
	}
}

// PinAgain moves a mark's row to the newest cut, for a backup that has found the manuscript cut since its mark. It reports
// whether the request, from Ledger.PinRequest, is still for a live mark and the newest cut.
func (o *Owner) PinAgain(request uint64) bool {
	l := o.ledger
	i := slices.IndexFunc(*o.host.Marks, func(mark manuscriptlog.Mark) bool { return l.PinRequest(mark.ID) == request })
	if i < 0 {
		return false
	}
	if mark := (*o.host.Marks)[i]; !l.IsPinnedBy(mark.ID) {
		o.log(l.MarkEntry(mark, l.Newest().Cut, *o.host.Marks))
	}
	return true
}

// RetireReleasedMarks releases the pins that cost something and that no live mark needs, so that the ledger shows that a cut would pay.
// Cut does so anyway. The host calls this only for a quiet manuscript, since the archive releases a mark every second.
func (o *Owner) RetireReleasedMarks() {
	if o.MayCut() {
		o.retireReleased(o.ledger.Costs)
	}
}

func (o *Owner) retireReleased(ofCut func(uint32) bool) {
	for i := range o.ledger.Members {
		if m := &o.ledger.Members[i]; !m.Gone() && ofCut(m.Oldest()) && o.ledger.IsReleased(m, *o.host.Marks) {
			o.log(&manuscriptlog.Entry{Kind: manuscriptlog.Retire, Member: i})
		}
	}
}

// ArchivedCut returns the newest cut of the state that the archive is known to have.
func (o *Owner) ArchivedCut() (cut uint32, ok bool) {
	i := slices.IndexFunc(*o.host.Marks, func(mark manuscriptlog.Mark) bool { return mark.Complete })
	if i < 0 {
		return manuscriptlog.NoCut, false
	}
	cut = o.ledger.CutOf((*o.host.Marks)[i].ID)
	return cut, cut != manuscriptlog.NoCut
}
