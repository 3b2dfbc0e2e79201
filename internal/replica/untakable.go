package replica

// The outbox is one queue, so an edit that the owner will never take would hold up all that follow. The laptop finds those as it
// catches up, sets them aside, and tells its user. The text of a writer who has since lost that right is not among them: it waits.

import (
	"fmt"
	"strings"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/metadata"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// hasForbidden reports whether the unlogged items have a commenter's text from before the first sync, when the laptop could not
// know its role, or a commenter's deletion of remarks.
func (m *Manuscript) hasForbidden(logged int) bool {
	typedUnaware := m.commentOnly && m.state.Ledger.Index == 0
	if !typedUnaware && !m.addsOnly {
		return false
	}
	var edits []text.Edit
	for _, it := range m.outbox.items[logged:] {
		if it.kind == manuscriptlog.Edits {
			edits = append(edits, it.edit)
		}
	}
	return typedUnaware && len(edits) > 0 || protocol.TakesAway(edits)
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
