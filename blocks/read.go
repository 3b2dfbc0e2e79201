package blocks

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// Read returns a document's tree, whose root has the type "doc". Every text has one: what concurrent edits have left
// incomplete, such as a table's row that lacks a cell, is repaired in the tree, alike on every replica.
func Read(d delta.Delta) *Node {
	doc, _ := ReadMarkers(d)
	return doc
}

// ReadMarkers is Read for Stet's own clients. For each child of the root, it also returns which of the text's markers has
// opened that, counting from 1. That is 0 for a container, a block that takes no text or has no marker, and for all if some
// text does not show. Where several neighbours have markers that follow each other, each reads alike without the others.
func ReadMarkers(d delta.Delta) (_ *Node, markers []int) {
	d, hidden := WithoutDropped(d)
	r := reader{open: []*Node{New("doc")}}
	for _, op := range d {
		r.run = run{stored: op.Attributes, marks: marksOf(op.Attributes)}
		for i, words := range strings.Split(op.Insert, Marker) {
			if i > 0 {
				r.marker(op.Attributes)
			}
			if words != "" {
				r.text(words)
			}
		}
	}
	r.endText()
	doc := r.open[0]
	if len(doc.Content) == 0 {
		doc.Content = []*Node{New("paragraph")}
	}
	cellsLeft := maxFilled
	repair(doc, false, &cellsLeft)
	markers = make([]int, len(doc.Content))
	if len(hidden) == 0 {
		copy(markers, r.topMarkers)
	}
	return doc, markers
}

type reader struct {
	open  []*Node // the root, and the containers around the last block
	block *Node   // the one that takes text, or nil if text needs a new paragraph

	// That paragraph's containers, and the marker that has their attributes.
	path     []pathStep
	pathFrom delta.Attributes

	// The last text node, which grows while the marks stay the same.
	growing *Node
	grown   strings.Builder

	markers    int   // so far
	topMarkers []int // see ReadMarkers

	run       run
	markBytes int // of the copies that ownMarks has made
}

// A run is the characters with the same marks that are being read.
type run struct {
	stored delta.Attributes
	marks  []Mark
	given  bool // some node has those marks
}

// ownMarks returns the run's marks for one node, so that altering them alters no other node. Only in a tree that is too
// large to be written do nodes share them.
func (r *reader) ownMarks() []Mark {
	if !r.run.given || len(r.run.marks) == 0 || r.markBytes > maxMarkBytes {
		r.run.given = true
		return r.run.marks
	}
	r.markBytes += weigh(r.run.stored)
	return marksOf(r.run.stored)
}

func (r *reader) marker(marks delta.Attributes) {
	r.endText()
	r.markers++
	r.path = parsePath(stringIn(marks, "in"))
	r.pathFrom = marks
	r.block = nil
	if marks.Get("end", "") == "true" {
		r.path = r.path[:max(len(r.path)-1, 0)]
		return
	}
	block := New(cmp.Or(typeIn(marks, "block"), "paragraph"))
	setAttrs(block, marks, "block.")
	r.add(block)
	if kinds[block.Type] != noText {
		r.block = block
	}
	if r.block != nil && len(r.path) == 0 {
		unopened := len(r.open[0].Content) - 1 - len(r.topMarkers)
		r.topMarkers = append(append(r.topMarkers, make([]int, unopened)...), r.markers)
	}
}

// typeIn returns the type of node that a mark names. Only words can have the type "text", so that reads as missing.
func typeIn(marks delta.Attributes, mark string) string {
	if typ := stringIn(marks, mark); typ != "text" {
		return typ
	}
	return ""
}

// add puts a block in the containers of r.path. It shares those of the block before as far as the paths agree.
func (r *reader) add(block *Node) {
	shared := 0
	for shared < min(len(r.path), len(r.open)-1) && r.path[shared] == (pathStep{r.open[shared+1].Type, r.open[shared+1].id}) {
		shared++
	}
	r.open = r.open[:shared+1]
	for _, s := range r.path[shared:] {
		container := &Node{Type: s.typ, id: s.id}
		setAttrs(container, r.pathFrom, "in."+s.id+".")
		r.appendToOpen(container)
		r.open = append(r.open, container)
	}
	r.appendToOpen(block)
}

func (r *reader) appendToOpen(n *Node) {
	parent := r.open[len(r.open)-1]
	parent.Content = append(parent.Content, n)
}

// text adds what has no marker in it to the current block.
func (r *reader) text(s string) {
	if r.block == nil {
		r.block = New("paragraph")
		r.add(r.block)
	}
	special := LineBreak
	atom := typeIn(r.run.stored, "atom")
	if atom != "" {
		special += Placeholder
	}
	for s != "" {
		end := strings.IndexAny(s, special)
		switch {
		case end < 0:
			r.words(s)
			s = ""
		case end > 0:
			r.words(s[:end])
			s = s[end:]
		case strings.HasPrefix(s, Placeholder):
			r.inline(r.atom(atom))
			s = s[len(Placeholder):]
		case r.block.Type == "codeBlock":
			r.words("\n")
			s = s[len(LineBreak):]
		default:
			r.inline(&Node{Type: "hardBreak", Marks: r.ownMarks()})
			s = s[len(LineBreak):]
		}
	}
}

