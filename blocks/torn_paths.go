package blocks

// A new marker names the containers that its writer saw. A co-editor who changes those cannot rewrite it:
//
//	both have                 [A B]¶C D
//	Ann moves the cell's text []¶C A B D
//	Ben presses Enter in it   [A ¶B]¶C D
//	merged                    []¶C A [B D]
//	mended                    []¶C A ¶B D

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// enclosure returns the block's path as far as its innermost cell or note. It is empty in the body.
func (b storedBlock) enclosure() []pathStep {
	for i, s := range slices.Backward(b.path) {
		if isNote(s) || isCell(&Node{Type: s.typ}) {
			return b.path[:i+1]
		}
	}
	return nil
}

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

// A Break is a block's marker.
type Break struct {
	At, Previous, Next int  // its position, and those of the markers around it
	Continues          bool // it and the one before are in one cell, in one note, or in the body
	Unclosed           bool // it is in a cell that has no end marker
	FollowsNote        bool // the one before is in a note
}

// Breaks returns a text's markers, but for its end markers.
func Breaks(text delta.Delta) (breaks []Break) {
	var last storedBlock
	cells, closed := map[string][]int{}, map[string]bool{}
	for b := range storedBlocks(text) {
		if around := b.enclosure(); b.isEnd() {
			closed[cellKey(b.path)] = true
		} else {
			cells[cellKey(around)] = append(cells[cellKey(around)], len(breaks))
			continues := b.at > 0 && !last.isEnd() && slices.Equal(around, last.enclosure())
			breaks = append(breaks, Break{At: b.at, Previous: last.at, Next: b.at + b.n, Continues: continues})
		}
		last = b
	}
	for key, inside := range cells {
		for _, i := range inside {
			breaks[i].Unclosed = key != "" && !closed[key]
		}
	}
	return breaks
}

// cellKey names the cell with which a path ends, if it does.
func cellKey(path []pathStep) string {
	if n := len(path); n > 1 && isCell(&Node{Type: path[n-1].typ}) {
		return path[n-2].id + "/" + path[n-1].id
	}
	return ""
}

// RejoinBreaks offers each block that is not in the same cell or note as the one before it, or the body. It returns what
// puts there those that belong there.
func RejoinBreaks(text delta.Delta, belongs func(Break) bool) (changes []MarkerChange) {
	var last storedBlock
	for b := range storedBlocks(text) {
		offered := Break{At: b.at, Previous: last.at, FollowsNote: slices.ContainsFunc(last.path, isNote)}
		if b.at > 0 && !b.isEnd() && !last.isEnd() && !slices.Equal(b.enclosure(), last.enclosure()) && belongs(offered) {
			now := b.within(len(b.enclosure()), last.enclosure(), last)
			changes, b = append(changes, MarkerChange{b.at, b.marker.Diff(now.marker)}), now
		}
		last = b
	}
	return changes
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
