package replica

import (
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// These clashes are between marks and a co-editor's edits. Package text explains each.

func inserts(e text.Edit) bool         { return e.Kind == text.Insert }
func formats(e text.Edit) bool         { return e.Kind == text.Mark && e.Key.Name == "" }
func growsFormat(e text.Edit) bool     { return formats(e) && !e.Through && text.MayGrow(e.Key.Type) }
func moves(e text.Edit) bool           { return e.Kind == text.Move }
func stopsMark(e text.Edit) bool       { return e.Through && e.Key.Type != text.AnchorType }
func notesCorrection(e text.Edit) bool { return e.NotesCorrection() }
func notesOldWord(e text.Edit) bool    { return e.NotesOldWord() }
func fillsOldWord(e text.Edit) bool    { return inserts(e) || moves(e) }
func hides(e text.Edit) bool           { return e.Kind == text.Hide }
func addsAnchor(e text.Edit) bool      { return e.AddsAnchor() }

func decidesRescue(e text.Edit) bool {
	return moves(e) || e.RecordsRescue() || e.Undoes != 0 || dropsByVerdict(e)
}

func contestsFormat(e text.Edit) bool { return e.SetsFormat() || e.NotesUndo() }

func (m *Manuscript) lookAtUndoneMoves() func() { return m.later(m.state.Doc.LookAtUndoneMoves()) }
func (m *Manuscript) lookAtRescues() func()     { return m.later(m.state.Doc.HideUnsaved) }
func (m *Manuscript) lookAtOldWords() func()    { return m.later(m.state.Doc.ClearOldWords) }
func (m *Manuscript) lookAtBlockEnds() func()   { return m.later(m.state.Doc.LookAtBlockEnds()) }
func (m *Manuscript) lookAtAnchors() func()     { return m.later(m.state.Doc.LookAtAnchors()) }

func (m *Manuscript) lookAtUndoneFormats() func() {
	if m.arrivals.areOwnToo { // a format would be its own rival
		return func() {}
	}
	return m.later(m.state.Doc.LookAtUndoneFormats())
}

func (m *Manuscript) lookAtMovedCorrections() func() {
	return m.later(m.state.Doc.LookAtMovedCorrections())
}

// A commenter may write this mend too, since it only carries on the laptop's own highlights.
func (m *Manuscript) lookAtMarkedCorrections() func() {
	mend := m.state.Doc.LookAtMarkedCorrections()
	if !m.commentOnly {
		return m.later(mend)
	}
	return func() {
		if m.onlyHighlights() {
			_, _ = m.Act(true, mend) // it does nothing if the laptop may not write
		}
	}
}

func (m *Manuscript) onlyHighlights() bool {
	return !slices.ContainsFunc(m.outbox.items, func(it item) bool { return it.kind == manuscriptlog.Edits && !protocol.ChangesAnchor(&it.edit) })
}

func (m *Manuscript) later(mend text.Mend) func() {
	return func() { m.mendBy(func(_ *text.Doc, by text.Author) ([]text.Edit, error) { return mend(by) }) }
}