func (r *reader) atom(typ string) *Node {
	n := &Node{Type: typ, Marks: r.ownMarks()}
	setAttrs(n, r.run.stored, "atom.")
	n.Inline = kinds[typ] != inline && (typ != "image" || kinds[r.block.Type] != textBlock)
	return n
}

func (r *reader) words(s string) {
	if r.growing == nil || !slices.EqualFunc(r.growing.Marks, r.run.marks, Mark.Equal) {
		r.inline(Text("", r.ownMarks()...))
		r.growing = r.block.Content[len(r.block.Content)-1]
	}
	r.grown.WriteString(s)
}

func (r *reader) inline(n *Node) {
	r.endText()
	r.block.Content = append(r.block.Content, n)
}

func (r *reader) endText() {
	if r.growing != nil {
		r.growing.Text = r.grown.String()
		r.growing = nil
		r.grown.Reset()
	}
}

// Equal reports whether two marks have the same type, attributes and value.
func (m Mark) Equal(other Mark) bool {
	if m.Type != other.Type || len(m.Attrs) != len(other.Attrs) || string(m.Value) != string(other.Value) {
		return false
	}
	if len(m.Attrs) == 0 {
		return true
	}
	mine, _ := marshal(m.Attrs)
	theirs, _ := marshal(other.Attrs)
	return mine == theirs
}

// attrsOf returns the marks whose types have a prefix, as attributes.
func attrsOf(marks delta.Attributes, prefix string) (attrs Attrs) {
	first, _ := slices.BinarySearchFunc(marks, prefix, func(a delta.Attribute, prefix string) int {
		return strings.Compare(a.Type, prefix)
	})
	for _, a := range marks[first:] {
		name, ok := strings.CutPrefix(a.Type, prefix)
		if !ok {
			break
		}
		if a.Name == "" {
			if attrs == nil {
				attrs = Attrs{}
			}
			attrs[name] = decodeValue(a.Value)
		}
	}
	return attrs
}

// The attributes that hold a block's marks and an inline node's children.
const (
	marksAttr   = "$marks"
	contentAttr = "$content"
)

func setAttrs(n *Node, marks delta.Attributes, prefix string) {
	n.Attrs = attrsOf(marks, prefix)
	if prefix == "atom." {
		n.Content = take[[]*Node](n.Attrs, contentAttr)
		if slices.ContainsFunc(n.Content, hasNullNode) {
			n.Content = nil
		}
	} else {
		n.Marks = take[[]Mark](n.Attrs, marksAttr)
	}
	if len(n.Attrs) == 0 {
		n.Attrs = nil
	}
}

// hasNullNode reports whether JSON had null for a node or for one within it.
func hasNullNode(n *Node) bool { return n == nil || slices.ContainsFunc(n.Content, hasNullNode) }

// take removes an attribute, and returns it as a T, or the zero T if it is none.
func take[T any](attrs Attrs, name string) (zero T) {
	value, ok := attrs[name]
	if !ok {
		return zero
	}
	delete(attrs, name)
	var taken T
	if written, _ := json.Marshal(value); json.Unmarshal(written, &taken) != nil {
		return zero
	}
	return taken
}

// marksOf returns the formatting among a character's stored marks.
func marksOf(stored delta.Attributes) (marks []Mark) {
	for _, a := range stored {
		if isStructure(a.Type) || strings.Contains(a.Type, ".") {
			continue
		}
		mark := Mark{Type: markTypeOf(a.Type)}
		if a.Name != "" {
			mark.Attrs = attrsInName(a, stored)
			mark.Overlaps = !overlapping[mark.Type]
		} else if a.Value == "false" {
			continue
		} else {
			mark.Attrs = attrsOf(stored, a.Type+".")
		}
		if a.Type == "link" && a.Name == "" && a.Value != "true" {
			if mark.Attrs == nil {
				mark.Attrs = Attrs{}
			}
			mark.Attrs["href"] = decodeValue(a.Value)
		} else if a.Value != "true" && json.Valid([]byte(a.Value)) {
			mark.Value = json.RawMessage(a.Value)
		}
		marks = append(marks, mark)
	}
	return slices.Clip(marks)
}

// attrsInName returns the attributes of a mark that can overlap itself.
func attrsInName(a delta.Attribute, stored delta.Attributes) (attrs Attrs) {
	written := a.Name
	if strings.HasPrefix(a.Name, "#") {
		written = strings.TrimPrefix(stringIn(stored, a.Type+"."+a.Name), jsonPrefix)
	}
	if !strings.HasPrefix(written, "{") || json.Unmarshal([]byte(written), &attrs) != nil {
		return Attrs{"id": a.Name}
	}
	if len(attrs) == 0 {
		return nil
	}
	return attrs
}
