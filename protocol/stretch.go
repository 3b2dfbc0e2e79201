package protocol

import (
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/wire"
)

// A Stretch is a part of history that a salvage brings back, so that no other laptop brings it back too. It is
// entries of one term, by their indexes, or items of one writer, by their numbers in its laptop's stream.
type Stretch struct {
	Of          uint64 // the term, or the writer's replica id
	After, Last uint64
	Proof       uint32 // of a writer's: the sum of its edits up to Last, or its signature; see proof.go
}

// guesses stands for the salvages that went by comparing texts, or took several entries. Each claims the next one, so no two are made at once.
const guesses = 0

// keptStretches bounds those of one salvage, and those that a ledger remembers.
const keptStretches = 512

func writeStretches(w *wire.Writer, list []Stretch) {
	w.Int(len(list))
	for _, s := range list {
		w.Uint(s.Of)
		w.Uint(s.After)
		w.Uint(s.Last)
		w.Uint(uint64(s.Proof))
	}
}

func readStretches(r *wire.Reader) []Stretch {
	list := wire.List(r, func() Stretch { return Stretch{r.Uint(), r.Uint(), r.Uint(), r.Uint32()} })
	r.Require(len(list) <= keptStretches)
	return list
}

// A reach says how far a log holds each term and each writer, as they were written or as they were salvaged.
type reach map[uint64]uint64

func (r reach) extend(of, last uint64) { r[of] = max(r[of], last) }

func (r reach) include(list []Stretch) {
	for _, s := range list {
		r.extend(s.Of, s.Last)
	}
}

func (l *Ledger) reach() reach {
	r := l.written()
	r.include(l.restored)
	return r
}

// written is the reach of the log's own entries, without what its salvages claim.
func (l *Ledger) written() reach {
	r := reach{}
	for i, t := range l.terms {
		last := l.Index
		if i+1 < len(l.terms) {
			last = l.terms[i+1].Index - 1
		}
		r.extend(t.Term, last)
	}
	delete(r, 0)
	r.include(l.writers())
	return r
}

// writers returns the stretch of each writer that the ledger remembers.
func (l *Ledger) writers() (list []Stretch) {
	for i := range l.Members {
		list = append(list, l.Members[i].stretches()...)
	}
	return list
}

// stretches returns those of a member's writers, the newest first.
func (m *Member) stretches() (list []Stretch) {
	last := m.Count
	for _, w := range slices.Backward(m.writers) {
		list = append(list, Stretch{w.replica, w.first - 1, last, w.sum})
		last = w.first - 1
	}
	return list
}

// claim adds another reach, and returns the stretches that this adds. Any over the limit are left out.
func (r reach) claim(more reach) (added []Stretch) {
	for _, of := range slices.Sorted(maps.Keys(more)) {
		if more[of] > r[of] && len(added) < keptStretches {
			added = append(added, Stretch{Of: of, After: r[of], Last: more[of]})
			r[of] = more[of]
		}
	}
	return added
}

// touches reports whether the log holds any of the stretches, and covers whether it holds all of them.
func (r reach) touches(list []Stretch) bool {
	return slices.ContainsFunc(list, func(s Stretch) bool { return r[s.Of] > s.After })
}

func (r reach) covers(list []Stretch) bool {
	lacks := func(s Stretch) bool { return s.Of != guesses && r[s.Of] < s.Last }
	return !slices.ContainsFunc(list, lacks) && claimsHistory(list)
}

func claimsHistory(list []Stretch) bool {
	return slices.ContainsFunc(list, func(s Stretch) bool { return s.Of != guesses })
}

// overlaps reports whether the log already holds any of what the items after the given number would bring.
func (r reach) overlaps(items []item, after uint64) bool {
	for i := range items {
		if it := &items[i]; r.touches(it.lost) || it.kind == Edits && r[it.replica] > after+uint64(i) {
			return true
		}
	}
	return false
}

// salvaged reports whether a salvage has brought back a writer's item.
func (l *Ledger) salvaged(replica, number uint64) bool {
	return slices.ContainsFunc(l.restored, func(s Stretch) bool { return s.Of == replica && s.Last >= number })
}

// shared returns the last index of this log up to which the other holds all of it.
func (l *Ledger) shared(other reach) (index uint64) {
	mine := (&Ledger{Index: l.Index, terms: l.terms}).reach()
	for term, last := range mine {
		index = max(index, min(last, other[term]))
	}
	return index
}
