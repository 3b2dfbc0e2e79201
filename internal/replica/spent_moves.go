package replica

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A laptop with every pin sees for itself which moves are spent. A thin one asks the service, and drops them when it next would have.

// weightPerInquiry keeps the service's work in proportion: an inquiry thaws the text, so it takes a new move that seems spent for so much of that.
const weightPerInquiry = 64 << 10

// spentMoves is what a thin laptop knows of them. None of it is stored.
type spentMoves struct {
	answer protocol.Spent
	asked  int // how many seemed spent when it last asked, less those that it has dropped since; the cold pins may need them all
}

// DropSpentMoves makes a Manuscript the text.Coeditors of its actions.
func (m *Manuscript) DropSpentMoves(by text.Author, isFinal func(own text.Stamp) bool) ([]text.Edit, error) {
	if m.addsOnly || m.heldCut == manuscriptlog.NoCut {
		return nil, nil
	}
	l, doc := m.state.Ledger, m.state.Doc
	isFinal = l.FinalMoves(m.replica, isFinal)
	if manuscriptlog.HasAll(doc.Pins(), l.Held()) {
		m.spentMoves = spentMoves{}
		return doc.DropSpentMoves(by, l.Held(), isFinal)
	}

	seeming, open := doc.SpentMoves(l.Hot(l.Held()), isFinal)
	var spent []text.Stamp
	if l.Continues(m.spentMoves.answer.At) {
		spent, m.spentMoves.answer = common(seeming, m.spentMoves.answer.Moves), protocol.Spent{}
	}
	left := len(seeming) - len(spent)
	m.spentMoves.asked = min(left, max(0, m.spentMoves.asked-len(spent)))
	if left > m.spentMoves.asked+int(l.Weight/weightPerInquiry) && m.inquire(open) {
		m.spentMoves.asked = left
	}
	return doc.DropMoves(by, spent)
}

// inquire is given all the moves that are not final, and reports whether it has asked.
func (m *Manuscript) inquire(open []text.Stamp) bool {
	own := manuscriptlog.OpenMoves{Replica: m.replica, From: m.state.Doc.Cut()}
	for _, move := range open {
		if move.Replica == own.Replica && move.Cut < own.From {
			own.Earlier = append(own.Earlier, move)
		}
	}
	if m.phase != following || len(own.Earlier) > protocol.MaxListedMoves {
		return false
	}
	m.out = append(m.out, protocol.Inquiry{At: m.state.Ledger.Place(), OpenMoves: own}.Encode())
	return true
}

func common(a, b []text.Stamp) (both []text.Stamp) {
	inB := make(map[text.Stamp]bool, len(b))
	for _, s := range b {
		inB[s] = true
	}
	for _, s := range a {
		if inB[s] {
			both = append(both, s)
		}
	}
	return both
}
