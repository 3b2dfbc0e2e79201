package text

import (
	"cmp"
	"slices"
)

// Ages say which laptops can have seen a stretch of the visible text. A laptop reads no further than the window of the
// newest cut that it holds. So if that is older than every cut under which the stretch was typed, it has seen none of it.
type Ages struct {
	cuts    []uint32            // ascending
	stretch map[uint32][][2]int // by cut: where each stretch that was typed under it starts and ends, in order
}

// Ages takes one pass over the document as it is now.
func (d *Doc) Ages() Ages {
	a := Ages{stretch: map[uint32][][2]int{}}
	pos := 0
	for r := range d.shown() {
		end := pos + int(r.length)
		list := a.stretch[r.stamp.Cut]
		if list == nil {
			a.cuts = append(a.cuts, r.stamp.Cut)
		}
		if n := len(list); n > 0 && list[n-1][1] == pos {
			list[n-1][1] = end
		} else {
			a.stretch[r.stamp.Cut] = append(list, [2]int{pos, end})
		}
		pos = end
	}
	slices.Sort(a.cuts)
	return a
}

// Oldest returns a cut such that none of the n characters from a position was typed under an older one. No pin lies
// between it and the oldest under which one was.
func (a Ages) Oldest(at, n int) uint32 {
	for _, cut := range a.cuts {
		list := a.stretch[cut]
		i, _ := slices.BinarySearchFunc(list, at+1, func(s [2]int, end int) int { return cmp.Compare(s[1], end) })
		if i < len(list) && list[i][0] < at+n {
			return cut
		}
	}
	return 0
}
