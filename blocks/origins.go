package blocks

import (
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/internal/textdiff"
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
//
// A block gets none if its content was replaced, and a new one has all that it had. Its node then only served as a pattern.
func labelBlocks(read, altered []block, known map[*Node]*Node) (before, after map[int][]string) {
	if len(known) == 0 {
		return nil, nil
	}
	holders := map[*Node]block{} // by a node that was read, the block that is it or has it now
	newTexts := map[string]bool{}
	for _, b := range altered {
		isNew := true
		for _, n := range append([]*Node{b.node}, b.node.Content...) {
			if origin := known[n]; origin != nil {
				holders[origin], isNew = b, false
			}
		}
		if isNew && len(b.node.Content) > 0 {
			newTexts[b.node.PlainText()] = true
		}
	}
	before, after = map[int][]string{}, map[int][]string{}
	for _, b := range read {
		var places []int
		isCopied := newTexts[b.node.PlainText()]
		for _, n := range b.node.Content {
			if holder, kept := holders[n]; kept && (!isCopied || shareAWord(n, holder.node)) {
				places = append(places, holder.at)
			}
		}
		if holder, kept := holders[b.node]; kept && len(places) == 0 && !isCopied {
			places = []int{holder.at}
		}
		slices.Sort(places)
		for _, at := range slices.Compact(places) {
			label := strconv.Itoa(b.at)
			before[b.at], after[at] = []string{label}, append(after[at], label)
		}
	}
	return before, after
}

func shareAWord(a, b *Node) bool {
	words := map[string]bool{}
	for word := range strings.FieldsSeq(a.PlainText()) {
		words[word] = true
	}
	return slices.ContainsFunc(strings.Fields(b.PlainText()), func(word string) bool { return words[word] })
}

// inlinePlaces yields the inline nodes of some blocks, each with its place.
func inlinePlaces(all []block) iter.Seq2[*Node, textdiff.Span] {
	return func(yield func(*Node, textdiff.Span) bool) {
		for _, b := range all {
			at := b.at + 1
			for _, n := range b.node.Content {
				length := 1
				if n.Type == "text" {
					length = utf8.RuneCountInString(n.Text)
				}
				if !yield(n, textdiff.Span{Start: at, End: at + length}) {
					return
				}
				at += length
			}
		}
	}
}

// unchangedInlines says where each inline node that still reads the same was, and where it is.
func unchangedInlines(read, altered []block, known map[*Node]*Node) (all []textdiff.Stretch) {
	was := maps.Collect(inlinePlaces(read))
	for n, place := range inlinePlaces(altered) {
		if from, ok := was[known[n]]; ok && known[n].Type == n.Type && known[n].Text == n.Text {
			all = append(all, textdiff.Stretch{From: from.Start, To: place.Start, Length: place.End - place.Start})
		}
	}
	return all
}
