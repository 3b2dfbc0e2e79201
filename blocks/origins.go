package blocks

import (
	"slices"
	"strconv"
)

// Origins say what each node of an altered tree was: its index in the tree as that was read, or -1 if it is new. Both trees
// are counted in the order of [Node.All].
type Origins []int

// Trace notes the nodes of a tree that is about to be altered. The function that it returns gives the origins afterwards.
func Trace(doc *Node) func() Origins {
	counted := map[*Node]int{} // from 1
	for n := range doc.All() {
		counted[n] = len(counted) + 1
	}
	return func() (origins Origins) {
		if hasNullNode(doc) {
			return nil
		}
		for n := range doc.All() {
			origins = append(origins, counted[n]-1)
		}
		return origins
	}
}

// nodes maps the altered tree's nodes to those that they were. One that now stands in several places is left out, since
// nothing says which is the copy.
func (o Origins) nodes(read, altered *Node) map[*Node]*Node {
	was, is := slices.Collect(read.All()), slices.Collect(altered.All())
	if len(o) != len(is) {
		return nil
	}
	places := map[int]int{}
	for _, origin := range o {
		places[origin]++
	}
	known := map[*Node]*Node{}
	for i, origin := range o {
		if 0 <= origin && origin < len(was) && places[origin] == 1 {
			known[is[i]] = was[origin]
		}
	}
	return known
}

// labelBlocks gives each block that was read a label, by its marker's position. In the altered tree, that is on the
// blocks that have its inline nodes, or if none has, on the block itself.
func labelBlocks(read, altered []block, known map[*Node]*Node) (before, after map[int][]string) {
	if len(known) == 0 {
		return nil, nil
	}
	holders := map[*Node]int{} // by a node that was read, the marker of the block that is it or has it now
	for _, b := range altered {
		for _, n := range append([]*Node{b.node}, b.node.Content...) {
			if origin := known[n]; origin != nil {
				holders[origin] = b.at
			}
		}
	}
	before, after = map[int][]string{}, map[int][]string{}
	for _, b := range read {
		var places []int
		for _, n := range b.node.Content {
			if at, kept := holders[n]; kept {
				places = append(places, at)
			}
		}
		if at, kept := holders[b.node]; kept && len(places) == 0 {
			places = []int{at}
		}
		slices.Sort(places)
		for _, at := range slices.Compact(places) {
			label := strconv.Itoa(b.at)
			before[b.at], after[at] = []string{label}, append(after[at], label)
		}
	}
	return before, after
}
