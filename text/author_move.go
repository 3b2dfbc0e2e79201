package text

import (
	"cmp"
	"slices"
	"unicode/utf8"
)

// Move puts the n characters from position at before position to, and returns the unsent edits that do so. Both positions
// are those before the move. They stay the same characters, so what others do to them meanwhile follows them, and they
// survive a co-editor's Hide that is at least as large. A move to within the passage, or to either end, writes nothing.
func (d *Doc) Move(by Author, at, n, to int) ([]Edit, error) {
	return d.moveBy(by, at, n, to, func(p *editWriter) { p.move(at, n, to, true) })
}

// Shift is Move without the protection from Hides. It is for a move that the writer has not asked for.
func (d *Doc) Shift(by Author, at, n, to int) ([]Edit, error) {
	return d.moveBy(by, at, n, to, func(p *editWriter) { p.move(at, n, to, false) })
}

// ShiftWords is Shift, but leaves behind any hidden text that follows the passage, which may yet come back there.
func (d *Doc) ShiftWords(by Author, at, n, to int) ([]Edit, error) {
	return d.moveBy(by, at, n, to, func(p *editWriter) {
		if p.applyDeferred(); n > 0 && (to < at || to > at+n) {
			p.shift(at, n, to, uint32(n), true)
		}
	})
}

func (d *Doc) moveBy(by Author, at, n, to int, move func(*editWriter)) ([]Edit, error) {
	if err := cmp.Or(d.fits(by, at, n, n), d.fits(by, to, 0, 0)); err != nil {
		return nil, err
	}
	p := d.writerFor(by)
	move(&p)
	return p.edits, p.err
}

// Paste finishes a move that began with a Hide. It undoes the replica's Hides of the passage, as Unhide does, moves
// what then shows of it to position to, and returns the unsent edits that do so. What co-editors have typed within the
// passage meanwhile comes along.
func (d *Doc) Paste(by Author, passage Passage, hider uint64, to int) ([]Edit, error) {
	if err := d.fits(by, to, 0, len(passage.Text)); err != nil {
		return nil, err
	}
	p := d.writerFor(by)
	p.pasteHidden(d.Renew(passage), hider, to)
	return p.edits, p.err
}

// pasteHidden takes a passage under the current cut.
func (p *editWriter) pasteHidden(passage Passage, hider uint64, to int) {
	left := p.seek(to - 1).id()
	p.keep(passage, hider, Claim{Size: uint32(utf8.RuneCountInString(passage.Text))})
	var rest []segment
	for seg := range p.recordsOf(passage) {
		if p.find(seg.id).run().visible() {
			rest = append(rest, seg)
		}
	}
	for len(rest) > 0 && p.err == nil {
		n := 1
		for n < len(rest) && p.together(rest[n-1].id+rest[n-1].n-1, rest[n].id) {
			n++
		}
		last := rest[n-1].id + rest[n-1].n - 1
		from := p.position(p.find(rest[0].id))
		p.move(from, p.positionAfter(p.find(last))-from, p.positionAfter(p.find(left)), false)
		left, rest = last, rest[n:]
	}
}

// together reports whether no move has parted two visible characters that were neighbours.
func (d *Doc) together(first, second uint32) bool {
	a, b := d.find(first), d.find(second)
	gap := d.position(b) - d.position(a)
	return gap == 1 || gap > 1 && d.holder(a.run().format) == d.holder(b.run().format)
}

// move writes a move, with or without its Keep.
func (p *editWriter) move(at, n, to int, keep bool) {
	if n <= 0 || at <= to && to <= at+n {
		return
	}
	p.applyDeferred()
	if keep {
		p.keep(p.Passage(at, n), 0, Claim{Size: uint32(n)})
	}
	p.shift(at, n, to, uint32(n), false)
}

// shift writes the Move for some or all of a passage of the given size. If tight, that ends with its last character.
func (p *editWriter) shift(at, n, to int, size uint32, tight bool) {
	ranges := p.rangesOfMove(at, n, tight)
	if len(ranges) <= MaxSpans || n == 1 {
		// One character with so many ranges is in the first. The rest only tidy what does not show.
		p.write(Edit{Kind: Move, At: p.slotAnchor(to), Claim: Claim{Size: size}, Ranges: ranges[:min(len(ranges), MaxSpans)]})
		return
	}
	half := n / 2
	p.shift(at, half, to, size, false)
	if to < at {
		at, to = at+half, to+half
	}
	p.shift(at, n-half, to, size, tight)
}

