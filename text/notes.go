package text

import (
	"slices"

	"github.com/stetsync/stet/delta"
)

// A note is a name on a range of the text, for the protocol's own use. It is written as the removal of a mark that
// nobody sets, so it changes no reading. All that sets it apart is that cuts keep it for a while.

// NoteType is the mark type of notes. Applications must not use it.
const NoteType = "stet:note"

// noteLife is how many cuts a note lasts.
const noteLife = 4096

// Note puts a name on the n characters from position at, and returns the unsent edits that do so. Text typed among them
// gets it too, and if it grows, so does text typed at their end.
func (d *Doc) Note(by Author, at, n int, name string, grows bool) ([]Edit, error) {
	key := Key{NoteType, name, d.cut}
	if err := d.fits(at, n, n); err != nil || n == 0 {
		return nil, err
	} else if err := checkAttr(attr{key: key}); err != nil {
		return nil, err
	}
	p := d.pen(by)
	p.mark(at, n, key, "", !grows)
	return p.edits, p.err
}

// Notes returns the notes on the visible text, as a patch that would set each as an attribute.
func (d *Doc) Notes() delta.Delta {
	var b delta.Builder
	var writes []write
	for r := range d.all() {
		if !r.visible() {
			continue
		}
		var notes delta.Attributes
		writes = d.writes(writes[:0], r.on)
		for _, w := range writes {
			if a := d.attrs[w.attr]; a.Type == NoteType {
				notes = append(notes, delta.Attribute{Type: a.Type, Name: a.Name, Value: "true"})
			}
		}
		b.Retain(int(r.n), slices.Compact(notes)) // writes are in order of name
	}
	return b.Delta()
}

// lasts reports whether an attr is a note that the given cut keeps.
func (t *attrTable) lasts(id, cut uint32) bool {
	return t.attrs[id].Type == NoteType && cut-t.since[id] <= noteLife
}
