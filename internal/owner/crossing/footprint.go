package crossing

import (
	"cmp"
	"math"
	"slices"

	"github.com/stetsync/stet/text"
)

// A Footprint is what some edits do, and where. They must all be under one cut. It keeps nothing of their text.
type Footprint struct {
	kinds Kinds
	cut   uint32
	scale distance // two whose places do not meet are further apart than this

	isVague   bool // a character that it names may have another name
	all, rich places
}

// A place is a stretch of the characters that a cut numbers, of one writer's ticks, or of paragraphs.
type place struct {
	writer   text.Stamp // without a tick; zero for numbers
	from, to uint32     // both included
}

// places are in order, and apart, once they have been joined.
type places []place

// margin is how many characters from a stretch still touch it, as typing at a block's start does the words that are moved out of that.
const margin = 8

// ByNames needs no text. It can place edits only beside others under the same cut.
func ByNames(edits []text.Edit) Footprint {
	isVague := false
	one := func(name text.Name) place {
		isVague = isVague || name.Number != 0 && name.Stamp != text.Stamp{}
		at := max(name.Number, name.Stamp.Tick)
		name.Stamp.Tick = 0
		return place{name.Stamp, at, at}
	}
	f := footprintOf(edits, touching, func(list places, first, last text.Name, _ uint32) places {
		from, to := one(first), one(last)
		switch isOpen := last == (text.Name{}) && first != last; {
		case isOpen && first.Stamp == text.Stamp{}:
			return append(list, place{from: from.from, to: math.MaxUint32})
		case isOpen:
			return append(list, from)
		case from.writer == to.writer && from.from <= to.to:
			return append(list, place{from.writer, from.from, to.to})
		}
		return append(list, from, to)
	})
	for i, p := range f.rich {
		f.rich[i].from, f.rich[i].to = p.from-min(p.from, margin), p.to+min(math.MaxUint32-p.to, margin)
	}
	f.rich, f.isVague = f.rich.joined(), isVague
	return f
}

// ByParagraphs places edits under any cuts. Those in neighbouring paragraphs count as in one block, since a marker belongs to both.
func ByParagraphs(edits []text.Edit, p *text.Paragraphs) Footprint {
	return footprintOf(edits, inOneBlock, func(list places, first, last text.Name, cut uint32) places {
		from, hasFirst := p.Of(first, cut)
		to, hasLast := p.Of(last, cut)
		if !hasFirst || !hasLast {
			return list // the edit does nothing
		} else if last == (text.Name{}) && first != last {
			to = math.MaxUint32 - 1
		}
		return append(list, place{from: min(from, to), to: max(from, to) + 1})
	})
}

func footprintOf(edits []text.Edit, scale distance, add func(list places, first, last text.Name, cut uint32) places) Footprint {
	f := Footprint{scale: scale}
	for len(edits) > 0 {
		n := 1 // a deletion is some edits in a row, of which only one says that it has a marker
		for edits[0].IsOfDeletion() && n < len(edits) && edits[n].IsOfDeletion() {
			n++
		}
		kinds, before := KindsOf(edits[:n]), len(f.all)
		for i := range edits[:n] {
			for first, last := range edits[i].Reach() {
				f.all = add(f.all, first, last, edits[i].Stamp.Cut)
			}
		}
		if kinds&rich != 0 {
			f.rich = append(f.rich, f.all[before:]...)
		}
		f.kinds, f.cut, edits = f.kinds|kinds, edits[0].Stamp.Cut, edits[n:]
	}
	f.all, f.rich = f.all.joined(), f.rich.joined()
	return f
}

// Crosses compares two that were made in the same way.
func (f *Footprint) Crosses(other *Footprint) bool {
	isPlaced := f.scale == inOneBlock || f.cut == other.cut
	if isPlaced && (f.rich.meet(other.all) || f.all.meet(other.rich)) {
		return true
	} else if !isPlaced || f.isVague || other.isVague {
		return f.kinds.Crosses(other.kinds)
	}
	return f.kinds.crossesFrom(f.scale+1, other.kinds)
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
