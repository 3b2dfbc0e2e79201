package text

import (
	"encoding/binary"
	"slices"
)

// A move must beat the one that held its text before, and of two that have not seen each other the smaller must win. A size alone
// cannot say both, so a move's rank is a list of sizes that ends with its own. Before that come those, if no larger, of the
// move that it succeeds. If a paragraph of 13 characters is moved, and grows to 40:
//
//	13 28     a move of its new sentence, which beats
//	13 40     a move of all of it, which beats
//	13        the first move
//
// No move is released for that, so to cancel the later ones is to put the text back.

// A rank has four bytes for each size, and then endOfRank. The lowest wins.
type rank string

const (
	endOfRank = rank("\x80") // above any size; by itself, the rank of no move at all
	maxRank   = 16           // sizes; beyond that, stamps decide
)

func newRank(sizes ...uint32) rank {
	var b []byte
	for _, size := range sizes {
		b = binary.BigEndian.AppendUint32(b, size)
	}
	return rank(b) + endOfRank
}

func (r rank) sizes() (sizes []uint32) {
	for ; len(r) > 4; r = r[4:] {
		sizes = append(sizes, binary.BigEndian.Uint32([]byte(r[:4])))
	}
	return sizes
}

// succeededBy returns the rank of a move of some size that succeeds this one.
func (r rank) succeededBy(size uint32) rank {
	sizes := r.sizes()
	if len(sizes) > 0 && sizes[len(sizes)-1] == size {
		return r
	}
	sizes = append(slices.DeleteFunc(sizes, func(s uint32) bool { return s > size }), size)
	return newRank(sizes[:min(len(sizes), maxRank)]...)
}

// code writes or reads a rank through a function that does so for a number up to a limit. One size is just that. No size is 0, so
// more are a 0, their count, and then each.
func (r rank) code(number func(n, limit uint32) uint32) rank {
	var sizes [maxRank]uint32
	count := uint32(copy(sizes[:], r.sizes()))
	first := sizes[0]
	if count > 1 {
		first = 0
	}
	if first = number(first, MaxTick); first > 0 {
		return newRank(first)
	}
	count = number(count, maxRank)
	for i := range count {
		sizes[i] = number(sizes[i], MaxTick)
	}
	return newRank(sizes[:count]...)
}
