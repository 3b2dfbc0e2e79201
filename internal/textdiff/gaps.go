package textdiff

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/align"
)

// This file pairs the items that say nothing of themselves, such as a "To be written." or the rows of like tables, by the
// pairs around them.

// maxDepth is how often a gap may be divided, which bounds the work.
const maxDepth = 5

// bySections pairs all of each section that has some paired items, and differs in no other but for its heading's number.
func (p *pairing) bySections() (found []*Match) {
	for start, end := 0, 0; start < len(p.a); start = end {
		end = p.sectionEnd(start)
		known := slices.IndexFunc(p.ofA[start:end], func(m *Match) bool { return m != nil })
		if known < 0 || !p.a[start].opens {
			continue
		}
		shift := p.ofA[start+known].B.Start - start - known
		differs := func(i int) bool {
			x, y := p.a[i], p.b[i+shift]
			return p.ofA[i] != p.ofB[i+shift] || x.opens != y.opens || p.ofA[i] == nil && !sameText(x, y) && !(x.opens && sameGist(x, y))
		}
		if start+shift < 0 || end+shift > len(p.b) || end+shift < len(p.b) && !p.b[end+shift].opens || slices.ContainsFunc(indexes(Span{start, end}), differs) {
			continue
		}
		for _, i := range free(p.ofA, indexes(Span{start, end})) {
			found = append(found, p.pair(i, i+shift, false))
		}
	}
	return found
}

// around decides which of some new matches have moved, which are as few as can be, and pairs the items between the others.
func (p *pairing) around(found []*Match, inA, inB []int, inDoubt bool, depth int) {
	slices.SortFunc(found, func(x, y *Match) int { return x.A.Start - y.A.Start })
	stays := p.longestChain(found)
	lastInDoubt := false
	gap := func(endA, endB int, nextInDoubt bool) {
		i, _ := slices.BinarySearch(inA, endA)
		j, _ := slices.BinarySearch(inB, endB)
		x, y := free(p.ofA, inA[:i]), free(p.ofB, inB[:j])
		unsure := inDoubt || lastInDoubt || nextInDoubt
		if found := p.byHeadings(x, y, endA, !unsure && depth < maxDepth && (len(x) == i || len(y) == j)); len(found) > 0 {
			p.around(found, inA[:i], inB[:j], false, depth+1)
			inA, inB, lastInDoubt = inA[i:], inB[j:], nextInDoubt
			return
		}
		// What has moved out or in may have taken its neighbours along.
		disturbed := (len(x) < i || len(y) < j) && !p.all(x, y, sameText)
		// Prose that seems to have moved out alone may instead have changed where it was, while its like was added elsewhere.
		for _, at := range inA[:i] {
			if m := p.ofA[at]; m != nil && len(y) > len(x) && p.a[at].prose && !p.hadLabel(at) && !p.hasCompany(m) {
				p.doubtful[at] = true
			}
		}
		p.between(x, y, unsure || disturbed, depth)
		inA, inB, lastInDoubt = inA[i:], inB[j:], nextInDoubt
	}
	for n, m := range found {
		m.Moved = !stays[n]
	}
	for _, m := range found {
		if !m.Moved {
			p.takeInHalves(m, inA, inB)
			gap(m.A.Start, m.B.Start, p.doubtful[m.A.Start])
			i, _ := slices.BinarySearch(inA, m.A.End)
			j, _ := slices.BinarySearch(inB, m.B.End)
			inA, inB = inA[i:], inB[j:]
		}
	}
	gap(len(p.a), len(p.b), false)
}

// hasCompany reports whether a match has the same neighbour in both lists, on either side.
func (p *pairing) hasCompany(m *Match) bool {
	same := func(i, j int) bool {
		return min(i, j) >= 0 && i < len(p.a) && j < len(p.b) && p.ofA[i] != nil && p.ofA[i] == p.ofB[j]
	}
	return same(m.A.Start-1, m.B.Start-1) || same(m.A.End, m.B.End)
}

