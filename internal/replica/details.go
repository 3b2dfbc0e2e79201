package replica

import (
	"fmt"
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/metadata"
	"github.com/stetsync/stet/text"
)

// shownDetails spares a pass over the outbox, since an editor asks after every keystroke.
type shownDetails struct{ logged, shown *metadata.Details }

// Details returns the title and metadata, with the laptop's unsent changes.
func (m *Manuscript) Details() *metadata.Details {
	if logged := m.state.Ledger.Details; m.details == nil || m.details.logged != logged {
		m.details = &shownDetails{logged, logged.With(detailsIn(m.outbox.items)...)}
	}
	return m.details.shown
}

func detailsIn(items []item) (details []text.Detail) {
	for i := range items {
		if it := &items[i]; it.kind == manuscriptlog.Edits && it.edit.IsDetail() {
			detail, _ := it.edit.Detail() // it was checked when it was made
			details = append(details, detail)
		}
	}
	return details
}

// A DetailsChange sets the title, unless that is nil, and some keys of the metadata. An empty string removes either.
type DetailsChange struct {
	Title    *string           `json:"title,omitempty"`
	Metadata map[string]string `json:"metadata,omitempty"`
}

// SetDetails makes all of a change, or none.
func (m *Manuscript) SetDetails(change DetailsChange) error {
	var details []text.Detail
	if change.Title != nil {
		details = append(details, text.Detail{Value: *change.Title})
	}
	for _, key := range slices.Sorted(maps.Keys(change.Metadata)) {
		if key == "" {
			return fmt.Errorf("%w: a key of metadata cannot be empty", text.ErrInvalid)
		}
		details = append(details, text.Detail{Name: key, Value: change.Metadata[key]})
	}
	if now := m.Details(); now.With(details...).Keys() > max(now.Keys(), text.MaxMetadata) {
		return fmt.Errorf("%w: metadata may have at most %d keys", text.ErrInvalid, text.MaxMetadata)
	}
	_, err := m.Act(false, func(by text.Author) ([]text.Edit, error) { return m.state.Doc.SetDetails(by, details) })
	m.details = nil
	return err
}

// detailsToRepeat returns what a fallback sets again: the unsent changes, and any details of a lost log that the next one has no
// value for. It also reports whether that has other values for some. With no base, nothing tells which are newer.
func (m *Manuscript) detailsToRepeat(next *manuscriptlog.Ledger, check outboxCheck) (details []text.Detail, differ bool) {
	if check.mismatch == diverged && !m.isMerged() && !m.commentOnly {
		details, differ = m.state.Ledger.Details.MergeInto(next.Details, nil)
	}
	return append(details, detailsIn(m.outbox.items[check.logged:])...), differ
}

// onlyNewDetails returns those of some changes that replace no value of a log's, and reports whether others would.
func onlyNewDetails(changes []text.Detail, next *manuscriptlog.Ledger) (added []text.Detail, differ bool) {
	added, _ = new(metadata.Details).With(changes...).MergeInto(next.Details, nil)
	return added, !next.Details.With(added...).Equal(next.Details.With(changes...))
}

// noteOverwritten keeps each value that a co-editor has set since the log had some details, and that an edit of the laptop's is about
// to replace. Nothing says which is the newer, and no version has either. A laptop that follows the log was not away.
func (m *Manuscript) noteOverwritten(seen *metadata.Details) {
	logged := m.state.Ledger.Details
	if logged.Equal(seen) || m.phase == following {
		return
	}
	own := detailsIn(m.outbox.items)
	changes, _ := logged.MergeInto(seen, seen)
	for _, theirs := range changes {
		if slices.Contains(own, theirs) {
			theirs.Value = ""
		}
		if slices.ContainsFunc(own, func(d text.Detail) bool { return d.Name == theirs.Name }) {
			m.overwritten = m.overwritten.With(theirs)
		}
	}
}

// reportOverwritten tells the user of those, once the laptop has caught up.
func (m *Manuscript) reportOverwritten() {
	for _, theirs := range m.overwritten.List() {
		what := "the title"
		if theirs.Name != "" {
			what = fmt.Sprintf("%q", theirs.Name)
		}
		m.notify(Notice{Kind: Dropped, Reason: fmt.Sprintf("your change of %s replaces %q, which was set while you were away", what, theirs.Value)})
	}
	m.overwritten = nil
}
