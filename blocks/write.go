package blocks

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// ErrTooLarge is returned for a tree whose marks, written out on all the text that they cover, would take over 256 MiB.
var ErrTooLarge = errors.New("written out on all the text that they cover, its marks would take over 256 MiB")

var errNullNode = errors.New("a node is null")

const (
	maxMarkBytes = 256 << 20
	markOverhead = 32  // what each mark counts for besides its strings
	maxName      = 200 // bytes of JSON in the name of an overlapping mark
)

// Write returns the text that stores a tree. It gives an id to each container that lacks one. To change a manuscript
// that has text already, use Diff.
func Write(doc *Node) (delta.Delta, error) {
	w, err := write(doc)
	return w.out.Delta(), err
}

type writer struct {
	out       delta.Builder
	length    int
	markBytes int
	err       error   // the first; nothing more is written after it
	blocks    []block // all that have been written
}

// A block is one that has been written.
type block struct {
	at   int // its marker's position
	node *Node
	path []*Node
}

// A nesting is the containers in which blocks are being written.
type nesting struct {
	path  []*Node
	in    string           // the path, as it is stored
	marks delta.Attributes // the containers' attributes
}

func write(doc *Node) (*writer, error) {
	w := &writer{}
	if hasNullNode(doc) {
		return w, errNullNode
	}
	assignIDs(doc, 0)
	for _, n := range doc.Content {
		w.node(n, nesting{})
	}
	return w, w.err
}

func (w *writer) fail(err error) { w.err = cmp.Or(w.err, err) }

// weigh returns what some marks count towards maxMarkBytes.
func weigh(marks delta.Attributes) (n int) {
	for _, a := range marks {
		n += markOverhead + len(a.Type) + len(a.Name) + len(a.Value)
	}
	return n
}

func (w *writer) insert(s string, marks delta.Attributes) {
	if w.markBytes += weigh(marks); w.markBytes > maxMarkBytes {
		w.fail(ErrTooLarge)
		return
	}
	slices.SortStableFunc(marks, func(a, b delta.Attribute) int {
		return cmp.Or(strings.Compare(a.Type, b.Type), strings.Compare(a.Name, b.Name))
	})
	marks = slices.CompactFunc(marks, func(a, b delta.Attribute) bool { return a.Type == b.Type && a.Name == b.Name })
	w.out.Insert(s, marks)
	w.length += delta.Op{Insert: s}.Len()
}

func (w *writer) node(n *Node, at nesting) {
	switch {
	case w.err != nil:
	case n.Type == "" || n.Type == "text":
		w.fail(fmt.Errorf("a node of type %q stands where a block should", n.Type))
	case n.IsContainer():
		w.container(n, at)
	default:
		w.block(n, at)
	}
}

func (w *writer) container(n *Node, outer nesting) {
	if len(outer.path) == MaxDepth {
		w.fail(fmt.Errorf("containers nest more than %d deep", MaxDepth))
		return
	}
	inner := nesting{
		path:  append(slices.Clip(outer.path), n),
		in:    strings.TrimPrefix(outer.in+"/"+escapeType(n.Type)+":"+n.id, "/"),
		marks: w.appendAttrs(slices.Clip(outer.marks), "in."+n.id+".", n.Type, withAttr(n.Attrs, marksAttr, n.Marks)),
	}
	for _, child := range n.Content {
		w.node(child, inner)
	}
	if w.err == nil && (n.Type == "table" || n.Type == "tableRow" || isCell(n)) {
		// It has the attributes too, in case it is the first marker that is left in a container.
		w.insert(Marker, append(inner.stored(), delta.Attribute{Type: "end", Value: "true"}))
	}
}

// stored returns the marks that put a marker in a place.
func (p nesting) stored() delta.Attributes {
	if p.in == "" {
		return nil
	}
	return append(slices.Clone(p.marks), delta.Attribute{Type: "in", Value: delta.Quote(p.in)})
}

