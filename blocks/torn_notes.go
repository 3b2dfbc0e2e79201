package blocks

// A note from a file has no end marker. So a paragraph that is added at its end lies outside what a co-editor moves:
//
//	both have             Text.(Note.)More.
//	Ann moves the note    Text.More.(Note.)
//	Ben adds a paragraph  Text.(Note.¶Also.)More.
//	merged                Text.(Also.)More.(Note.)
//	mended                Text.More.(Note.¶Also.)

import (
	"slices"

	"github.com/stetsync/stet/delta"
)

// A StoredNote is where some blocks lie that read as one footnote, less its end marker.
type StoredNote struct{ At, End int }

// StoredNotes returns a text's outermost footnotes. Those that have one key are pieces of the same. A piece starts at its first
// block that is not struck out, so a note whose move is suggested is there once.
func StoredNotes(text delta.Delta) map[string][]StoredNote {
	notes := map[string][]StoredNote{}
	var container, key string // of the piece that is open
	for b := range storedBlocks(text) {
		depth := slices.IndexFunc(b.path, func(s pathStep) bool { return s.typ == "footnote" })
		switch {
		case depth < 0 || b.isEnd() && depth == len(b.path)-1:
			container = ""
		case b.path[depth].id == container:
			notes[key][len(notes[key])-1].End = b.at + b.n
		case b.isEnd() || b.marker.Get("block.deletion", "") != "":
			container = ""
		default:
			container = b.path[depth].id
			key = container + " " + b.marker.Get("in."+container+".id", "")
			notes[key] = append(notes[key], StoredNote{b.at, b.at + b.n})
		}
	}
	return notes
}
