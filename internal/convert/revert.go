package convert

import (
	"errors"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/textdiff"
)

// maxReverts is how often Revert merges before it gives up. Two or three times are usual.
const maxReverts = 40

// Revert returns the patch that takes one change out of the current text, given the texts from before and after that change. It sets
// the file's Moves. It gives up the parts that conflict with later work until MergeFile takes the rest, and returns the text near each.
// So it does nothing that a merge would not, but for putting blocks back beside new ones. See journal/revert.md.
func Revert(before, after, current delta.Delta, file *document.Document) (patch delta.Delta, skipped []string, err error) {
	wanted := before
	for range maxReverts {
		s := compareSides(after, wanted, current, file, nil)
		if s == nil {
			return nil, slices.Compact(skipped), nil
		}
		s.isRevert = true
		patch, err = s.merge(file)
		conflict, ok := errors.AsType[*Conflict](err)
		if !ok {
			break
		}
		s = compareSides(after, wanted, current, new(document.Document), nil)
		s.isRevert = true
		left := s.conflicting(conflict.at)
		s.addOtherHalves(left)
		var kept []textdiff.Step
		for _, c := range s.myChanges {
			if left[c] {
				skipped = append(skipped, excerpt(s.base, c.From))
			} else {
				kept = append(kept, c.Step)
			}
		}
		wanted = delta.Compose(s.baseText, textdiff.PatchOf(kept))
	}
	return patch, slices.Compact(skipped), err
}

// conflicting returns those of my changes that clash with one of theirs. If none does, it returns the nearest to a position.
func (s *sides) conflicting(at int) map[*change]bool {
	left := map[*change]bool{}
	for _, group := range s.touching(slices.Concat(s.myChanges, s.theirChanges)) {
		if s.settle(group) != nil {
			for _, c := range group {
				left[c] = true
			}
		}
	}
	if len(left) == 0 && len(s.myChanges) > 0 {
		distance := func(c *change) int { return max(c.From-at, at-c.To, 0) }
		left[slices.MinFunc(s.myChanges, func(a, b *change) int { return distance(a) - distance(b) })] = true
	}
	return left
}

// addOtherHalves gives up all of a move, and all the changes to one word, if any part is given up.
func (s *sides) addOtherHalves(left map[*change]bool) {
	groups := s.touching(slices.Clone(s.myChanges))
	for _, move := range s.my.Moves {
		var halves []*change
		shift := 0
		for _, c := range s.myChanges {
			if c.Format != nil {
				continue
			}
			start, n := c.From+shift, c.Insert.Len()
			if c.From < move.From.End && move.From.Start < c.To || n > 0 && start < move.To.End && move.To.Start < start+n {
				halves = append(halves, c)
			}
			shift += n - (c.To - c.From)
		}
		groups = append(groups, halves)
	}
	for grown := true; grown; {
		grown = false
		for _, group := range groups {
			if slices.ContainsFunc(group, func(c *change) bool { return left[c] }) {
				for _, c := range group {
					grown, left[c] = grown || !left[c], true
				}
			}
		}
	}
}
