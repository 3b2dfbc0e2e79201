package text

import (
	"slices"

	"github.com/stetsync/stet/delta"
)

// A move's Keep cancels a deletion that had not seen it, and nothing takes a Keep back. So if the move has been undone by the time
// that the two meet, the later laptop hides the text again. If it has not, that laptop records the rescue: see rescues.go.
//
// A Hide by the mover is not the deleter's to undo. So it has the weakest claim, which the Keep of any undo beats.

// Weakest is the size of a Hide that yields to every Keep with a size, and of a Keep that beats no other Hide.
const Weakest = MaxTick

// LookAtUndoneMoves returns that mend.
func (d *Doc) LookAtUndoneMoves() Mend {
	d.applyDeferred()
	arrival, isUnsure := d.NextArrival(), false
	for r := range d.all() {
		_, movers := d.rescued(r)
		isUnsure = isUnsure || movers == arrivedSide // by a move that will not count as new
		isUnsure = isUnsure || !r.visible() && !d.fate(r.fate).unsent.empty() && d.isSuggestedHere(r, true)
	}
	return func(by Author) ([]Edit, error) {
		d.applyDeferred()
		var claims []Claim
		var standing []rescuedText
		records, haveUndone := map[Claim][]segment{}, d.undoersOfMoves(arrival)
		for at := (location{leaf: d.leaves[0]}).following(); at.leaf != nil; at = at.following() {
			r := at.run()
			h, movers := d.rescued(r)
			if movers == noSide || h.Verdict || movers == unsentSide && d.isSuggestedHere(r, false) {
				continue
			}
			if moves, seen := d.movesOf(at, func(slot location) bool { return arrival.sideOf(slot) == movers }); len(moves) > 0 {
				standing = d.appendRescued(standing, at, rescue{Hider: hiderName(h.replica), Moves: moves, Seen: seen})
				continue
			}
			if !haveUndone[movers] || movers == arrivedSide && isUnsure {
				continue
			} else if movers == unsentSide {
				h.Size = Weakest
			}
			if records[h.Claim] == nil {
				claims = append(claims, h.Claim)
			}
			records[h.Claim] = append(records[h.Claim], segment{id: r.id, n: r.length})
		}
		p := d.writerFor(by)
		p.recordRescues(standing)
		for _, claim := range claims {
			p.hideRecords(claim, records[claim])
		}
		return p.edits, p.err
	}
}

// isSuggestedHere reports whether a run is a half of a suggested move. Whoever deletes that still has the other half, which a Reject drops.
func (d *Doc) isSuggestedHere(r *run, withUnsent bool) bool {
	return slices.ContainsFunc(d.attrsOf(r.format, withUnsent), func(a attr) bool {
		return IsSuggestedMove(delta.Attribute{Type: a.key.Type, Name: a.key.Name, Value: a.value})
	})
}

// undoersOfMoves says which sides have rejected a move, or made one and cancelled it. That leaves two slots in a row, of which the first shows nothing.
func (d *Doc) undoersOfMoves(a Arrival) map[side]bool {
	sides := map[side]bool{}
	if d.arranged() == nil {
		return nil
	}
	for _, i := range d.order.slots {
		slot := d.find(d.order.stretches[i].first)
		if d.purposeOf(slot).Rejects {
			sides[a.sideOf(slot)] = true
		} else if from, to := d.shownBy(slot); from == to {
			if next := d.nextNamed(slot); next.run().isSlot() && a.sideOf(next) == a.sideOf(slot) {
				sides[a.sideOf(slot)] = true
			}
		}
	}
	return sides
}

// rescued returns the side whose moves alone make a run show, if either's do, and the Hide that they cancel.
func (d *Doc) rescued(r *run) (hide, side) {
	if !r.visible() || d.fate(r.fate).unsent.empty() {
		return hide{}, noSide
	}
	f := *d.fate(r.fate)
	movers, keeps := unsentSide, f.keeps.slice()
	if !f.hidden() {
		movers = arrivedSide
		for i := range keeps {
			keeps[i].Size = Weakest
		}
		f.keeps = listOf(keeps)
	}
	for _, unsent := range slices.Backward(f.unsent.slice()) {
		p := *unsent
		if p.kind == Keep && movers == unsentSide {
			p.claim.Size = Weakest
		}
		f.apply(&p)
	}
	if h, _ := f.hides.pop(); f.hidden() {
		return h, movers
	}
	return hide{}, noSide
}
