package convert

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// A Conflict is a place that both a file and the manuscript have changed, differently.
type Conflict struct {
	Near string // the text around it, as it was when the two parted
}

func (c *Conflict) Error() string { return fmt.Sprintf("both have changed the text near %q", c.Near) }

// Merge returns the patch to the current document that makes the changes from base to mine. It never undoes a change
// from base to current: it returns a *Conflict instead.
//
// Changes to different words merge. A change that both have made counts once, so repeating a merge adds nothing.
// With the base "The old man slept.":
//
//	mine                  current                result
//	The old man woke.     The young man slept.   The young man woke.
//	The old man woke.     The old man woke.      no change
//	The old man woke.     The old man snored.    a conflict
//	The man slept.        The *old* man slept.   a conflict, since mine deletes what the other has formatted
func Merge(base, mine, current delta.Delta) (delta.Delta, error) {
	m := merger{base: []rune(base.Text())}
	myPatch, theirPatch := blocks.DiffTexts(base, mine), blocks.DiffTexts(base, current)
	myChanges, theirChanges := changesIn(myPatch, true), changesIn(theirPatch, false)
	if err := m.checkFormats(myChanges, theirChanges); err != nil {
		return nil, err
	}
	for _, group := range m.touching(slices.Concat(myChanges, theirChanges)) {
		if err := m.settle(group); err != nil {
			return nil, err
		}
	}
	return delta.Transform(theirPatch, patchOf(myChanges), true), nil
}

// A change is one step of a patch: it either replaces the base's characters in [from, to), or reformats them.
type change struct {
	mine        bool
	from, to    int
	insert      delta.Delta
	format      delta.Attributes // not nil if it reformats
	alreadyMade bool             // by the other side too

	reachFrom, reachTo int // see merger.reach
}

func changesIn(patch delta.Delta, mine bool) (changes []*change) {
	var replacement *change // the one that is being collected
	at := 0
	for _, op := range patch {
		if op.Retain > 0 {
			if op.Attributes != nil {
				changes = append(changes, &change{mine: mine, from: at, to: at + op.Retain, format: op.Attributes})
			}
			at += op.Retain
			replacement = nil
			continue
		}
		if replacement == nil {
			replacement = &change{mine: mine, from: at}
			changes = append(changes, replacement)
		}
		if op.Insert != "" {
			replacement.insert = append(replacement.insert, op)
		}
		at += op.Delete
		replacement.to = at
	}
	return changes
}

// patchOf returns the patch that makes those of the changes that are not already made.
func patchOf(changes []*change) delta.Delta {
	var patch delta.Builder
	at := 0
	for _, c := range changes {
		if c.alreadyMade {
			continue
		}
		patch.Retain(c.from-at, nil)
		if c.format != nil {
			patch.Retain(c.to-c.from, c.format)
		} else {
			for _, op := range c.insert {
				patch.Push(op)
			}
			patch.Delete(c.to - c.from)
		}
		at = c.to
	}
	return patch.Delta()
}

type merger struct{ base []rune }

func (m merger) conflict(at int) error { return &Conflict{Near: excerpt(m.base, at)} }

// excerpt returns the text around a position, on one line.
func excerpt(text []rune, at int) string {
	const context = 30
	return strings.Join(strings.Fields(string(text[max(at-context, 0):min(at+context, len(text))])), " ")
}

// checkFormats refuses to delete what they have formatted, or to give a mark another value than they have.
func (m merger) checkFormats(mine, theirs []*change) error {
	for _, my := range mine {
		for len(theirs) > 0 && theirs[0].to <= my.from {
			theirs = theirs[1:]
		}
		for _, their := range theirs {
			if their.from >= my.to {
				break
			}
			if their.format == nil || my.from == my.to {
				continue
			}
			if my.format == nil || disagree(my.format, their.format) {
				return m.conflict(max(my.from, their.from))
			}
		}
	}
	return nil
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

// reach returns the part of the base that a replacement bears on. That is whole words, and every place at which the
// same change could have been described: in "ha ha", a third "ha " may be put before either word.
func (m merger) reach(c *change) (from, to int) {
	from, to = c.from, c.to
	moved := []rune(c.insert.Text())
	if len(moved) == 0 {
		moved = m.base[from:to]
	} else if from < to {
		moved = nil // it both inserts and deletes, and so has only one place
	}
	if n := len(moved); n > 0 {
		for i := 0; from > 0 && m.base[from-1] == moved[n-1-i%n]; i++ {
			from--
		}
		for i := 0; to < len(m.base) && m.base[to] == moved[i%n]; i++ {
			to++
		}
	}
	const longestWord = 40 // some scripts have no spaces
	for i := 0; i < longestWord && from > 0 && inWord(m.base[from-1]); i++ {
		from--
	}
	for i := 0; i < longestWord && to < len(m.base) && inWord(m.base[to]); i++ {
		to++
	}
	return from, to
}

func inWord(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r) }

// touching groups the replacements whose reaches touch.
func (m merger) touching(changes []*change) (groups [][]*change) {
	changes = slices.DeleteFunc(changes, func(c *change) bool { return c.format != nil })
	for _, c := range changes {
		c.reachFrom, c.reachTo = m.reach(c)
	}
	slices.SortStableFunc(changes, func(a, b *change) int { return cmp.Compare(a.reachFrom, b.reachFrom) })
	end := -1
	for _, c := range changes {
		if c.reachFrom > end {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], c)
		end = max(end, c.reachTo)
	}
	return groups
}

// settle accepts a group if only one side has a part in it, or if both sides come to the same result.
func (m merger) settle(group []*change) error {
	var mine, theirs []*change
	from, to := group[0].reachFrom, 0
	for _, c := range group {
		to = max(to, c.reachTo)
		if c.mine {
			mine = append(mine, c)
		} else {
			theirs = append(theirs, c)
		}
	}
	if len(mine) == 0 || len(theirs) == 0 {
		return nil
	}
	if !covers(m.result(from, to, theirs), m.result(from, to, mine)) {
		return m.conflict(mine[0].from)
	}
	for _, c := range mine {
		c.alreadyMade = true
	}
	return nil
}

// result returns a part of the base after one side's replacements. Only the new text has its format.
func (m merger) result(from, to int, changes []*change) delta.Delta {
	slices.SortFunc(changes, func(a, b *change) int { return cmp.Compare(a.from, b.from) })
	var out delta.Builder
	for _, c := range changes {
		out.Insert(string(m.base[from:c.from]), nil)
		for _, op := range c.insert {
			out.Push(op)
		}
		from = c.to
	}
	return out.Insert(string(m.base[from:to]), nil).Delta()
}

// covers reports whether a has the text of b, with all of b's marks.
func covers(a, b delta.Delta) bool {
	if a.Text() != b.Text() {
		return false
	}
	var marks delta.Builder
	for _, op := range b {
		marks.Retain(op.Len(), op.Attributes)
	}
	return delta.Compose(a, marks.Delta()).Equal(a)
}
