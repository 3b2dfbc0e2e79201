package text

import (
	"strings"

	"github.com/stetsync/stet/delta"
)

// Types says how marks behave. It affects only how an author's edits are written, never how any edit is applied or
// read, so replicas need not agree on it.
//
// No type has to be declared. The marks that docs/blocks.md puts on markers and inline nodes are known by their names,
// and an attribute such as "link.title" behaves as its mark does. Any other type overlaps if its marks have names, and
// otherwise grows within its block.
type Types map[string]MarkType

// A MarkType says how one kind of mark behaves.
type MarkType struct {
	Grows    bool // text typed at its end joins it
	InBlock  bool // it does not grow at the end of a block, where a co-editor may be starting the next one
	Overlaps bool // several can cover the same text, each with its own Name
	Line     bool // it describes a block, and sits only on line breaks
	Atom     bool // it describes an inline node, and sits only on U+FFFC
}

// DefaultTypes are the marks of an ordinary rich-text editor.
var DefaultTypes = Types{
	"bold": {Grows: true}, "italic": {Grows: true}, "underline": {Grows: true}, "strike": {Grows: true}, "code": {Grows: true},
	"link": {}, "comment": {Overlaps: true}, "recovered": {},
}

// of returns how a mark behaves.
func (types Types) of(a delta.Attribute) MarkType {
	if t, declared := types[a.Type]; declared {
		return t
	}
	if a.Name != "" {
		return MarkType{Overlaps: true}
	}
	base, _, _ := strings.Cut(a.Type, ".")
	switch base {
	case "block", "in", "end":
		return MarkType{Line: true}
	case "atom":
		return MarkType{Atom: true}
	}
	if t, declared := types[base]; declared {
		t.Overlaps = false
		return t
	}
	if base == "link" || base == "recovered" {
		return MarkType{}
	}
	return MarkType{Grows: true, InBlock: true}
}

// MayGrow reports false for the types of mark that are known by their names never to grow.
func MayGrow(kind string) bool { return Types(nil).of(delta.Attribute{Type: kind}).Grows }

// carrier returns the only character that marks of this type sit on, or "" if they cover any text.
func (t MarkType) carrier() string {
	switch {
	case t.Line:
		return "\n"
	case t.Atom:
		return "\uFFFC"
	}
	return ""
}

// IsSuggestedMove reports whether a mark is that of words whose move is suggested. It reaches as far as the move does, so that
// all that follows the words also goes back with them.
func IsSuggestedMove(a delta.Attribute) bool {
	return a.Type == "insertion" && strings.Contains(a.Name, `"move":`)
}
