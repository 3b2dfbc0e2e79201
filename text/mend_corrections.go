package text

import (
	"slices"

	"github.com/stetsync/stet/delta"
)

// A correction is stored within the text that it replaces, and so shares the moves and marks of the gap that it is in. Those are
// the right ones unless a co-editor's range ends at just that place, which the mends here are for:
//
//	[big ]two[fox]    a move of "big " alone would take "two" out of its sentence
//	page [5]6         a comment that ends with "5" would leave out "6"

// correctedKey is that of an unseen mark on the character that a correction follows.
var correctedKey = Key{Type: AnchorType, Name: "corrected"}

// NoteCorrection records that a correction follows a character which it replaces, and returns the unsent edits that do so.
func (d *Doc) NoteCorrection(by Author, id ID) ([]Edit, error) {
	p := d.writerFor(by)
	if at, _ := d.record(IDSpan{id, 1}); at.leaf != nil && d.isNamed(at.run()) {
		p.write(Edit{Kind: Mark, Key: correctedKey, Value: "true", Through: true, At: d.name(at), End: d.name(at)})
	}
	return p.edits, p.err
}

// NotesCorrection reports whether NoteCorrection has made the edit.
func (e *Edit) NotesCorrection() bool { return e.Kind == Mark && e.Key == correctedKey }

// A correction is one side's new text, and the older character that it follows.
type correction struct {
	piece
	old location
}

func (d *Doc) corrections(a Arrival) (all []correction) {
	note := d.intern(attr{key: correctedKey})
	for at := (location{leaf: d.leaves[0]}).following(); at.leaf != nil; at = at.following() {
		w := d.winner(at.run().format, note)
		if w == nil || !d.isNamed(at.run()) {
			continue
		}
		f, writers := d.fate(at.run().fate), arrivedSide
		stands := f.hidden()
		if last, _ := f.unsent.pop(); w.unsent {
			writers, stands = unsentSide, last != nil && last.kind == Hide
		}
		c := correction{old: at.end()}
		for next := d.nextNamed(c.old); stands && next.id() != sentinel.id && a.sideOf(next) != noSide; next = d.nextNamed(next.end()) {
			if a.sideOf(next) == writers {
				if c.last = next.end(); c.first.leaf == nil {
					c.first = next
				}
			}
		}
		if c.first.leaf != nil {
			all = append(all, c)
		}
	}
	return all
}

// LookAtMovedCorrections returns a mend that releases a correction from a move which has saved only a part of what it replaces.
func (d *Doc) LookAtMovedCorrections() Mend {
	arrival := d.NextArrival()
	return func(by Author) ([]Edit, error) {
		d.applyDeferred()
		var releases []Edit
		for _, c := range d.corrections(arrival) {
			slot, held := d.slotOf(c.first)
			if held && c.old.run().visible() && arrival.sideOf(slot) == -arrival.sideOf(c.first) {
				released := Range{d.name(c.first), d.name(d.nextNamed(c.last)), d.name(slot)}
				releases = append(releases, Edit{Kind: Move, At: released.From, Claim: Claim{Size: 1}, Ranges: []Range{released}})
			}
		}
		return d.writeAll(by, releases)
	}
}

// LookAtMarkedCorrections returns a mend that carries a mark on over the correction of its last character.
func (d *Doc) LookAtMarkedCorrections() Mend {
	d.applyDeferred()
	arrival, before := d.NextArrival(), map[Stamp][]attr{}
	for _, c := range d.corrections(arrival) {
		before[c.first.run().stamp] = d.attrsOf(c.old.run().format, true)
	}
	return func(by Author) ([]Edit, error) {
		d.applyDeferred()
		var marks []Edit
		for _, c := range d.corrections(arrival) {
			was, is := d.attrsOf(c.old.run().format, false), d.attrsOf(c.old.run().format, true)
			if arrival.sideOf(c.first) == unsentSide {
				var known bool
				if was, known = before[c.first.run().stamp]; !known { // a cut has closed what lay between them, so nothing says which marks are new
					continue
				}
			}
			has := d.attrsOf(c.first.run().format, true)
			for i, a := range slices.Concat(is, was) {
				want, isSuggestion := valueIn(is, a.key), a.key.Type == "insertion" || a.key.Type == "deletion"
				t := d.writerFor(by).Types.of(delta.Attribute{Type: a.key.Type, Name: a.key.Name})
				if i >= len(is) && want != "" || isSuggestion || t.carrier() != "" || c.old.run().visible() {
					continue
				}
				if found := valueIn(was, a.key); found != want && found == valueIn(has, a.key) {
					marks = append(marks, Edit{Kind: Mark, Key: a.key, Value: want, Through: true, At: d.name(c.first), End: d.name(c.last)})
				}
			}
		}
		return d.writeAll(by, marks)
	}
}

// attrsOf lists a format's writes that a reading goes by, with or without the unsent ones.
func (d *Doc) attrsOf(f format, withUnsent bool) (all []attr) {
	for _, w := range d.writes(nil, f) {
		if !w.isUnseen() && (withUnsent && *d.winner(f, w.attr) == w || !withUnsent && !w.unsent) && !w.removal {
			all = append(all, attr{d.key(w.attr), d.attrs[w.attr].Value})
		}
	}
	return all
}

func valueIn(attrs []attr, key Key) string {
	if i := slices.IndexFunc(attrs, func(a attr) bool { return a.key == key }); i >= 0 {
		return attrs[i].value
	}
	return ""
}
