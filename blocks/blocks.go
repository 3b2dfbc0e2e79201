// Package blocks turns a manuscript's text into a tree of headings, lists, tables and so on, and back.
//
// [Read] gives a text's tree of [Node] values. [Write] gives the text for a new tree, and [Diff] the patch that changes
// an existing text into one. Most programs need nothing else; the rest serves images, tracked changes and converters.
//
// A manuscript is flat. Each block opens with a line break, its marker, and marks on that one character say what the
// block is and which containers it is in. So the tree merges as any formatted text does. A heading, and then a list with
// one item, are stored so:
//
//	"\n"      block: "heading"
//	"Title"
//	"\n"      in: "bulletList:k3x9a/listItem:p0d2m"
//	"An item"
//
// The tree is ProseMirror's, and marshals to its JSON. It needs no schema: types and attributes that this package does
// not know are kept. docs/blocks.md specifies how a tree is stored as text, and lists the well-known names.
package blocks

import (
	"encoding/json"
	"iter"
	"slices"
	"strings"
)

// Characters with a meaning of their own.
const (
	Marker      = "\n"     // opens a block
	LineBreak   = "\u2028" // within a block
	Placeholder = "\ufffc" // stands for an inline node
)

// MaxDepth is how deeply containers can nest.
const MaxDepth = 64

// A Node is a document, a container, a block, an inline node or a piece of text.
type Node struct {
	Type    string  `json:"type"`
	Attrs   Attrs   `json:"attrs,omitempty"`
	Content []*Node `json:"content,omitempty"`
	Text    string  `json:"text,omitempty"` // if Type is "text"
	Marks   []Mark  `json:"marks,omitempty"`

	// Inline says that a type which is not well known stands within a block. Text beside it says so too.
	Inline bool `json:"inline,omitempty"`

	id string // of a container, as it was read
}

// A Mark is formatting on a node.
type Mark struct {
	Type  string `json:"type"`
	Attrs Attrs  `json:"attrs,omitempty"`

	// Value is what a Delta gives a mark in place of true, such as a colour. ProseMirror has no such thing.
	Value json.RawMessage `json:"value,omitempty"`

	// Overlaps says that several marks of a type which is not well known can cover the same text, as comments can.
	Overlaps bool `json:"overlaps,omitempty"`
}

// Attrs hold what encoding/json decodes into an any. Those that have their default value are left out.
type Attrs map[string]any

// String returns an attribute, or "" if it is absent or not a string.
func (a Attrs) String(name string) string {
	s, _ := a[name].(string)
	return s
}

// Int returns an attribute, or else the fallback if it is absent or not a whole number below two billion.
func (a Attrs) Int(name string, fallback int) int {
	switch v := a[name].(type) {
	case int:
		return v
	case float64:
		if v == float64(int32(v)) {
			return int(v)
		}
	}
	return fallback
}

// New returns a node with some content.
func New(typ string, content ...*Node) *Node { return &Node{Type: typ, Content: content} }

// Text returns a text node.
func Text(s string, marks ...Mark) *Node { return &Node{Type: "text", Text: s, Marks: marks} }

// Set sets an attribute, and returns the node.
func (n *Node) Set(name string, value any) *Node {
	if n.Attrs == nil {
		n.Attrs = Attrs{}
	}
	n.Attrs[name] = value
	return n
}

// All yields a node and everything in it, in the order of the text.
func (n *Node) All() iter.Seq[*Node] {
	return func(yield func(*Node) bool) { n.visit(yield) }
}

func (n *Node) visit(yield func(*Node) bool) bool {
	if !yield(n) {
		return false
	}
	for _, child := range n.Content {
		if !child.visit(yield) {
			return false
		}
	}
	return true
}

// PlainText returns all the text in a node, with nothing between its blocks.
func (n *Node) PlainText() string {
	var text strings.Builder
	for inner := range n.All() {
		text.WriteString(inner.Text)
	}
	return text.String()
}

// IsContainer reports whether a node holds blocks, and not text or nothing.
func (n *Node) IsContainer() bool {
	if len(n.Content) == 0 || slices.ContainsFunc(n.Content, (*Node).isInline) {
		return false
	}
	// No schema has inline nodes in code, but some make each line a block.
	return kinds[n.Type] != textBlock || n.Type == "codeBlock" && !slices.ContainsFunc(n.Content, isImage)
}

// isInline leaves out images, which some schemas make blocks. Text or a well-known parent shows where they are not.
func (n *Node) isInline() bool { return n.Inline || kinds[n.Type] == inline }

// A kind is what a well-known type can hold, or where it stands.
type kind int

const (
	unknown kind = iota
	inline
	textBlock
	textOrBlocks // blocks in most schemas
	noText
)

var kinds = map[string]kind{
	"text": inline, "hardBreak": inline, "mention": inline, "footnoteReference": inline,
	"paragraph": textBlock, "heading": textBlock, "codeBlock": textBlock,
	"blockquote": textOrBlocks, "footnote": textOrBlocks, "listItem": textOrBlocks, "taskItem": textOrBlocks,
	"tableCell": textOrBlocks, "tableHeader": textOrBlocks,
	"horizontalRule": noText, "image": noText,
	"bulletList": noText, "orderedList": noText, "taskList": noText, "table": noText, "tableRow": noText,
}

// overlapping are the well-known marks of which several can cover the same text.
var overlapping = map[string]bool{"comment": true, "insertion": true, "deletion": true}

// defaults are the values that well-known attributes have when they are left out, as they would be stored.
var defaults = func() map[string]string {
	all := map[string]string{
		"heading.level": "1", "orderedList.start": "1", "taskItem.checked": "false",
		"tableCell.colspan": "1", "tableCell.rowspan": "1", "tableHeader.colspan": "1", "tableHeader.rowspan": "1",
	}
	for typ, names := range map[string]string{
		"paragraph": "textAlign", "heading": "textAlign", "codeBlock": "language", "orderedList": "type",
		"tableCell": "colwidth align", "tableHeader": "colwidth align", "footnote": "id", "footnoteReference": "id",
		"image": "src alt title width height", "mention": "id label", "link": "href title class",
	} {
		for name := range strings.FieldsSeq(names) {
			all[typ+"."+name] = `"` + jsonPrefix + `null"`
		}
	}
	return all
}()

func isCell(n *Node) bool { return n.Type == "tableCell" || n.Type == "tableHeader" }

func isImage(n *Node) bool { return n.Type == "image" }
