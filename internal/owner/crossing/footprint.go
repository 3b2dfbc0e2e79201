package crossing

import (
	"cmp"
	"math"
	"slices"

	"github.com/stetsync/stet/text"
)

// A Footprint is what some edits do, and where. They must all be under one cut. It keeps nothing of their text.
type Footprint struct {
	kinds           Kinds
	all, rich       places // the second are not those of mere formats
	formats, breaks places // the first have a margin, as the rich do
	ownFormats      places // those that cover only what their writer has just typed, and so cannot meet each other

	// If it is made from names:
	cut     uint32
	isVague bool // a character that it names may have another name

	// If it is made from a survey, these are the blocks that its edits of two kinds are in:
	isSurveyed     bool
	added, changed places
}

// A place is a stretch of the characters that a cut numbers, of one writer's ticks, or of a survey's positions or blocks.
type place struct {
	writer   text.Stamp // without a tick; zero for all but ticks
	from, to uint32     // both included
}

// places are in order, and apart, once they have been joined.
type places []place

// margin is how many characters from a stretch still touch it, as typing at a block's start does the words that are moved out of that.
const margin = 8

// ByNames needs no text. It can place edits only beside others under the same cut.
func ByNames(edits []text.Edit) (f Footprint) {
	one := func(name text.Name) place {
		f.isVague = f.isVague || name.Number != 0 && name.Stamp != text.Stamp{}
		at := max(name.Number, name.Stamp.Tick)
		name.Stamp.Tick = 0
		return place{name.Stamp, at, at}
	}
	f.fill(edits, func(first, last text.Name, _ Kinds) {
		from, to := one(first), one(last)
		switch isOpen := last == (text.Name{}) && first != last; {
		case isOpen && first.Stamp == text.Stamp{}:
			f.all = append(f.all, place{from: from.from, to: math.MaxUint32})
		case isOpen:
			f.all = append(f.all, from)
		case from.writer == to.writer && from.from <= to.to:
			f.all = append(f.all, place{from.writer, from.from, to.to})
		default:
			f.all = append(f.all, from, to)
		}
	})
	return f
}

// BySurvey places edits under any cuts.
func BySurvey(edits []text.Edit, s *text.Survey) Footprint {
	f := Footprint{isSurveyed: true}
	f.fill(edits, func(first, last text.Name, kinds Kinds) {
		from, hasFirst := s.Position(first, f.cut)
		to, hasLast := s.Position(last, f.cut)
		if !hasFirst || !hasLast {
			return // the edit does nothing
		} else if last == (text.Name{}) && first != last {
			to = math.MaxUint32
		}
		from, to = min(from, to), max(from, to)
		f.all = append(f.all, place{from: from, to: to})
		if blocks := (place{from: s.Block(from), to: s.Block(to)}); kinds&addsBlock != 0 {
			f.added = append(f.added, blocks)
		} else if kinds&changesBlock != 0 {
			f.changed = append(f.changed, blocks)
		}
	})
	f.added, f.changed = f.added.joined(), f.changed.joined()
	return f
}

// fill is given what adds a stretch to all the footprint's places.
func (f *Footprint) fill(edits []text.Edit, add func(first, last text.Name, kinds Kinds)) {
	for len(edits) > 0 {
		n := 1 // a deletion is some edits in a row, of which only one says that it has a marker
		for edits[0].IsOfDeletion() && n < len(edits) && edits[n].IsOfDeletion() {
			n++
		}
		kinds, before := KindsOf(edits[:n]), len(f.all)
		f.kinds, f.cut = f.kinds|kinds, edits[0].Stamp.Cut
		for i := range edits[:n] {
			for first, last := range edits[i].Reach() {
				add(first, last, kinds)
			}
		}
		for _, p := range f.all[before:] {
			wide := place{p.writer, p.from - min(p.from, margin), p.to + min(math.MaxUint32-p.to, margin)}
			switch {
			case isMereFormat(&edits[0]) && f.isSurveyed && isOnOwnText(&edits[0], p):
				f.ownFormats = append(f.ownFormats, wide)
			case isMereFormat(&edits[0]):
				f.formats = append(f.formats, wide)
			case kinds&rich != 0:
				f.rich = append(f.rich, wide)
			case kinds&addsBlock != 0:
				f.breaks = append(f.breaks, p)
			}
		}
		edits = edits[n:]
	}
	f.all, f.rich, f.formats, f.breaks = f.all.joined(), f.rich.joined(), f.formats.joined(), f.breaks.joined()
	f.ownFormats = f.ownFormats.joined()
}

// isOnOwnText reports whether a mark starts in its writer's new text, and covers none that a survey counts.
func isOnOwnText(e *text.Edit, p place) bool {
	return e.At.Number == 0 && e.At.Stamp.Replica == e.Stamp.Replica && (p.to == p.from || p.to == p.from+1 && !e.Through)
}

// Crosses compares two that were made in the same way.
func (f *Footprint) Crosses(other *Footprint) bool {
	isPlaced := f.isSurveyed || f.cut == other.cut
	switch {
	case isPlaced && (f.disturbs(other) || other.disturbs(f) || f.formats.meet(other.formats)):
		return true
	case f.isSurveyed:
		return f.added.meet(other.changed) || f.changed.meet(other.added) || f.kinds.crossesFrom(inOneBook, other.kinds)
	case !isPlaced || f.isVague || other.isVague:
		return f.kinds.Crosses(other.kinds)
	}
	return f.kinds.crossesFrom(inOneBlock, other.kinds)
}

func (f *Footprint) disturbs(other *Footprint) bool {
	return f.rich.meet(other.all) || f.formats.meet(other.breaks) || f.ownFormats.meet(other.breaks) || f.ownFormats.meet(other.formats)
}

func compareWriters(a, b text.Stamp) int {
	return cmp.Or(cmp.Compare(a.Replica, b.Replica), cmp.Compare(a.Cut, b.Cut), cmp.Compare(a.Era, b.Era))
}

func (list places) joined() places {
	slices.SortFunc(list, func(a, b place) int { return cmp.Or(compareWriters(a.writer, b.writer), cmp.Compare(a.from, b.from)) })
	joined := list[:0]
	for _, p := range list {
		if n := len(joined) - 1; n >= 0 && joined[n].writer == p.writer && uint64(p.from) <= uint64(joined[n].to)+1 {
			joined[n].to = max(joined[n].to, p.to)
		} else {
			joined = append(joined, p)
		}
	}
	return joined
}

func (list places) meet(others places) bool {
	if len(others) > len(list) {
		list, others = others, list
	}
	return slices.ContainsFunc(others, func(p place) bool {
		i, _ := slices.BinarySearchFunc(list, p, func(a, p place) int { return cmp.Or(compareWriters(a.writer, p.writer), cmp.Compare(a.to, p.from)) })
		return i < len(list) && list[i].writer == p.writer && list[i].from <= p.to
	})
}
