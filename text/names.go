package text

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// A segment says that n consecutive numbers or ticks, from first on, name the records with consecutive ids from id on.
type segment struct{ first, id, n uint32 }

// An index turns names into ids: either the numbers of one cut, or the ticks of one writer. It is sorted.
type index []segment

// after returns the first segment that ends after the given number or tick.
func (x index) after(first uint32) int {
	lo, hi := 0, len(x)
	if hi > 0 && x[hi-1].first <= first { // an edit mostly names what was just typed
		lo = hi - 1
	} else if hi > 8 && x[hi-8].first <= first {
		lo = hi - 8
	}
	for lo < hi {
		if mid := (lo + hi) / 2; x[mid].first+x[mid].n <= first {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// within yields the parts of the index that fall among the n numbers or ticks from first on.
func (x index) within(first, n uint32) iter.Seq[segment] {
	return func(yield func(segment) bool) {
		for _, s := range x[x.after(first):] {
			from := max(s.first, first)
			to := min(s.first+s.n, first+n)
			if from >= to || !yield(segment{from, s.id + from - s.first, to - from}) {
				return
			}
		}
	}
}

// end returns the number or tick that follows the last.
func (x index) end() uint32 {
	if len(x) == 0 {
		return 1
	}
	return x[len(x)-1].first + x[len(x)-1].n
}

// lastID returns the id of the last record. There must be one.
func (x index) lastID() uint32 { return x[len(x)-1].id + x[len(x)-1].n - 1 }

// A writerIndex is the index of the characters that one writer has typed. A stretch is a series of consecutive ticks in
// one era, which is what a Span may cover.
type writerIndex struct {
	index
	stretches []uint32 // by segment: the number of the stretch that it is in
	era       uint32   // of the last character
}

// add appends n characters with consecutive ticks and ids.
func (t *writerIndex) add(first Stamp, id, n uint32) {
	stretch := uint32(0)
	if last := len(t.index) - 1; last >= 0 {
		stretch = t.stretches[last]
		if first.Era != t.era || first.Tick != t.end() {
			stretch++
		} else if id == t.lastID()+1 {
			t.index[last].n += n
			return
		}
	}
	t.index = append(t.index, segment{first.Tick, id, n})
	t.stretches = append(t.stretches, stretch)
	t.era = first.Era
}

// before returns an index of the last character whose tick is below the given one, or an empty one.
func (t *writerIndex) before(tick uint32) index {
	i := t.after(tick)
	if i < len(t.index) && t.index[i].first < tick {
		return index{{tick - 1, t.index[i].id + tick - 1 - t.index[i].first, 1}}
	}
	return t.index[:i]
}

// unbroken reports whether one stretch has all the ticks from first to last. It must have the first.
func (t *writerIndex) unbroken(first, last uint32) bool {
	from := t.after(first)
	to := t.after(last)
	return to < len(t.index) && t.index[to].first <= last && t.stretches[from] == t.stretches[to]
}

// nameIndexes holds the indexes that edits have needed since the tree was built. Each takes one pass over the runs to
// make. They are only caches: no snapshot has them.
type nameIndexes struct {
	numberings map[uint32]index // by cut; a numbering cannot change between cuts
	segments   int              // in all numberings

	writers    map[writer]*writerIndex
	indexed    []uint32 // the cuts whose writers have been indexed
	allIndexed bool     // those of every cut have been

	aliases map[Stamp]aliasIndex // by Keep; nil until an edit names one

	deleted deletedBlocks

	// The last used, as one writer's edits tend to come together:
	numbered    index
	numberedCut uint32
	lastIndex   *writerIndex
	lastWriter  writer
}

// maxSegments bounds the memory in numberings, should very many absent laptops return in one window.
const maxSegments = 4 << 20

// numbering returns the index from a pinned cut's numbers to ids.
func (s *state) numbering(cut uint32) index {
	if s.numbered == nil || s.numberedCut != cut {
		x, ok := s.numberings[cut]
		if !ok {
			x = s.buildNumbering(cut)
		}
		s.numbered = x
		s.numberedCut = cut
	}
	return s.numbered
}

// buildNumbering works out a cut's numbering, and caches it.
//
// No cut stores a table of its numbers. The characters of cut k are the records with born < k <= died, in order, and a
// cut keeps every record that some pin numbers. (A record that was hidden for long may skip some cuts; see lapse.) In this text, "b" was deleted in window 3 and "X" was logged in it:
//
//	                 a        b    X        c
//	born             1        1    3        1
//	died             never    3    never    never
//	under cut 3      1        2             3
//	under cut 4      1             2        3
func (s *state) buildNumbering(cut uint32) (x index) {
	number := uint32(1)
	for r := range s.all() {
		if !s.numberedIn(r, cut) {
			continue
		}
		if last := len(x) - 1; last >= 0 && x[last].id+x[last].n == r.id {
			x[last].n += r.length
		} else {
			x = append(x, segment{number, r.id, r.length})
		}
		number += r.length
	}
	s.segments += len(x)
	if s.numberings == nil || s.segments > maxSegments {
		s.numberings = map[uint32]index{}
		s.segments = len(x)
	}
	s.numberings[cut] = x
	return x
}

// indexWriters makes sure that the writers under a cut are indexed. Edits seldom name more than two cuts, and once they
// do it indexes them all, so that naming one after another does not take a pass each.
func (s *state) indexWriters(cut uint32) {
	if s.writers == nil {
		s.writers = map[writer]*writerIndex{}
	}
	if cut > s.newest || s.allIndexed || slices.Contains(s.indexed, cut) {
		return // any insert since the tree was built has been indexed as it came
	}
	s.allIndexed = len(s.indexed) == 2
	type entry struct{ era, tick, id, n uint32 }
	found := map[writer][]entry{}
	for r := range s.all() {
		c := r.stamp.Cut
		if r.stamp.Tick != 0 && (c == cut || s.allIndexed && c <= s.newest && !slices.Contains(s.indexed, c)) {
			w := writer{c, r.stamp.Replica}
			found[w] = append(found[w], entry{r.stamp.Era, r.stamp.Tick, r.id, r.length})
		}
	}
	for w, entries := range found {
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.tick, b.tick) })
		t := &writerIndex{index: make(index, 0, len(entries)), stretches: make([]uint32, 0, len(entries))}
		for _, e := range entries {
			t.add(Stamp{Era: e.era, Tick: e.tick}, e.id, e.n)
		}
		s.writers[w] = t
	}
	s.indexed = append(s.indexed, cut)
}

