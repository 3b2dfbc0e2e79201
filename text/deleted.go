package text

import "math/bits"

// deletedBlocks remembers long stretches of names that the log has deleted, so that deleting them again takes no time.
// Without it, a deletion of ten bytes could make every replica visit 100,000 tombstones, over and over.
//
// It holds blocks of names whose size is a power of two, and whose first name is a multiple of that size. The numbers 10
// to 99 are the blocks 16 to 31, 32 to 63 and 64 to 95, and a few left over at each end. Any span is so few blocks that
// looking them up is quick, and any name is in so few blocks that it cannot be visited often.
type deletedBlocks map[nameBlock]struct{}

type nameBlock struct {
	cut  uint32 // whose numbering it is in, if it is of numbers
	span Span
}

const smallestBlock = 16

// undeleted appends the parts of a valid span that may still have something to delete. If the log is deleting them, it
// remembers that.
func (x *deletedBlocks) undeleted(parts []Span, span Span, cut uint32, logged bool) []Span {
	if span.Len < 2*smallestBlock {
		return append(parts, span)
	}
	if *x == nil {
		*x = deletedBlocks{}
	}
	if span.From.Number == 0 {
		cut = 0
	}
	for span.Len > 0 {
		part := Span{span.From, firstBlock(span)}
		span = Span{span.From.Plus(part.Len), span.Len - part.Len}
		if _, known := (*x)[nameBlock{cut, part}]; known {
			continue
		}
		if logged && part.Len >= smallestBlock {
			(*x)[nameBlock{cut, part}] = struct{}{}
		}
		parts = appendSpan(parts, part)
	}
	return parts
}

// firstBlock returns the length of the block that a span starts with, or else of the names left over before the next.
func firstBlock(span Span) uint32 {
	first := span.From.Number + span.From.Stamp.Tick
	if first%smallestBlock != 0 || span.Len < smallestBlock {
		return min(span.Len, smallestBlock-first%smallestBlock)
	}
	return 1 << min(bits.TrailingZeros32(first), bits.Len32(span.Len)-1)
}

// appendSpan appends a span, or joins it to the last if it carries on from there.
func appendSpan(spans []Span, next Span) []Span {
	if n := len(spans); n > 0 && spans[n-1].From.Plus(spans[n-1].Len) == next.From {
		spans[n-1].Len += next.Len
		return spans
	}
	return append(spans, next)
}
