package protocol

import (
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// IsAnchor reports whether an attribute ties a comment to some text, or unties it. A token that may only comment can
// change these in a manuscript, and nothing else.
func IsAnchor(a delta.Attribute) bool {
	return a.Type == "comment" && a.Name != "" && (a.Value == "true" || a.Value == "")
}

// ChangesAnchor reports whether an edit does only that, or does the same for a lasting anchor.
func ChangesAnchor(e *text.Edit) bool {
	a := delta.Attribute{Type: e.Key.Type, Name: e.Key.Name, Value: e.Value}
	if a.Type == text.AnchorType {
		a.Type = "comment"
	}
	return e.Kind == text.Mark && IsAnchor(a)
}