// indexOf returns the index for a stamp's cut and replica. If there is none, it makes one or returns nil, as create says.
func (s *state) indexOf(stamp Stamp, create bool) *writerIndex {
	if w := (writer{stamp.Cut, stamp.Replica}); s.lastIndex == nil || s.lastWriter != w {
		s.indexWriters(w.cut)
		s.lastIndex = s.writers[w]
		s.lastWriter = w
		if s.lastIndex == nil && create {
			s.lastIndex = new(writerIndex)
			s.writers[w] = s.lastIndex
		}
	}
	return s.lastIndex
}

// lookup returns an index that has n names issued under a cut, from the given one on, and what to look for there.
func (s *state) lookup(name Name, n, cut uint32) (x index, first uint32) {
	if name.isAlias() {
		return s.aliasesOf(name.Stamp).index, name.Number
	}
	if name.Number != 0 && s.cutting != nil && cut == s.cut {
		return s.cutting.numbering(name.Number, n), name.Number
	}
	if name.Number != 0 {
		return s.numbering(cut), name.Number
	}
	if t := s.indexOf(name.Stamp, false); t != nil {
		return t.index, name.Stamp.Tick
	}
	return nil, 0
}

// locations yields the records of a segment, as the first of each stretch within one run and the stretch's length.
// The tree may change between one and the next.
func (t *tree) locations(seg segment) iter.Seq2[location, uint32] {
	return func(yield func(location, uint32) bool) {
		for id, end := seg.id, seg.id+seg.n; id < end; {
			s := t.find(id)
			n := min(s.run().length-s.offset, end-id)
			id += n
			if !yield(s, n) {
				return
			}
		}
	}
}