// byHeadings pairs the headings in a gap that has grown or shrunk, if it has as many as before. If not, it pairs the last,
// if that still opens the section of the two items after the gap in the same way.
func (p *pairing) byHeadings(inA, inB []int, next int, allowed bool) []*Match {
	x := slices.DeleteFunc(slices.Clone(inA), func(i int) bool { return !p.a[i].opens })
	y := slices.DeleteFunc(slices.Clone(inB), func(j int) bool { return !p.b[j].opens })
	if !allowed || len(x) == 0 || len(y) == 0 || p.all(inA, inB, sameKind) {
		return nil
	} else if p.all(x, y, sameGist) {
		return p.inPlace(x, y, false)
	}
	x, y = inA[slices.Index(inA, x[len(x)-1]):], inB[slices.Index(inB, y[len(y)-1]):]
	if next < len(p.a) && p.hasCompany(p.ofA[next]) && !p.a[next].opens && p.all(x, y, sameGist) {
		return p.inPlace(x[:1], y[:1], false)
	}
	return nil
}

func sameText(x, y Item) bool { return x.Kind == y.Kind && x.Text == y.Text }
func sameGist(x, y Item) bool { return x.Kind == y.Kind && x.Gist == y.Gist }
func sameKind(x, y Item) bool { return x.Kind == y.Kind }

func (p *pairing) all(inA, inB []int, alike func(x, y Item) bool) bool {
	return slices.EqualFunc(inA, inB, func(i, j int) bool { return alike(p.a[i], p.b[j]) })
}

// between pairs the items in one gap.
func (p *pairing) between(inA, inB []int, inDoubt bool, depth int) {
	for _, i := range inA {
		p.doubtful[i] = p.doubtful[i] || inDoubt && !p.hadLabel(i)
	}
	if len(inA) == 0 || len(inB) == 0 {
		return
	} else if p.all(inA, inB, sameText) {
		p.inPlace(inA, inB, inDoubt)
		return
	}
	// What comes before any heading is the rest of a section, even if a new one has the same words.
	x, y := untilHeading(p.a, inA), untilHeading(p.b, inB)
	if len(x) > 0 && len(inA) != len(inB) && p.all(x, y, sameKind) {
		p.inPlace(x, y, inDoubt || !p.all(x, y, sameText))
		p.between(inA[len(x):], inB[len(y):], inDoubt, depth)
		return
	}
	if len(x) < len(inA) && len(y) < len(inB) && !inDoubt && !p.all(inA, inB, sameKind) { // either may have any of the sections
		p.between(inA, inB, true, depth)
		return
	}
	var found []*Match
	if depth < maxDepth {
		found = p.byNames(inA, inB)
	}
	if len(found) == 0 && p.all(inA, inB, sameKind) {
		p.inPlace(inA, inB, inDoubt)
		p.doubtShifts(inA, inB)
		return
	}
	if len(found) == 0 && depth < maxDepth {
		found = p.byContent(inA, inB)
	}
	if len(found) == 0 {
		p.anyhow(inA, inB)
		return
	}
	for _, m := range found {
		p.join(m, inDoubt)
	}
	p.around(found, inA, inB, inDoubt, depth+1)
}

func untilHeading(all []Item, among []int) []int {
	if n := slices.IndexFunc(among, func(i int) bool { return all[i].opens }); n >= 0 {
		return among[:n]
	}
	return among
}

func (p *pairing) inPlace(inA, inB []int, inDoubt bool) (found []*Match) {
	for n := range min(len(inA), len(inB)) {
		found = append(found, p.pair(inA[n], inB[n], inDoubt))
	}
	return found
}

