package replica

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/text"
)

func reshapesTable(e text.Edit) bool {
	return len(e.Ranges) > 0 || e.Kind == text.Hide && e.Claim.Verdict || e.Key.Type == "in" && strings.Contains(e.Value, "table:")
}

// lookAtTables prepares to put cells back in their rows and columns. If two laptops do so, they move the same characters.
func (m *Manuscript) lookAtTables() (mend func()) {
	var before []*blocks.StoredTable
	if m.state.Doc.MayHaveMark("end") {
		before = blocks.StoredTables(m.state.Doc.Delta())
	}
	return func() {
		if len(before) == 0 {
			return
		}
		tables := blocks.StoredTables(m.state.Doc.Delta())
		if m.setMarkers(blocks.RejoinTables(before, tables)) {
			tables = blocks.StoredTables(m.state.Doc.Delta())
		}
		for range len(tables) {
			at, n, to, ok := blocks.LeftBehind(before, tables)
			if !ok {
				break
			}
			m.mendBy(func(doc *text.Doc, by text.Author) ([]text.Edit, error) { return doc.Shift(by, at, n, to) })
			tables = blocks.StoredTables(m.state.Doc.Delta())
		}
		for _, table := range slices.Backward(tables) {
			table.MoveCellsHome(before, func(at, n, to int) {
				m.mendBy(func(doc *text.Doc, by text.Author) ([]text.Edit, error) { return doc.Shift(by, at, n, to) })
			})
			if patch := table.MissingCells(before); len(patch) > 0 {
				m.mendBy(func(doc *text.Doc, by text.Author) ([]text.Edit, error) { return doc.Edit(by, patch) })
			}
		}
	}
}

func setsRowspan(e text.Edit) bool { return strings.HasSuffix(e.Key.Type, ".rowspan") }
func changesRows(e text.Edit) bool {
	return reshapesTable(e) || e.NotesHiddenMarker() || setsRowspan(e)
}

// lookAtSpans prepares to count again the rows that cells span.
func (m *Manuscript) lookAtSpans() (mend func()) {
	if !m.state.Doc.MayHaveMark("end") || m.arrivals.areOwnToo {
		return func() {}
	}
	ours := blocks.StoredTables(m.state.Doc.Delta())
	return func() {
		tables := blocks.StoredTables(m.state.Doc.Delta())
		if !blocks.HasSpans(ours) && !blocks.HasSpans(tables) {
			return
		}
		theirs := blocks.StoredTables(m.state.Doc.Logged().Delta())
		for _, table := range tables {
			m.setMarkers(table.CountSpans(ours, theirs))
		}
	}
}
