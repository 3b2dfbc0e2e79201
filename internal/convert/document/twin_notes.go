package document

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
)

// JoinTwinNotes makes one footnote of those that have one id and only one reference. While a note's move is only suggested,
// it stands in both places, struck out and inserted. Word gives a note no place of its own, so there that is one note with
// both texts, and either verdict leaves the right one.
func JoinTwinNotes(tree *blocks.Node) {
	references := map[string]int{}
	for _, id := range References(tree) {
		references[id]++
	}
	first := map[string]*blocks.Node{}
	var join func(n *blocks.Node)
	join = func(n *blocks.Node) {
		n.Content = slices.DeleteFunc(n.Content, func(child *blocks.Node) bool {
			id := child.Attrs.String("id")
			switch {
			case !child.IsContainer():
			case child.Type != "footnote":
				join(child)
			case first[id] == nil:
				first[id] = child
			case references[id] == 1 && len(n.Content) > 1:
				first[id].Content = append(first[id].Content, child.Content...)
				return true
			}
			return false
		})
	}
	join(tree)
}

// RepeatedNotes are the footnotes that a Word export has several times, since Word gives each reference a note of its own.
type RepeatedNotes struct {
	original map[string]string // by each copy's id, that of the first
	exported map[string]string // by id, the content
}

// FindRepeatedNotes compares an export that was read back with the manuscript.
func FindRepeatedNotes(export, manuscript *blocks.Node) RepeatedNotes {
	r := RepeatedNotes{map[string]string{}, map[string]string{}}
	body, notes := SplitNotes(manuscript)
	exists, first := map[string]bool{}, map[string]string{}
	for _, note := range notes {
		exists[note.ID] = true
	}
	pasted := map[string]bool{} // such a copy has its own references; see SeparateNotes
	for n := range body.All() {
		if n.Type == "footnote" {
			pasted[n.Attrs.String("id")] = true
		}
	}
	cited := slices.DeleteFunc(References(body), func(id string) bool { return !exists[id] })
	if _, written := SplitNotes(export); len(written) == len(cited) {
		for i, note := range written {
			if r.exported[note.ID] = contentOf(note.Node); first[cited[i]] == "" || pasted[cited[i]] {
				first[cited[i]] = note.ID
			} else {
				r.original[note.ID] = first[cited[i]]
			}
		}
	}
	return r
}

func contentOf(note *blocks.Node) string {
	var content strings.Builder
	for n := range note.All() {
		fmt.Fprintln(&content, n.Type, n.Text, n.Marks)
	}
	return content.String()
}

// isStruck reports whether the deletion of all of a node's words is suggested.
func isStruck(node *blocks.Node) bool {
	for n := range node.All() {
		isWords := strings.TrimSpace(n.Text) != "" || n.Type == "footnoteReference"
		if isWords && !slices.ContainsFunc(n.Marks, func(m blocks.Mark) bool { return m.Type == "deletion" }) {
			return false
		}
	}
	return true
}

// Join makes them one again in a tree that has the export's ids. That has the content of whichever was changed. Those that were
// reworded differently stay apart.
func (r RepeatedNotes) Join(tree *blocks.Node) {
	if len(r.original) == 0 {
		return
	}
	kept, changed, renamed := map[string]*blocks.Node{}, map[string]bool{}, map[string]string{}
	stands, struck := map[string]bool{}, map[string]bool{}
	for n := range tree.All() {
		if n.Type == "footnoteReference" && isStruck(n) {
			struck[n.Attrs.String("id")] = true
		}
	}
	for _, note := range tree.Content {
		if id := note.Attrs.String("id"); note.Type == "footnote" && !struck[id] {
			stands[cmp.Or(r.original[id], id)] = true
		}
	}
	tree.Content = slices.DeleteFunc(tree.Content, func(note *blocks.Node) bool {
		if note.Type != "footnote" {
			return false
		}
		id := note.Attrs.String("id")
		original, differs := cmp.Or(r.original[id], id), contentOf(note) != r.exported[id]
		switch first := kept[original]; {
		case differs && stands[original] && struck[id] && isStruck(note): // as Word does with its reference
		case first == nil:
			kept[original], changed[original], renamed[id] = note, differs, original
			return false
		case differs && !changed[original]:
			first.Content, changed[original] = note.Content, true
		case differs && note.PlainText() != first.PlainText():
			return false
		}
		renamed[id] = original
		return true
	})
	NoteMatch{ids: renamed}.Apply(tree)
}
