// Package align finds what two sequences have in common, in close to linear time. Their items may be letters, words or
// paragraphs.
package align

import "slices"

// A Match says that a[A:A+N] equals b[B:B+N]. Lists of matches are in order on both sides.
type Match struct{ A, B, N int }

// Append adds a match, unless it is empty. It joins it to the last if they touch.
func Append(ms []Match, m Match) []Match {
	if m.N == 0 {
		return ms
	}
	if i := len(ms) - 1; i >= 0 && ms[i].A+ms[i].N == m.A && ms[i].B+ms[i].N == m.B {
		ms[i].N += m.N
		return ms
	}
	return append(ms, m)
}

// A Gap is a stretch that differs: a[A0:A1] became b[B0:B1].
type Gap struct{ A0, A1, B0, B1 int }

// Each calls f with each match and the gap before it, and at last with an empty match at the end of all.
func Each(all Gap, ms []Match, f func(Gap, Match)) {
	a, b := all.A0, all.B0
	for _, m := range append(slices.Clip(ms), Match{all.A1, all.B1, 0}) {
		f(Gap{a, m.A, b, m.B}, m)
		a, b = m.A+m.N, m.B+m.N
	}
}

// CommonEnds returns how many items a and b share at their start, and how many more at their end.
func CommonEnds(a, b []int32) (head, tail int) {
	n := min(len(a), len(b))
	for head < n && a[head] == b[head] {
		head++
	}
	for head+tail < n && a[len(a)-1-tail] == b[len(b)-1-tail] {
		tail++
	}
	return head, tail
}

const (
	maxDistance = 400 // differences that one search for a shortest diff may find
	maxDepth    = 6   // times that a stretch may be split at anchors
)

// Within returns the matches of a and b within g. Where they differ in few places it finds a shortest diff. Otherwise it
// splits them at passages that occur once in each, so that its time is bounded; what is left counts as replaced.
func Within(a, b []int32, g Gap) []Match { return align(nil, a, b, g, 0) }

// All is Within for the whole of a and b.
func All(a, b []int32) []Match { return Within(a, b, Whole(a, b)) }

// Whole returns the gap that has all of a and b.
func Whole(a, b []int32) Gap { return Gap{0, len(a), 0, len(b)} }

func align(ms []Match, a, b []int32, g Gap, depth int) []Match {
	head, tail := CommonEnds(a[g.A0:g.A1], b[g.B0:g.B1])
	ms = Append(ms, Match{g.A0, g.B0, head})
	g = Gap{g.A0 + head, g.A1 - tail, g.B0 + head, g.B1 - tail}
	if x, y := a[g.A0:g.A1], b[g.B0:g.B1]; len(x) > 0 && len(y) > 0 {
		found, exact := myers(x, y)
		for _, k := range [...]int{32, 8, 2, 1} {
			if !exact && found == nil && depth < maxDepth {
				found = anchors(x, y, k)
			}
		}
		for i := range found {
			found[i].A += g.A0
			found[i].B += g.B0
		}
		Each(g, found, func(between Gap, m Match) {
			if !exact && found != nil {
				ms = align(ms, a, b, between, depth+1)
			}
			ms = Append(ms, m)
		})
	}
	return Append(ms, Match{g.A1, g.B1, tail})
}

// myers finds a shortest diff by Myers's algorithm. It gives up beyond maxDistance.
func myers(a, b []int32) (ms []Match, ok bool) {
	if max(len(a)-len(b), len(b)-len(a)) > maxDistance {
		return nil, false
	}
	var reach [][]int32 // reach[d][i] is how far into a one gets with d differences, i of them deletions
	// step returns where the path (d, i) stands after its last difference, and the i that it came from.
	step := func(d, i int) (x, from int) {
		switch {
		case d == 0:
			return 0, 0
		case i == 0 || i < d && reach[d-1][i-1] < reach[d-1][i]:
			return int(reach[d-1][i]), i
		}
		return int(reach[d-1][i-1]) + 1, i - 1
	}
	for d := 0; d <= maxDistance; d++ {
		reach = append(reach, make([]int32, d+1))
		for i := 0; i <= d; i++ {
			x, _ := step(d, i)
			y := x + d - 2*i
			for x < len(a) && y < len(b) && a[x] == b[y] {
				x, y = x+1, y+1
			}
			reach[d][i] = int32(x)
			if x < len(a) || y < len(b) {
				continue
			}
			for ; d >= 0; d-- {
				x, from := step(d, i)
				if n := int(reach[d][i]) - x; n > 0 {
					ms = append(ms, Match{x, x + d - 2*i, n})
				}
				i = from
			}
			slices.Reverse(ms)
			return ms, true
		}
	}
	return nil, false
}

// anchors returns the longest ordered chain of passages, k items long, that occur once in a and once in b.
func anchors(a, b []int32, k int) (ms []Match) {
	hash := func(s []int32) (h uint64) {
		for _, v := range s {
			h = (h ^ h>>29 + uint64(v) + 1) * 0x9e3779b97f4a7c15
		}
		return h
	}
	// index maps a passage to its position, or to -1 if it repeats.
	index := func(s []int32) map[uint64]int32 {
		at := make(map[uint64]int32, len(s))
		for i := 0; i+k <= len(s); i++ {
			h := hash(s[i : i+k])
			if _, seen := at[h]; seen {
				at[h] = -1
			} else {
				at[h] = int32(i)
			}
		}
		return at
	}
	inA := index(a)
	inB := index(b)
	for i := 0; i+k <= len(a); i++ {
		h := hash(a[i : i+k])
		if j, ok := inB[h]; ok && j >= 0 && inA[h] >= 0 && slices.Equal(a[i:i+k], b[j:int(j)+k]) {
			ms = append(ms, Match{i, int(j), 1})
		}
	}
	return Chain(ms, func(m Match) int { return m.B }, nil)
}
