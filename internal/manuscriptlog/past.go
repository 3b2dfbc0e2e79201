package manuscriptlog

import (
	"slices"

	"github.com/stetsync/stet/internal/wire"
)

// A Past is a log's terms up to its snapshot, also the old ones that its ledger forgot in format 3. Every laptop holds the ledger, but
// only the service keeps this, and only for such a log. It tells a laptop that was retired long ago from one that has read a lost log.
type Past struct {
	terms timeline // each cut short; see shortTerm
	last  uint64

	restored uint64 // the index up to which the last restore or loss kept the log, or 0 if that is not known
	mixed    uint64 // no later Adopt has a state that may have parted from this log before its restore
}

// maxPast keeps a Past within one record of the store.
const maxPast = 100_000

// shortTerm saves half of the bytes. Two terms at one index are the same once in four billion times.
func shortTerm(term uint64) uint64 { return uint64(uint32(term)) }

// Extend takes the Past of a stored log's snapshot, which may be empty, and returns that of a later checkpoint.
func (p Past) Extend(a StoredLog, checkpoint uint64) (Past, error) {
	if p.last == a.Base {
		p.terms = slices.Clone(p.terms)
	} else if ledger, _, err := a.start(); err != nil {
		return Past{}, err
	} else {
		p = Past{last: a.Base, mixed: ledger.Adopted}
		for _, start := range ledger.terms {
			p.addTerm(start)
		}
	}
	err := a.Each(a.Base, checkpoint, p.add)
	p.terms = lastOf(p.terms, maxPast)
	return p, err
}

func (p *Past) addTerm(start Position) {
	p.terms = append(p.terms, Position{start.Index, shortTerm(start.Term)})
}

func (p *Past) add(e *Entry) error {
	p.last++
	switch e.Kind {
	case Term:
		p.addTerm(Position{p.last, e.Number})
	case Restore:
		p.restored = e.Number
	case Adopt:
		from, _, err := SplitSnapshot(e.Snapshot)
		if err != nil {
			return err
		}
		if !p.leadsTo(from) {
			p.mixed = p.last
		}
	}
	return nil
}

// leadsTo reports whether a state has certainly grown from this log as it was restored, and has adopted nothing since.
func (p Past) leadsTo(from *Ledger) bool {
	at := from.PositionAt(p.restored)
	return at.Term != 0 && from.Has(at) && p.Has(at) && from.Adopted <= p.restored
}

// Last returns the index up to which the log is known.
func (p Past) Last() uint64 { return p.last }

// NeedsPast reports whether the ledger has forgotten some terms. One that began in format 4 never does.
func (l *Ledger) NeedsPast() bool {
	return slices.ContainsFunc(l.terms, func(start Position) bool { return start.Term == 0 })
}

// ShowsLost reports whether a place that a log's ledger has forgotten is certainly in another log, which was lost. It is
// false if the manuscript has been deleted since, or an adopted state may have brought the place back.
func (p Past) ShowsLost(l *Ledger, at Place) bool {
	b := l.endedBranch(at.Branch)
	mixed := l.Adopted
	if l.Adopted <= p.last {
		mixed = min(mixed, p.mixed)
	}
	onlyOwnEntries := at.Branch == l.Branch || b != nil && max(at.Index, mixed) <= b.shared
	return l.Forgets(at) && onlyOwnEntries && at.Erasures == l.Erasures && p.find(at.Position) == absent
}

// Doubts reports whether a Past may know better than Descends does. That is also so for some places that Descends denies: after
// a loss, a log's own entries can go on beyond what a branch shares with the lost log, and only their terms say how far.
func (l *Ledger) Doubts(at Place) bool {
	mayHaveBranch := l.HasBranch(at.Branch) || len(l.ended) >= keptBranches
	return l.Forgets(at) || !l.Descends(at) && mayHaveBranch && !l.Lacks(at.Position)
}

// Descends is l.Descends, but with the terms that the ledger has forgotten.
func (p Past) Descends(l *Ledger, at Place) bool {
	if l.Descends(at) {
		return !p.ShowsLost(l, at)
	}
	return l.Doubts(at) && p.Has(at.Position)
}

// InEffect is the function of that name, likewise. The bases are given the ledger's own place, so that it alone can vouch for them.
func (p Past) InEffect(bases []Base, l *Ledger) []Base {
	kept := inEffect(bases, func(at Place) bool { return p.Descends(l, at) })
	for i := range kept {
		kept[i].Since = l.Place()
	}
	return kept
}

// Has is Ledger.Has, but also for a position that the ledger has forgotten.
func (p Past) Has(at Position) bool { return p.find(at) == present }

func (p Past) find(at Position) presence {
	if at.Index > p.last {
		return unknown
	}
	return p.terms.find(Position{at.Index, shortTerm(at.Term)}, p.last)
}

// IsEmpty reports whether nothing is known.
func (p Past) IsEmpty() bool { return len(p.terms) == 0 }

// Write appends the Past to w.
func (p Past) Write(w *wire.Writer) {
	w.Uint(p.last)
	w.Int(len(p.terms))
	var index uint64
	for _, start := range p.terms {
		w.Uint(start.Index - index)
		w.Uint(start.Term)
		index = start.Index
	}
	w.Uint(p.restored)
	w.Uint(p.mixed)
}

// ReadPast reads what Write wrote, or the shorter Past of an earlier release, which is the last thing in r.
func ReadPast(r *wire.Reader) (p Past) {
	p.last = r.Uint()
	var index uint64
	p.terms = wire.List(r, func() Position {
		index += r.Upto(MaxNumber)
		return Position{index, r.Uint()}
	})
	p.mixed = p.last
	if r.More() {
		p.restored, p.mixed = r.Uint(), r.Uint()
	}
	return p
}
