package textdiff

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// This file speaks of rows, and of the columns that name them. It pairs columns in the same way, by the rows.

func (it item) has(text string) bool {
	return slices.ContainsFunc(it.names, func(n name) bool { return n.text == text })
}

// head returns the text of the first cell that has any.
func (it item) head() string {
	if len(it.names) == 0 {
		return ""
	}
	return it.names[0].text
}

func (it item) nameTexts() (texts []string) {
	for _, n := range it.names {
		texts = append(texts, n.text)
	}
	return texts
}

// cellsInCommon counts the cells of one row that the other has too.
func cellsInCommon(x, y item) (n int) {
	left := map[string]int{}
	for _, name := range x.names {
		left[name.text]++
	}
	for _, name := range y.names {
		if left[name.text]--; left[name.text] >= 0 {
			n++
		}
	}
	return n
}

// A label says what a column can tell about the rows.
type label struct {
	distinct bool // no two of its cells read the same
	counter  bool // it numbers the rows from 1, and so says only where they stand
}

// labelsOf describes each column, and says in which one a text is.
func labelsOf(rows []item) (labels map[int]label, columnOf map[string]int) {
	labels, columnOf = map[int]label{}, map[string]int{}
	seen, counted := map[name]bool{}, map[int]int{}
	for i, row := range rows {
		for _, n := range row.names {
			l, known := labels[n.at]
			if !known {
				l = label{true, true}
			}
			l.distinct = l.distinct && !seen[n]
			if digits := strings.TrimFunc(n.text, func(r rune) bool { return !unicode.IsDigit(r) }); digits != "" || i > 0 { // a heading has none
				counted[n.at]++
				l.counter = l.counter && digits == strconv.Itoa(counted[n.at])
			}
			labels[n.at], seen[n], columnOf[n.text] = l, true, n.at
		}
	}
	return labels, columnOf
}

// A claim says that two rows are the same, since no other has their whole text, or the text of one of their cells.
type claim struct {
	pair
	label
	whole   bool
	columns pair // of that cell
	support int  // how many claims come from those columns
}

// isKey reports whether a claim comes from a first column that tells all the rows apart.
func (c claim) isKey() bool { return c.distinct && !c.counter && c.columns.a == 0 }

// claimsOf returns all claims, the strongest first.
func claimsOf(a, b []item) (claims []claim) {
	whole := func(it item) []string { return []string{it.text} }
	textsA, textsB := soleHolders(a, whole), soleHolders(b, whole)
	namesA, namesB := soleHolders(a, item.nameTexts), soleHolders(b, item.nameTexts)
	labelsA, _ := labelsOf(a)
	labelsB, columnInB := labelsOf(b)
	support := map[pair]int{}
	for i, it := range a {
		if j, ok := textsB[it.text]; ok && j != several && textsA[it.text] == i && len(it.names) > 0 {
			claims = append(claims, claim{pair: pair{i, j}, whole: true})
		}
		for _, n := range it.names {
			if j, ok := namesB[n.text]; ok && j != several && namesA[n.text] == i {
				columns := pair{n.at, columnInB[n.text]}
				x, y := labelsA[columns.a], labelsB[columns.b]
				claims = append(claims, claim{pair: pair{i, j}, label: label{x.distinct && y.distinct, x.counter && y.counter}, columns: columns})
				support[columns]++
			}
		}
	}
	for i, c := range claims {
		if c.whole {
			claims[i].support = len(a) + 1
		} else if !c.counter {
			claims[i].support = support[c.columns]
		}
	}
	slices.SortStableFunc(claims, func(x, y claim) int { return cmp.Or(y.support-x.support, x.columns.a-y.columns.a) })
	return claims
}

// matchByName pairs, in the order of a, the rows that have a claim to each other. It also says of which rows of a there is
// another reading, and whether a whole text or a key proves that some row has left its place.
//
// A row keeps its place unless something proves that it has left it: its whole text, its key, or more cells than it has
// in common with the row that is now in its place. Any other value may have passed from row to row, as "editing" has here:
//
//	Chapter 2 | editing | due   ──▶   Chapter 2 | done    | due
//	Chapter 3 | waiting | due         Chapter 3 | editing | due
func matchByName(a, b []item) (known []match, doubtful map[int]bool, proven bool) {
	grown := len(b) - len(a)
	// lead is how many more cells a claim keeps than leaving the row in its place, counted from either end.
	lead := func(c claim) int {
		rival := 0
		for _, j := range []int{c.a, c.a + grown} {
			if j != c.b && j >= 0 && j < len(b) {
				rival = max(rival, cellsInCommon(a[c.a], b[j]))
			}
		}
		return cellsInCommon(a[c.a], b[c.b]) - rival
	}
	// If rows have come or gone, some may have shifted. A column that names most of the rows says which.
	explainsShift := func(c claim) bool { return grown != 0 && 2*c.support > min(len(a), len(b)) }

	claims := claimsOf(a, b)
	granted, holder, keyed := map[int]claim{}, map[int]int{}, map[pair]bool{}
	for _, c := range claims {
		keyed[c.pair] = keyed[c.pair] || c.distinct
		_, takenA := granted[c.a]
		_, takenB := holder[c.b]
		if !takenA && !takenB && (c.whole || c.a == c.b || c.isKey() || c.counter || explainsShift(c) || lead(c) > 0) {
			granted[c.a], holder[c.b] = c, c.a
		}
	}
	doubtful = map[int]bool{}
	for _, c := range claims {
		g, paired := granted[c.a]
		switch {
		case paired && g.b == c.b:
			// Without a key, rows that have shifted may as well have been rewritten where they stand.
			if c == g && c.a != c.b && (grown == 0 && !keyed[c.pair] || !c.whole && !c.distinct && lead(c) <= 0) {
				doubtful[c.a] = true
			}
		case c.counter:
		case c.isKey() || c.support >= g.support && (c.distinct || grown != 0 && lead(c) >= 0):
			doubtful[c.a] = true
			if i, taken := holder[c.b]; taken && granted[i].support <= c.support {
				doubtful[i] = true
			}
		}
	}
	for i := range a {
		if c, ok := granted[i]; ok {
			known = append(known, match{pair: c.pair})
			proven = proven || c.a != c.b && (c.whole || c.isKey())
		}
	}
	return known, doubtful, proven
}