// byContent pairs what it can where items have come or gone. It is sure only of a series that has kept its length, and of a
// row of the only table that has kept its text, or was renumbered with its neighbour.
func (p *pairing) byContent(inA, inB []int) (found []*Match) {
	number := func(it Item) string {
		if it.counts {
			return it.Names[0]
		}
		return ""
	}
	x := slices.DeleteFunc(slices.Clone(inA), func(i int) bool { return !p.a[i].counts })
	y := slices.DeleteFunc(slices.Clone(inB), func(j int) bool { return !p.b[j].counts })
	if len(x) > 0 && p.all(x, y, func(a, b Item) bool { return number(a) == number(b) }) {
		defer p.doubtShifts(x, y)
		return p.inPlace(x, y, false)
	}
	if found = p.byKey(inA, inB, func(it Item) string { return it.whole }, true); len(found) > 0 {
		return found
	}
	if p.a[inA[0]].table == p.a[inA[len(inA)-1]].table && p.b[inB[0]].table == p.b[inB[len(inB)-1]].table {
		found = p.byKey(inA, inB, func(it Item) string { return it.Gist }, false)
	}
	for n, m := range found {
		beside := func(other *Match) bool { return other != m && other.B.Start-other.A.Start == m.B.Start-m.A.Start }
		p.join(m, !sameText(p.a[m.A.Start], p.b[m.B.Start]) && !slices.ContainsFunc(found[max(n-1, 0):min(n+2, len(found))], beside))
	}
	if len(found) == 0 {
		found = p.byKey(inA, inB, number, true)
	}
	if len(found) > 0 {
		return found
	}
	// Single words are too weak to show a move.
	found = p.byTies(inA, inB, func(it Item) []string { return wordsIn(it.Gist) })
	stays, n := p.longestChain(found), -1
	return slices.DeleteFunc(found, func(m *Match) bool {
		if n++; !stays[n] {
			clear(p.ofA[m.A.Start:m.A.End])
			clear(p.ofB[m.B.Start:m.B.End])
		}
		return !stays[n]
	})
}

// anyhow pairs what nothing tells apart. It keeps the order, and what is equal at either end.
func (p *pairing) anyhow(inA, inB []int) {
	for _, i := range inA {
		p.doubtful[i] = true
	}
	if n := min(len(inA), len(inB)); p.a[inA[0]].opens && p.all(inA[len(inA)-n:], inB[len(inB)-n:], sameGist) {
		p.inPlace(inA[len(inA)-n:], inB[len(inB)-n:], true)
		return
	}
	x, y := runsOf(p.a, inA), runsOf(p.b, inB)
	for len(x) > 0 && len(y) > 0 {
		switch {
		case sameKind(p.a[x[0][0]], p.b[y[0][0]]):
			p.byEnds(x[0], y[0])
			x, y = x[1:], y[1:]
		case len(x) > len(y):
			x = x[1:]
		default:
			y = y[1:]
		}
	}
}

// runsOf divides some items where their kind changes.
func runsOf(all []Item, among []int) (runs [][]int) {
	for n, i := range among {
		if n == 0 || !sameKind(all[i], all[among[n-1]]) {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], i)
	}
	return runs
}

func (p *pairing) byEnds(inA, inB []int) {
	for ; len(inA) > 0 && len(inB) > 0 && sameGist(p.a[inA[0]], p.b[inB[0]]); inA, inB = inA[1:], inB[1:] {
		p.pair(inA[0], inB[0], true)
	}
	for ; len(inA) > 0 && len(inB) > 0 && sameGist(p.a[inA[len(inA)-1]], p.b[inB[len(inB)-1]]); inA, inB = inA[:len(inA)-1], inB[:len(inB)-1] {
		p.pair(inA[len(inA)-1], inB[len(inB)-1], true)
	}
	if len(inA) == 0 || len(inB) == 0 {
		return
	}
	all := &Match{A: Span{inA[0], inA[len(inA)-1] + 1}, B: Span{inB[0], inB[len(inB)-1] + 1}}
	if p.a[inA[0]].prose && all.A.End-all.A.Start == len(inA) && all.B.End-all.B.Start == len(inB) {
		p.join(all, true) // the words decide
	} else {
		p.inPlace(inA, inB, true)
	}
}

