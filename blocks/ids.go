package blocks

import (
	"fmt"
	"hash/fnv"
	"io"
	"slices"
	"strconv"
	"strings"
)

// idSpace holds the ids of five letters or digits.
const idSpace = 36 * 36 * 36 * 36 * 36

// An idMaker makes ids that look random. Unless it is given a state, they follow from the document's text and the
// places of its empty cells, so that writing the same tree twice gives the same result.
type idMaker struct {
	doc   *Node
	state uint64
	taken map[string]bool // which it never makes
}

// avoid keeps it from making any id that a tree has.
func (m *idMaker) avoid(doc *Node) {
	if m.taken == nil {
		m.taken = map[string]bool{}
	}
	for n := range doc.All() {
		if n.id != "" {
			m.taken[n.id] = true
		}
	}
}

func (m *idMaker) next() string {
	if m.state == 0 {
		hash := fnv.New64a()
		hash.Write([]byte(m.doc.PlainText()))
		place := 0
		for n := range m.doc.All() {
			if place++; isCell(n) && len(n.Content) == 1 && len(n.Content[0].Content) == 0 {
				hash.Write([]byte(" " + strconv.Itoa(place)))
			}
		}
		m.state = hash.Sum64()
	}
	for {
		m.state = m.state*6364136223846793005 + 1442695040888963407 // Knuth's linear congruential generator
		if id := strconv.FormatUint(m.state>>24%idSpace, 36); !m.taken[id] {
			return id
		}
	}
}

// assignIDs gives each container an id that differs from those of its neighbours and ancestors. It keeps what it can.
// New ones follow from the seed, or from the text if that is 0. None is among those of the tree, or of some others.
func assignIDs(doc *Node, seed uint64, others ...*Node) {
	maker := &idMaker{doc: doc, state: seed}
	for _, tree := range append(others, doc) {
		maker.avoid(tree)
	}
	var assign func(parent *Node, ancestors []string)
	assign = func(parent *Node, ancestors []string) {
		before := ""
		for _, n := range parent.Content {
			if !n.IsContainer() || len(ancestors) > MaxDepth {
				before = ""
				continue
			}
			for n.id == "" || n.id == before || slices.Contains(ancestors, n.id) {
				n.id = maker.next()
			}
			if n.Type == "table" {
				shareColumnIDs(n, maker)
			}
			before = n.id
			assign(n, append(ancestors, n.id))
		}
	}
	assign(doc, nil)
}

// seedOf follows from the words and the structure of some trees.
func seedOf(trees ...*Node) uint64 {
	hash := fnv.New64a()
	for _, tree := range trees {
		for n := range tree.All() {
			io.WriteString(hash, n.Text)
			if n.IsContainer() {
				fmt.Fprintln(hash, n.Type, n.id, len(n.Content))
			}
		}
	}
	return hash.Sum64()
}

// shareColumnIDs gives new cells the ids of their columns.
func shareColumnIDs(table *Node, maker *idMaker) {
	rows, _ := Grid(table)
	ids := map[int]string{}
	for _, row := range rows {
		for _, cell := range row {
			if ids[cell.Column] == "" {
				ids[cell.Column] = cell.id
			}
		}
	}
	for _, row := range rows {
		for _, cell := range row {
			if ids[cell.Column] == "" {
				ids[cell.Column] = maker.next()
			}
			if cell.id == "" {
				cell.id = ids[cell.Column]
			}
		}
	}
}

// idAttr holds a container's id in a file.
const idAttr = "$id"

// ShowIDs gives the attribute "$id" to each container that a suggested change of style names. Without that, a tree that has
// passed through a file could not say into which list a rejection puts a paragraph back.
func ShowIDs(doc *Node) {
	named := namedIDs(doc)
	for n := range doc.All() {
		if named[n.id] {
			n.Set(idAttr, n.id)
		}
	}
}

// TakeIDs undoes ShowIDs.
func TakeIDs(doc *Node) {
	if hasNullNode(doc) {
		return
	}
	for n := range doc.All() {
		if id := n.Attrs.String(idAttr); isID(id) && n.IsContainer() {
			n.id = id
			delete(n.Attrs, idAttr)
		}
	}
}

// namedIDs returns the ids of the containers that a tree's suggested changes of style name.
func namedIDs(doc *Node) map[string]bool {
	named := map[string]bool{}
	for n := range doc.All() {
		note, _ := n.Attrs["restyle"].(map[string]any)
		for _, side := range []string{"was", "now"} {
			marks, _ := note[side].(map[string]any)
			for _, step := range parsePath(Attrs(marks).String("in")) {
				named[step.id] = true
			}
			for typ := range marks {
				attr, isContainers := strings.CutPrefix(typ, "in.")
				if id, _, _ := strings.Cut(attr, "."); isContainers && isID(id) {
					named[id] = true
				}
			}
		}
	}
	return named
}
