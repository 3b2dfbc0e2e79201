package delta

import (
	"math"
	"slices"
)

// The most steps that each stack of an Undo holds, and the most bytes of text in all but its newest.
const (
	maxUndoSteps = 200
	maxUndoBytes = 4 << 20
)

// maxGroupMarks is the most marks that a step may set on text that is there, and still be joined by the next edit. A step
// of n nested comments sets n² of them, and joining goes through them all.
const maxGroupMarks = 10_000

// Undo holds the patches that take back, and make again, one writer's own edits. It works by position and keeps the
// text and formatting that it would bring back, so compaction does not affect it. Every change to the document must
// reach it once: as Record, as Rebase, or as the result of Undo or Redo. The zero value is ready to use.
type Undo struct {
	undo, redo stack
	open       bool // whether the next edit may join the newest step
}

// Record notes one's own edit by its inverse (see Invert). With group set, it joins the step before it.
func (u *Undo) Record(inverse Delta, group bool) {
	if len(inverse) == 0 {
		return
	}
	if group && u.open && u.undo.newestMarks() <= maxGroupMarks {
		inverse = Compose(inverse, u.undo.pop())
	}
	u.undo.push(inverse)
	u.redo = nil
	u.open = len(inverse) > 0
}

// Rebase moves every step over a patch that somebody else made.
func (u *Undo) Rebase(patch Delta) { u.RebaseKeeping(patch, nil) }

// RebaseKeeping is Rebase for steps that format text which must come back even if the patch deletes it. For each op of
// a step to undo, texts gives that text or nil; it may also return nil for the whole step. If the patch deletes all that
// such an op covers, the op inserts the text instead, and the earlier steps apply to that.
func (u *Undo) RebaseKeeping(patch Delta, texts func(step Delta) []Delta) {
	u.redo.rebase(patch, nil)
	u.undo.rebase(patch, texts)
}

// Undo returns the patch to doc that takes back the newest step, or nil if there is none. The caller must apply it,
// and must not record it.
func (u *Undo) Undo(doc Source) Delta { return u.move(&u.undo, &u.redo, doc) }

// Redo is like Undo, for the step that was last taken back.
func (u *Undo) Redo(doc Source) Delta { return u.move(&u.redo, &u.undo, doc) }

// CanUndo reports whether there is a step to take back.
func (u *Undo) CanUndo() bool { return len(u.undo) > 0 }

// CanRedo reports whether there is a step to make again.
func (u *Undo) CanRedo() bool { return len(u.redo) > 0 }

func (u *Undo) move(from, to *stack, doc Source) Delta {
	u.open = false
	patch := from.pop()
	to.push(Invert(patch, doc))
	return patch
}

// A stack's last patch applies to the document as it is, and each other one after those that follow it.
type stack []Delta

func (s stack) newestMarks() (n int) {
	if len(s) > 0 {
		for _, op := range s[len(s)-1] {
			if op.Retain > 0 {
				n += len(op.Attributes)
			}
		}
	}
	return n
}

func (s *stack) pop() (d Delta) {
	if n := len(*s) - 1; n >= 0 {
		d = (*s)[n]
		*s = slices.Delete(*s, n, n+1)
	}
	return d
}

func (s *stack) push(d Delta) {
	if len(d) == 0 {
		return
	}
	keep := len(*s)
	for size := 0; keep > 0 && len(*s)-keep < maxUndoSteps-1; keep-- {
		for _, o := range (*s)[keep-1] {
			size += len(o.Insert)
		}
		if size > maxUndoBytes {
			break
		}
	}
	*s = append(slices.Delete(*s, 0, keep), d)
}

func (s *stack) rebase(patch Delta, texts func(Delta) []Delta) {
	for i := len(*s) - 1; i >= 0 && len(patch) > 0; i-- {
		step := (*s)[i]
		var back Delta
		if texts != nil {
			patch, back = spare(patch, step, texts(step))
		}
		(*s)[i] = Transform(patch, step, true)
		if len(back) > 0 {
			(*s)[i] = Compose(back, (*s)[i])
		}
		patch = Transform(step, patch, false) // as it applies beneath that step
	}
	*s = slices.DeleteFunc(*s, func(d Delta) bool { return len(d) == 0 })
}

// spare returns the patch without its deletions of those texts, and what then leads from the one's result to the other's.
func spare(patch, step Delta, texts []Delta) (spared, back Delta) {
	if texts == nil {
		return patch, nil
	}
	var out, again Builder
	i, at, end := -1, 0, 0 // the step's op i covers from at to end
	pos := 0
	for _, op := range patch {
		if op.Delete == 0 {
			out.Push(op)
			again.Retain(op.Len(), nil)
			pos += op.Retain
			continue
		}
		stop := pos + op.Delete
		for end <= stop {
			if i >= 0 && at >= pos && end > at && texts[i].Len() == end-at {
				out.Delete(at-pos).Retain(end-at, nil)
				for _, part := range texts[i] {
					again.Push(part)
				}
				pos = end
			}
			if i++; i == len(step) {
				end = math.MaxInt
			} else {
				at, end = end, end+step[i].Retain+step[i].Delete
			}
		}
		out.Delete(stop - pos)
		pos = stop
	}
	return out.Delta(), again.Delta()
}
