package manuscriptlog

import "slices"

// In format 3 an owner drew a term whenever it took a manuscript up, and the ledger soon forgot it. Those terms are odd. A log's
// first even term upgrades it, and nothing is forgotten from there on. This file has the rules for all that came before. Entries
// of that time must still fold as they did, since laptops hold the service's word for the ledgers that they led to.

// isOld reports whether a term is of format 3, or stands for a stretch of those that is forgotten.
func isOld(term uint64) bool { return term%2 == 1 || term == 0 }

func (l *Ledger) upgraded() bool { return len(l.terms) > 0 && !isOld(l.terms[len(l.terms)-1].Term) }

const (
	keptTerms    = 16 // that no pin needs
	keptBranches = 64
)

// forgetOldTerms keeps the last few terms, and those of the windows in which a laptop with a pin may have stopped.
func (l *Ledger) forgetOldTerms() {
	if l.upgraded() {
		return
	}
	for i := range l.ended {
		if b := &l.ended[i]; b.cut < l.Pins[0].Cut {
			b.terms = nil
		}
	}
	for i := range len(l.terms) - keptTerms {
		from := l.terms[i].Index
		to := l.terms[i+1].Index
		if !slices.ContainsFunc(l.Pins, func(p Pin) bool { return p.Index < to && from < p.End }) {
			l.terms[i].Term = 0
		}
	}
	l.terms = slices.CompactFunc(l.terms, func(a, b Position) bool { return a.Term == b.Term })
}

func (l *Ledger) forgetOldBranches() {
	if !l.upgraded() {
		l.ended = lastOf(l.ended, keptBranches)
	}
}

// oldPart returns a timeline as far as it takes to look up an old term.
func (t timeline) oldPart() timeline {
	if i := slices.IndexFunc(t, func(start Position) bool { return !isOld(start.Term) }); i >= 0 {
		return t[: i+1 : i+1]
	}
	return t
}

// findOld is find for a place in an old term. An adopted state's are listed with the branch that they were on.
func (l *Ledger) findOld(p Place) presence {
	b, reached := l.endedBranch(p.Branch), l.Recovery.Reached
	switch {
	case p.Index == 0 || p.Branch == l.Branch:
		return l.terms.find(p.Position, l.Index)
	case b == nil:
		return absent
	case l.Has(p.Position) || p.Index <= b.shared && b.terms.find(p.Position, b.last) == present:
		return present // after a loss, the two logs may have forked before this one ended
	case p.Term != 0 && p.Term == reached.Term && p.Branch == reached.Branch && p.Index <= reached.Index:
		return present // and the lost one may have been the shorter, so that the branch has none of its terms
	case p.Index <= b.shared:
		return l.terms.find(p.Position, b.shared)
	}
	return b.terms.find(p.Position, b.last)
}

// findStreams looks for the edits of a state whose place is forgotten, by its editors' rows. A long ledger forgets those too.
func (l *Ledger) findStreams(other *Ledger) presence {
	found := present
	if !other.HasAllRows() {
		found = unknown
	}
	for i := range other.Members {
		m := &other.Members[i]
		if m.Last.Tick == 0 {
			continue
		}
		switch own := l.Member(m.ID); {
		case own.Writer(m.Count) == m.LastWriter():
		case l.HasAllRows() && (own.Count < m.Count || own.Writer(m.Count) != 0):
			return absent
		default:
			found = unknown
		}
	}
	return found
}

// KeepsEditsOf checks the ledger that an adoption leads to, if the offered state has forgotten the terms that would show where the
// two logs parted. After a loss, people may well have written beyond that point, so any doubt is too much.
func (l *Ledger) KeepsEditsOf(before *Ledger, afterLoss bool) bool {
	found := l.findStreams(before)
	return l.Erasures >= before.Erasures && (found == present || found == unknown && !afterLoss)
}
