package textdiff

import (
	"regexp"
	"slices"
	"strings"
)

// Tables with the same labels differ in few words, so no rule pairs them rightly every time. Each of these files may have
// changed the old table and added one after it, or added one before it and renumbered:
//
//	Table 1 / due due   ──▶   Table 1 / paid due / Table 2 / due due
//	Table 1 / due due   ──▶   Table 1 / paid paid / Table 2 / due paid
//
// So however the pairs were found, each is checked against its rivals: the like tables that either half could be paired with.

// A contender is a table that no name identifies.
type contender struct {
	text    string
	partner int // among the other text's units, or none
	place   place
	content content
	steady  bool // it has kept both its text and its place
}

// A place is after a paired block, and so many other tables.
type place struct {
	block  int // its index in the first text, or none
	tables int
}

const none = -1

// doubtRivals marks as doubtful each match of two tables that a rival contests.
func doubtRivals(a, b []unit, matches []match, outer int) {
	if tablesIn(a) < 2 && tablesIn(b) < 2 {
		return
	}
	toB, toA := slices.Repeat([]int{none}, len(a)), slices.Repeat([]int{none}, len(b))
	for _, m := range matches {
		toB[m.a], toA[m.b] = m.b, m.a
	}
	knownA, knownB := checkNames(a, b, matches, toB, outer)
	inA := contendersIn(a, knownA, toB, func(i int) int { return i })
	inB := contendersIn(b, knownB, toA, func(j int) int { return toA[j] })
	for _, x := range inA {
		if y := inB[x.partner]; y != nil && x.place == y.place && x.text == y.text {
			x.steady, y.steady = true, true
		}
	}
	rivalsA, rivalsB := unsteady(inA), unsteady(inB)
	tooMany := len(inA)*len(rivalsB)+len(inB)*len(rivalsA) > maxComparisons
	for k, m := range matches {
		x, y := inA[m.a], inB[m.b]
		switch {
		case x == nil || y == nil:
		case tooMany:
			matches[k].doubtful = m.doubtful || !x.steady
		case x.isContested(y, rivalsB) || y.isContested(x, rivalsA):
			matches[k].doubtful = true
		}
	}
}

// checkNames finds the tables that are no contenders: the pieces of a split one, and the pairs that are alone under one named
// heading, or between the same two named blocks. It marks a match as doubtful if that heading has gone to a like table instead.
func checkNames(a, b []unit, matches []match, toB []int, outer int) (knownA, knownB map[int]bool) {
	namesA, namesB := namesIn(a), namesIn(b)
	sameName := func(i, j int) bool {
		if i < 0 || j < 0 || i == len(a) || j == len(b) { // the start and the end are names too
			return i < 0 && j < 0 || i == len(a) && j == len(b)
		}
		x, inA := namesA[i]
		y, inB := namesB[j]
		return inA && inB && (x == y || toB[i] == j)
	}
	headingA, headingB := soleTablesIn(a), soleTablesIn(b)
	underName := map[string]int{} // in b
	for table, heading := range headingB {
		if name, ok := namesB[heading]; ok {
			underName[name] = table
		}
	}
	knownA, knownB = map[int]bool{}, map[int]bool{}
	for k, m := range matches {
		if !a[m.a].isTable {
			continue
		}
		i, aloneInA := headingA[m.a]
		j, aloneInB := headingB[m.b]
		if name, ok := namesA[i]; ok && aloneInA {
			if other, ok := underName[name]; ok && other != m.b && alike(a[m.a].text, b[other].text) {
				matches[k].doubtful = true
			}
		}
		named := aloneInA && aloneInB && sameName(i, j) || sameName(m.a-1, m.b-1) && sameName(m.a+1, m.b+1)
		for i, end := pieces(a, 0, m.a, b[m.b], outer); i < end; i++ {
			knownA[i] = named || i != m.a
		}
		for j, end := pieces(b, 0, m.b, a[m.a], outer); j < end; j++ {
			knownB[j] = named || j != m.b
		}
	}
	return knownA, knownB
}

// isContested reports whether a table may as well be one of some rivals as its partner. So it may if a like one is as close to it
// in content. If the partner is in another place, it may also be a like one that has its place or, if it has changed, that is unpaired.
func (x *contender) isContested(partner *contender, rivals []*contender) bool {
	own := x.content.distanceTo(partner.content)
	return slices.ContainsFunc(rivals, func(r *contender) bool {
		if r == partner {
			return false
		}
		displaced := partner.place != x.place && (r.place == x.place || own > 0 && r.partner == none)
		return (displaced || x.content.distanceTo(r.content) <= own) && alike(x.text, r.text)
	})
}

// A content is each two neighbouring words of a table, sorted. Single words would not say which row has a value.
type content []string

func contentOf(table unit) (c content) {
	last := ""
	for word := range strings.FieldsSeq(table.text) {
		c = append(c, last+" "+word)
		last = word
	}
	slices.Sort(c)
	return c
}

func (c content) distanceTo(other content) int { return len(c) + len(other) - 2*shared(c, other) }

// contendersIn returns the tables that are not known, by their indexes.
func contendersIn(all []unit, known map[int]bool, partners []int, inFirstText func(int) int) map[int]*contender {
	found, at := map[int]*contender{}, place{block: none}
	for i, u := range all {
		if u.isTable && !known[i] {
			found[i] = &contender{text: u.text, content: contentOf(u), partner: partners[i], place: at}
			at.tables++
		} else if !u.isTable && partners[i] != none {
			at = place{block: inFirstText(i)}
		}
	}
	return found
}

func unsteady(all map[int]*contender) (rivals []*contender) {
	for _, c := range all {
		if !c.steady {
			rivals = append(rivals, c)
		}
	}
	return rivals
}

// number matches all of what numbering finds a part of.
var number = regexp.MustCompile(`\d+|\b[IVXL]+\b|^(?i:chapter|part|book|act|scene) \S+`)

// namesIn maps each block that differs from every other by more than a number to its text without numbers.
func namesIn(all []unit) map[int]string {
	names := map[int]string{}
	withoutNumbers := func(u unit) []string {
		if u.isTable {
			return nil
		}
		return []string{number.ReplaceAllString(u.text, "")}
	}
	for name, i := range soleHolders(all, withoutNumbers) {
		if i != several {
			names[i] = name
		}
	}
	return names
}

// soleTablesIn maps each table that is the only one under its heading to that heading.
func soleTablesIn(all []unit) map[int]int {
	headings := map[int]int{}
	for at, u := range all {
		if !u.isHeading() {
			continue
		}
		var tables []int
		for i, end := at+1, sectionEnd(all, at+1); i < end; i++ {
			if all[i].isTable {
				tables = append(tables, i)
			}
		}
		if len(tables) == 1 {
			headings[tables[0]] = at
		}
	}
	return headings
}

func tablesIn(all []unit) (n int) {
	for _, u := range all {
		if u.isTable {
			n++
		}
	}
	return n
}
