package replica

import (
	"strings"

	"github.com/stetsync/stet/text"
)

// These clashes are between marks and a co-editor's edits. Package text explains each.

func inserts(e text.Edit) bool     { return e.Kind == text.Insert }
func startsBlock(e text.Edit) bool { return inserts(e) && strings.ContainsRune(e.Text, marker) }
func formats(e text.Edit) bool     { return e.Kind == text.Mark && e.Key.Name == "" }
func growsFormat(e text.Edit) bool { return formats(e) && !e.Through && text.MayGrow(e.Key.Type) }
func notesUndo(e text.Edit) bool   { return e.NotesUndo() }
func addsAnchor(e text.Edit) bool  { return e.AddsAnchor() }

func (m *Manuscript) lookAtBlockEnds() func()     { return m.later(m.state.Doc.LookAtBlockEnds()) }
func (m *Manuscript) lookAtUndoneFormats() func() { return m.later(m.state.Doc.LookAtUndoneFormats()) }
func (m *Manuscript) lookAtAnchors() func()       { return m.later(m.state.Doc.LookAtAnchors()) }

func (m *Manuscript) later(mend text.Mend) func() {
	return func() { m.mendBy(func(_ *text.Doc, by text.Author) ([]text.Edit, error) { return mend(by) }) }
}
