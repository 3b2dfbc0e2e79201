package text

import (
	"bytes"
	"slices"
	"unicode/utf8"
)

// A move takes the gap after its passage, so that "word" still becomes "words" if a co-editor adds the "s" meanwhile. But a
// paragraph that a co-editor starts there is no part of those words, and would split the sentence that they have gone to. Nor is a new
// chapter or row part of the one before it.

// A side says whether a record is unsent, has just arrived, or neither. Writers on opposite sides had not seen each other's work.
type side int

const (
	arrivedSide side = iota - 1
	noSide
	unsentSide
)

func (a Arrival) sideOf(at location) side {
	switch {
	case at.run().born == never:
		return unsentSide
	case a.has(at.run(), at.offset):
		return arrivedSide
	}
	return noSide
}

// LeaveBlocks releases from moves the blocks that were added at their ends meanwhile, and returns the unsent edits
// that do so. It looks at the moves that are among some inserted characters and slots, or that hold any of those.
func (d *Doc) LeaveBlocks(by Author, a Arrival, inserted []Span) []Edit {
	if d.slots == 0 {
		return nil
	}
	d.applyDeferred()
	var slots []uint32
	for _, span := range inserted {
		x, first := d.lookup(span.From, span.Len, span.From.Stamp.Cut)
		for seg := range x.within(first, span.Len) {
			for at := range d.locations(seg) {
				if at.run().isSlot() {
					slots = append(slots, at.id())
				}
				if slot, held := d.slotOf(at); held {
					slots = append(slots, slot.id())
				}
			}
		}
	}
	slices.Sort(slots)
	p := d.writerFor(by)
	for slots = slices.Compact(slots); len(slots) > 0 && p.err == nil; slots = slots[1:] {
		slot := d.find(slots[0])
		if blocks, found := d.blocksAtEnd(slot, a); found {
			id, unmarks := blocks.first.id(), d.withoutSuggestedMove(blocks, slot)
			p.release(blocks, append(d.emptiedMoves(blocks, a, a.sideOf(slot)), d.fate(slot.run().fate).slot))
			for _, e := range unmarks {
				p.write(e)
			}
			if next, held := d.slotOf(d.find(id)); held && next.id() != slots[0] { // the words had been moved before
				slots = append(slots, next.id())
			}
		}
	}
	return p.edits
}

// emptiedMoves returns one side's moves of some blocks that show nothing, as later ones have taken all their words. The blocks leave
// those too, or they would stand alone where the words have only been on their way. And such a move may be spent, and dropped meanwhile.
func (d *Doc) emptiedMoves(blocks piece, a Arrival, movers side) (emptied []slotName) {
	o, met := d.arranged(), map[slotName]bool{}
	for at := range d.runsOf(blocks) {
		for _, name := range d.movesOn(nil, at.run().format) {
			if i, known := o.slots[name]; known && !met[name] && len(emptied) < maxReleases {
				slot := d.find(o.stretches[i].first)
				if from, to := d.shownBy(slot); from == to && a.sideOf(slot) == movers {
					emptied = append(emptied, name)
				}
			}
			met[name] = true
		}
	}
	return emptied
}

// withoutSuggestedMove returns the marks that take some blocks out of the suggestion that a slot's move is, if it is one.
func (d *Doc) withoutSuggestedMove(blocks piece, slot location) (marks []Edit) {
	from, _ := d.shownBy(slot)
	for _, id := range d.winners(nil, blocks.first.run().format) {
		if before := d.position(blocks.first) - 1; IsSuggestedMove(d.attrs[id]) && before >= from && d.reads(before, 1, d.attrs[id]) {
			marks = append(marks, Edit{Kind: Mark, Key: d.key(id), At: d.name(blocks.first), End: d.name(d.nextNamed(blocks.last))})
		}
	}
	return marks
}

// blocksAtEnd returns what a slot shows from its first marker on, or from a peer if it starts with one, if that is from the other side and no older text follows.
func (d *Doc) blocksAtEnd(slot location, a Arrival) (blocks piece, found bool) {
	other := -a.sideOf(slot)
	if other == noSide {
		return piece{}, false
	}
	from, to := d.shownBy(slot)
	pos := from + d.beforeMarker(from, to-from)
	if pos == from && pos < to {
		pos = d.peerAtEnd(from, to, a, other)
	}
	if pos == to {
		return piece{}, false
	}
	for isOver := false; pos < to; {
		at := d.seek(pos)
		start := pos
		pos += int(at.run().length - at.offset)
		for inner, _ := d.slotOf(at); inner.id() != slot.id(); inner, _ = d.slotOf(at) {
			at = inner
			if from, pos = d.shownBy(inner); from != start {
				return piece{}, false
			}
		}
		switch side := a.sideOf(at); {
		case side == noSide, side != other && !found:
			return piece{}, false
		case !found:
			blocks, found = piece{first: at, last: at.end()}, true
		case side != other || d.level(at) != d.level(blocks.first):
			isOver = true
		case !isOver:
			blocks.last = at.end()
		}
	}
	return blocks, found
}

// peerAtEnd returns where one side has started the next chapter or row, within the new text that ends some blocks, or else their end.
func (d *Doc) peerAtEnd(from, to int, a Arrival, writers side) int {
	start := to
	for start > from+1 && a.sideOf(d.seek(start-1)) != noSide {
		start--
	}
	for _, pos := range (&editWriter{Doc: d}).positionsOf("\n", start, to-start) {
		if a.sideOf(d.seek(pos)) == writers && d.startsPeer(from, pos) {
			return pos
		}
	}
	return to
}

// beforeMarker returns how many of the n characters from a position come before any marker.
func (d *Doc) beforeMarker(pos, n int) (count int) {
	for at, k := range d.visibleRange(pos, n) {
		words, _, found := bytes.Cut(d.contentAt(at, k), []byte("\n"))
		if count += utf8.RuneCount(words); found {
			break
		}
	}
	return count
}
