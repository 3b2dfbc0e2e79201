package document

import (
	"slices"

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
