package fallback

import (
	"index/suffixarray"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/text"
)

// A character's source is its offset in the base, or one of these.
const (
	typedSince = -1 // it is none of the base's
	oneOfTwins = -2 // it is the base's, but may be from either of two places
	untraced   = -3 // nothing is known of it
)

// trace returns the source of each character of mine. Both texts count the line break that split puts first.
//
// The old characters of mine form pieces, each of which the base has unbroken, and in the same order. So no piece can be from
// further left than where it is found by taking each as early as possible, nor from further right than by taking each as late
// as possible. Where the two agree, there is no other way:
//
//	base       no, no, not now
//	mine       [no, ][not now]      one "no, " has been deleted
//	earliest   ^^^^    ^^^^^^^
//	latest         ^^^^^^^^^^^      so "not now" is traced, and "no, " is not
func trace(base, mine string, origins []text.Origin) (sources []int) {
	sources = slices.Repeat([]int{untraced}, 1+utf8.RuneCountInString(mine))
	if sources[0] = 0; origins == nil {
		return sources
	}
	var pieces, displaced []piece
	at := 0
	for offset, r := range mine {
		list := &pieces
		if origins[at] >= text.Displaced {
			list = &displaced
		}
		switch origins[at] {
		case text.Typed:
			sources[1+at] = typedSince
		case text.Old, text.Displaced:
			*list = append(*list, piece{at: at, from: offset})
			fallthrough
		case text.OldNeighbour, text.DisplacedNeighbour:
			last := &(*list)[len(*list)-1]
			last.length, last.to = last.length+1, offset+utf8.RuneLen(r)
		}
		at++
	}
	if traceInOrder(base, mine, pieces, sources) && max(at, utf8.RuneCountInString(base)) <= MaxTraced {
		traceDisplaced(base, mine, displaced, sources)
	}
	return sources
}

// A piece is some characters of mine that were neighbours in the base.
type piece struct {
	at, length int // in characters of mine
	from, to   int // in its bytes
	earliest   int // in bytes of the base
}

// traceInOrder sets the sources of the pieces that have stayed, and reports whether the base has them all.
func traceInOrder(base, mine string, pieces []piece, sources []int) bool {
	done := 0
	for i, p := range pieces {
		skipped := strings.Index(base[done:], mine[p.from:p.to])
		if skipped < 0 {
			return false // an undo has brought back text that the base lacks, so no piece is certain
		}
		pieces[i].earliest = done + skipped
		done += skipped + p.to - p.from
	}
	before := utf8.RuneCountInString(base)
	for _, p := range slices.Backward(pieces) {
		latest := strings.LastIndex(base, mine[p.from:p.to])
		before -= utf8.RuneCountInString(base[latest:])
		base = base[:latest]
		for i := range p.length {
			sources[1+p.at+i] = oneOfTwins
			if latest == p.earliest {
				sources[1+p.at+i] = 1 + before + i
			}
		}
	}
	return true
}

// traceDisplaced sets the source of each piece that has just one place in what is left of the base.
func traceDisplaced(base, mine string, pieces []piece, sources []int) {
	if len(pieces) == 0 {
		return
	}
	isTaken := make([]bool, 1+len(base))
	for _, source := range sources {
		isTaken[max(source, 0)] = true
	}
	const neverInUTF8 = 0xff
	var left []byte
	var offsets []int32 // of the character that each of those bytes is in
	offset := 0
	for _, r := range base {
		if offset++; !isTaken[offset] {
			left = utf8.AppendRune(left, r)
		} else if !isTaken[offset-1] {
			left = append(left, neverInUTF8)
		}
		for len(offsets) < len(left) {
			offsets = append(offsets, int32(offset))
		}
	}
	index := suffixarray.New(left)
	slices.SortStableFunc(pieces, func(a, b piece) int { return b.length - a.length }) // a short one may be a part of a longer too
	for _, p := range pieces {
		const mostPlaces = 64 // that are looked at
		found := index.Lookup([]byte(mine[p.from:p.to]), mostPlaces)
		if len(found) == mostPlaces {
			continue
		}
		found = slices.DeleteFunc(found, func(at int) bool { return slices.Contains(isTaken[offsets[at]:][:p.length], true) })
		for i := 0; i < p.length && len(found) == 1; i++ {
			source := int(offsets[found[0]]) + i
			sources[1+p.at+i], isTaken[source] = source, true
		}
	}
}
