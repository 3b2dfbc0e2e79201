package text

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// A character's wording is in the layer of the cut that wrote it, and in every plane above. So to erase it or bring it back, a
// cut thaws its block, changes that as a replica would, and slices it again.

// noteBrought is bring for an outline, which has no flags. It leaves the value in an unseen mark, if the record was blank.
func (d *Doc) noteBrought(id uint32, a delta.Attribute) {
	r := *d.find(id).run()
	if id >= d.base || !d.fate(r.fate).blank && r.bytes == 0 {
		return
	}
	d.applyDeferred()
	r = *d.find(id).run()
	note := attr{Key{Type: AnchorType, Name: broughtPrefix + a.Type}, a.Value}
	w := d.writeOf(note)
	if w.stamp = (Stamp{Cut: d.cut, Era: 1, Tick: 1}); d.winner(r.format, w.attr) == nil && !d.isCovered(r.format, a.Type) {
		d.reword(rewording{id, d.put(r.format, w, nil)})
	}
}

// dropOvertakenNotes drops those for whose keys the window has a mark. Its cut may keep no trace of a removal.
func (w *outline) dropOvertakenNotes() {
	var changes []rewording
	for r := range w.all() {
		f := r.format
		for _, note := range w.endingOn(r) {
			if key := w.key(note.attr); note.isAnchor() && strings.HasPrefix(key.Name, broughtPrefix) {
				mark := w.winner(f, w.intern(attr{key: Key{Type: strings.TrimPrefix(key.Name, broughtPrefix)}}))
				if r.deletionLogged() || mark != nil && r.stamp.less(mark.stamp) {
					f = w.drop(f, note, nil)
					changes = append(changes, rewording{r.id, f})
				}
			}
		}
	}
	for _, c := range changes {
		w.reword(c)
	}
}

// withBroughtWording returns a run's format with those notes taken in.
func (d *Doc) withBroughtWording(r *run) format {
	f := r.format
	for _, note := range d.endingOn(r) {
		a := d.attrs[note.attr]
		if kind, isNote := strings.CutPrefix(a.Name, broughtPrefix); isNote && note.isAnchor() {
			f = d.drop(f, note, nil)
			if w := d.ownWrite(r, attr{Key{Type: kind}, a.Value}); d.awaits(f, w) {
				f = d.put(f, w, nil)
			}
		}
	}
	for _, flag := range d.endingOn(r) {
		if kind, isFlag := strings.CutPrefix(d.attrs[flag.attr].Name, erasedPrefix); isFlag && flag.isAnchor() && d.isCovered(f, kind) {
			f = d.drop(f, flag, nil)
		}
	}
	return f
}

// isCovered reports whether a format has the note that unflag leaves in an outline.
func (d *Doc) isCovered(f format, kind string) bool {
	return d.noted(f, Key{Type: AnchorType, Name: coveredPrefix + kind}) != ""
}

// notesOfCovering returns a write for each key of such notes.
func (d *Doc) notesOfCovering() (notes []write) {
	for id, a := range d.attrs {
		if a.Type == AnchorType && strings.HasPrefix(a.Name, coveredPrefix) {
			notes = append(notes, newWrite(uint32(id), attr{d.key(uint32(id)), a.Value}))
		}
	}
	return notes
}

// mayBeUnsettled reports whether settleWording may change a sheet, given the plane below it, which is at a pin.
func (y *symbols) mayBeUnsettled(below plane, s sheet, pin uint32) bool {
	if !slices.ContainsFunc(y.keys.all, func(k Key) bool { return k.isOfErasure() || k.mayHaveWording() }) {
		return false
	}
	for i, changes := range []track{s.writes, below.marks} {
		inForce, strips, done := make([]uint32, len(y.keys.all)), s.strips, uint32(0)
		var last *strip // that of the record before the change
		for _, c := range changes {
			ended := attr{y.keys.all[c.key], y.values.all[inForce[c.key]]}
			if inForce[c.key] = c.shown(); c.place%2 == 1 || ended.value == "" {
				continue
			}
			for ; done < c.place/2; last, strips = &strips[0], strips[1:] {
				done += strips[0].length * one(i == 0 || strips[0].carried(pin))
			}
			if ended.isWording() && (last.hidden() || !last.lives()) {
				return true
			}
		}
	}
	return false
}

// touchesErased reports whether a window may have done something to a record whose wording was erased.
func (b *revision) touchesErased() bool {
	isOfWording := func(c change) bool { return b.keys.all[c.key].isOfErasure() || b.keys.all[c.key].mayHaveWording() }
	comesBack := func(t traced) bool { return t.was >= 0 && t.hasContent && !t.hadContent }
	return slices.ContainsFunc(b.keys.all, Key.isOfErasure) &&
		(slices.ContainsFunc(b.fresh.writes, isOfWording) || slices.ContainsFunc(b.pieces, comesBack))
}

// withWordingSettled returns the shelf after settleWording on some of its blocks.
func (s *Shelf) withWordingSettled(unsettled []bool, erases bool, effort Effort) (*Shelf, error) {
	if !slices.Contains(unsettled, true) {
		return s, nil
	}
	w, err := s.apply(nil, nil, effort)
	if err != nil {
		return nil, err
	}
	p, blocks := s.unchanged(effort), make([]stack, len(s.blocks))
	p.undivided = true
	err = s.limited(effort, 0).each(len(blocks), func(i int) error {
		if blocks[i] = p.kept(i); !unsettled[i] {
			return nil
		}
		t, err := s.thawBlock(w, i, s.boundaries())
		if err == nil {
			t.sheet, err = t.withWordingSettled(s.boundaries(), erases)
		}
		if err != nil {
			return err
		}
		sliced, err := p.slice(t)
		copy(blocks[i:i+1], sliced)
		return err
	})
	if err != nil {
		return nil, err
	}
	return p.shelve(blocks)
}

func (t thawed) withWordingSettled(p pins, erases bool) (sheet, error) {
	a := newAssembler()
	gap := a.newFormatMaker(t.symbols, t.sheet.writes).at(0)
	if err := a.addSheet(t.symbols, t.sheet, t.text); err != nil {
		return sheet{}, err
	}
	d := a.document(p)
	if !d.settleWording(true, erases) {
		return t.sheet, nil
	}
	for _, note := range d.notesOfCovering() {
		gap = d.drop(gap, note, nil)
	}
	f := t.newFlattener(&d.state, gap)
	for r := range d.all() {
		f.add(r, 0, r.length)
	}
	return f.sheet(), nil
}
