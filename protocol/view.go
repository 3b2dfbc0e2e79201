package protocol

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/stetsync/stet/text"
)

// A view is the characters of a text that some pins can name, deleted ones included, and those names.
type view struct {
	runs   []text.Run
	starts []int // the index of each run's first character, and then how many there are
	pins   map[uint32]space
	own    names
	work   int
}

// maxWork bounds the pieces into which a view resolves aliases, since any writer can log those.
const maxWork = 1 << 21

// A span says that n names of a space, from first on, mean the characters of a view from an index on.
type span struct {
	space    space
	first, n uint32
	at       int // or deleted

	alias, guessed, dropped bool
	salvaged                bool // the alias is from a salvage
	unlogged                bool // the stamp, or the alias, is not in the log yet
}

const deleted = -1

// part returns the n names from the given one on.
func (s span) part(first, n uint32) span {
	if s.at != deleted {
		s.at += int(first - s.first)
	}
	s.first, s.n = first, n
	return s
}

// names holds spans by space.
type names map[space][]span

func (x names) add(s span) {
	list := x[s.space]
	if i := len(list) - 1; i >= 0 && list[i].part(list[i].first+list[i].n, s.n) == s {
		list[i].n += s.n
	} else {
		x[s.space] = append(list, s)
	}
}

func (x names) sort() {
	for _, list := range x {
		slices.SortStableFunc(list, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	}
}

func (x names) sorted() (all []span) {
	for _, s := range slices.SortedFunc(maps.Keys(x), space.compare) {
		all = append(all, x[s]...)
	}
	return all
}

// spaces returns the numberings of the newest cut, and of those among some others that the text keeps.
func (l *Ledger) spaces(cuts []uint32) map[uint32]space {
	pins := map[uint32]space{}
	for _, cut := range append(cuts, l.Newest().Cut) {
		if p := l.pin(cut); p != nil {
			term, _ := l.termAt(p.Index)
			pins[cut] = space{numbers, term, p.Index, p.Key}
		}
	}
	return pins
}

func ticksOf(s text.Stamp) space { return space{kind: ticks, of: s.Replica, at: uint64(s.Cut)} }

func newView(doc *text.Doc, pins map[uint32]space) *view {
	v := &view{starts: []int{0}, pins: pins, own: names{}}
	cuts := slices.Sorted(maps.Keys(pins))
	counts := make([]uint32, len(cuts))
	for r := range doc.Runs() {
		if len(r.Text) == 0 && !slices.ContainsFunc(cuts, r.KnownTo) {
			continue
		}
		at := v.len()
		v.runs, v.starts = append(v.runs, r), append(v.starts, at+int(r.Len))
		for i, cut := range cuts {
			if r.NumberedIn(cut) {
				v.own.add(span{space: pins[cut], first: counts[i] + 1, n: r.Len, at: at})
				counts[i] += r.Len
			}
		}
		// A stamp that no pin needs is of no use: whoever has the character knows its number.
		if r.Stamp.Tick != 0 && slices.ContainsFunc(cuts, func(cut uint32) bool { return r.KnownTo(cut) && !r.NumberedIn(cut) || r.Unsent }) {
			v.own.add(span{space: ticksOf(r.Stamp), first: r.Stamp.Tick, n: r.Len, at: at, unlogged: r.Unsent})
		}
	}
	v.own.sort()
	return v
}

func (v *view) len() int { return v.starts[len(v.runs)] }

// resolve finds the characters of a page's aliases. It leaves out any that the text has never had.
func (v *view) resolve(p page) (spans []span) {
	for _, a := range decodeAliases(p.data) {
		s := span{space: a.space, first: a.first, n: a.n, at: deleted, alias: true, guessed: a.guessed, dropped: a.dropped, salvaged: !p.restored}
		own, from := v.own[v.pins[p.cut]], a.to.Number
		if a.to == (text.Name{}) {
			if own = nil; a.space.kind < since {
				spans = append(spans, s)
			}
		} else if from == 0 {
			own, from = v.own[ticksOf(a.to.Stamp)], a.to.Stamp.Tick
		}
		i := sort.Search(len(own), func(i int) bool { return own[i].first+own[i].n > from })
		for ; i < len(own) && own[i].first < from+a.n && v.work <= maxWork; i++ {
			lo, hi := max(from, own[i].first), min(from+a.n, own[i].first+own[i].n)
			s.first, s.n, s.at = a.first+lo-from, hi-lo, own[i].part(lo, 0).at
			spans, v.work = append(spans, s), v.work+1
		}
	}
	return spans
}

// pieces yields the parts of a span that are each within one run, with that run's index.
func (v *view) pieces(s span) iter.Seq2[int, span] {
	return func(yield func(int, span) bool) {
		end := s.at + int(s.n)
		for i := sort.SearchInts(v.starts, s.at+1) - 1; i < len(v.runs) && v.starts[i] < end; i++ {
			from, to := max(s.at, v.starts[i]), min(end, v.starts[i+1])
			if !yield(i, s.part(s.first+uint32(from-s.at), uint32(to-from))) {
				return
			}
		}
	}
}

// namesOfRuns returns what an edit under a cut calls the start of each run that the log has alive. If the cut is about
// to be taken, it numbers them all.
func (v *view) namesOfRuns(cut uint32, next bool) []text.Name {
	to, number := make([]text.Name, len(v.runs)), uint32(1)
	for i := range v.runs {
		r := &v.runs[i]
		alive := len(r.Text) > 0 && !r.Unsent
		numbered := next && alive || !next && r.NumberedIn(cut)
		if alive && numbered {
			to[i].Number = number
		} else if alive {
			to[i].Stamp = r.Stamp
			to[i].Stamp.Era = 0
		}
		if numbered {
			number += r.Len
		}
	}
	return to
}

// rename adds a span to a list of aliases, given the names of the runs.
func (v *view) rename(list *aliasList, s span, to []text.Name) {
	if s.at == deleted {
		list.add(alias{space: s.space, first: s.first, n: s.n, guessed: s.guessed, dropped: s.dropped})
		return
	}
	for i, s := range v.pieces(s) {
		a := alias{s.space, s.first, s.n, to[i], s.guessed, false}
		if a.to != (text.Name{}) {
			a.to = a.to.Plus(uint32(s.at - v.starts[i]))
		}
		if v.work++; v.work > maxWork {
			return
		} else if !v.runs[i].Unsent {
			list.add(a)
		}
	}
}

// maxJoin bounds the names that one salvage compares.
const maxJoin = 1 << 27

// join calls f with each two spans of one space that have the same names, and the index of mine. The spans of a list may
// overlap. It returns how much work that is, and stops once this is over a limit.
func join(mine, theirs []span, limit int, f func(i int, a, b span)) (work int) {
	var open []span
	for i, a := range mine {
		if a.space.kind >= since || work > limit || len(theirs)+len(open) == 0 {
			break
		}
		for ; len(theirs) > 0 && theirs[0].first < a.first+a.n; theirs = theirs[1:] {
			open = append(open, theirs[0])
		}
		open = slices.DeleteFunc(open, func(b span) bool { return b.first+b.n <= a.first })
		for _, b := range open {
			lo, hi := max(a.first, b.first), min(a.first+a.n, b.first+b.n)
			if work++; lo >= hi {
				continue
			}
			if f(i, a.part(lo, hi-lo), b.part(lo, hi-lo)); max(a.at, b.at) != deleted {
				work += int(hi - lo)
			}
		}
	}
	return work
}
