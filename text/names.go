package text

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// A segment says that n consecutive numbers or ticks, from first on, name the records with consecutive ids from id on.
type segment struct{ first, id, n uint32 }

// An index turns names into ids. It is sorted.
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
			from, to := max(s.first, first), min(s.first+s.n, first+n)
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

// typed is the index of one writer's characters.
type typed struct {
	index
	stretches []uint32 // by segment: how many gaps in the ticks, and changes of era, come before it
	era       uint32   // of the last
}

// add appends n characters with consecutive ticks and ids.
func (t *typed) add(first Stamp, id, n uint32) {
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
func (t *typed) before(tick uint32) index {
	i := t.after(tick)
	if i < len(t.index) && t.index[i].first < tick {
		return index{{tick - 1, t.index[i].id + tick - 1 - t.index[i].first, 1}}
	}
	return t.index[:i]
}

// unbroken reports whether it has every tick from one that it has up to another, all in one era.
func (t *typed) unbroken(first, last uint32) bool {
	from, to := t.after(first), t.after(last)
	return to < len(t.index) && t.index[to].first <= last && t.stretches[from] == t.stretches[to]
}

// names holds the indexes that edits have needed since the tree was built. Each takes one pass over the runs to make.
type names struct {
	numberings map[uint32]index // by cut; a numbering cannot change between cuts
	segments   int              // in all numberings
	writers    map[writer]*typed
	indexed    []uint32 // the cuts whose writers those are, unless
	allIndexed bool
	erased     erasures

	// The last used, as one writer's edits tend to come together:
	numbered    index
	numberedCut uint32
	lastTyped   *typed
	lastWriter  writer
}

// maxSegments bounds the memory in numberings, should very many absent laptops return in one window.
const maxSegments = 4 << 20

func (s *state) numbering(cut uint32) index {
	if s.numbered == nil || s.numberedCut != cut {
		x, ok := s.numberings[cut]
		if !ok {
			x = s.number(cut)
		}
		s.numbered, s.numberedCut = x, cut
	}
	return s.numbered
}

func (s *state) number(cut uint32) (x index) {
	number := uint32(1)
	for r := range s.all() {
		if !r.numberedIn(cut) {
			continue
		}
		if last := len(x) - 1; last >= 0 && x[last].id+x[last].n == r.id {
			x[last].n += r.n
		} else {
			x = append(x, segment{number, r.id, r.n})
		}
		number += r.n
	}
	if s.segments += len(x); s.numberings == nil || s.segments > maxSegments {
		s.numberings, s.segments = map[uint32]index{}, len(x)
	}
	s.numberings[cut] = x
	return x
}

// indexWriters makes sure that the writers under a cut are indexed. Edits seldom name more than two cuts, and once they
// do it indexes them all, so that naming one after another does not take a pass each.
func (s *state) indexWriters(cut uint32) {
	if s.writers == nil {
		s.writers = map[writer]*typed{}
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
			found[w] = append(found[w], entry{r.stamp.Era, r.stamp.Tick, r.id, r.n})
		}
	}
	for w, entries := range found {
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.tick, b.tick) })
		t := &typed{index: make(index, 0, len(entries)), stretches: make([]uint32, 0, len(entries))}
		for _, e := range entries {
			t.add(Stamp{Era: e.era, Tick: e.tick}, e.id, e.n)
		}
		s.writers[w] = t
	}
	s.indexed = append(s.indexed, cut)
}

// typedBy returns the index for a stamp's cut and replica. If there is none it returns nil, or else makes one.
func (s *state) typedBy(stamp Stamp, create bool) *typed {
	if w := (writer{stamp.Cut, stamp.Replica}); s.lastTyped == nil || s.lastWriter != w {
		s.indexWriters(w.cut)
		s.lastTyped, s.lastWriter = s.writers[w], w
		if s.lastTyped == nil && create {
			s.lastTyped = new(typed)
			s.writers[w] = s.lastTyped
		}
	}
	return s.lastTyped
}

// lookup returns an index that has n names issued under a cut, from the given one on, and what to look for there.
func (s *state) lookup(name Name, n, cut uint32) (x index, first uint32) {
	if name.Number != 0 && s.cutting != nil && cut == s.cut {
		return s.cutting.numbering(name.Number, n), name.Number
	}
	if name.Number != 0 {
		return s.numbering(cut), name.Number
	}
	if t := s.typedBy(name.Stamp, false); t != nil {
		return t.index, name.Stamp.Tick
	}
	return nil, 0
}

// pieces yields the records of a segment, as the first of each stretch within one run and the stretch's length.
// The tree may change between one and the next.
func (t *tree) pieces(seg segment) iter.Seq2[spot, uint32] {
	return func(yield func(spot, uint32) bool) {
		for id, end := seg.id, seg.id+seg.n; id < end; {
			s := t.find(id)
			n := min(s.run().n-s.off, end-id)
			if id += n; !yield(s, n) {
				return
			}
		}
	}
}

// mayStamp reports whether an edit under the given cut may name the run's records by stamps of the given era.
func (r *run) mayStamp(era, cut uint32, logged bool) bool {
	return r.stamp.Era == era && r.born >= int32(cut) && (r.born != never || !logged)
}

// resolve finds the character that an edit under the given cut names. The edge of the text is start.
func (s *state) resolve(name Name, cut uint32, logged bool) (spot, error) {
	if at, ok := s.named(name, cut, logged); ok {
		return at, nil
	}
	return spot{}, invalid("no character is %v under cut %d", name, cut)
}

func (s *state) named(name Name, cut uint32, logged bool) (_ spot, ok bool) {
	if name == (Name{}) {
		return spot{leaf: s.leaves[0]}, true
	}
	x, first := s.lookup(name, 1, cut)
	for seg := range x.within(first, 1) {
		if at := s.find(seg.id); name.Number != 0 || at.run().mayStamp(name.Stamp.Era, cut, logged) {
			return at, true
		}
	}
	return spot{}, false
}

// hasSpan reports whether an edit under the given cut may name all of a span. It looks only at the two ends, since a
// numbering has no gaps, and a writer's characters reach the log in the order of their ticks.
func (s *state) hasSpan(span Span, cut uint32, logged bool) bool {
	first, last := span.From, span.From.Plus(span.Len-1)
	switch {
	case first.Number != 0 && s.cutting != nil && cut == s.cut:
		return last.Number <= s.cutting.numbered
	case first.Number != 0:
		return last.Number < s.numbering(cut).end()
	}
	if _, ok := s.named(first, cut, logged); !ok || span.Len == 1 {
		return ok
	}
	if !s.typedBy(first.Stamp, false).unbroken(first.Stamp.Tick, last.Stamp.Tick) {
		return false
	}
	if logged && s.outbox.waiting > 0 { // the last may be unsent
		_, ok := s.named(last, cut, logged)
		return ok
	}
	return true
}

// name returns what an edit under the current cut calls a record.
func (s *state) name(at spot) Name {
	r, id := at.run(), at.id()
	if id == 0 {
		return Name{}
	}
	if !r.numberedIn(s.cut) {
		return Name{Stamp: r.stampAt(at.off)}
	}
	if s.cutting != nil {
		return Name{Number: s.cutting.number(at)}
	}
	x := s.numbering(s.cut)
	seg := x[sort.Search(len(x), func(i int) bool { return x[i].id+x[i].n > id })]
	return Name{Number: seg.first + id - seg.id}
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
