package delta

import (
	"slices"
	"sort"
)

// A match says that a[a:a+n] equals b[b:b+n]. Lists of matches are in order on both sides.
type match struct{ a, b, n int }

func addMatch(ms []match, m match) []match {
	if m.n == 0 {
		return ms
	}
	if i := len(ms) - 1; i >= 0 && ms[i].a+ms[i].n == m.a && ms[i].b+ms[i].n == m.b {
		ms[i].n += m.n
		return ms
	}
	return append(ms, m)
}

// A gap is a stretch that differs: a[a0:a1] became b[b0:b1].
type gap struct{ a0, a1, b0, b1 int }

// eachGapAndMatch calls f with each match and the gap before it, and at last with an empty match at the end of all.
func eachGapAndMatch(all gap, ms []match, f func(gap, match)) {
	a, b := all.a0, all.b0
	for _, m := range append(slices.Clip(ms), match{all.a1, all.b1, 0}) {
		f(gap{a, m.a, b, m.b}, m)
		a, b = m.a+m.n, m.b+m.n
	}
}

// commonEnds returns how many items a and b share at their start, and how many more at their end.
func commonEnds(a, b []int32) (head, tail int) {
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

// align appends the matches of a and b within g. Where they differ in few places it finds a shortest diff. Otherwise it
// splits them at passages that occur once in each, so that its time is bounded; what is left counts as replaced.
func align(ms []match, a, b []int32, g gap, depth int) []match {
	head, tail := commonEnds(a[g.a0:g.a1], b[g.b0:g.b1])
	ms = addMatch(ms, match{g.a0, g.b0, head})
	g = gap{g.a0 + head, g.a1 - tail, g.b0 + head, g.b1 - tail}
	if x, y := a[g.a0:g.a1], b[g.b0:g.b1]; len(x) > 0 && len(y) > 0 {
		found, exact := myers(x, y)
		for _, k := range [...]int{32, 8, 2, 1} {
			if !exact && found == nil && depth < maxDepth {
				found = anchors(x, y, k)
			}
		}
		for i := range found {
			found[i].a += g.a0
			found[i].b += g.b0
		}
		eachGapAndMatch(g, found, func(between gap, m match) {
			if !exact && found != nil {
				ms = align(ms, a, b, between, depth+1)
			}
			ms = addMatch(ms, m)
		})
	}
	return addMatch(ms, match{g.a1, g.b1, tail})
}

// myers finds a shortest diff by Myers's algorithm. It gives up beyond maxDistance.
func myers(a, b []int32) (ms []match, ok bool) {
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
					ms = append(ms, match{x, x + d - 2*i, n})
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
func anchors(a, b []int32, k int) (ms []match) {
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
			ms = append(ms, match{i, int(j), 1})
		}
	}
	return longestChain(ms)
}

// longestChain takes matches of one item each that are in order in a, and returns the most that are in order in b too.
func longestChain(all []match) (ms []match) {
	if slices.IsSortedFunc(all, func(x, y match) int { return x.b - y.b }) {
		return all
	}
	before := make([]int, len(all))
	var tails []int // tails[n] is the match that ends the best chain of length n+1
	for i, m := range all {
		n := sort.Search(len(tails), func(n int) bool { return all[tails[n]].b >= m.b })
		before[i] = -1
		if n > 0 {
			before[i] = tails[n-1]
		}
		if n == len(tails) {
			tails = append(tails, 0)
		}
		tails[n] = i
	}
	for i := tails[len(tails)-1]; i >= 0; i = before[i] {
		ms = append(ms, all[i])
	}
	slices.Reverse(ms)
	return ms
}
