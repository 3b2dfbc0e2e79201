package manuscriptlog

import "github.com/stetsync/stet/text"

// FinalMoves returns the test of whether nobody will cancel a move or make it again, given that for one writer's own. Undo lasts only as
// long as a writer does, and no import is undone.
func (l *Ledger) FinalMoves(writer uint64, isFinal func(own text.Stamp) bool) func(text.Stamp) bool {
	mayUndo := map[uint64]bool{}
	for i := range l.Members {
		mayUndo[l.Members[i].LastWriter()] = !l.Members[i].IsImporter()
	}
	return func(move text.Stamp) bool {
		if move.Replica == writer {
			return isFinal(move)
		}
		return !mayUndo[move.Replica]
	}
}

// OpenMoves are those of one writer's that are not final.
type OpenMoves struct {
	Replica uint64
	From    uint32       // all under this cut or a later one
	Earlier []text.Stamp // and these
}

// SpentMoves returns those that a writer with every pin would drop at the stored log's end.
//
// It returns none while the pins outweigh the memory that work on a shelf is given. Spent moves add to the hot part, so they end that.
func (a StoredLog) SpentMoves(open OpenMoves, memory Memory) ([]text.Stamp, error) {
	const anyway = 1 << 20
	w, err := a.wholeWith(a.Last(), packing{loose: true, formats: memory.Formats})
	if err != nil || w.shelf != nil && w.shelf.Weights(0).Content > anyway+mostTimesHot*w.shelf.Weights(w.ledger.Shelving.HotFrom).Content {
		return nil, err
	}
	doc, err := w.thaw(w.ledger.Held())
	if err != nil {
		return nil, err
	}
	isOpen := map[text.Stamp]bool{}
	for _, move := range open.Earlier {
		isOpen[move] = true
	}
	isFinal := w.ledger.FinalMoves(open.Replica, func(own text.Stamp) bool { return own.Cut < open.From && !isOpen[own] })
	spent, _ := doc.SpentMoves(w.ledger.Held(), isFinal)
	return spent, nil
}
