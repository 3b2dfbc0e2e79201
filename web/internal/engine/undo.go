package engine

// A verdict on a suggestion only hides the text that it drops (see web/src/suggestions/dropped.ts). So to undo it is to
// take the mark off again, and whatever co-editors have done to that text meanwhile stays as it is. But an editor
// deletes hidden text in the end, and this file sees to the two cases in which the undo must type it again.

import (
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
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
	return out.Delta()
}

// mayBeSwept reports whether a verdict's text may be deleted before an edit under some cut arrives. Each of the sweep's
// two rounds waits until this laptop has confirmed a cut after the one that the round notes, as ID@ROUND.CUT.
func mayBeSwept(text delta.Op, id string, cut uint32) bool {
	return slices.ContainsFunc(text.Attributes, func(a delta.Attribute) bool {
		note, ok := strings.CutPrefix(a.Name, id+"@")
		if a.Type != blocks.Dropped || !ok {
			return false
		}
		began, err := strconv.ParseUint(strings.TrimPrefix(note, "1."), 10, 32)
		return err != nil || uint64(cut) > began+1
	})
}
