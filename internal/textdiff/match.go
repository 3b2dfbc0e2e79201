package textdiff

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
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
	rank int // the lower, the more it is trusted
}

// rankOf trusts words more than "Chapter 2", and that more than "2", since numbers change when a row is added.
func rankOf(text string) int {
	switch {
	case !strings.ContainsFunc(text, unicode.IsLetter):
		return 2
	case strings.ContainsFunc(text, unicode.IsDigit):
		return 1
	}
	return 0
}

// A match is a pair of items that are the same.
type match struct {
	pair
	moved    bool // those that are not are in the same order in both lists
	doubtful bool // another pairing is as likely
}

// matchItems pairs the items of two lists, in the order of a. An item is known by its whole text, or else by its first
// name that no other has, or else by its place between those that are known.
func matchItems(a, b []item) []match {
	known := matchByName(a, b)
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
		if !stays[i] && x.text != y.text && !slices.Contains(y.names, x.names[0]) && !alike(x.text, y.text) {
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
	slices.SortFunc(all, func(x, y match) int { return x.a - y.a })
	return all
}

// matchByName pairs, in the order of a, the items that share their text or a name, and are alone in that.
func matchByName(a, b []item) (known []match) {
	type claim struct {
		pair
		rank, place int // of the name, or -1 for the whole text
	}
	whole := func(it item) []string { return []string{it.text} }
	names := func(it item) []name { return it.names }
	textsA, textsB := soleHolders(a, whole), soleHolders(b, whole)
	namesA, namesB := soleHolders(a, names), soleHolders(b, names)
	var claims []claim
	for i, it := range a {
		if j, ok := textsB[it.text]; ok && j != several && textsA[it.text] == i && len(it.names) > 0 {
			claims = append(claims, claim{pair{i, j}, -1, -1})
			continue
		}
		for place, n := range it.names {
			if j, ok := namesB[n]; ok && j != several && namesA[n] == i {
				claims = append(claims, claim{pair{i, j}, n.rank, place})
			}
		}
	}
	slices.SortStableFunc(claims, func(x, y claim) int { return cmp.Or(x.rank-y.rank, x.place-y.place) })
	granted, takenB := map[int]claim{}, map[int]bool{}
	for _, c := range claims {
		if _, taken := granted[c.a]; !taken && !takenB[c.b] {
			granted[c.a], takenB[c.b] = c, true
		}
	}
	doubtful := map[int]bool{}
	for _, c := range claims {
		if g, ok := granted[c.a]; ok && g.b != c.b && c.rank <= g.rank {
			doubtful[c.a] = true
		}
	}
	for i := range a {
		if c, ok := granted[i]; ok {
			known = append(known, match{pair: c.pair, doubtful: doubtful[i]})
		}
	}
	return known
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
	lettersA, lettersB := letterPairsOf(a), letterPairsOf(b)
	worth := func(i, j int) int { // of a pair: 1,000 for being one, as much again for being equal, and 1 for an id
		n := 1000 + 500*shared(lettersA[i], lettersB[j])/max(len(lettersA[i]), len(lettersB[j]), 1)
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

// letterPairsOf returns, sorted, each two neighbouring bytes near the start of each item.
func letterPairsOf(items []item) [][]uint16 {
	const enough = 200
	all := make([][]uint16, len(items))
	for i, it := range items {
		for at := 1; at < min(len(it.text), enough); at++ {
			all[i] = append(all[i], uint16(it.text[at-1])<<8|uint16(it.text[at]))
		}
		slices.Sort(all[i])
	}
	return all
}

// shared counts what two sorted lists have in common.
func shared(a, b []uint16) (n int) {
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
