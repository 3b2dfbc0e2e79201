package convert

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
)

// A structure is what changes that never touch can break between them.
type structure struct {
	stretches map[string][]int // where each container starts, and starts again after something else
	dangling  map[string]int   // where each footnote that is not there is referred to
}

func structureOf(text delta.Delta) structure {
	s := structure{map[string][]int{}, map[string]int{}}
	var notes, open []string
	at := 0
	for _, op := range text {
		if op.Attributes.Get("atom", "") == `"footnoteReference"` {
			s.dangling[op.Attributes.Get("atom.id", "")] = at
		}
		if strings.Contains(op.Insert, blocks.Marker) {
			path := strings.Split(strings.Trim(op.Attributes.Get("in", ""), `"`), "/")
			for _, step := range path {
				if typ, id, _ := strings.Cut(step, ":"); typ == "footnote" {
					notes = append(notes, op.Attributes.Get("in."+id+".id", ""))
				} else if (listTypes[typ] || typ == "table") && !slices.Contains(open, step) {
					s.stretches[step] = append(s.stretches[step], at)
				}
			}
			open = path
		}
		at += op.Len()
	}
	for _, id := range notes {
		delete(s.dangling, id)
	}
	return s
}

// LacksNotes reports whether a text refers to a footnote that it does not have.
func LacksNotes(text delta.Delta) bool { return len(structureOf(text).dangling) > 0 }

// checkStructure reads a merge's result for what neither side had. It refuses a reference that has lost its footnote, and
// lists a list or table that has come apart.
func (s *sides) checkStructure(result delta.Delta) error {
	base, mine, theirs, merged := structureOf(s.baseText), structureOf(s.mine), structureOf(s.current), structureOf(result)
	chars := []rune(result.Text())
	for _, id := range slices.Sorted(maps.Keys(merged.dangling)) {
		_, inMine := mine.dangling[id]
		if _, inTheirs := theirs.dangling[id]; !inMine && !inTheirs {
			return &Conflict{Near: excerpt(chars, merged.dangling[id]), at: merged.dangling[id]}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(merged.stretches)) {
		my, their, starts := len(mine.stretches[id]), len(theirs.stretches[id]), merged.stretches[id]
		if len(starts) > max(1, my, their, my+their-len(base.stretches[id])) {
			s.lost.Add(fmt.Sprintf("the list or table near %q is in parts, since others have changed it too", excerpt(chars, starts[1])))
		}
	}
	return nil
}

// checkNotArranged refuses a patch that adds or removes blocks, though both sides have the same ones in the same order already.
// Where blocks are alike, two comparisons can describe one rearrangement as different moves, and it would be made twice.
func (s *sides) checkNotArranged(patch delta.Delta) error {
	rearranges := func(patch delta.Delta) bool {
		return slices.ContainsFunc(textdiff.StepsByBlock([]rune(s.current.Text()), patch), func(step textdiff.Step) bool { return step.Whole })
	}
	if len(s.my.Moves)+len(s.their.Moves) == 0 || !rearranges(patch) || rearranges(textdiff.Diff(s.current, s.mine).Patch) {
		return nil
	}
	return s.conflict(slices.Concat(s.my.Moves, s.their.Moves)[0].From.Start)
}
