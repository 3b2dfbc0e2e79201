package document

import (
	"slices"

	"github.com/stetsync/stet/blocks"
)

// In a manuscript a footnote may stand anywhere, but files keep them apart from the body.

// A Note is a footnote that has been taken out of the body.
type Note struct {
	*blocks.Node
	ID string

	after *blocks.Node // the block of the body that came before it, if any
	depth int          // of the containers around it
}

// SplitNotes returns a tree without its footnotes, and those in the order of their references. The tree is not changed.
// A footnote stays in the body if it has no id of its own, is within another, or is all that its container has.
func SplitNotes(tree *blocks.Node) (body *blocks.Node, notes []Note) {
	var last *blocks.Node
	byID := map[string]Note{}
	var found []string
	var split func(n *blocks.Node, depth int) *blocks.Node
	split = func(n *blocks.Node, depth int) *blocks.Node {
		if !n.IsContainer() {
			last = n
			return n
		}
		without := *n
		without.Content = nil
		for i, child := range n.Content {
			id := child.Attrs.String("id")
			alone := depth > 0 && len(without.Content) == 0 && i == len(n.Content)-1
			if child.Type == "footnote" && child.IsContainer() && id != "" && byID[id].Node == nil && !alone {
				byID[id] = Note{child, id, last, depth}
				found = append(found, id)
			} else {
				without.Content = append(without.Content, split(child, depth+1))
			}
		}
		return &without
	}
	body = split(tree, 0)
	for _, id := range append(References(body), found...) {
		if note, ok := byID[id]; ok {
			notes = append(notes, note)
			delete(byID, id)
		}
	}
	return body, notes
}

// References returns the ids of the footnotes that a node refers to.
func References(n *blocks.Node) (ids []string) {
	for inner := range n.All() {
		if inner.Type == "footnoteReference" {
			ids = append(ids, inner.Attrs.String("id"))
		}
	}
	return ids
}

// PlaceNotes puts footnotes into a body, each after the outermost block that refers to it, or else at the end.
func PlaceNotes(body *blocks.Node, notes []*blocks.Node) {
	waiting := map[string]*blocks.Node{}
	for _, note := range slices.Backward(notes) {
		waiting[note.Attrs.String("id")] = note
	}
	placed := map[*blocks.Node]bool{}
	var content []*blocks.Node
	for _, block := range body.Content {
		content = append(content, block)
		for _, id := range References(block) {
			if note := waiting[id]; note != nil && !placed[note] {
				content = append(content, note)
				placed[note] = true
			}
		}
	}
	for _, note := range notes {
		if !placed[note] {
			content = append(content, note)
		}
	}
	body.Content = content
}

// ArrangeNotes returns a tree with its footnotes where an earlier one has them, so that comparing the two moves none.
func ArrangeNotes(tree, earlier *blocks.Node) (*blocks.Node, error) {
	earlierBody, earlierNotes := SplitNotes(earlier)
	if len(earlierNotes) == 0 {
		return tree, nil
	}
	body, notes := SplitNotes(tree)
	matched, err := blocks.Match(earlierBody, body)
	if err != nil {
		return nil, err
	}
	wanted := map[string]*blocks.Node{}
	for _, note := range notes {
		wanted[note.ID] = note.Node
	}
	order := map[*blocks.Node]int{}
	for n := range earlier.All() {
		order[n] = len(order)
	}
	slices.SortFunc(earlierNotes, func(a, b Note) int { return order[a.Node] - order[b.Node] })

	following := map[*blocks.Node][]Note{} // by the block of the body that they come after; nil is the start
	for _, old := range earlierNotes {
		if after := matched[old.after]; wanted[old.ID] != nil && (after != nil || old.after == nil) {
			following[after] = append(following[after], Note{Node: wanted[old.ID], depth: old.depth})
			delete(wanted, old.ID)
		}
	}
	insertNotes(body, 0, following[nil], following)

	var others []*blocks.Node
	for _, note := range notes {
		if wanted[note.ID] != nil {
			others = append(others, note.Node)
		}
	}
	PlaceNotes(body, others)
	return body, nil
}

// insertNotes puts each pending note at the next place in a container that is no deeper than it was. It returns those
// that must come after the container.
func insertNotes(n *blocks.Node, depth int, pending []Note, following map[*blocks.Node][]Note) []Note {
	takesNotes := !slices.Contains([]string{"bulletList", "orderedList", "taskList", "table", "tableRow"}, n.Type)
	var content []*blocks.Node
	flush := func() {
		for takesNotes && len(pending) > 0 && pending[0].depth >= depth {
			content = append(content, pending[0].Node)
			pending = pending[1:]
		}
	}
	for _, child := range n.Content {
		if child.IsContainer() {
			for takesNotes && len(pending) > 0 && pending[0].depth == depth {
				content = append(content, pending[0].Node)
				pending = pending[1:]
			}
			pending = insertNotes(child, depth+1, pending, following)
		} else {
			flush()
			pending = append(pending, following[child]...)
		}
		content = append(content, child)
	}
	flush()
	n.Content = content
	return pending
}

// SeparateNotes gives each footnote that has an earlier one's id, as a pasted copy can, an id of its own. If there are as many
// references as notes, they go together in order. Otherwise a note has those between it and the one before.
func SeparateNotes(tree *blocks.Node) {
	notes, references := map[string][]*blocks.Node{}, map[string][]*blocks.Node{}
	notesBefore := map[*blocks.Node]int{} // each reference, of its id
	for n := range tree.All() {
		if id := n.Attrs.String("id"); n.Type == "footnote" && id != "" {
			notes[id] = append(notes[id], n)
		} else if n.Type == "footnoteReference" {
			references[id] = append(references[id], n)
			notesBefore[n] = len(notes[id])
		}
	}
	for id, same := range notes {
		for i, reference := range references[id] {
			if len(references[id]) != len(same) {
				i = notesBefore[reference]
			}
			if 0 < i && i < len(same) {
				same[i].Set("id", NewID(id, "copy", i))
				reference.Set("id", NewID(id, "copy", i))
			}
		}
	}
}
