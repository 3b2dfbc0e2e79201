package protocol

import "slices"

// A ledger keeps few terms, since it is stored often. A laptop remembers more, or it could not tell that its own log had
// passed through a backup from a week ago, and so would not know that it had seen, and deleted, some of that text.

// rememberedTerms bounds those of a laptop.
const rememberedTerms = 400

// A recall is the terms of a log up to an index, as in Ledger.
type recall struct {
	terms []Position
	index uint64
}

// with returns what is known of a later ledger's terms, if the recall holds for it up to an index.
func (r recall) with(l *Ledger, shared uint64) recall {
	old, end := Ledger{terms: r.terms}, min(r.index, shared)
	starts := []uint64{end + 1}
	for _, t := range slices.Concat(r.terms, l.terms) {
		starts = append(starts, t.Index)
	}
	slices.Sort(starts)
	var terms []Position
	for _, index := range starts {
		term, known := l.termAt(index)
		if !known && index <= end {
			term, _ = old.termAt(index)
		}
		if n := len(terms); index <= l.Index && (n == 0 || terms[n-1].Term != term) {
			terms = append(terms, Position{index, term})
		}
	}
	if extra := len(terms) - rememberedTerms; extra > 0 {
		terms = terms[extra:]
		terms[0] = Position{Index: 1}
	}
	return recall{terms, l.Index}
}

// remember is called before the laptop's ledger can forget a term.
func (l *Laptop) remember() {
	if ledger := l.state.Ledger; len(ledger.terms) > keptPositions || l.recall.terms != nil {
		l.recall = l.recall.with(ledger, ledger.Index)
	}
}

// recalled returns the laptop's ledger, with all the terms that it knows.
func (l *Laptop) recalled() *Ledger {
	ledger := *l.state.Ledger
	if l.recall.terms != nil {
		ledger.terms = l.recall.with(&ledger, ledger.Index).terms
	}
	return &ledger
}
