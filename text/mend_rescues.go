package text

import "slices"

// A move's Keep cancels a deletion that had not seen it, and nothing takes a Keep back. So if the move has been undone by the time
// that the two meet, the later laptop hides the text again.
//
// If that is the mover's, its Hide is not the deleter's to undo. So it has the weakest claim, which the Keep of any undo beats.

// Weakest is the size of a Hide that yields to every Keep with a size, and of a Keep that beats no other Hide.
const Weakest = MaxTick

// LookAtUndoneMoves returns that mend.
func (d *Doc) LookAtUndoneMoves() Mend {
	arrival, savedEarlier := d.NextArrival(), false
	for r := range d.all() {
		_, movers := d.rescued(r)
		savedEarlier = savedEarlier || movers == arrivedSide // by a move that will not count as new
	}
	return func(by Author) ([]Edit, error) {
		d.applyDeferred()
		var claims []Claim
		records, haveUndone := map[Claim][]segment{}, d.undoersOfMoves(arrival)
		for at := (location{leaf: d.leaves[0]}).following(); at.leaf != nil; at = at.following() {
			r := at.run()
			claim, movers := d.rescued(r)
			if movers == noSide || !haveUndone[movers] || claim.Verdict || movers == arrivedSide && savedEarlier || d.isMovedBy(movers, arrival, at) {
				continue
			} else if movers == unsentSide {
				claim.Size = Weakest
			}
			if records[claim] == nil {
				claims = append(claims, claim)
			}
			records[claim] = append(records[claim], segment{id: r.id, n: r.length})
		}
		p := d.writerFor(by)
		for _, claim := range claims {
			p.hideRecords(claim, records[claim])
		}
		return p.edits, p.err
	}
}

// undoersOfMoves says which sides have made a move and cancelled it. That leaves two slots in a row, of which the first shows nothing.
func (d *Doc) undoersOfMoves(a Arrival) map[side]bool {
	sides := map[side]bool{}
	if d.arranged() == nil {
		return nil
	}
	for _, i := range d.order.slots {
		slot := d.find(d.order.stretches[i].first)
		if from, to := d.shownBy(slot); from == to {
			if next := d.nextNamed(slot); next.run().isSlot() && a.sideOf(next) == a.sideOf(slot) {
				sides[a.sideOf(slot)] = true
			}
		}
	}
	return sides
}

// rescued returns the side whose moves alone make a run show, if either's do, and the claim of the Hide that they cancel.
func (d *Doc) rescued(r *run) (Claim, side) {
	if !r.visible() || d.fate(r.fate).unsent.empty() {
		return Claim{}, noSide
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
		return h.Claim, movers
	}
	return Claim{}, noSide
}

// isMovedBy reports whether some move of one side still has a record, or a slot that shows it.
func (d *Doc) isMovedBy(movers side, a Arrival, at location) bool {
	for held := true; held; at, held = d.slotOf(at) {
		for _, name := range d.movesOn(nil, at.run().format) {
			if i, known := d.arranged().slots[name]; known && a.sideOf(d.find(d.order.stretches[i].first)) == movers {
				return true
			}
		}
	}
	return false
}
