package blocks

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// Diff returns a small patch after which a text reads as a tree. Lists and tables that both have stay the same
// containers, so what co-editors add to them meanwhile stays in them.
func Diff(current delta.Delta, doc *Node) (delta.Delta, error) {
	current, restore := WithoutDropped(current)
	was := Read(current)
	before, err := Write(was)
	if err != nil {
		return nil, err
	}
	if err := KeepIDs(doc, was); err != nil {
		return nil, err
	}
	after, err := Write(doc)
	if err != nil {
		return nil, err
	}
	change := DiffTexts(before, after)
	if len(change) == 0 {
		return nil, nil
	}
	return delta.Transform(restore, delta.Compose(Repairs(current, before), change), false), nil
}

// Repairs returns the patch that turns a text into repaired, which must be Write(Read(text)). Read may add things that
// the text lacks, such as a table's missing cell, and a change to one of those needs this patch first. It leaves alone
// any formatting on the markers, which the tree does not show.
func Repairs(text, repaired delta.Delta) delta.Delta {
	var out delta.Builder
	rest := []rune(text.Text())
	for _, op := range DiffTexts(text, repaired) {
		if op.Retain > 0 && op.Attributes != nil {
			onMarkers := slices.DeleteFunc(slices.Clone(op.Attributes), func(a delta.Attribute) bool { return !isStructure(a.Type) })
			for _, r := range rest[:op.Retain] {
				if r == '\n' {
					out.Retain(1, onMarkers)
				} else {
					out.Retain(1, op.Attributes)
				}
			}
		} else {
			out.Push(op)
		}
		rest = rest[op.Retain+op.Delete:]
	}
	return out.Delta()
}

// KeepIDs gives the containers of a tree the ids of the ones in an earlier tree that hold the same blocks.
func KeepIDs(doc, earlier *Node) error {
	pairs, err := pairBlocks(earlier, doc)
	if err != nil {
		return err
	}
	for n := range doc.All() {
		n.id = ""
	}
	taken := map[*Node]bool{}
	for _, pair := range pairs {
		candidates := pair.was.path
		for _, container := range pair.is.path {
			i := slices.IndexFunc(candidates, func(was *Node) bool {
				if container.id != "" {
					return was.id == container.id
				}
				return !taken[was] && (was.Type == container.Type || isCell(was) && isCell(container))
			})
			if i >= 0 {
				container.id = candidates[i].id
				taken[candidates[i]] = true
				candidates = candidates[i+1:]
			}
		}
	}
	return nil
}

// Match returns a map from the blocks of an earlier tree to the same blocks in a later one. Those that have gone are
// not in it.
func Match(earlier, later *Node) (map[*Node]*Node, error) {
	pairs, err := pairBlocks(earlier, later)
	matched := make(map[*Node]*Node, len(pairs))
	for _, pair := range pairs {
		matched[pair.was.node] = pair.is.node
	}
	return matched, err
}

type blockPair struct{ was, is block }

// pairBlocks pairs the blocks whose markers are kept by a comparison of the two texts.
func pairBlocks(earlier, later *Node) (pairs []blockPair, err error) {
	a, err := write(earlier)
	if err != nil {
		return nil, err
	}
	b, err := write(later)
	if err != nil {
		return nil, err
	}
	was, is := a.blocks, b.blocks
	atA, atB := 0, 0
	for _, op := range append(DiffTexts(a.out.Delta(), b.out.Delta()), delta.Op{Retain: a.length}) {
		for ; len(was) > 0 && was[0].at < atA+op.Retain+op.Delete; was = was[1:] {
			if op.Retain == 0 {
				continue
			}
			moved := was[0].at - atA + atB
			for len(is) > 0 && is[0].at < moved {
				is = is[1:]
			}
			if len(is) > 0 && is[0].at == moved {
				pairs = append(pairs, blockPair{was[0], is[0]})
			}
		}
		atA += op.Retain + op.Delete
		atB += op.Len() - op.Delete
	}
	return pairs, nil
}

// endMark stands for an end marker while two texts are compared. Unicode reserves it for such uses.
const endMark = "\ufdd0"

// DiffTexts is delta.Diff, except that it never takes an end marker for one that opens a block.
func DiffTexts(a, b delta.Delta) delta.Delta {
	hasEndMark := func(op delta.Op) bool { return strings.Contains(op.Insert, endMark) }
	if slices.ContainsFunc(a, hasEndMark) || slices.ContainsFunc(b, hasEndMark) {
		return delta.Diff(a, b)
	}
	replace := func(d delta.Delta, old, new string) delta.Delta {
		d = slices.Clone(d)
		for i, op := range d {
			if op.Attributes.Get("end", "") != "" {
				d[i].Insert = strings.ReplaceAll(op.Insert, old, new)
			}
		}
		return d
	}
	return replace(delta.Diff(replace(a, Marker, endMark), replace(b, Marker, endMark)), endMark, Marker)
}
