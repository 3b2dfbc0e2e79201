package replica

import (
	"errors"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/fallback"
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

// onlyComments reports whether the laptop is a commenter, with no other edit left over from when it could write.
func (m *Manuscript) onlyComments(check outboxCheck) bool {
	return m.commentOnly && !slices.ContainsFunc(m.outbox.items[check.logged:], func(it item) bool {
		return it.kind == manuscriptlog.Edits && !protocol.ChangesAnchor(&it.edit)
	})
}

// awaitsLostWords reports whether a commenter has anchors on words that a recovering service lacks. It may not offer its
// state, so it waits until a writer has brought those back, or the recovery ends.
func (m *Manuscript) awaitsLostWords(next manuscriptlog.State, check outboxCheck) bool {
	if check.mismatch != diverged || !next.Ledger.Recovery.Open || !m.onlyComments(check) || next.Doc == nil {
		return false
	}
	read := m.read(next.Doc, check.logged)
	_, skipped := moveAnchors(read.base, read.mine, read.current, true)
	return len(skipped) > 0
}

// moveAnchors is a commenter's fallback. Mine differs from base only in its anchors. It returns a patch that makes those
// changes to the same words in current, and with restore also puts back the anchors of base that current lacks. Where the
// words have gone so has the anchor, as if they had been deleted later; each anchor that has lost words is listed.
func moveAnchors(base, mine, current delta.Delta, restore bool) (patch delta.Delta, skipped []fallback.Skipped) {
	if restore {
		base = withoutLostAnchors(base, current)
	}
	var builder delta.Builder
	for _, op := range delta.Diff(base, mine) {
		builder.Retain(op.Retain+op.Delete, keepAttributes(op.Attributes, protocol.IsAnchor))
	}
	changes := builder.Delta()
	patch = delta.Transform(delta.DiffWords(base, current), changes, false)

	anchors, wanted := wordsUnder(changes, base)
	_, got := wordsUnder(patch, current)
	for _, a := range anchors {
		if a.Value != "" && !slices.Equal(got[a], wanted[a]) {
			skipped = append(skipped, fallback.Skipped{Format: true, Text: string(wanted[a])})
		}
	}
	return patch, skipped
}

// wordsUnder returns the attributes that a patch of retains sets on a document, in order, and the words under each.
func wordsUnder(patch, doc delta.Delta) (attributes []delta.Attribute, words map[delta.Attribute][]rune) {
	words = map[delta.Attribute][]rune{}
	rest := []rune(doc.Text())
	for _, op := range patch {
		for _, a := range op.Attributes {
			if words[a] == nil {
				attributes = append(attributes, a)
			}
			words[a] = append(words[a], rest[:op.Retain]...)
		}
		rest = rest[op.Retain:]
	}
	return attributes, words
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
