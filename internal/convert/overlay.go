package convert

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/textdiff"
)

// Overlay is MergeFile for a patch that will only be suggested. Where both have changed the same words it gives mine,
// and lists the conflict in the file's Lost. With the base "The old man slept.":
//
//	mine                  current                          result
//	The old man woke.     The young man snored.            The young man woke.
//	The old man woke.     has deleted the paragraph        The old man woke.
//	The old man woke.     has moved the paragraph          The old man woke, in its new place
func Overlay(base, mine, current delta.Delta, file *document.Document, earlier ...delta.Delta) delta.Delta {
	s := compareSides(base, mine, current, file, earlier)
	if s == nil || len(s.myChanges) == 0 {
		return nil
	}
	patch := textdiff.Diff(s.current, s.overlay()).Patch
	for _, doubt := range s.doubts() {
		if c, is := doubt.(*Conflict); is && len(patch) > 0 {
			s.lost.Add(fmt.Sprintf(checkItsPlace, c.Near))
		}
	}
	return delta.Transform(s.putBack, patch, false)
}

// overlay returns the base with all my changes, and those of theirs that are not in their way.
func (s *sides) overlay() delta.Delta {
	mine, theirs := s.byBlock(s.myChanges), s.byBlock(s.theirChanges)
	mine = s.followMoves(mine, theirs)
	undone := map[*change]bool{}
	for _, group := range s.touching(slices.Concat(mine, theirs)) {
		if s.settle(group) == nil {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(group), func(c *change) bool { return c.mine })
		for _, my := range slices.DeleteFunc(group, func(c *change) bool { return !c.mine }) {
			for _, their := range others {
				addsOthers := their.Whole && their.From == their.To // blocks, which can stand beside mine
				if (s.collide(my, their) || s.collide(their, my)) && (!addsOthers || shareABlock(my.Insert, their.Insert)) {
					undone[their] = true
				}
			}
		}
	}
	mine = slices.DeleteFunc(mine, func(c *change) bool { return c.shared })
	for _, my := range mine {
		s.overrideFormats(my, theirs, undone)
	}
	s.undoSplits(theirs, undone)
	s.noteConflicts(theirs, undone)
	s.noteStrayJoins(mine, theirs, undone)
	standing := patchOf(slices.DeleteFunc(theirs, func(c *change) bool { return undone[c] }), 0)
	return delta.Compose(delta.Compose(s.baseText, standing), s.after(textdiff.Change{Patch: patchOf(mine, 0)}, nil, standing).Patch)
}

// undoSplits takes both halves of a split of theirs, which deletes the end of a block and adds a block with those words.
func (s *sides) undoSplits(theirs []*change, undone map[*change]bool) {
	for i := 1; i < len(theirs); i++ {
		end, added := theirs[i-1], theirs[i]
		if !undone[end] || end.Format != nil || !added.Whole || added.From != end.To {
			continue
		}
		if words := strings.TrimSpace(string(s.base[end.From:end.To])); words != "" && strings.Contains(added.Insert.Text(), words) {
			undone[added] = true
		}
	}
}

// noteConflicts lists each change of theirs that accepting the suggestions would take back. One that is itself only suggested
// stays in view, and may well be the file's own from last time.
func (s *sides) noteConflicts(theirs []*change, undone map[*change]bool) {
	isOutright := func(op delta.Op) bool { return !slices.ContainsFunc(op.Attributes, blocks.IsSuggestion) }
	conflicts := func(c *change) bool {
		if c.Format != nil {
			return undone[c] && isOutright(delta.Op{Attributes: c.Format})
		}
		return undone[c] && (len(c.Insert) == 0 || slices.ContainsFunc(c.Insert, isOutright))
	}
	for i, c := range theirs {
		if !conflicts(c) || i > 0 && conflicts(theirs[i-1]) && theirs[i-1].To == c.From {
			continue
		}
		did := "changed"
		if c.Format == nil && len(c.Insert) == 0 && !s.hasMoved(c) {
			did = "deleted"
		}
		s.lost.Add(fmt.Sprintf(inConflict, did, excerpt(s.base, min(c.From+excerptReach, (c.From+c.To)/2))))
	}
}

const inConflict = "in conflict: others have since %s the text at %q, and accepting what is suggested there takes that back"

// noteStrayJoins lists where I join a block to one that they have moved or deleted, since it then follows another.
func (s *sides) noteStrayJoins(mine, theirs []*change, undone map[*change]bool) {
	for _, my := range mine {
		if my.Whole || my.Format != nil || my.From == my.To || s.base[my.From] != '\n' {
			continue
		}
		if before := firstAfter(theirs, my.From-1); before != nil && before.Whole && (before.From < my.From || before.To == my.From) && (!undone[before] || s.hasMoved(before)) {
			s.lost.Add(fmt.Sprintf(checkItsPlace, excerpt(s.base, my.From)))
		}
	}
}

func (s *sides) hasMoved(c *change) bool {
	return slices.ContainsFunc(s.their.Moves, func(m textdiff.Move) bool { return m.From.Start < c.To && c.From < m.From.End })
}

const checkItsPlace = "others have changed the blocks near %q too, so check that what is suggested there is in its place"

