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
	if hi > 8 && x[hi-8].first <= first { // an edit mostly names what was just typed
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

func (x index) with(s segment) index {
	i := x.after(s.first)
	if i > 0 && x[i-1].first+x[i-1].n == s.first && x[i-1].id+x[i-1].n == s.id {
		x[i-1].n += s.n
		return x
	}
	return slices.Insert(x, i, s)
}

// names holds the indexes that edits have needed since the tree was built. Each takes one pass over the runs to make.
type names struct {
	numberings map[uint32]index             // by cut; a numbering cannot change between cuts
	segments   int                          // in all numberings
	ticks      map[uint32]map[uint64]*index // by cut and replica

	// The last used, as one writer's edits tend to come together:
	numbered     index
	numberedCut  uint32
	ticked       *index
	tickedWriter writer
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

// writers returns the index of ticks for each replica that has inserted under a cut.
func (s *state) writers(cut uint32) map[uint64]*index {
	writers, ok := s.ticks[cut]
	if ok {
		return writers
	}
	writers = map[uint64]*index{}
	for r := range s.all() {
		if cut > s.newest {
			break // any later insert under it would have made the index
		}
		if r.stamp.Cut == cut && r.stamp.Tick != 0 {
			x := indexOf(writers, r.stamp.Replica)
			*x = append(*x, segment{r.stamp.Tick, r.id, r.n})
		}
	}
	for _, x := range writers {
		slices.SortFunc(*x, func(a, b segment) int { return cmp.Compare(a.first, b.first) })
	}
	if s.ticks == nil {
		s.ticks = map[uint32]map[uint64]*index{}
	}
	s.ticks[cut] = writers
	return writers
}

// ticksOf returns the index for a stamp's cut and replica. If there is none it returns nil, or else makes one.
func (s *state) ticksOf(stamp Stamp, create bool) *index {
	if w := (writer{stamp.Cut, stamp.Replica}); s.ticked == nil || s.tickedWriter != w {
		writers := s.writers(w.cut)
		if s.ticked, s.tickedWriter = writers[w.replica], w; s.ticked == nil && create {
			s.ticked = indexOf(writers, w.replica)
		}
	}
	return s.ticked
}

func indexOf(writers map[uint64]*index, replica uint64) *index {
	x := writers[replica]
	if x == nil {
		x = new(index)
		writers[replica] = x
	}
	return x
}

// lookup returns an index that has n names issued under a cut, from the given one on, and what to look for there.
func (s *state) lookup(name Name, n, cut uint32) (x index, first uint32) {
	if name.Number != 0 && s.cutting != nil && cut == s.cut {
		return s.cutting.numbering(name.Number, n), name.Number
	}
	if name.Number != 0 {
		return s.numbering(cut), name.Number
	}
	if x := s.ticksOf(name.Stamp, false); x != nil {
		return *x, name.Stamp.Tick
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
	if name == (Name{}) {
		return spot{leaf: s.leaves[0]}, nil
	}
	x, first := s.lookup(name, 1, cut)
	for seg := range x.within(first, 1) {
		if at := s.find(seg.id); name.Number != 0 || at.run().mayStamp(name.Stamp.Era, cut, logged) {
			return at, nil
		}
	}
	return spot{}, invalid("no character is %v under cut %d", name, cut)
}

// resolveSpan appends the records of a span to segs.
func (s *state) resolveSpan(segs []segment, span Span, cut uint32, logged bool) ([]segment, error) {
	x, first := s.lookup(span.From, span.Len, cut)
	found := uint32(0)
	for seg := range x.within(first, span.Len) {
		segs, found = append(segs, seg), found+seg.n
		if span.From.Number != 0 {
			continue
		}
		for at := range s.pieces(seg) {
			if !at.run().mayStamp(span.From.Stamp.Era, cut, logged) {
				return nil, invalid("cut %d cannot name %v by its stamp", cut, at.run().stampAt(at.off))
			}
		}
	}
	if found != span.Len {
		return nil, invalid("no %d characters start at %v under cut %d", span.Len, span.From, cut)
	}
	return segs, nil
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
