package text

// A block's style, and words that are typed at its start, hang on its marker. A writer who cuts or moves all of the block's words
// leaves that behind. So the later laptop hangs both on the first letter instead, whether that shows or is on a clipboard.

import (
	"cmp"
	"slices"
)

// styleKey is an unseen mark on the first letter of a clipboard that a co-editor has not deleted. It has that one's change to the style of the block.
var styleKey = Key{Type: AnchorType, Name: "style"}

// NotesStyle reports whether NoteStyle has made the edit.
func (e *Edit) NotesStyle() bool { return e.Kind == Mark && e.Key == styleKey && e.Value != "" }

// letterAt returns the character that an anchor names, if it shows or can be brought back.
func (d *Doc) letterAt(a Anchor) (_ location, ok bool) {
	d.applyDeferred()
	if _, ok = d.Locate(a); !ok {
		return location{}, false
	}
	at, _ := d.resolve(a.Name, a.Cut, false)
	return at, at.run().died == never && d.isNamed(at.run())
}

// IsHidden reports whether a character does not show, and can be brought back.
func (d *Doc) IsHidden(a Anchor) bool {
	at, ok := d.letterAt(a)
	return ok && !at.run().visible()
}

// StartsClipboard reports whether a character is hidden, and was the first of a passage that may yet be pasted.
func (d *Doc) StartsClipboard(a Anchor) bool {
	at, ok := d.letterAt(a)
	return ok && !at.run().visible() && d.noted(at.run().format, markerKey) != ""
}

// NoteStyle leaves some JSON on a letter until that is next cut, and returns the unsent edits that do so.
func (d *Doc) NoteStyle(by Author, letter Anchor, value string) ([]Edit, error) {
	p := d.writerFor(by)
	if at, ok := d.letterAt(letter); ok && checkAttr(attr{styleKey, value}) == nil {
		p.note([]segment{{id: at.id(), n: 1}}, styleKey, value)
	}
	return p.edits, p.err
}

// NotedStyle returns what NoteStyle has left on a letter, and that letter's position if it shows.
func (d *Doc) NotedStyle(id ID) (value string, pos int) {
	d.applyDeferred()
	if at, _ := d.record(IDSpan{id, 1}); at.leaf != nil && at.run().visible() {
		return d.noted(at.run().format, styleKey), d.position(at)
	}
	return "", 0
}

// PastedStyles returns the letters on which NoteStyle has left something, and which show only by an unsent edit.
func (d *Doc) PastedStyles() (letters []ID) {
	d.applyDeferred()
	for at := (location{leaf: d.leaves[0]}).following(); at.leaf != nil; at = at.following() {
		if r := at.run(); r.fate != 0 && r.visible() && d.fate(r.fate).awaitsKeep() && d.noted(r.format, styleKey) != "" {
			letters = append(letters, d.idOf(at))
		}
	}
	return letters
}

// ShiftInto is ShiftWords for words that are to stay before a letter, even if that is moved or its move is cancelled. Only the gap
// after a character goes with it, so their slot goes there, and takes that character too.
func (d *Doc) ShiftInto(by Author, at, n int, letter Anchor) ([]Edit, error) {
	return d.moveBy(by, at, n, at, func(p *editWriter) {
		to, ok := p.letterAt(letter)
		if !ok || n == 0 {
			return
		}
		holder, _ := p.slotOf(to)
		taken, succeeds := Range{At: p.name(to)}, p.succeeding(holder, 1)
		after := taken.At
		var around []slotName // these may hold the letter, now or after an undo, and must not be moved into themselves
		for l, held := to, true; held; l, held = p.slotOf(l) {
			around = p.movesOn(around, l.run().format)
		}
		takesSlots := true
		for slot, held := p.slotOf(p.seek(at)); held; slot, held = p.slotOf(slot) {
			from, end := p.shownBy(slot)
			takesSlots = takesSlots && (from < at || end > at+n || !slices.Contains(around, p.fate(slot.run().fate).slot))
		}
		for _, r := range p.reaches(at, n, false, takesSlots) {
			p.write(Edit{Kind: Move, At: after, Claim: Claim{Size: r.size}, Ranges: append(r.succeeds, Range{At: r.at, End: r.end})})
			after = p.name(p.lastInserted())
			taken.End = cmp.Or(taken.End, after)
		}
		if taken.End != (Name{}) {
			p.write(Edit{Kind: Move, At: after, Claim: Claim{Size: 1}, Ranges: append(succeeds, taken)})
		}
	})
}

// LeadIn returns where the words start that ShiftInto has put before a letter, or else where that is. It must show, or be hidden.
func (d *Doc) LeadIn(id ID) int {
	d.applyDeferred()
	letter, _ := d.record(IDSpan{id, 1})
	pos := d.position(letter)
	holder, held := d.slotOf(letter)
	if !held {
		return pos
	}
	at := letter
	for at.id() != sentinel.id && !at.run().isSlot() && d.level(at) == d.level(letter) {
		at = d.nextNamed(at.end())
	}
	start, isOwn := pos, false
	for ; at.run().isSlot(); at = d.nextNamed(at) {
		if from, to := d.shownBy(at); from < to && to <= pos {
			start = min(start, from)
		}
		isOwn = isOwn || at.id() == holder.id()
	}
	if !isOwn || d.beforeMarker(start, pos-start) < pos-start {
		return pos
	}
	return start
}

// WereMovedTogether reports whether one writer has at one time moved the characters at two positions, and not the one before the first.
func (d *Doc) WereMovedTogether(first, last int) bool {
	d.applyDeferred()
	movers := func(pos int) (all []Stamp) {
		for slot, held := d.slotOf(d.seek(pos)); held; slot, held = d.slotOf(slot) {
			if from, _ := d.shownBy(slot); from >= first {
				s := d.fate(slot.run().fate).slot.stamp()
				all = append(all, Stamp{Cut: s.Cut, Era: s.Era, Replica: s.Replica})
			}
		}
		return all
	}
	for _, a := range movers(first) {
		for _, b := range movers(last) {
			if a == b {
				return true
			}
		}
	}
	return false
}
