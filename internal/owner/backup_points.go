package owner

import (
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// This file gives backups and the archive their pins. backup_points.go in package manuscriptlog shows how.

// recordPoints comes just before a Cut, and in the same commit. Afterwards each live point has a row, and no other holds a pin.
func (o *Owner) recordPoints() {
	o.pinForPoints(o.cutsOfPoints())
	o.retireReleased(anyCut)
}

func anyCut(uint32) bool { return true }

// cutsOfPoints returns the cut that each live point keeps, or one with NoCut.
func (o *Owner) cutsOfPoints() (cuts []manuscriptlog.Pin) {
	for _, point := range *o.host.BackupPoints {
		cut := manuscriptlog.Pin{Cut: manuscriptlog.NoCut}
		if kept := o.ledger.Pin(o.ledger.CutOf(point.ID)); kept != nil {
			cut = *kept
		}
		cuts = append(cuts, cut)
	}
	return cuts
}

// pinForPoints makes the rows say what cutsOfPoints has returned. An Adopt may have come between, which replaces both the cuts and the rows.
func (o *Owner) pinForPoints(cuts []manuscriptlog.Pin) {
	for i, point := range *o.host.BackupPoints {
		cut := cuts[i].Cut
		if kept := o.ledger.Pin(cut); kept == nil || kept.ID != cuts[i].ID {
			cut = manuscriptlog.NoCut
		}
		row, inherited := o.ledger.RowOf(point.ID), point.ID == manuscriptlog.InheritedBackupPoint
		switch {
		case inherited && (row != nil || cut == manuscriptlog.NoCut):
		case point.Lost && o.ledger.Adopted == o.ledger.Checkpoint && o.Recovering(): // its cut is the furthest state's
		case row != nil && (row.Oldest() == cut || cut == manuscriptlog.NoCut):
		default:
			o.log(o.ledger.PointEntry(point, cut, *o.host.BackupPoints))
		}
	}
}

// PinAgain moves a point's row to the newest cut, for a backup that has found the manuscript cut since its point. It reports
// whether the request, from Ledger.PinRequest, is still for a live point and the newest cut.
func (o *Owner) PinAgain(request uint64) bool {
	l := o.ledger
	i := slices.IndexFunc(*o.host.BackupPoints, func(point manuscriptlog.BackupPoint) bool { return l.PinRequest(point.ID) == request })
	if i < 0 {
		return false
	}
	if point := (*o.host.BackupPoints)[i]; !l.IsPinnedBy(point.ID) {
		o.log(l.PointEntry(point, l.Newest().Cut, *o.host.BackupPoints))
	}
	return true
}

// RetireReleasedPoints releases the pins that cost something and that no live point needs, so that the ledger shows that a cut would pay.
// Cut does so anyway. The host calls this only for a quiet manuscript, since the archive releases a point every second.
func (o *Owner) RetireReleasedPoints() {
	if o.MayCut() {
		o.retireReleased(o.ledger.Costs)
	}
}

func (o *Owner) retireReleased(ofCut func(uint32) bool) {
	for i := range o.ledger.Members {
		if m := &o.ledger.Members[i]; !m.Gone() && ofCut(m.Oldest()) && o.ledger.IsReleased(m, *o.host.BackupPoints) {
			o.log(&manuscriptlog.Entry{Kind: manuscriptlog.Retire, Member: i})
		}
	}
}

// ArchivedCut returns the newest cut of the state that the archive is known to have.
func (o *Owner) ArchivedCut() (cut uint32, ok bool) {
	i := slices.IndexFunc(*o.host.BackupPoints, func(point manuscriptlog.BackupPoint) bool { return point.Complete })
	if i < 0 {
		return manuscriptlog.NoCut, false
	}
	cut = o.ledger.CutOf((*o.host.BackupPoints)[i].ID)
	return cut, cut != manuscriptlog.NoCut
}
