package engine

// A verdict on a suggestion only hides the text that it drops (see web/src/suggestions/dropped.ts). So to undo it is to
// take the mark off again, and whatever co-editors have done to that text meanwhile stays as it is. But an editor
// deletes hidden text in the end, and this file sees to the cases in which the undo must type it again.

import (
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// record puts an edit that has just been made on the undo stack.
func (s *session) record(patch, inverse delta.Delta, r request) {
	if r.Irreversible {
		s.rebaseUndo(patch)
		return
	}
	s.undo.Record(inverse, r.Group)
	after, at := s.laptop.Doc().Exact(), 0
	for _, op := range inverse {
		if name := unhides(op); name != "" {
			if s.dropped == nil {
				s.dropped = map[string]delta.Delta{}
			}
			s.dropped[name] = append(s.dropped[name], after.Slice(at, at+op.Retain)...)
		}
		at += op.Retain + op.Delete
	}
}

// unhides returns the name of the verdict whose mark an op takes off, if there is one.
func unhides(op delta.Op) string {
	for _, a := range op.Attributes {
		if op.Retain > 0 && a.Type == blocks.Dropped && a.Value == "" && strings.Contains(a.Name, ":") {
			return a.Name
		}
	}
	return ""
}

// rebaseUndo moves the steps to undo over a patch that is not one of them. Where it deletes text that a step would show
// again, the step takes that text in.
func (s *session) rebaseUndo(patch delta.Delta) {
	if len(s.dropped) == 0 {
		s.undo.Rebase(patch)
		return
	}
	s.undo.RebaseKeeping(patch, func(step delta.Delta) []delta.Delta {
		var texts []delta.Delta
		var read map[string]int
		for i, op := range step {
			name := unhides(op)
			if name == "" {
				continue
			}
			if texts == nil {
				texts, read = make([]delta.Delta, len(step)), map[string]int{}
			}
			texts[i] = s.dropped[name].Slice(read[name], read[name]+op.Retain)
			read[name] += op.Retain
		}
		return texts
	})
}

// undoStep returns the patch that takes back the newest step. Hidden text that a co-editor may be deleting by now is
// replaced by a copy.
func (s *session) undoStep(doc delta.Source) delta.Delta {
	var out delta.Builder
	at := 0
	for _, op := range s.undo.Undo(doc) {
		var hidden delta.Delta
		id, _, isVerdict := strings.Cut(unhides(op), ":")
		if isVerdict {
			hidden = doc.Slice(at, at+op.Retain)
		}
		at += op.Retain + op.Delete
		if !slices.ContainsFunc(hidden, func(part delta.Op) bool { return mayBeSwept(part, id, s.laptop.Doc().Cut()) }) {
			out.Push(op)
			continue
		}
		for _, part := range hidden {
			out.Insert(part.Insert, slices.DeleteFunc(slices.Clone(part.Attributes.Apply(op.Attributes)), func(a delta.Attribute) bool {
				return a.Type == blocks.Dropped && strings.HasPrefix(a.Name, id+"@")
			}))
		}
		out.Delete(op.Retain)
	}
	return s.copyingRevealed(out.Delta(), doc)
}

func (s *session) redoStep(doc delta.Source) delta.Delta {
	return s.copyingRevealed(s.undo.Redo(doc), doc)
}

// copyingRevealed makes a step replace by a copy the hidden text that it shows again, if a co-editor may be deleting that by now.
// Any change that spoils a verdict's fingerprint shows all of its text, as when a writer takes back the suggestion under it.
func (s *session) copyingRevealed(step delta.Delta, exact delta.Source) delta.Delta {
	doc := s.laptop.Doc()
	isGoing := func(op delta.Op) bool { return mayBeSwept(op, "", doc.Cut()) }
	if !touches(step, doc, isGoing) {
		return step
	}
	before := exact.Slice(0, doc.Len())
	after := delta.Compose(before, step)
	wasHidden, isHidden := hiddenIn(before), hiddenIn(after)

	var copies delta.Builder
	from, to := 0, 0 // in before and in after
	for _, op := range append(slices.Clone(step), delta.Op{Retain: len(wasHidden)}) {
		for range min(op.Retain, len(wasHidden)-from) {
			if wasHidden[from] && !isHidden[to] && isGoing(before.Slice(from, from+1)[0]) {
				char := after.Slice(to, to+1)[0]
				copies.Insert(char.Insert, slices.DeleteFunc(slices.Clone(char.Attributes), isRoundNote)).Delete(1)
			} else {
				copies.Retain(1, nil)
			}
			from, to = from+1, to+1
		}
		if op.Insert != "" {
			copies.Retain(op.Len(), nil)
			to += op.Len()
		}
		from += op.Delete
	}
	return delta.Compose(step, copies.Delta())
}

// touches reports whether some text that a patch changes, or that is next to a change, passes a test.
func touches(patch delta.Delta, doc *text.Doc, test func(delta.Op) bool) bool {
	at := 0
	for _, op := range patch {
		end := at + op.Retain + op.Delete
		from, to := max(at-1, 0), min(end+1, doc.Len())
		isChange := op.Retain == 0 || len(op.Attributes) > 0
		if isChange && slices.ContainsFunc(doc.Range(from, to-from), test) {
			return true
		}
		at = end
	}
	return false
}

// hiddenIn reports for each character whether a verdict hides it.
func hiddenIn(doc delta.Delta) []bool {
	hidden, at := make([]bool, doc.Len()), 0
	_, restore := blocks.WithoutDropped(doc)
	for _, op := range restore {
		for range op.Len() {
			hidden[at] = op.Insert != ""
			at++
		}
	}
	return hidden
}

func isRoundNote(a delta.Attribute) bool {
	return a.Type == blocks.Dropped && strings.Contains(a.Name, "@")
}

// mayBeSwept reports whether a verdict's text may be deleted before an edit under some cut arrives. Each of the sweep's
// two rounds waits until this laptop has confirmed a cut after the one that the round notes, as ID@ROUND.CUT.
// An empty id stands for any verdict.
func mayBeSwept(op delta.Op, id string, cut uint32) bool {
	return slices.ContainsFunc(op.Attributes, func(a delta.Attribute) bool {
		verdict, note, _ := strings.Cut(a.Name, "@")
		if !isRoundNote(a) || id != "" && verdict != id {
			return false
		}
		began, err := strconv.ParseUint(strings.TrimPrefix(note, "1."), 10, 32)
		return err != nil || uint64(cut) > began+1
	})
}
