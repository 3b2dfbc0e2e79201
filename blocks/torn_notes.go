package blocks

// A note from a file has no end marker. So a paragraph that is added at its end lies outside what a co-editor moves:
//
//	both have             Text.(Note.)More.
//	Ann moves the note    Text.More.(Note.)
//	Ben adds a paragraph  Text.(Note.¶Also.)More.
//	merged                Text.(Also.)More.(Note.)
//	mended                Text.More.(Note.¶Also.)

import (
	"maps"
	"slices"

	"github.com/stetsync/stet/delta"
)

// A StoredNote is where some blocks lie that read as one footnote, less its end marker.
type StoredNote struct {
	At, End int
	id      string
	path    []pathStep // up to the note
}

// NoteReference is the value of the mark "atom" on a footnote's reference.
const NoteReference = `"footnoteReference"`

// EndMarker returns the marker after which text is outside the note.
func (n StoredNote) EndMarker() delta.Op {
	return delta.Op{Insert: Marker, Attributes: delta.Attributes{{Type: "end", Value: "true"}, pathMark(n.path)}}
}

// CitedNotes returns the ids of a text's references, as they are stored.
func CitedNotes(text delta.Delta) map[string]bool {
	ids := map[string]bool{}
	for _, op := range text {
		if op.Attributes.Get("atom", "") == NoteReference {
			ids[op.Attributes.Get("atom.id", "")] = true
		}
	}
	return ids
}

// NotesByID returns StoredNotes by the ids that references give them.
func NotesByID(text delta.Delta) map[string][]StoredNote {
	notes, byID := StoredNotes(text), map[string][]StoredNote{}
	for _, key := range slices.Sorted(maps.Keys(notes)) {
		id := notes[key][0].id
		byID[id] = append(byID[id], notes[key]...)
	}
	return byID
}

// StoredNotes returns a text's outermost footnotes. Those that have one key are pieces of the same. A piece starts at its first
// block that is not struck out, so a note whose move is suggested is there once.
func StoredNotes(text delta.Delta) map[string][]StoredNote {
	notes := map[string][]StoredNote{}
	var container, key string // of the piece that is open
	for b := range storedBlocks(text) {
		depth := slices.IndexFunc(b.path, isNote)
		switch {
		case depth < 0 || b.isEnd() && depth == len(b.path)-1:
			container = ""
		case b.path[depth].id == container:
			notes[key][len(notes[key])-1].End = b.at + b.n
		case b.isEnd() || b.marker.Get("block.deletion", "") != "":
			container = ""
		default:
			container = b.path[depth].id
			id := b.marker.Get("in."+container+".id", "")
			key = container + " " + id
			notes[key] = append(notes[key], StoredNote{b.at, b.at + b.n, id, b.path[:depth+1]})
		}
	}
	return notes
}

// IsWholeNotes reports whether the first n characters of a passage are whole footnotes. It is given the marker before them, and
// the character after them if there is one.
func IsWholeNotes(previous delta.Attributes, passage delta.Delta, n int) bool {
	noteOf := func(path []pathStep) string {
		if depth := slices.IndexFunc(path, isNote); depth >= 0 {
			return path[depth].id
		}
		return ""
	}
	last, done := noteOf(parsePath(stringIn(previous, "in"))), 0
	for b := range storedBlocks(passage) {
		switch note := noteOf(b.path); {
		case b.at != done:
			return false
		case b.at == n:
			return note != last || b.isEnd()
		case note == "" || b.at == 0 && note == last:
			return false
		default:
			last, done = note, done+b.n
		}
	}
	return done == n
}

func isNote(s pathStep) bool { return s.typ == "footnote" }