// takeInHalves adds to a match of prose the free neighbours that were split off it, or joined to it. If it has fewer blocks
// on their side, they may also be what is left of a block whose other words have gone to the next.
func (p *pairing) takeInHalves(m *Match, inA, inB []int) {
	if !p.a[m.A.Start].prose || p.a[m.A.Start].Text == p.b[m.B.Start].Text {
		return
	}
	grow := func(parts []Item, of []*Match, among []int, span *Span, other []Item) {
		isHalf := func(at, beside int, whole Item, isLast bool) bool {
			isEnd := map[bool]func(s, end string) bool{false: strings.HasPrefix, true: strings.HasSuffix}[isLast]
			if _, inGap := slices.BinarySearch(among, at); !inGap || of[at] != nil || !parts[at].prose {
				return false
			}
			half, words := strings.TrimSpace(parts[at].Text), wordsIn(whole.Text)
			isRest := span.End-span.Start < len(other) && slices.ContainsFunc(wordsIn(half), func(word string) bool { return slices.Contains(words, word) })
			return isRest || half != "" && half != whole.Text && !hasCopies([]Item{parts[at], parts[beside]}) &&
				(isEnd(strings.TrimSpace(whole.Text), half) && !isEnd(parts[beside].Text, half) || hasCopies([]Item{parts[at], whole}) ||
					isChangedHalf(words, wordsIn(half), wordsIn(parts[beside].Text), isLast))
		}
		for isHalf(span.Start-1, span.Start, other[0], false) {
			of[span.Start-1], span.Start = m, span.Start-1
		}
		for isHalf(span.End, span.End-1, other[len(other)-1], true) {
			of[span.End], span.End = m, span.End+1
		}
	}
	was, is := p.a[m.A.Start:m.A.End], p.b[m.B.Start:m.B.End]
	grow(p.b, p.ofB, inB, &m.B, was)
	grow(p.a, p.ofA, inA, &m.A, is)
}

// isChangedHalf reports whether a half is mostly the words that its neighbour lacks of one end of the whole, and has most of those.
func isChangedHalf(whole, half, neighbour []string, isLast bool) bool {
	if isLast {
		whole, neighbour = slices.Clone(whole), slices.Clone(neighbour)
		slices.Reverse(whole)
		slices.Reverse(neighbour)
	}
	edge := neighbour[:min(len(neighbour), 2)]
	n := 0
	for n+len(edge) <= len(whole) && !slices.Equal(whole[n:n+len(edge)], edge) {
		n++
	}
	if n+len(edge) > len(whole) {
		return false
	}
	lost, same := map[string]int{}, 0
	for _, word := range whole[:n] {
		lost[word]++
	}
	for _, word := range half {
		if lost[word]--; lost[word] >= 0 {
			same++
		}
	}
	return same > 0 && 2*same >= max(n, len(half))
}

// pairLeftOver takes an item that has gone here and come there for one that has moved.
func (p *pairing) pairLeftOver(inA, inB []int) {
	inA = slices.DeleteFunc(inA, func(i int) bool { return p.hadLabel(i) && !p.doubtful[i] })
	// Prose too short to keep a passage through an edit may have kept two of its outer words.
	outer := func(first, second int) func(Item) string {
		return func(it Item) string {
			if words := wordsIn(it.Text); it.prose && len(words) > 2 {
				return words[(first+len(words))%len(words)] + " " + words[(second+len(words))%len(words)]
			}
			return ""
		}
	}
	for _, key := range []func(Item) string{
		func(it Item) string { return it.whole }, func(it Item) string { return it.Text }, outer(0, -1), outer(0, 1), outer(-2, -1),
	} {
		for _, m := range p.byKey(free(p.ofA, inA), free(p.ofB, inB), key, true) {
			m.Moved = true
		}
	}
}

// longestChain takes matches that are in order in a, and chooses as many as can be that are in order in b too. Of two such
// choices, it takes that with more text.
func (p *pairing) longestChain(matches []*Match) (chosen []bool) {
	weight := func(m *Match) int64 { return 1<<32 + int64(len(p.a[m.A.Start].Text)) }
	chain := align.Chain(matches, func(m *Match) int { return m.B.Start }, weight)
	chosen = make([]bool, len(matches))
	for n, m := range matches {
		if len(chain) > 0 && chain[0] == m {
			chosen[n], chain = true, chain[1:]
		}
	}
	return chosen
}
