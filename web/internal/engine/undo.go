package engine

import (
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// record puts an edit that has just been made on the undo stack.
func (s *session) record(patch, inverse delta.Delta, r request) {
	switch {
	case r.Irreversible:
		s.undo.Rebase(patch)
	case slices.ContainsFunc(patch, drops):
		s.recordVerdict(patch, inverse)
	default:
		s.undo.Record(inverse, r.Group)
	}
}

func drops(op delta.Op) bool {
	return op.Retain > 0 && slices.ContainsFunc(op.Attributes, func(a delta.Attribute) bool { return isDropped(a) && a.Value != "" })
}

func isDropped(a delta.Attribute) bool { return a.Type == blocks.Dropped }

// recordVerdict records an edit that drops suggested text. That text is only hidden, but a co-editor may delete it while
// this laptop is offline, so an undo cannot just show it again. It types it again, as for any deletion. To the earlier
// steps on the stack, the new text is what they knew, and the hidden text is somebody else's insertion after it.
func (s *session) recordVerdict(patch, inverse delta.Delta) {
	var retype, hidden delta.Builder // the first applies after the edit, and the second before it
	after, at := s.laptop.Doc().Exact(), 0
	for _, op := range patch {
		hidden.Retain(op.Retain+op.Delete, nil)
		if drops(op) {
			for _, part := range after.Slice(at, at+op.Retain) {
				retype.Insert(part.Insert, slices.DeleteFunc(slices.Clone(part.Attributes), isDropped))
				hidden.Push(part)
			}
		}
		retype.Retain(op.Len()-op.Delete, nil)
		at += op.Len() - op.Delete
	}
	var others delta.Builder // takes back all else that the edit did
	for _, op := range inverse {
		if op.Retain > 0 && slices.ContainsFunc(op.Attributes, isDropped) {
			op.Attributes = nil
		}
		others.Push(op)
	}
	s.undo.Rebase(hidden.Delta())
	first := retype.Delta()
	s.undo.Record(delta.Compose(first, delta.Transform(first, others.Delta(), true)), false)
	if after.GaveUp() {
		s.undo = delta.Undo{}
	}
}
