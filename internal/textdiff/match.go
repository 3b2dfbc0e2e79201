package textdiff

import (
	"cmp"
	"slices"
	"strings"
)

// An item is one of a list that is compared with another: a table's row or column, or a cell's block.
type item struct {
	id    string // which only breaks ties, since a file has no ids
	text  string
	names []name // any of which tells the item from the others, if none of them has it
}

// A name is the text of one of an item's cells.
type name struct {
	text string
	at   int // the column of a row's cell, or the row of a column's
}

// A match is a pair of items that are the same.
type match struct {
	pair
	moved    bool // those that are not are in the same order in both lists
	doubtful bool // another pairing is as likely
}

// matchItems pairs the items of two lists, in the order of a. An item is known by its whole text, or else by a
// name that no other has, or else by its place between those that are known.
func matchItems(a, b []item) []match {
	known, doubtful, proven := matchByName(a, b)
	pairs := make([]pair, len(known))
	for i, m := range known {
		pairs[i] = m.pair
	}
	stays := heaviestChain(pairs, len(b), func(p pair) int64 {
		if a[p.a].text == b[p.b].text {
			return 3
		}
		return 2
	})
	var all []match
	var staying []pair
	takenA, takenB := make([]bool, len(a)), make([]bool, len(b))
	for i, m := range known {
		// A deleted row and a new one elsewhere may well have one cell in common.
		x, y := a[m.a], b[m.b]
		if !stays[i] && x.text != y.text && !y.has(x.names[0].text) && !alike(x.text, y.text) {
			continue
		}
		if m.moved = !stays[i]; stays[i] {
			staying = append(staying, m.pair)
		}
		all = append(all, m)
		takenA[m.a], takenB[m.b] = true, true
	}
	eachGap(staying, len(a), len(b), func(i int) bool { return !takenA[i] }, func(j int) bool { return !takenB[j] }, func(inA, inB []int) {
		for _, p := range matchByPlace(pick(a, inA), pick(b, inB)) {
			m := match{pair: pair{inA[p.a], inB[p.b]}}
			m.doubtful = a[m.a].text != b[m.b].text && (len(inA) != len(inB) || p.a != p.b)
			all = append(all, m)
		}
	})
	if !proven {
		all = inPlaceIfBetter(a, b, all)
	}
	for i, m := range all {
		all[i].doubtful = m.doubtful || doubtful[m.a]
	}
	slices.SortFunc(all, func(x, y match) int { return x.a - y.a })
	return all
}

// inPlaceIfBetter returns some matches, unless it keeps more cells to leave every item where it stands. Those about which
// the two differ are doubtful if it does, or if the matches are not in order.
func inPlaceIfBetter(a, b []item, matches []match) []match {
	gain, agreed := 0, map[int]bool{}
	for _, m := range matches {
		gain -= cellsInCommon(a[m.a], b[m.b])
		agreed[m.a] = m.a == m.b && !m.doubtful
	}
	inPlace := make([]match, min(len(a), len(b)))
	for i := range inPlace {
		gain += cellsInCommon(a[i], b[i])
		inPlace[i] = match{pair: pair{i, i}, doubtful: !agreed[i]}
	}
	reordered := slices.ContainsFunc(matches, func(m match) bool { return m.moved })
	if gain > 0 || gain == 0 && reordered {
		return inPlace
	}
	for i, m := range matches {
		matches[i].doubtful = m.doubtful || reordered && m.a != m.b
	}
	return matches
}

// eachGap calls f with the wanted indexes between each two of some pairs that are in order, if both sides have any.
func eachGap(pairs []pair, lenA, lenB int, wantedA, wantedB func(int) bool, f func(inA, inB []int)) {
	between := func(from, to int, wanted func(int) bool) (all []int) {
		for i := from + 1; i < to; i++ {
			if wanted(i) {
				all = append(all, i)
			}
		}
		return all
	}
	last := pair{-1, -1}
	for _, p := range append(slices.Clip(pairs), pair{lenA, lenB}) {
		if inA, inB := between(last.a, p.a, wantedA), between(last.b, p.b, wantedB); len(inA) > 0 && len(inB) > 0 {
			f(inA, inB)
		}
		last = p
	}
}

func pick[T any](all []T, indexes []int) (picked []T) {
	for _, i := range indexes {
		picked = append(picked, all[i])
	}
	return picked
}

// maxComparisons bounds the work of matchByPlace. Longer lists are paired by their equal end, and then one by one.
const maxComparisons = 1 << 16

// matchByPlace pairs items in order, so that the pairs are as alike as they can be. It leaves none over that it could pair.
func matchByPlace(a, b []item) (pairs []pair) {
	if len(a)*len(b) > maxComparisons || len(a) == 1 && len(b) == 1 {
		n, tail := min(len(a), len(b)), 0
		for tail < n && a[len(a)-1-tail].text == b[len(b)-1-tail].text {
			tail++
		}
		for i := range n {
			if i < n-tail {
				pairs = append(pairs, pair{i, i})
			} else {
				pairs = append(pairs, pair{len(a) - n + i, len(b) - n + i})
			}
		}
		return pairs
	}
	text := func(it item) string { return it.text }
	textsA, textsB := letterPairsOf(a, text), letterPairsOf(b, text)
	headsA, headsB := letterPairsOf(a, item.head), letterPairsOf(b, item.head)
	likeness := func(x, y []uint16) int { return 250 * shared(x, y) / max(len(x), len(y), 1) }
	worth := func(i, j int) int { // of a pair: 1,000 for being one, as much again for being equal, and 1 for an id
		n := 1000 + likeness(textsA[i], textsB[j]) + likeness(headsA[i], headsB[j])
		if a[i].text == b[j].text {
			n = 2000
		}
		if a[i].id == b[j].id {
			n++
		}
		return n
	}
	best := make([][]int, len(a)+1) // best[i][j] is the most that a[i:] and b[j:] can be worth
	best[len(a)] = make([]int, len(b)+1)
	for i := len(a) - 1; i >= 0; i-- {
		best[i] = make([]int, len(b)+1)
		for j := len(b) - 1; j >= 0; j-- {
			best[i][j] = max(best[i+1][j], best[i][j+1], best[i+1][j+1]+worth(i, j))
		}
	}
	for i, j := 0, 0; i < len(a) && j < len(b); {
		switch best[i][j] {
		case best[i+1][j+1] + worth(i, j):
			pairs = append(pairs, pair{i, j})
			i, j = i+1, j+1
		case best[i+1][j]:
			i++
		default:
			j++
		}
	}
	return pairs
}

// letterPairsOf returns, sorted, each two neighbouring bytes near the start of some text of each item, in lower case.
func letterPairsOf(items []item, textOf func(item) string) [][]uint16 {
	const enough = 200
	all := make([][]uint16, len(items))
	for i, it := range items {
		text := textOf(it)
		text = strings.ToLower(text[:min(len(text), enough)])
		for at := 1; at < len(text); at++ {
			all[i] = append(all[i], uint16(text[at-1])<<8|uint16(text[at]))
		}
		slices.Sort(all[i])
	}
	return all
}

// shared counts what two sorted lists have in common.
func shared[T cmp.Ordered](a, b []T) (n int) {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] < b[0]:
			a = a[1:]
		case a[0] > b[0]:
			b = b[1:]
		default:
			a, b, n = a[1:], b[1:], n+1
		}
	}
	return n
}
