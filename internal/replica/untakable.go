package replica

// The outbox is one queue, so an edit that the owner will never take would hold up all that follow. The laptop finds those as it
// catches up, sets them aside, and tells its user. The edits of a writer who has since lost that right are not among them: they wait.

import (
	"fmt"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/metadata"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// hasForbidden reports whether the unlogged items have a commenter's text from before the first sync, when the laptop could not
// know its role, or a commenter's deletion of remarks.
func (m *Manuscript) hasForbidden(logged int) bool {
	if !m.commentOnly && !m.addsOnly {
		return false
	}
	edits := editsIn(m.outbox.items[logged:])
	if m.commentOnly && len(edits) > 0 && (m.state.Ledger.Index == 0 || m.typedUnaware && !m.onlyComments(outboxCheck{logged: logged})) {
		return true
	}
	return m.addsOnly && !m.wasFreeToDelete() && protocol.TakesAway(edits)
}

// wasFreeToDelete reports whether the outbox of a laptop that may only add was begun under a writer's grant.
func (m *Manuscript) wasFreeToDelete() bool {
	return !m.beganAsAdder && !m.typedUnaware && m.state.Ledger.Index > 0
}

// noteIfAdder records, after catching up, whether a deletion would be a commenter's. It is not while a former writer's waits.
func (m *Manuscript) noteIfAdder() {
	if is := m.addsOnly && !protocol.TakesAway(m.Unsent()); is != m.beganAsAdder {
		m.beganAsAdder, m.disk.identityChanged = is, true
	}
}

// startsWithFirstWords reports whether the first unsent edit is the laptop's first of all, and may have been made in a blank text.
func (m *Manuscript) startsWithFirstWords() bool {
	edits := m.Unsent()
	if len(edits) == 0 || m.member(m.state.Ledger).Last.Tick > 0 {
		return false
	}
	e := edits[0]
	return e.Kind == text.Insert && e.Stamp.Cut == 0 && e.Stamp.Era == 1 && e.At == text.Name{}
}

// isOverfull reports whether the unlogged edits type more than a log has room for even before a deletion, and then delete most of it.
// Those deletions would never get their turn.
func (m *Manuscript) isOverfull(next *manuscriptlog.Ledger, logged int) bool {
	bytes := next.LeastWeight(nil)
	for i := range m.outbox.items[logged:] {
		bytes += uint64(len(m.outbox.items[logged+i].edit.Text))
	}
	if bytes < manuscriptlog.LateWeight {
		return false
	}
	typed, shown := 0, 0
	for _, e := range editsIn(m.outbox.items[logged:]) {
		if e.Kind == text.Insert {
			typed += int(e.Ticks())
		}
	}
	doc := m.state.Doc.Logged()
	_ = overlay(doc, m.outbox.items[:logged]) // they all show already, so they fit
	newest := doc.NewestID()
	doc.Replace(m.state.Doc.Clone())
	for _, span := range doc.IDs(0, doc.Len()) {
		if span.Last() > newest {
			shown += min(span.Len, int(span.Last()-newest))
		}
	}
	return 2*shown < typed
}

// deletionsFirst divides a patch, so that nothing which needs room comes before what makes it.
func deletionsFirst(patch delta.Delta) (deletions, rest delta.Delta) {
	var first, then delta.Builder
	for _, op := range patch {
		if first.Retain(op.Retain, nil); op.Delete > 0 {
			first.Push(op)
		} else {
			then.Push(op)
		}
	}
	return first.Delta(), then.Delta()
}

// withoutDeepMarks leaves out the marks that an earlier release took, and the owner no longer does.
func withoutDeepMarks(patch delta.Delta) delta.Delta {
	var out delta.Builder
	for _, op := range patch {
		op.Attributes = keepAttributes(op.Attributes, func(a delta.Attribute) bool { return text.CheckDepth(a.Value) == nil })
		out.Push(op)
	}
	return out.Delta()
}

// dropSurplusKeys empties each unsent edit that sets a key for which the metadata has no room. That keeps its stamp, and so its
// place in the stream, but removes a key that is not there.
func (m *Manuscript) dropSurplusKeys() {
	var dropped []string
	details := m.state.Ledger.Details
	for i := range m.outbox.items {
		it := &m.outbox.items[i]
		if it.kind != manuscriptlog.Edits || !it.edit.IsDetail() {
			continue
		}
		if next := details.After([]text.Edit{it.edit}); next.Keys() <= max(metadata.MaxKeys, details.Keys()) {
			details = next
			continue
		}
		dropped = append(dropped, fmt.Sprintf("%q: %s", it.edit.Key.Name, it.edit.Value))
		it.edit.Value, it.write = "", m.disk.next()
	}
	if len(dropped) > 0 {
		m.disk.mustReplace, m.details = true, nil
		m.notify(Notice{Kind: Dropped, Reason: fmt.Sprintf(
			"the metadata has %d keys, so these have not been set: {%s}", metadata.MaxKeys, strings.Join(dropped, ", "))})
	}
}