// rangesOfMove takes each piece of a passage, and releases it from the moves that it has had.
//
// It also releases each slot that was freed from a cycle. This move might end the cycle, and that slot would then jump.
func (d *Doc) rangesOfMove(at, n int, tight bool) (ranges []Range) {
	o := d.arranged()
	release := func(at, end Name, slots []slotName) {
		slices.Sort(slots)
		slots = slices.Compact(slots)
		for _, slot := range slots[:min(len(slots), maxReleases)] {
			if i, known := o.slots[slot]; known {
				ranges = append(ranges, Range{at, end, d.name(d.find(o.stretches[i].first))})
			}
		}
	}
	for _, piece := range d.pieces(at, n, tight, true) {
		if tight { // it takes the gap after the last character all the same, so that typing goes on there
			piece.end = d.name(d.nextNamed(piece.last))
		}
		ranges = append(ranges, Range{At: piece.at, End: piece.end})
		if o != nil {
			release(piece.at, piece.end, d.movesOnPiece(piece))
		}
	}
	if o != nil {
		for _, i := range o.freed {
			slot := d.find(o.stretches[i].first)
			release(d.name(slot), d.name(slot), d.movesOn(nil, slot.run().format))
		}
	}
	return ranges
}

// movesOnPiece lists the moves that any of a piece's named records has, perhaps more than once.
func (d *Doc) movesOnPiece(p piece) (slots []slotName) {
	done := format(0)
	for at := p.first; ; at = at.following() {
		r := at.run()
		for _, f := range []format{r.format, r.gapFormat} {
			if f != done && d.isNamed(r) {
				slots, done = d.movesOn(slots, f), f
			}
		}
		if r == p.last.run() {
			return slots
		}
	}
}

// slotAnchor returns what the slot of a move to a position goes after. That is after any hidden characters there, so that
// they stay with the text on their left.
func (d *Doc) slotAnchor(to int) Name {
	left := d.seek(to - 1)
	if left.offset+1 < left.run().length {
		return d.name(left)
	}
	start := left.run()
	for at := range d.onwards(left) {
		switch r := at.run(); {
		case r == start:
		case r.visible():
			return d.name(left)
		case r.died == never && !r.isSlot() && d.isNamed(r):
			left = location{at.leaf, at.runIndex, r.length - 1}
		}
	}
	return d.name(left)
}

// A piece is a part of a passage that is unbroken both as it reads and as it is stored, among the records that have names.
type piece struct {
	first, last location
	at, end     Name // of the first record, and of the named one after the last
}

// pieces divides the n characters from position at. Unless through is set, the passage reaches up to the next visible
// character; otherwise the last piece's end names its last character. The passage includes the records that have names
// but do not show, among them each slot that shows nothing outside it.
// It includes hidden characters only if withHidden is set.
//
// A slot that holds no character with a name may lengthen a piece, but starts none. Otherwise a paragraph that is moved to
// and fro would drag along all of its old slots, each as a piece.
func (d *Doc) pieces(at, n int, through, withHidden bool) (all []piece) {
	o := d.arranged()
	beyond := int32(-1) // the place of the stretch with the next visible character, if there is one
	if o != nil && at+n < d.Len() {
		beyond = o.stretches[d.seek(at+n).run().stretch].place
	}
	continues := func(from location) bool { return len(all) > 0 && d.nextNamed(all[len(all)-1].last) == from }
	take := func(from, last location) {
		if !continues(from) {
			all = append(all, piece{first: from})
		}
		all[len(all)-1].last = last
	}
	var empty []location // the slots that the walk is within, and in which it has met no character yet
	rest := uint32(n)
	for from := range d.onwards(d.seek(at)) {
		r := from.run()
		for len(empty) > 0 && o.stretches[empty[len(empty)-1].run().stretch].end <= o.stretches[r.stretch].place {
			empty = empty[:len(empty)-1]
		}
		if len(empty) > 0 && !r.isSlot() && d.isNamed(r) {
			for _, slot := range empty {
				take(slot, slot)
			}
			empty = empty[:0]
		}
		last := location{from.leaf, from.runIndex, r.length - 1}
		if r.visible() {
			if rest == 0 {
				break
			}
			last.offset = min(last.offset, from.offset+rest-1)
			rest -= last.offset + 1 - from.offset
		} else if !d.isNamed(r) || r.isSlot() && beyond >= 0 && beyond < o.stretches[r.stretch].end {
			continue
		} else if !withHidden && r.died == never && !r.isSlot() {
			continue
		} else if r.isSlot() && (len(empty) > 0 || !continues(from)) {
			empty = append(empty, from)
			continue
		}
		take(from, last)
		if rest == 0 && (through || last.offset+1 < r.length) {
			break
		}
	}
	for i := range all {
		p := &all[i]
		end := p.last
		if !through || i+1 < len(all) {
			end = d.nextNamed(p.last)
		}
		p.at, p.end = d.name(p.first), d.name(end)
	}
	return all
}

// nextNamed returns the next record in stored order that has a name, given one that does. It is the sentinel if there is none.
func (s *state) nextNamed(at location) location {
	if at.offset+1 < at.run().length {
		at.offset++
		return at
	}
	for at = at.following(); at.leaf != nil; at = at.following() {
		if s.isNamed(at.run()) {
			return at
		}
	}
	return location{leaf: s.leaves[0]}
}
