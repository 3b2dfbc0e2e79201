package textdiff

import (
	"github.com/stetsync/stet/delta"
)

// An Outline is a Change without its texts. It carries what one comparison has found out, as from labels, to a later step.
type Outline struct {
	Replaced []Move // in order: each stretch of the first text that is deleted, and what the second has in its place
	Moves    []Move
	Doubtful []Span
	Known    bool // or it is the zero Outline
}

// Outline returns that of a change.
func (c Change) Outline() Outline {
	o, m := Outline{Moves: c.Moves, Doubtful: c.Doubtful, Known: true}, mappingOf(c.Patch)
	for i, s := range m.steps {
		if at := s.From + m.shift[i]; s.Format == nil {
			o.Replaced = append(o.Replaced, Move{Span{s.From, s.To}, Span{at, at + s.Insert.Len()}})
		}
	}
	return o
}

// Between returns the change with this outline from one text to another. If it is not theirs, it compares them afresh.
func (o Outline) Between(a, b delta.Delta) Change {
	var out delta.Builder
	words, at := []rune(b.Text()), 0
	for _, r := range o.Replaced {
		if r.To.End > len(words) {
			return Diff(a, b)
		}
		out.Retain(r.From.Start-at, nil).Insert(string(words[r.To.Start:r.To.End]), nil).Delete(r.From.End - r.From.Start)
		at = r.From.End
	}
	if !o.Known || at > a.Len() {
		return Diff(a, b)
	}
	patch := out.Delta()
	plain := delta.Compose(a, patch)
	if plain.Text() != string(words) {
		return Diff(a, b)
	}
	return Change{Patch: delta.Compose(patch, reformatting(plain, b)), Moves: o.Moves, Doubtful: o.Doubtful, from: a, to: b}
}

// reformatting returns the patch between two texts that have the same characters.
func reformatting(a, b delta.Delta) delta.Delta {
	var out delta.Builder
	left, marks := 0, delta.Attributes(nil) // of b's op
	for _, op := range a {
		for n := op.Len(); n > 0; {
			if left == 0 {
				left, marks, b = b[0].Len(), b[0].Attributes, b[1:]
			}
			both := min(n, left)
			out.Retain(both, op.Attributes.Diff(marks))
			n, left = n-both, left-both
		}
	}
	return out.Delta()
}
