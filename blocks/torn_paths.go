package blocks

// A new marker names the containers that its writer saw. A co-editor who changes those cannot rewrite it.

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// within returns the block with its first n containers replaced by some of another block's.
func (b storedBlock) within(n int, outer []pathStep, other storedBlock) storedBlock {
	isOf := func(steps []pathStep, a delta.Attribute) bool {
		return slices.ContainsFunc(steps, func(s pathStep) bool { return strings.HasPrefix(a.Type, "in."+s.id+".") })
	}
	own := slices.DeleteFunc(slices.Clone(b.marker), func(a delta.Attribute) bool { return isOf(b.path[:n], a) })
	taken := slices.DeleteFunc(slices.Clone(other.marker), func(a delta.Attribute) bool { return !isOf(outer, a) })
	b.path = slices.Concat(outer, b.path[n:])
	b.marker = own.Apply(taken).Apply(delta.Attributes{pathMark(b.path)})
	return b
}

// A MarkerChange sets some marks on the marker at a position.
type MarkerChange struct {
	At  int
	Set delta.Attributes
}

// RejoinTables returns what puts all of a table in the containers that its end marker is in, if a merge has parted them.
func RejoinTables(before, tables []*StoredTable) (changes []MarkerChange) {
	homes := homesOf(before, tables)
	for _, t := range tables {
		home := homes[t.id]
		if home == nil {
			continue
		}
		outer := home.endMarker().path[:home.depth]
		first := home.blocks[slices.IndexFunc(home.blocks, func(b *tableBlock) bool { return slices.Equal(b.path[:home.depth], outer) })]
		for _, b := range t.blocks {
			if !slices.Equal(b.path[:t.depth], outer) {
				changes = append(changes, MarkerChange{b.at, b.marker.Diff(b.within(t.depth, outer, first.storedBlock).marker)})
			}
		}
	}
	return changes
}
