package text

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// A numberPair maps n consecutive numbers to n others.
type numberPair struct{ from, to, n uint64 }

// A numberMap is a list of pairs that is sorted by from, and in which no two overlap.
type numberMap []numberPair

func (p numberPair) continuedBy(next numberPair) bool {
	return p.from+p.n == next.from && p.to+p.n == next.to
}

// between returns the part of a pair that maps the numbers from one up to another. There must be some.
func (p numberPair) between(from, end uint64) numberPair {
	from, end = max(from, p.from), min(end, p.from+p.n)
	return numberPair{from, p.to + from - p.from, end - from}
}

// appendPair appends a pair, or joins it to the last if it carries on from there.
func appendPair(list []numberPair, p numberPair) []numberPair {
	if last := len(list) - 1; last >= 0 && list[last].continuedBy(p) {
		list[last].n += p.n
		return list
	}
	return append(list, p)
}

// sortedMap makes a map of some pairs, in their own array.
func sortedMap(list []numberPair) numberMap {
	sortPairs(list)
	joined := list[:0]
	for _, p := range list {
		joined = appendPair(joined, p)
	}
	return joined
}

// sortPairs sorts by from. Every cut and catch-up sorts a pair for each passage that was typed, so long lists go by radix.
func sortPairs(list []numberPair) {
	byFrom := func(a, b numberPair) int { return cmp.Compare(a.from, b.from) }
	if len(list) < 64 || slices.IsSortedFunc(list, byFrom) {
		slices.SortFunc(list, byFrom)
		return
	}
	differing := uint64(0)
	for _, p := range list {
		differing |= p.from ^ list[0].from
	}
	from, to := list, make([]numberPair, len(list))
	for shift := 0; differing>>shift != 0; shift += 8 {
		var starts [257]int
		for i := range from {
			starts[from[i].from>>shift&255+1]++
		}
		for digit := range 256 {
			starts[digit+1] += starts[digit]
		}
		for _, p := range from {
			next := &starts[p.from>>shift&255]
			to[*next] = p
			*next++
		}
		from, to = to, from
	}
	copy(list, from)
}

func (m numberMap) inverse() numberMap {
	list := make([]numberPair, len(m))
	for i, p := range m {
		list[i] = numberPair{p.to, p.from, p.n}
	}
	return sortedMap(list)
}

// after returns the index of the first pair that ends after a number.
func (m numberMap) after(number uint64) int {
	return sort.Search(len(m), func(i int) bool { return m[i].from+m[i].n > number })
}

// within yields what the map has for the n numbers from first on.
func (m numberMap) within(first, n uint64) iter.Seq[numberPair] {
	return func(yield func(numberPair) bool) {
		for _, p := range m[m.after(first):] {
			if p.from >= first+n || !yield(p.between(first, first+n)) {
				return
			}
		}
	}
}

// gaps yields the stretches of the n numbers from first on for which it has nothing, each as its first and its length.
func (m numberMap) gaps(first, n uint64) iter.Seq2[uint64, uint64] {
	return func(yield func(uint64, uint64) bool) {
		at := first
		for p := range m.within(first, n) {
			if p.from > at && !yield(at, p.from-at) {
				return
			}
			at = p.from + p.n
		}
		if at < first+n {
			yield(at, first+n-at)
		}
	}
}

// add adds a pair for numbers that the map lacks.
func (m *numberMap) add(p numberPair) {
	i := m.after(p.from)
	if i > 0 && (*m)[i-1].continuedBy(p) {
		(*m)[i-1].n += p.n
		return
	}
	*m = slices.Insert(*m, i, p)
}

// remove takes out what the map has for the n numbers from first on, and returns that.
func (m *numberMap) remove(first, n uint64) []numberPair {
	removed := slices.Collect(m.within(first, n))
	if len(removed) == 0 {
		return nil
	}
	i := m.after(first)
	head, tail := (*m)[i], (*m)[i+len(removed)-1]
	var left []numberPair
	if head.from < first {
		left = append(left, head.between(0, first))
	}
	if end := tail.from + tail.n; end > first+n {
		left = append(left, tail.between(first+n, end))
	}
	*m = slices.Replace(*m, i, i+len(removed), left...)
	return removed
}
