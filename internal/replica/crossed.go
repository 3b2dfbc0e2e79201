package replica

// Some edits merge rightly as characters, and wrongly as what those stand for. As with ties, the laptop that is later in the
// log reads the other's edit while its own is still unsent. It looks at the text before and after, and writes what is missing.

import (
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// A clash is one such kind of merge.
type clash struct {
	ours, theirs func(text.Edit) bool            // whether an edit can be part of it
	look         func(*Manuscript) (mend func()) // is called before their edits are applied, and mend afterwards
}

var clashes = [...]clash{
	{inserts, dropsByVerdict, (*Manuscript).lookAtTypedBlocks}, // first, for mendUnderOldCut
	{setsTablePath, setsTablePath, (*Manuscript).lookAtPaths},
	{addsBreak, movesOrRewraps, (*Manuscript).lookAtBreaks}, // before any mend goes by paths
	{movesOrRewraps, addsBreak, (*Manuscript).lookAtBreaks},
	{changesStart, cutsOrMoves, (*Manuscript).lookAtChangedStarts},
	{cutsOrMoves, changesStart, (*Manuscript).lookAtLeftMarkers},
	{addsWords, removesMarker, (*Manuscript).lookAtOwnWords}, // once it is settled which words stay there
	{removesMarker, addsWords, (*Manuscript).lookAtOthersWords},
	{reshapesTable, reshapesTable, (*Manuscript).lookAtTables},
	{setsRowspan, changesRows, (*Manuscript).lookAtSpans},
	{changesRows, setsRowspan, (*Manuscript).lookAtSpans},
	{dropsByVerdict, inserts, (*Manuscript).lookAtOwnVerdicts},
	{addsToNote, reshapesNote, (*Manuscript).lookAtNotes},
	{reshapesNote, addsToNote, (*Manuscript).lookAtNotes},
	{setsInlineContent, setsInlineContent, (*Manuscript).lookAtInlineContent},
	{dropsByVerdict, takesSuggestionOff, (*Manuscript).lookAtDroppedText},
	{inserts, growsFormat, (*Manuscript).lookAtBlockEnds},
	{growsFormat, inserts, (*Manuscript).lookAtBlockEnds},
	{hides, moves, (*Manuscript).lookAtUndoneMoves},
	{moves, hides, (*Manuscript).lookAtUndoneMoves},
	{decidesRescue, decidesRescue, (*Manuscript).lookAtRescues},
	{removesMarker, disturbsNote, (*Manuscript).lookAtDeletedNotes}, // once it is settled which references are rescued
	{disturbsNote, removesMarker, (*Manuscript).lookAtDeletedNotes},
	{reshapesNote, reshapesNote, (*Manuscript).lookAtStrayNotes},
	{contestsFormat, contestsFormat, (*Manuscript).lookAtUndoneFormats},
	{notesCorrection, moves, (*Manuscript).lookAtMovedCorrections},
	{moves, notesCorrection, (*Manuscript).lookAtMovedCorrections},
	{notesCorrection, stopsMark, (*Manuscript).lookAtMarkedCorrections},
	{stopsMark, notesCorrection, (*Manuscript).lookAtMarkedCorrections},
	{fillsOldWord, notesOldWord, (*Manuscript).lookAtOldWords},
	{notesOldWord, fillsOldWord, (*Manuscript).lookAtOldWords},
	{inserts, addsAnchor, (*Manuscript).lookAtAnchors},
	{addsAnchor, inserts, (*Manuscript).lookAtAnchors},
}

// A lookout has the mends that are due for what a laptop has read.
type lookout [len(clashes)]func()

// before is given a co-editor's entry, or nil for an answer that may have any.
func (l *lookout) before(m *Manuscript, e *manuscriptlog.Entry) {
	for i, c := range clashes {
		if m.outbox.edits == 0 || l[i] != nil || e != nil && !slices.ContainsFunc(e.Edits, c.theirs) {
			continue
		}
		l[i] = func() {}
		if slices.ContainsFunc(m.outbox.items, func(it item) bool { return it.kind == manuscriptlog.Edits && c.ours(it.edit) }) {
			l[i] = c.look(m)
		}
	}
}

// mendUnderOldCut comes before any mend that would confirm a newer one.
func (l *lookout) mendUnderOldCut() {
	if mend := l[0]; mend != nil {
		l[0] = nil
		mend()
	}
}

func (l *lookout) mend() {
	for i, mend := range l {
		if l[i] = nil; mend != nil {
			mend()
		}
	}
}

// mendBy makes edits as an action of the laptop's own, if it may edit.
func (m *Manuscript) mendBy(edit func(*text.Doc, text.Author) ([]text.Edit, error)) {
	if !m.CanEdit() || m.commentOnly || m.addsOnly {
		return
	}
	edits, _ := m.Act(false, func(by text.Author) ([]text.Edit, error) { return edit(m.state.Doc, by) })
	if len(edits) > 0 && m.options.OnMended != nil {
		m.options.OnMended(edits)
	}
}
