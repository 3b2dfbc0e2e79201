package convert

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
	"github.com/stetsync/stet/internal/wordbreak"
)

// These are the conflicts between changes that need not touch each other.

const formatMissed = "a format or comment near %q is not on the words that have changed since"

// checkFormats refuses to delete what they have formatted, to format what they have deleted, or to give a mark another
// value than they have. If they have deleted only some of what I format, that is listed.
func (m merger) checkFormats(mine, theirs []*change) error {
	for _, my := range mine {
		for len(theirs) > 0 && theirs[0].To <= my.From {
			theirs = theirs[1:]
		}
		gone := 0 // characters of my format
		for _, their := range theirs {
			if their.From >= my.To {
				break
			}
			from, to := max(my.From, their.From), min(my.To, their.To)
			switch {
			case from == to:
			case their.Format == nil && my.Format != nil:
				gone += to - from
			case my.Format == nil && len(my.Insert) == 0 && onlyStrikes(their.Format): // they have suggested the same
			case my.Format == nil && onlyComments(their.Format) && m.sparesWords(my, their):
			case their.Format != nil && (my.Format == nil || disagree(my.Format, their.Format)):
				return m.conflict(from)
			}
		}
		if gone > 0 && gone == my.To-my.From {
			return m.conflict(my.From)
		} else if gone > 0 {
			m.lost.Add(fmt.Sprintf(formatMissed, excerpt(m.base, my.From)))
		}
	}
	return nil
}

func onlyComments(format delta.Attributes) bool {
	return !slices.ContainsFunc(format, func(a delta.Attribute) bool { return a.Type != "comment" })
}

// sparesWords reports whether a format covers some word that a replacement does not bear on.
func (m merger) sparesWords(replacement, format *change) bool {
	from, to := m.reach(replacement)
	return slices.ContainsFunc(m.base[min(format.From, from):from], wordbreak.IsLetter) || slices.ContainsFunc(m.base[to:max(format.To, to)], wordbreak.IsLetter)
}

func onlyStrikes(format delta.Attributes) bool {
	return !slices.ContainsFunc(format, func(a delta.Attribute) bool {
		return a.Value == "" || !slices.Contains(strings.Split(a.Type, "."), "deletion")
	})
}

// A movedPassage is a block of the base, and its text where it has arrived.
type movedPassage struct {
	from textdiff.Span
	text string
}

func passagesOf(moves []textdiff.Move, text delta.Delta) (passages []movedPassage) {
	chars := []rune(text.Text())
	for _, m := range moves {
		passages = append(passages, movedPassage{m.From, string(chars[m.To.Start:m.To.End])})
	}
	return passages
}

// checkMoves refuses if both have deleted a passage, and only one has put it somewhere else, or each elsewhere.
// Merging that would bring back what was deleted, or have it twice.
func (m merger) checkMoves(changes []*change, moves []movedPassage) error {
	const longest = 4 // words that are enough to know a passage by
	deletedAt := map[string]int{}
	watch := func(passage string, at int) {
		words := strings.Fields(passage)
		if len(words) == 1 && !strings.Contains(passage, blocks.Marker) { // one word is no passage, unless it is a block
			return
		}
		n := min(len(words), longest)
		for i := 0; n > 0 && i+n <= len(words); i++ {
			deletedAt[strings.Join(words[i:i+n], " ")] = at
		}
	}
	byBoth := make([]bool, len(m.base))
	for _, c := range changes {
		if c.mine && c.shared {
			watch(string(m.base[c.From:c.To]), c.From)
			copy(byBoth[c.From:], slices.Repeat([]bool{true}, c.To-c.From))
		}
	}
	for _, move := range moves {
		if slices.Contains(byBoth[move.from.Start:move.from.End], true) {
			watch(move.text, move.from.Start) // it may have changed on the way
		}
	}
	for _, c := range changes {
		if c.shared || len(deletedAt) == 0 {
			continue
		}
		words := strings.Fields(c.Insert.Text())
		for i := range words {
			for end := i + 1; end <= min(i+longest, len(words)); end++ {
				if at, found := deletedAt[strings.Join(words[i:end], " ")]; found {
					return m.conflict(at)
				}
			}
		}
	}
	return nil
}

// checkDoubts refuses one side's change in a row or block, if the other side leaves it in doubt which that has become. Even a
// change that both seem to have made may be in two blocks. A file that brings nothing new is never refused.
func (m merger) checkDoubts(myDoubts, theirDoubts []textdiff.Span, mine, theirs []*change) error {
	isOwn := func(c *change) bool { return !c.shared }
	if !slices.ContainsFunc(mine, isOwn) {
		return nil
	}
	for side, doubts := range [][]textdiff.Span{myDoubts, theirDoubts} {
		own, others := [][]*change{mine, theirs}[side], [][]*change{theirs, mine}[side]
		for _, b := range doubts {
			c, cause := firstAfter(others, b.Start), firstAfter(own, b.End-1)
			// New blocks after the last of some that are deleted have one place, whichever those were.
			endsDeletion := cause != nil && cause.Whole && cause.From < b.End && cause.To == b.End
			if c != nil && (c.From < b.End || c.To == b.End && !(c.Whole && (endsDeletion || m.isRevert))) {
				return m.conflict(b.Start)
			}
		}
	}
	return nil
}

// firstAfter returns the first of some changes that ends after a position, or nil.
func firstAfter(changes []*change, at int) *change {
	if i := sort.Search(len(changes), func(i int) bool { return changes[i].To > at }); i < len(changes) {
		return changes[i]
	}
	return nil
}

// checkColumns refuses if one side has deleted or moved a column, and the other has added a row, which still has it.
func (m merger) checkColumns(one, other []*change) error {
	grown := map[string]bool{}
	for _, c := range other {
		for _, end := range textdiff.EndsIn(c.Insert) {
			if end.OfRow && !c.shared {
				grown[end.Table] = true
			}
		}
	}
	for _, c := range one {
		// A deletion whose last end is a cell's leaves the rest of that row.
		if ends := m.endsIn(c); len(ends) > 0 && c.Format == nil && !c.shared {
			if last := ends[len(ends)-1]; !last.OfRow && grown[last.Table] {
				return m.conflict(c.From)
			}
		}
	}
	return nil
}

// endsIn returns the ends of rows and cells that are among the characters of a change.
func (m merger) endsIn(c *change) []textdiff.End {
	index := func(at int) int { return sort.Search(len(m.ends), func(i int) bool { return m.ends[i].At >= at }) }
	return m.ends[index(c.From):index(c.To)]
}

func disagree(a, b delta.Attributes) bool {
	for _, x := range a {
		for _, y := range b {
			if x.Type == y.Type && x.Name == y.Name && x.Value != y.Value {
				return true
			}
		}
	}
	return false
}
