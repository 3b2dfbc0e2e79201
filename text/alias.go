package text

import (
	"cmp"
	"slices"
)

// An aliasIndex leads from the places in one Keep to the records that have an alias from it.
type aliasIndex struct {
	index
	window int32 // that logged the Keep, or never

	// By cut, as far as they have been needed: the places whose aliases are valid under it. The ids mean nothing.
	valid map[uint32]index
}

// aliasesOf returns the index of the aliases that a Keep has given. The first call takes one pass over the runs.
func (s *state) aliasesOf(keep Stamp) aliasIndex {
	if s.aliases != nil {
		return s.aliases[keep]
	}
	s.aliases = map[Stamp]aliasIndex{}
	for r := range s.all() {
		for a := range s.fate(r.fate).aliases.all() {
			s.aliases[a.Stamp] = aliasIndex{index: append(s.aliases[a.Stamp].index, segment{a.Number, r.id, r.length}), window: a.window}
		}
	}
	for _, x := range s.aliases {
		slices.SortFunc(x.index, func(a, b segment) int { return cmp.Compare(a.first, b.first) })
	}
	return s.aliases[keep]
}

// indexAliases records the aliases that a Keep has just given.
func (s *state) indexAliases(keep Stamp, window int32, x index) {
	switch {
	case s.aliases == nil:
	case len(x) == 0:
		delete(s.aliases, keep)
	default:
		s.aliases[keep] = aliasIndex{index: x, window: window}
	}
}

// hasAliases reports whether an edit under the given cut may name all of a span of aliases.
func (s *state) hasAliases(span Span, cut uint32, logged bool) bool {
	x := s.aliasesOf(span.From.Stamp)
	if !(alias{span.From, x.window}).serves(cut) || logged && x.window == never {
		return false
	}
	valid, known := x.valid[cut]
	if !known {
		valid = s.lapsedPlaces(x.index, cut)
		if x.valid == nil {
			x.valid = map[uint32]index{}
			s.aliases[span.From.Stamp] = x
		}
		x.valid[cut] = valid
	}
	for seg := range valid.within(span.From.Number, span.Len) {
		return seg.n == span.Len
	}
	return false
}

// lapsedPlaces returns the longest series of places in an index whose records have no other name under a cut.
func (s *state) lapsedPlaces(x index, cut uint32) (places index) {
	for _, seg := range x {
		place := seg.first
		for at, n := range s.locations(seg) {
			switch r, last := at.run(), len(places)-1; {
			case r.born >= int32(cut) || s.numberedIn(r, cut):
			case last >= 0 && places.end() == place:
				places[last].n += n
			default:
				places = append(places, segment{first: place, n: n})
			}
			place += n
		}
	}
	return places
}

// aliasOf returns the alias that a record has under the current cut, if it has one.
func (s *state) aliasOf(at location) (_ Name, ok bool) {
	for a := range s.fate(at.run().fate).aliases.all() {
		if a.serves(s.cut) {
			return a.Plus(at.offset), true
		}
	}
	return Name{}, false
}