// overrideFormats undoes their formats that contradict a change of mine, and their strikes on words that it rewrites.
func (s *sides) overrideFormats(my *change, theirs []*change, undone map[*change]bool) {
	from, to := my.From, my.To
	if my.Format == nil && !my.Whole {
		from, to = my.reachFrom, my.reachTo
	}
	for _, their := range theirs[sort.Search(len(theirs), func(i int) bool { return theirs[i].To > from }):] {
		switch {
		case their.From >= to:
			return
		case disagree(my.Format, their.Format), len(my.Insert) > 0 && !my.Whole && slices.ContainsFunc(their.Format, blocks.IsSuggestion):
			undone[their] = true
		case my.Format != nil && their.Format == nil && their.From < their.To && !undone[their]:
			s.lost.Add(fmt.Sprintf(formatMissed, excerpt(s.base, my.From)))
		}
	}
}

// byBlock makes the deletion of each block a change of its own. The blocks of cells and rows stay together, unless they move.
func (s *sides) byBlock(changes []*change) (split []*change) {
	for _, c := range changes {
		i := sort.Search(len(s.their.Moves), func(i int) bool { return s.their.Moves[i].From.Start >= c.From })
		moves := i < len(s.their.Moves) && s.their.Moves[i].From.Start < c.To
		if !c.Whole || c.From == c.To || len(s.endsIn(c)) > 0 && !moves {
			split = append(split, c)
			continue
		}
		for from, to := c.From, c.From+1; to <= c.To; to++ {
			if to == c.To || s.base[to] == '\n' {
				split, from = append(split, &change{Step: textdiff.Step{From: from, To: to, Whole: true}, mine: c.mine}), to
			}
		}
	}
	for i, c := range split {
		c.order = i
	}
	return split
}

// followMoves gives each block that one side has moved the other's changes, in the copy that the move inserts. If both have moved
// it, my copy stays. It returns those of my changes that are still to be made.
func (s *sides) followMoves(mine, theirs []*change) []*change {
	base, myText, theirText := indexed(s.baseText), indexed(s.mine), indexed(s.current)
	myCopies, theirCopies := map[int]delta.Delta{}, map[int]delta.Delta{} // by position, the patch that replaces each
	overlay := func(was, my, their delta.Delta) delta.Delta {
		if len(my) == 0 || len(their) == 0 || was.Equal(their) || was.Len() == len(s.base) { // the last bounds the recursion
			return my
		}
		file := document.Document{Lost: *s.lost}
		defer func() { *s.lost = file.Lost }()
		return delta.Compose(their, Overlay(was, my, their, &file))
	}
	followed, arrived := map[*change]bool{}, map[textdiff.Span]delta.Delta{}
	for _, move := range s.their.Moves {
		was, their, edits := base(move.From), theirText(move.To), within(mine, move.From)
		if arrived[move.From] = their; len(edits) > 0 {
			my := delta.Compose(was, patchOf(edits, move.From.Start))
			theirCopies[move.To.Start] = append(overlay(was, my, their), delta.Op{Delete: their.Len()})
		}
		for _, c := range edits {
			followed[c] = true
		}
	}
	for _, move := range s.my.Moves {
		was, my, their := base(move.From), myText(move.To), arrived[move.From]
		if their == nil {
			their = delta.Compose(was, patchOf(within(theirs, move.From), move.From.Start))
		}
		myCopies[move.To.Start] = append(overlay(was, my, their), delta.Op{Delete: my.Len()})
	}
	firstOfTheirs := len(s.all) - len(s.theirChanges)
	replaceInserted(s.all[:firstOfTheirs], myCopies)
	replaceInserted(s.all[firstOfTheirs:], theirCopies)
	return slices.DeleteFunc(mine, func(c *change) bool { return followed[c] })
}

// within returns the changes to one block.
func within(changes []*change, block textdiff.Span) (found []*change) {
	for _, c := range changes[sort.Search(len(changes), func(i int) bool { return changes[i].To > block.Start }):] {
		if c.To > block.End {
			break
		} else if c.From >= block.Start && !(c.Whole && c.From == c.To) {
			found = append(found, c)
		}
	}
	return found
}

// replaceInserted applies patches to what all of one side's changes insert. Each starts at a position in that side's text.
func replaceInserted(changes []*change, patches map[int]delta.Delta) {
	starts, grown := slices.Sorted(maps.Keys(patches)), 0
	for _, c := range changes {
		if c.Format != nil {
			continue
		}
		var all delta.Builder
		at, n := c.From+grown, c.Insert.Len()
		for end := at + n; len(starts) > 0 && starts[0] < end; starts = starts[1:] {
			all.Retain(starts[0]-at, nil)
			at = starts[0]
			for _, op := range patches[at] {
				all.Push(op)
				at += op.Delete
			}
		}
		c.Insert, grown = delta.Compose(c.Insert, all.Delta()), grown+n-(c.To-c.From)
	}
}

// indexed returns a function that slices a text without a pass over all of it.
func indexed(text delta.Delta) func(textdiff.Span) delta.Delta {
	chars, ends, end := []rune(text.Text()), make([]int, len(text)), 0
	for i, op := range text {
		end += op.Len()
		ends[i] = end
	}
	return func(s textdiff.Span) (part delta.Delta) {
		for i := sort.SearchInts(ends, s.Start+1); s.Start < s.End; i, s.Start = i+1, ends[i] {
			part = append(part, delta.Op{Insert: string(chars[s.Start:min(s.End, ends[i])]), Attributes: text[i].Attributes})
		}
		return slices.Clip(part)
	}
}

// patchOf returns some changes as a patch to the base from a position on.
func patchOf(changes []*change, start int) delta.Delta {
	steps := make([]textdiff.Step, len(changes))
	for i, c := range changes {
		steps[i] = c.Step
		steps[i].From, steps[i].To = c.From-start, c.To-start
	}
	return textdiff.PatchOf(steps)
}
