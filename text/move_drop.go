package text

import (
	"container/heap"
	"iter"
	"maps"
	"slices"
)

// A slot that holds nothing is of no use once nothing can give it text again. Only a laptop can tell that, since an undo
// does so and no cut knows what can be undone. So a writer drops the slot, with an ordinary edit. It is then a tombstone, which
// keeps its rank for the late moves that succeed it, and goes as any tombstone does.

// drops reports whether the range drops the slot that From names.
func (r *Range) drops() bool { return r.At == Name{} && r.End == Name{} && r.From != Name{} }

// DropsSlots reports whether the edit is a Move that does so. It drops its own slot too, and so moves nothing.
func (e *Edit) DropsSlots() bool {
	return e.Kind == Move && slices.ContainsFunc(e.Ranges, func(r Range) bool { return r.drops() })
}

// dropSlots does that part of a valid Move.
func (d *Doc) dropSlots(e arrival) {
	died := int32(unsent)
	if e.logged {
		died = int32(d.cut)
	}
	names := []Name{{Stamp: e.Stamp}}
	for _, r := range e.Ranges {
		if r.drops() {
			names = append(names, r.From)
		}
	}
	for _, name := range names {
		if at, ok := d.named(name, e.Stamp.Cut, e.logged); ok {
			d.dropSlot(at, died)
		}
	}
}

// dropSlot does nothing to a record that is not a slot.
func (d *Doc) dropSlot(at location, died int32) {
	if at.run().isSlot() && died < at.run().died {
		at.leaf.unshare()
		at.run().died = died
	}
	d.standing, d.holders = nil, nil
}

// stands reports whether the slot of a piece has not been dropped. The first call takes one pass over the runs.
func (s *state) stands(piece uint32) bool {
	if s.standing == nil {
		s.standing = make(map[slotName]bool, s.slots)
		for name := range s.standingSlots() {
			s.standing[name] = true
		}
	}
	return s.standing[slotName(s.attrs[piece].Name)]
}

// DropSpentMoves drops the slots and releases the pieces of the moves that can never hold anything again, and returns the
// unsent edits that do so. It is given all the cuts that laptops hold, and no edit under those reads differently for it.
// It is told which moves are final, so that nobody will cancel them or make them again.
//
// It takes a few passes over the runs. It does nothing if the document lacks one of the cuts, and so the records which that can name.
func (d *Doc) DropSpentMoves(by Author, held []uint32, isFinal func(move Stamp) bool) ([]Edit, error) {
	spent, _ := d.SpentMoves(held, isFinal)
	return d.DropMoves(by, spent)
}

// SpentMoves returns the moves that DropSpentMoves would drop, and those that it does not take for final. No late edit gives a spent move
// anything to hold, nor does a mend (see emptiedMoves), so it may be dropped under any later cut.
func (d *Doc) SpentMoves(held []uint32, isFinal func(move Stamp) bool) (spent, open []Stamp) {
	if d.applyDeferred(); d.slots == 0 || slices.ContainsFunc(held, func(cut uint32) bool { return !d.pins.has(cut) }) {
		return nil, nil
	}
	all := append(pins{d.cut}, held...)
	for e := range d.outbox.all() {
		all = append(all, e.Stamp.Cut)
	}
	slices.Sort(all)
	all = slices.Compact(all)
	moves := d.finalMoves(all, isFinal)
	for name := range d.standingSlots() {
		if _, isFinal := moves[name]; !isFinal {
			open = append(open, name.stamp())
		}
	}
	d.spareHolders(all, moves)
	for _, name := range slices.Sorted(maps.Keys(moves)) {
		spent = append(spent, name.stamp())
	}
	return spent, open
}

func (s *state) standingSlots() iter.Seq2[slotName, *run] {
	return func(yield func(slotName, *run) bool) {
		for r := range s.all() {
			if r.isSlot() && r.died == never && !yield(s.fate(r.fate).slot, r) {
				return
			}
		}
	}
}

// DropMoves drops some of the moves that SpentMoves has returned, here or on a replica with more pins.
func (d *Doc) DropMoves(by Author, spent []Stamp) ([]Edit, error) {
	if len(spent) == 0 {
		return nil, nil
	}
	isSpent, slots := make(map[Stamp]bool, len(spent)), map[slotName]Name{}
	for _, move := range spent {
		isSpent[move] = true
	}
	d.applyDeferred()
	for name, r := range d.standingSlots() {
		if isSpent[name.stamp()] {
			slots[name] = d.name(d.find(r.id))
		}
	}
	var ranges [][]Range // by edit
	for _, own := range d.rangesToDrop(slots) {
		if last := len(ranges) - 1; last >= 0 && len(ranges[last])+len(own) <= MaxSpans {
			ranges[last] = append(ranges[last], own...)
		} else {
			ranges = append(ranges, own[:min(len(own), MaxSpans)])
		}
	}
	p := d.writerFor(by)
	for _, some := range ranges {
		p.write(Edit{Kind: Move, Claim: Claim{Size: 1}, Ranges: some})
	}
	return p.edits, p.err
}

// Coeditors is what a laptop knows of the others: which cuts they hold, and whose moves they may undo.
type Coeditors interface {
	// DropSpentMoves is Doc.DropSpentMoves, given which of the author's own moves are final.
	DropSpentMoves(by Author, isFinal func(own Stamp) bool) ([]Edit, error)
}

// A finalMove is one that nobody will cancel, and that each pin has either seen whole or cannot name.
type finalMove struct {
	epoch int // how many pins cannot name it
}

