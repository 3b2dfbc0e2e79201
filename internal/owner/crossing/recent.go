package crossing

import "math/bits"

// Recent knows which kinds of edit a log has after any index. The zero value is for an empty log.
type Recent struct {
	from   uint64 // nothing is known of the entries up to here
	byKind [Count]latest
}

type latest struct {
	laptop        uint64
	last, another uint64 // the index of its entry, and of the last by any other laptop
}

// RecentAfter returns one that knows nothing of the log up to an index.
func RecentAfter(index uint64) Recent { return Recent{from: index} }

// Note is told of each entry with edits.
func (r *Recent) Note(laptop, index uint64, kinds Kinds) {
	for ; kinds != 0; kinds &= kinds - 1 {
		k := &r.byKind[bits.TrailingZeros16(uint16(kinds))]
		if k.laptop != laptop {
			k.laptop, k.another = laptop, k.last
		}
		k.last = index
	}
}

// Unread returns the kinds that other laptops than one may have logged after an index.
func (r *Recent) Unread(laptop, after uint64) (kinds Kinds) {
	if after < r.from {
		return Any
	}
	for i, k := range r.byKind {
		kinds |= Kinds(1 << i).when(k.another > after || k.last > after && k.laptop != laptop)
	}
	return kinds
}
