package text

import (
	"cmp"
	"slices"
)

// An aliasIndex leads from the places in one Keep to the records that have an alias from it.
type aliasIndex struct {
	index
	window int32 // that logged the Keep, or never
}

// aliasesOf returns the index of the aliases that a Keep has given. The first call takes one pass over the runs.
func (s *state) aliasesOf(keep Stamp) aliasIndex {
	if s.aliases != nil {
		return s.aliases[keep]
	}
	s.aliases = map[Stamp]aliasIndex{}
	for r := range s.all() {
		for a := range s.fate(r.fate).aliases.all() {
			s.aliases[a.Stamp] = aliasIndex{append(s.aliases[a.Stamp].index, segment{a.Number, r.id, r.length}), a.window}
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
		s.aliases[keep] = aliasIndex{x, window}
	}
}

// hasAliases reports whether an edit under the given cut may name all of a span of aliases.
func (s *state) hasAliases(span Span, cut uint32, logged bool) bool {
	x := s.aliasesOf(span.From.Stamp)
	if !(alias{span.From, x.window}).serves(cut) || logged && x.window == never {
		return false
	}
	found := uint32(0)
	for seg := range x.within(span.From.Number, span.Len) {
		for at, n := range s.locations(seg) {
			if r := at.run(); r.born >= int32(cut) || s.numberedIn(r, cut) {
				return false
			}
			found += n
		}
	}
	return found == span.Len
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