func (w *writer) block(n *Node, at nesting) {
	marks := w.appendAttrs(at.stored(), "block.", n.Type, withAttr(n.Attrs, marksAttr, n.Marks))
	if n.Type != "paragraph" {
		marks = append(marks, delta.Attribute{Type: "block", Value: delta.Quote(n.Type)})
	}
	w.blocks = append(w.blocks, block{w.length, n, at.path})
	w.insert(Marker, marks)
	for _, child := range n.Content {
		if w.err == nil {
			w.inline(child)
		}
	}
}

func (w *writer) inline(n *Node) {
	marks := w.storedMarks(n.Marks)
	switch {
	case n.Type == "":
		w.fail(errors.New("an inline node has no type"))
	case n.Type == "text":
		w.insert(strings.ReplaceAll(n.Text, "\n", LineBreak), marks)
	case n.Type == "hardBreak" && len(n.Attrs) == 0:
		w.insert(LineBreak, marks)
	default:
		marks = w.appendAttrs(marks, "atom.", n.Type, withAttr(n.Attrs, contentAttr, n.Content))
		w.insert(Placeholder, append(marks, delta.Attribute{Type: "atom", Value: delta.Quote(n.Type)}))
	}
}

// withAttr returns the attributes with a list added, unless that is empty.
func withAttr[T any](attrs Attrs, name string, list []T) Attrs {
	if len(list) == 0 {
		return attrs
	}
	with := Attrs{name: list}
	maps.Copy(with, attrs)
	return with
}

// appendAttrs adds a mark for each attribute that does not have its default value.
func (w *writer) appendAttrs(marks delta.Attributes, prefix, typ string, attrs Attrs) delta.Attributes {
	for name, v := range attrs {
		value, err := encodeValue(v)
		w.fail(err)
		if value != defaults[typ+"."+name] {
			marks = append(marks, delta.Attribute{Type: prefix + name, Value: value})
		}
	}
	return marks
}

func (w *writer) storedMarks(marks []Mark) (stored delta.Attributes) {
	times := map[string]int{}
	for _, m := range marks {
		times[m.Type]++
	}
	for _, m := range marks {
		typ := storedMarkType(m.Type)
		switch {
		case m.Type == "":
			w.fail(errors.New("a mark has no type"))
		case m.Overlaps || overlapping[m.Type] || times[m.Type] > 1 && len(m.Attrs) > 0:
			stored = w.appendNamed(stored, typ, m.Attrs, m.storedValue())
		case m.Type == "link" && m.Attrs.String("href") != "":
			others := maps.Clone(m.Attrs)
			delete(others, "href")
			address, _ := encodeValue(m.Attrs["href"])
			stored = w.appendAttrs(append(stored, delta.Attribute{Type: typ, Value: address}), typ+".", m.Type, others)
		default:
			stored = w.appendAttrs(append(stored, delta.Attribute{Type: typ, Value: m.storedValue()}), typ+".", m.Type, m.Attrs)
		}
	}
	return stored
}

func (m Mark) storedValue() string {
	if value := string(m.Value); value != "" && value != "null" && m.Type != "link" { // whose value is its address
		return value
	}
	return "true"
}

// appendNamed adds a mark that can overlap itself. Its attributes are its name.
func (w *writer) appendNamed(stored delta.Attributes, typ string, attrs Attrs, value string) delta.Attributes {
	name := attrs.String("id")
	if len(attrs) == 0 {
		name = "{}"
	} else if len(attrs) > 1 || name == "" || name[0] == '{' || name[0] == '#' || len(name) > maxName {
		var err error
		name, err = marshal(attrs)
		w.fail(err)
	}
	if len(name) > maxName {
		sum := sha256.Sum256([]byte(name))
		long := name
		name = "#" + hex.EncodeToString(sum[:8])
		stored = append(stored, delta.Attribute{Type: typ + "." + name, Value: delta.Quote(long)})
	}
	return append(stored, delta.Attribute{Type: typ, Name: name, Value: value})
}
