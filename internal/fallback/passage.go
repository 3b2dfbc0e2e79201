package fallback

import (
	"math"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// A passage is the least part of the laptop's change that turns whole paragraphs into whole paragraphs. Typing within a
// paragraph makes a passage of that one, joining two makes one of both, and a new paragraph is a passage with no base.
type passage struct {
	from, to int    // its paragraphs in the base
	steps    []step // cover just those
	spare    []step // if set, they have the same result, and leave in place what they can
	result   []paragraph
}

func (p passage) types() bool {
	return slices.ContainsFunc(p.steps, func(s step) bool { return s.Insert != "" })
}

func (p passage) deletes() bool {
	return slices.ContainsFunc(p.steps, func(s step) bool { return s.Delete > 0 })
}

// noteTyping sets typedIn throughout the result.
func (p passage) noteTyping() {
	index := -1
	for _, s := range p.steps {
		if s.startsLine() {
			index++
		}
		if s.Insert != "" && s.Insert != "\n" {
			p.result[index].typedIn = true
		}
	}
}

// A step is an op that stays within one paragraph of the base, and one of the result.
type step struct {
	delta.Op
	paragraph, offset int // where it starts in the base
}

func (s step) changes() bool { return s.Retain == 0 || len(s.Attributes) > 0 }

// startsLine reports whether the step starts a paragraph of the result.
func (s step) startsLine() bool {
	return strings.HasPrefix(s.Insert, "\n") || s.Retain > 0 && s.offset == 0
}

func opsOf(steps []step) (change delta.Delta) {
	for _, s := range steps {
		change = append(change, s.Op)
	}
	return change
}

// stepsOf cuts a patch to the base into steps, which cover all of the base.
func (m *merger) stepsOf(change delta.Delta) (steps []step) {
	paragraph, offset, length := 0, 0, m.base[0].content.Len()
	// The first retain is for the line break that split puts first.
	for _, op := range slices.Concat(delta.Delta{{Retain: 1}}, change, delta.Delta{{Retain: math.MaxInt32}}) {
		for rest := op.Insert; rest != ""; {
			line := firstLine(rest)
			steps = append(steps, step{delta.Op{Insert: line, Attributes: op.Attributes}, paragraph, offset})
			rest = rest[len(line):]
		}
		for left := op.Retain + op.Delete; left > 0 && paragraph < len(m.base); {
			n := min(left, length-offset)
			piece := delta.Op{Retain: min(op.Retain, n), Delete: min(op.Delete, n), Attributes: op.Attributes}
			steps = append(steps, step{piece, paragraph, offset})
			left -= n
			offset += n
			if offset == length {
				paragraph, offset = paragraph+1, 0
				length = join(m.base[paragraph:min(paragraph+1, len(m.base))]).Len()
			}
		}
	}
	return steps
}

// divide returns the passages of a patch to the base. One ends wherever both the base and the result start a paragraph.
func (m *merger) divide(change delta.Delta) (passages []passage) {
	steps := m.stepsOf(change)
	end, to := len(steps), len(m.base)
	resultBreaks := true // the result goes on with a line break, or ends
	for i, s := range slices.Backward(steps) {
		if s.Delete == 0 {
			resultBreaks = s.startsLine()
		}
		if s.offset > 0 || !resultBreaks {
			continue
		}
		if p := (passage{from: s.paragraph, to: to, steps: steps[i:end]}); slices.ContainsFunc(p.steps, step.changes) {
			p.result = m.table.paragraphs(delta.Compose(join(m.base[p.from:p.to]), opsOf(p.steps)), i == 0)
			p.noteTyping()
			passages = append(passages, p)
		}
		end, to = i, s.paragraph
	}
	slices.Reverse(passages)
	return passages
}