func (d *Doc) finalMoves(p pins, isFinal func(Stamp) bool) map[slotName]finalMove {
	moves := map[slotName]finalMove{}
	for name, r := range d.standingSlots() {
		if !p.anyIn(int32(r.stamp.Cut), r.born) && isFinal(name.stamp()) {
			moves[name] = finalMove{p.countUpTo(r.born)}
		}
	}
	if d.mayHaveNote(rescueKey) { // EndRescues goes by all the moves of such text
		for r := range d.all() {
			if r.visible() && d.noted(r.format, rescueKey) != "" {
				for _, name := range d.movesOn(nil, r.format) {
					delete(moves, name)
				}
			}
		}
	}
	for e := range d.outbox.all() { // the log has yet to hear of these releases
		for _, r := range e.Ranges {
			if at, ok := d.named(r.From, e.Stamp.Cut, false); ok {
				delete(moves, d.fate(at.run().fate).slot)
			}
		}
	}
	return moves
}

// spareHolders removes each move that is the lowest of its epoch on some record or gap, other than a spent slot of that epoch
// and the gap after that, if no text can land there.
// A move of another epoch does not count against it, since a laptop that knows only one of the two can release text from that one.
func (d *Doc) spareHolders(p pins, moves map[slotName]finalMove) {
	if len(moves) == 0 {
		return
	}
	names := slices.Sorted(maps.Keys(moves))
	found := make([]struct {
		inForce, hasPiece bool
		heldBy            []int
	}, len(names))
	var spared []int
	epochs, touched := make([]markHeap, len(p)+1), map[int]bool{} // of indexes in names
	lowest := slices.Repeat([]int{-1}, len(epochs))
	follower, endsScan := pieceFollower{formatTable: &d.formatTable}, d.slotsBeforeLateText(p)
	for r, isRoot := range d.neededBy(p) {
		slot, isFinalSlot := slices.BinarySearch(names, d.fate(r.fate).slot)
		for nth, f := range []format{r.format, r.gapFormat}[one(isRoot || r.deletionLogged()):] {
			isFinalSlot = isFinalSlot && (nth == 0 || !endsScan[r.id])
			for name, begins := range follower.moveTo(f) {
				if i, isFinal := slices.BinarySearch(names, name); isFinal {
					found[i].inForce, found[i].hasPiece, touched[moves[name].epoch] = begins, true, true
					if begins {
						heap.Push(&epochs[moves[name].epoch], i)
					}
				}
			}
			for epoch := range touched {
				h := &epochs[epoch]
				for h.Len() > 0 && !found[h.IntSlice[0]].inForce {
					heap.Pop(h)
				}
				switch {
				case h.Len() == 0:
					lowest[epoch] = -1
					delete(touched, epoch)
					continue
				case isRoot && h.IntSlice[0] == lowest[epoch]: // a cut may have dropped it, as being like the gap before
				case isFinalSlot && moves[names[slot]].epoch == epoch:
					found[slot].heldBy = append(found[slot].heldBy, h.IntSlice[0])
				default:
					spared = append(spared, h.IntSlice[0])
					delete(touched, epoch)
				}
				lowest[epoch] = h.IntSlice[0]
			}
		}
	}
	for _, f := range found {
		if !f.hasPiece { // a pin may have seen it show text, before it was cancelled
			spared = append(spared, f.heldBy...)
		}
	}
	for ; len(spared) > 0; spared = spared[1:] {
		i := spared[0]
		delete(moves, names[i])
		spared, found[i].heldBy = append(spared, found[i].heldBy...), nil
	}
}

// slotsBeforeLateText returns the ids of the slots after which some pin's insert would stop, having passed over them as newer.
func (d *Doc) slotsBeforeLateText(p pins) map[uint32]bool {
	ids, last := map[uint32]bool{}, new(run)
	comesBefore := func(typedUnder uint32) {
		if last.isSlot() && p.anyIn(int32(typedUnder), int32(last.stamp.Cut)-1) {
			ids[last.id] = true
		}
	}
	for r, isRoot := range d.neededBy(p) {
		if !isRoot {
			comesBefore(r.stamp.Cut)
			last = r
		}
	}
	comesBefore(0)
	return ids
}

// rangesToDrop returns, for each of some moves, the range that drops it and those that release its pieces.
func (d *Doc) rangesToDrop(slots map[slotName]Name) (all [][]Range) {
	names := slices.Sorted(maps.Keys(slots))
	for _, name := range names {
		all = append(all, []Range{{From: slots[name]}})
	}
	follower := pieceFollower{formatTable: &d.formatTable}
	for at := d.nextNamed(d.find(sentinel.id)); at.id() != sentinel.id; at = d.nextNamed(at.end()) {
		for name, begins := range follower.moveTo(at.run().format) {
			i, isSpent := slices.BinarySearch(names, name)
			if !isSpent {
				continue
			}
			switch here, last := d.name(at), &all[i][len(all[i])-1]; {
			case !begins:
				last.End = here
			case last.End == here:
				last.End = Name{}
			default:
				all[i] = append(all[i], Range{At: here, From: last.From})
			}
		}
	}
	return all
}

// A pieceFollower goes from one format to the next.
type pieceFollower struct {
	*formatTable
	last       format
	gone, come []write
}

// moveTo yields the moves whose pieces end, and then those whose pieces begin. One that goes on may be among both.
func (p *pieceFollower) moveTo(next format) iter.Seq2[slotName, bool] {
	p.gone, p.come = p.differences(p.gone[:0], p.come[:0], p.last, next)
	p.last = next
	return func(yield func(slotName, bool) bool) {
		for i, writes := range [][]write{p.gone, p.come} {
			for _, w := range writes {
				if w.isMove() && !w.removal && !yield(slotName(p.attrs[w.attr].Name), i == 1) {
					return
				}
			}
		}
	}
}