// nameableByStamp reports whether an edit under the given cut may name the run's records by stamps of the given era.
// They must have been born too late to have numbers under that cut, and a logged edit cannot name unsent ones.
func (r *run) nameableByStamp(era, cut uint32, logged bool) bool {
	return r.stamp.Era == era && r.born >= int32(cut) && (r.born != never || !logged)
}

// resolve finds the character that an edit under the given cut names. The edge of the text is the sentinel.
func (s *state) resolve(name Name, cut uint32, logged bool) (location, error) {
	if at, ok := s.named(name, cut, logged); ok {
		return at, nil
	}
	return location{}, invalid("no character is %v under cut %d", name, cut)
}

// named is resolve without the cost of making an error.
func (s *state) named(name Name, cut uint32, logged bool) (_ location, ok bool) {
	if name == (Name{}) {
		return location{leaf: s.leaves[0]}, true
	}
	if name.isAlias() && !s.hasAliases(Span{name, 1}, cut, logged) {
		return location{}, false
	}
	x, first := s.lookup(name, 1, cut)
	for seg := range x.within(first, 1) {
		if at := s.find(seg.id); name.Number != 0 || at.run().nameableByStamp(name.Stamp.Era, cut, logged) {
			return at, true
		}
	}
	return location{}, false
}

// hasSpan reports whether an edit under the given cut may name all of a span. It looks only at the two ends, since a
// numbering has no gaps, and a writer's characters reach the log in the order of their ticks.
func (s *state) hasSpan(span Span, cut uint32, logged bool) bool {
	first := span.From
	last := span.From.Plus(span.Len - 1)
	switch {
	case first.isAlias():
		return s.hasAliases(span, cut, logged)
	case first.Number != 0 && s.cutting != nil && cut == s.cut:
		return last.Number <= s.cutting.numbered
	case first.Number != 0:
		return last.Number < s.numbering(cut).end()
	}
	if _, ok := s.named(first, cut, logged); !ok || span.Len == 1 {
		return ok
	}
	if !s.indexOf(first.Stamp, false).unbroken(first.Stamp.Tick, last.Stamp.Tick) {
		return false
	}
	if logged && s.outbox.count > 0 { // the last may be unsent
		_, ok := s.named(last, cut, logged)
		return ok
	}
	return true
}

// name returns what an edit under the current cut calls a record that has a name, as all visible ones do.
func (s *state) name(at location) Name {
	name, _ := s.nameOf(at)
	return name
}

// isNamed reports whether a run's records have names under the current cut.
func (s *state) isNamed(r *run) bool {
	return r.born >= int32(s.cut) || s.numberedIn(r, s.cut) ||
		r.fate&aliasedFate != 0 && s.fate(r.fate).aliases.any(func(a alias) bool { return a.serves(s.cut) })
}

// nameOf returns what an edit under the current cut calls a record, if anything. The sentinel is the edge of the text.
func (s *state) nameOf(at location) (_ Name, ok bool) {
	r := at.run()
	id := at.id()
	switch {
	case id == 0:
		return Name{}, true
	case r.born >= int32(s.cut):
		return Name{Stamp: r.stampAt(at.offset)}, true
	case !s.numberedIn(r, s.cut):
		return s.aliasOf(at)
	case s.cutting != nil:
		return Name{Number: s.cutting.number(at)}, true
	}
	x := s.numbering(s.cut)
	seg := x[sort.Search(len(x), func(i int) bool { return x[i].id+x[i].n > id })]
	return Name{Number: seg.first + id - seg.id}, true
}

// Plus returns the name n characters further on in a span.
func (name Name) Plus(n uint32) Name {
	if name.Number != 0 {
		name.Number += n
	} else {
		name.Stamp.Tick += n
	}
	return name
}
