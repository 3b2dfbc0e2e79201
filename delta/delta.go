// Package delta describes formatted text, and changes to it, as Quill Deltas. Lengths count Unicode code points.
//
// A [Delta] is a list of ops. A document only inserts, and a patch walks through a document from its start:
//
//	[{"insert":"Hello "},{"insert":"world","attributes":{"bold":true}}]    a document
//	[{"retain":6},{"insert":"there"},{"delete":5}]                         a patch, which makes it "Hello there"
//
// Make one with a [Builder], or unmarshal it from JSON. [Compose] applies a patch, [Diff] finds one, [Invert] reverses
// one, and [Transform] moves one past another.
package delta

// A Delta is a document, if it only inserts, or else a patch to one.
type Delta []Op

// An Op does one of three things: it inserts text, keeps characters (and perhaps reformats them), or deletes them.
type Op struct {
	Insert     string
	Retain     int
	Delete     int
	Attributes Attributes
}

// Attributes are sorted by type and then name, each at most once. They may be shared, so never change them in place.
// On an insert they are the text's whole format; on a retain they are only what changes.
type Attributes []Attribute

// An Attribute is one mark on a piece of text.
type Attribute struct {
	Type  string
	Name  string // which one, for a type that can overlap itself
	Value string // JSON; on a retain, empty removes the mark
}
