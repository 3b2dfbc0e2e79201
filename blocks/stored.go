package blocks

import (
	"iter"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// A storedBlock is a marker and the text after it, as they lie in a text.
type storedBlock struct {
	at, n  int
	marker delta.Attributes
	path   []pathStep
}

func (b storedBlock) isEnd() bool { return b.marker.Get("end", "") != "" }

// pathMark returns the mark that stores a path, or removes it if the path is empty.
func pathMark(path []pathStep) delta.Attribute {
	if len(path) == 0 {
		return delta.Attribute{Type: "in"}
	}
	steps := make([]string, len(path))
	for i, s := range path {
		steps[i] = escapeType(s.typ) + ":" + s.id
	}
	return delta.Attribute{Type: "in", Value: delta.Quote(strings.Join(steps, "/"))}
}

func storedBlocks(text delta.Delta) iter.Seq[storedBlock] {
	return func(yield func(storedBlock) bool) {
		var open storedBlock
		isOpen := false
		for _, op := range text {
			for rest, found := op.Insert, true; found; {
				var words string
				words, rest, found = strings.Cut(rest, Marker)
				if open.n += utf8.RuneCountInString(words); !found {
					break
				}
				if isOpen && !yield(open) {
					return
				}
				open, isOpen = storedBlock{open.at + open.n, 1, op.Attributes, parsePath(stringIn(op.Attributes, "in"))}, true
			}
		}
		if isOpen {
			yield(open)
		}
	}
}
