package fallback

import (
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
	if origins == nil {
		return sources
	}
	type piece struct {
		at, length int // in characters of mine
		from, to   int // in its bytes
		earliest   int // in bytes of the base
	}
	var pieces []piece
	at := 0
	for offset, r := range mine {
		switch origins[at] {
		case text.Typed:
			sources[1+at] = typedSince
		case text.Old:
			pieces = append(pieces, piece{at: at, from: offset})
			fallthrough
		case text.OldNeighbour:
			last := &pieces[len(pieces)-1]
			last.length, last.to = last.length+1, offset+utf8.RuneLen(r)
		}
		at++
	}

	done := 0
	for i, p := range pieces {
		skipped := strings.Index(base[done:], mine[p.from:p.to])
		if skipped < 0 {
			return sources // an undo has brought back text that the base lacks, so no piece is certain
		}
		pieces[i].earliest = done + skipped
		done += skipped + p.to - p.from
	}
	sources[0] = 0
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
	return sources
}
