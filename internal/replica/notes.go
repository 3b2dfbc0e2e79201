package replica

import (
	"maps"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/text"
)

func addsToNote(e text.Edit) bool {
	return e.Key.Type == "in" && strings.Contains(e.Value, "footnote:")
}
func reshapesNote(e text.Edit) bool { return len(e.Ranges) > 0 || addsToNote(e) }

// lookAtNotes prepares to bring the pieces of a footnote that a merge tears to the one that has its first block.
func (m *Manuscript) lookAtNotes() (mend func()) {
	firsts := map[string]text.Anchor{}
	for id, pieces := range blocks.StoredNotes(m.state.Doc.Delta()) {
		if len(pieces) == 1 {
			firsts[id] = m.state.Doc.Anchor(pieces[0].At + 1)
		}
	}
	return func() {
		if len(firsts) == 0 {
			return
		}
		notes := blocks.StoredNotes(m.state.Doc.Delta())
		for _, id := range slices.Sorted(maps.Keys(firsts)) {
			for range len(notes[id]) - 1 {
				m.gatherNote(firsts[id], notes[id])
				notes = blocks.StoredNotes(m.state.Doc.Delta())
			}
		}
	}
}

// gatherNote moves one piece.
func (m *Manuscript) gatherNote(first text.Anchor, pieces []blocks.StoredNote) {
	at, ok := m.state.Doc.Shows(first)
	home := slices.IndexFunc(pieces, func(n blocks.StoredNote) bool { return n.At <= at && at < n.End })
	if !ok || home < 0 || len(pieces) < 2 {
		return
	}
	to := pieces[home].End
	stray := slices.Delete(pieces, home, home+1)[0]
	m.mendBy(func(doc *text.Doc, by text.Author) ([]text.Edit, error) {
		return doc.Shift(by, stray.At, stray.End-stray.At, to)
	})
}

// lookAtStrayNotes prepares to bring home each note that the merge alone has parted from its reference.
func (m *Manuscript) lookAtStrayNotes() (mend func()) {
	var ours []blocks.PlacedNote
	if m.state.Doc.MayHaveMark("atom") {
		ours = blocks.PlacedNotes(m.state.Doc.Delta())
	}
	return func() {
		doc := m.state.Doc
		if !doc.MayHaveMark("atom") {
			return
		}
		notes := blocks.PlacedNotes(doc.Delta())
		if !slices.ContainsFunc(notes, func(n blocks.PlacedNote) bool { return !n.IsHome }) {
			return
		}
		wasHome := map[string]bool{}
		for _, n := range slices.Concat(ours, blocks.PlacedNotes(doc.Logged().Delta())) {
			isHome, isListed := wasHome[n.ID]
			wasHome[n.ID] = n.IsHome && (isHome || !isListed)
		}
		blocks.BringNotesHome(notes, wasHome, func(at, n, to int) {
			m.mendBy(func(_ *text.Doc, by text.Author) ([]text.Edit, error) { return doc.Shift(by, at, n, to) })
		})
	}
}
