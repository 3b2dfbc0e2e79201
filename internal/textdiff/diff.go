// Package textdiff compares two texts that are made of blocks, and carries the change over to a third.
//
// People edit a view of a manuscript, such as a file or a tree, which lacks some of what the manuscript has. What it
// lacks is called unsaid. [Diff] finds what they changed, and [Change.Carry] makes that change in the manuscript:
//
//	manuscript ◀──unsaid── view ──change──▶ edited view
package textdiff

import (
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// These are as in package blocks, which is built on this one.
const (
	marker      = "\n"
	placeholder = "\ufffc"
)

// IsStructure reports whether a type of mark describes a block or an inline node, and is not formatting.
func IsStructure(typ string) bool {
	f := Family(typ)
	return f == "block" || f == "in" || f == "end" || f == "atom"
}

// Family returns the type that a mark is an attribute of, such as "link" for "link.title" and for "link" itself.
func Family(typ string) string {
	family, _, _ := strings.Cut(typ, ".")
	return family
}

// endMark stands for an end marker while two texts are compared. Unicode reserves it for such uses.
const endMark = "\ufdd0"

// InOrder is delta.Diff, except that it never takes an end marker for one that opens a block.
func InOrder(a, b delta.Delta) delta.Delta {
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
	return replace(delta.Diff(replace(a, marker, endMark), replace(b, marker, endMark)), endMark, marker)
}

// Align compares a text with a view of it. Where they differ only in markers and marks, as a repair does, it never
// takes one word for another.
func Align(a, b delta.Delta) delta.Delta {
	wordsA, gapsA := withoutMarkers(a)
	wordsB, gapsB := withoutMarkers(b)
	if wordsA.Text() != wordsB.Text() {
		return InOrder(a, b)
	}
	var out delta.Builder
	var i, j, leftA, leftB, at int // the ops of each, how much of them is left, and the position among the words
	for {
		if x, y := gapsA[at], gapsB[at]; x.Equal(y) {
			out.Retain(x.Len(), nil)
		} else {
			rest := x.Len()
			for _, op := range InOrder(x, y) {
				out.Push(op)
				rest -= op.Retain + op.Delete
			}
			out.Retain(rest, nil)
		}
		if leftA == 0 && i == len(wordsA) {
			return out.Delta()
		}
		if leftA == 0 {
			leftA, i = wordsA[i].Len(), i+1
		}
		if leftB == 0 {
			leftB, j = wordsB[j].Len(), j+1
		}
		n := min(leftA, leftB)
		out.Retain(n, wordsA[i-1].Attributes.Diff(wordsB[j-1].Attributes))
		leftA, leftB, at = leftA-n, leftB-n, at+n
	}
}

// withoutMarkers returns the words of a text, with an op's end wherever markers were, and those by their place.
func withoutMarkers(text delta.Delta) (words delta.Delta, gaps map[int]delta.Delta) {
	gaps = map[int]delta.Delta{}
	at := 0
	for _, b := range splitBlocks(text) {
		for _, op := range b.Text {
			if op.Insert == marker {
				gaps[at] = append(gaps[at], op)
			} else {
				words = append(words, op)
				at += op.Len()
			}
		}
	}
	return words, gaps
}

// A Change is how one text differs from another.
type Change struct {
	Patch    delta.Delta
	Moves    []Move // in the order of the first text; the Patch deletes and inserts each whole
	Doubtful []Span // the blocks, rows and cells of the first text that may as well have become others than the Patch says

	from, to delta.Delta
}

// A Move has the bounds of a block in the first text, and those that it has elsewhere in the second, perhaps with other changes.
type Move struct{ From, To Span }

// Diff compares two texts of one manuscript. Comparing words alone would turn each of two swapped paragraphs into the other,
// keeping what they happen to share, and every mark on that. It would also take a cell for any other that reads the same. So it
// first pairs the blocks, rows and columns, and compares words only within each pair. [Pair] has the rules.
func Diff(a, b delta.Delta) Change { return DiffLabelled(a, b, nil, nil) }

func (d *differ) compare(a []Block) Change {
	d.blocks(a, d.target, 0, false)
	d.replaceUpTo(d.from.Len(), d.to.Len())
	d.Patch = d.out.Delta()
	slices.SortFunc(d.Moves, func(x, y Move) int { return x.From.Start - y.From.Start })
	return d.Change
}

// deleting returns the patch that deletes some blocks.
func deleting(all []Block) delta.Delta {
	slices.SortFunc(all, func(a, b Block) int { return a.Start - b.Start })
	var patch delta.Builder
	at := 0
	for _, b := range all {
		patch.Retain(b.Start-at, nil).Delete(b.End - b.Start)
		at = b.End
	}
	return patch.Delta()
}

// A Step is a part of a patch. It either replaces the characters in [From, To), or reformats them.
type Step struct {
	From, To int
	Insert   delta.Delta
	Format   delta.Attributes // not nil if it reformats
	Whole    bool             // it deletes or inserts whole blocks; only StepsByBlock says so
}

// Steps returns the steps of a patch.
func Steps(patch delta.Delta) (steps []Step) {
	replacing := false // the last step is a replacement that is still being collected
	at := 0
	for _, op := range patch {
		if op.Retain > 0 {
			if op.Attributes != nil {
				steps = append(steps, Step{From: at, To: at + op.Retain, Format: op.Attributes})
			}
			at += op.Retain
			replacing = false
			continue
		}
		if !replacing {
			steps = append(steps, Step{From: at})
			replacing = true
		}
		last := &steps[len(steps)-1]
		if op.Insert != "" {
			last.Insert = append(last.Insert, op)
		}
		at += op.Delete
		last.To = at
	}
	return steps
}

// StepsByBlock is Steps for a patch to a text, in which inserting whole blocks, and deleting them, are steps of their own.
func StepsByBlock(text []rune, patch delta.Delta) (steps []Step) {
	for _, s := range Steps(patch) {
		if s.Format != nil || s.To < len(text) && text[s.To] != '\n' {
			steps = append(steps, s)
			continue
		}
		end := s.From + slices.Index(append(slices.Clip(text[s.From:s.To]), '\n'), '\n')
		inline, _, _ := strings.Cut(s.Insert.Text(), marker)
		n := utf8.RuneCountInString(inline)
		for _, part := range []Step{
			{From: s.From, To: end, Insert: s.Insert.Slice(0, n)},
			{From: end, To: end, Insert: s.Insert.Slice(n, s.Insert.Len()), Whole: true},
			{From: end, To: s.To, Whole: true},
		} {
			if part.From < part.To || len(part.Insert) > 0 {
				steps = append(steps, part)
			}
		}
	}
	return steps
}

// PatchOf is the inverse of Steps.
func PatchOf(steps []Step) delta.Delta {
	var patch delta.Builder
	at := 0
	for _, s := range steps {
		patch.Retain(s.From-at, nil)
		if s.Format != nil {
			patch.Retain(s.To-s.From, s.Format)
		} else {
			for _, op := range s.Insert {
				patch.Push(op)
			}
			patch.Delete(s.To - s.From)
		}
		at = s.To
	}
	return patch.Delta()
}

// A mapping answers questions about the positions that a patch applies to, without a pass over it for each.
type mapping struct {
	steps []Step
	shift []int // shift[i] is how much longer the first i steps make the text
}

func mappingOf(patch delta.Delta) mapping {
	m := mapping{steps: Steps(patch), shift: []int{0}}
	for i, s := range m.steps {
		grows := 0
		if s.Format == nil {
			grows = s.Insert.Len() - (s.To - s.From)
		}
		m.shift = append(m.shift, m.shift[i]+grows)
	}
	return m
}

// firstAfter returns the index of the first step that ends after a position.
func (m mapping) firstAfter(at int) int {
	return sort.Search(len(m.steps), func(i int) bool { return m.steps[i].To > at })
}

// on returns the step that changes a character, or the zero Step.
func (m mapping) on(at int) Step {
	if i := m.firstAfter(at); i < len(m.steps) && m.steps[i].From <= at {
		return m.steps[i]
	}
	return Step{}
}

// follow returns where a character is after the patch, unless that deletes it.
func (m mapping) follow(at int) (_ int, kept bool) {
	s := m.on(at)
	return at + m.shift[m.firstAfter(at)], s.Format != nil || s.From == s.To
}
