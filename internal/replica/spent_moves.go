package replica

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// DropSpentMoves makes a Manuscript the text.Coeditors of its actions. Undo lasts only as long as a writer does, and no import
// is undone.
func (m *Manuscript) DropSpentMoves(by text.Author, isFinal func(own text.Stamp) bool) ([]text.Edit, error) {
	if m.addsOnly || m.heldCut == manuscriptlog.NoCut {
		return nil, nil
	}
	l, mayUndo := m.state.Ledger, map[uint64]bool{}
	for i := range l.Members {
		mayUndo[l.Members[i].LastWriter()] = !l.Members[i].IsImporter()
	}
	return m.state.Doc.DropSpentMoves(by, l.Held(), func(move text.Stamp) bool {
		if move.Replica == m.replica {
			return isFinal(move)
		}
		return !mayUndo[move.Replica]
	})
}
