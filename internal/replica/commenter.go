package replica

import (
	"errors"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// A commenter is a laptop whose token may only comment. It holds a pin and numbers its edits as any writer does, but the
// owner takes only anchors from it. One other edit in its outbox would hold up all that follow, so it must never make
// one: neither for its user, nor in the fallback. It learns its role from each answer, and remembers that offline.

// ErrCommentOnly is the error of any edit by a commenter that is not an anchor.
var ErrCommentOnly = errors.New("the token may comment on this manuscript but not edit it")

func (m *Manuscript) setCommentOnly(commentOnly bool) {
	if m.commentOnly != commentOnly {
		m.commentOnly = commentOnly
		m.disk.identityChanged = true
	}
}

func onlyAnchors(patch delta.Delta) bool {
	other := func(a delta.Attribute) bool { return !protocol.IsAnchor(a) }
	return !slices.ContainsFunc(patch, func(op delta.Op) bool {
		return op.Insert != "" || op.Delete > 0 || slices.ContainsFunc(op.Attributes, other)
	})
}

// hasOnlyAnchors reports whether some items are all that a commenter may send. They may not be, if it used to write.
func hasOnlyAnchors(items []item) bool {
	return !slices.ContainsFunc(items, func(it item) bool {
		return it.kind == manuscriptlog.Edits && !protocol.ChangesAnchor(&it.edit)
	})
}

// moveAnchors is a commenter's fallback. Mine differs from base only in its anchors. It returns a patch that makes those
// changes to the same words in current. Where the words have gone so has the anchor, as if they had been deleted later.
func moveAnchors(base, mine, current delta.Delta) delta.Delta {
	var changes delta.Builder
	for _, op := range delta.Diff(base, mine) {
		changes.Retain(op.Retain+op.Delete, keepAttributes(op.Attributes, protocol.IsAnchor))
	}
	return delta.Transform(delta.DiffWords(base, current), changes.Delta(), false)
}

// withoutLostAnchors takes from a document the anchors that current lacks, so that moveAnchors puts them back.
func withoutLostAnchors(doc, current delta.Delta) delta.Delta {
	present := map[delta.Attribute]bool{}
	for _, op := range current {
		for _, a := range op.Attributes {
			present[a] = true
		}
	}
	kept := func(a delta.Attribute) bool { return present[a] || !protocol.IsAnchor(a) }
	var out delta.Builder
	for _, op := range doc {
		out.Insert(op.Insert, keepAttributes(op.Attributes, kept))
	}
	return out.Delta()
}

func keepAttributes(all delta.Attributes, keep func(delta.Attribute) bool) (kept delta.Attributes) {
	for _, a := range all {
		if keep(a) {
			kept = append(kept, a)
		}
	}
	return kept
}
