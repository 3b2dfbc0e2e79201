package textdiff

import (
	"slices"
	"strings"
)

// Each function here finds pairs that the text also allows to be otherwise. None changes a pair.

// doubtLostLabels doubts an item that has lost its label, since it may have been deleted, unless it was just cut and pasted.
func (p *pairing) doubtLostLabels(byLabel []*Match) {
	for i, m := range p.ofA {
		if m != nil && byLabel[i] == nil && p.hadLabel(i) && p.a[i].Text != "" && m.A.End-m.A.Start == 1 {
			p.doubtful[i] = p.doubtful[i] || !m.Moved || p.a[i].Text != p.b[m.B.Start].Text
		}
	}
}

// doubtShifts doubts the items that were paired in place, from one whose content another now has, to that other.
func (p *pairing) doubtShifts(inA, inB []int) {
	was := map[string]Span{} // the first and last places with each content, of those that have changed
	for n, i := range inA {
		if s, seen := was[p.a[i].Gist]; !sameGist(p.a[i], p.b[inB[n]]) && seen {
			was[p.a[i].Gist] = Span{s.Start, n + 1}
		} else if !sameGist(p.a[i], p.b[inB[n]]) {
			was[p.a[i].Gist] = Span{n, n + 1}
		}
	}
	shifted := Span{len(inA), 0}
	for n, j := range inB {
		if s, seen := was[p.b[j].Gist]; seen && !sameGist(p.a[inA[n]], p.b[j]) && p.b[j].Text != "" {
			shifted = Span{min(shifted.Start, s.Start, n), max(shifted.End, s.End, n+1)}
		}
	}
	if shifted.End == 0 {
		return
	}
	// A twin at either end may have been part of it.
	for shifted.Start > 0 && p.twins(inA[shifted.Start-1], inA[shifted.Start], inB[shifted.Start]) {
		shifted.Start--
	}
	for shifted.End < len(inA) && p.twins(inA[shifted.End], inA[shifted.End-1], inB[shifted.End-1]) {
		shifted.End++
	}
	for n, i := range inA {
		inTable := func(end int) bool { return p.a[i].table != nil && p.a[i].table == p.a[inA[end]].table }
		severalTables := p.a[inA[shifted.Start]].table != p.a[inA[shifted.End-1]].table
		if shifted.Start <= n && n < shifted.End || severalTables && (inTable(shifted.Start) || inTable(shifted.End-1)) {
			p.doubtful[i] = true
		}
	}
}

func (p *pairing) twins(i, inA, inB int) bool {
	return sameGist(p.a[i], p.a[inA]) || sameGist(p.a[i], p.b[inB])
}

// doubtCopies doubts a changed table whose old text a new one has, or another whose old text it has now. A numbered
// heading may have gone with it.
func (p *pairing) doubtCopies() {
	holder, heading := map[string]int{}, -1
	for j, it := range p.b {
		holder[it.whole] = j
	}
	for i, it := range p.a {
		m := p.ofA[i]
		j, found := holder[it.whole]
		if it.opens {
			heading = i
		} else if !found || it.whole == "" || m == nil || p.b[m.B.Start].whole == it.whole || p.hadLabel(i) {
			continue
		} else if p.ofB[j] == nil || p.a[p.ofB[j].A.Start].whole == p.b[m.B.Start].whole {
			p.doubtful[i] = true
			if heading >= 0 && p.a[heading].Gist != p.a[heading].Text {
				p.doubtful[heading] = true
			}
		}
	}
}

// doubtNamelessSections doubts each run of numbered sections of which nothing was known, if any of their prose is gone or in doubt.
func (p *pairing) doubtNamelessSections(known []*Match) {
	start, shaken, isPaired := 0, false, func(m *Match) bool { return m != nil }
	for at, end := 0, 0; at < len(p.a); at = end {
		end = p.sectionEnd(at)
		if p.a[at].Gist == p.a[at].Text || !p.a[at].opens || slices.ContainsFunc(known[at:end], isPaired) || !slices.ContainsFunc(p.ofA[at:end], isPaired) {
			start, shaken = end, false
			continue
		}
		shaken = shaken || slices.ContainsFunc(indexes(Span{at, end}), func(i int) bool { return p.a[i].prose && (p.ofA[i] == nil || p.doubtful[i]) })
		for ; shaken && start < end; start++ {
			p.doubtful[start] = p.doubtful[start] || !p.hadLabel(start)
		}
	}
}

func (p *pairing) sectionEnd(start int) (end int) {
	for end = start + 1; end < len(p.a) && !p.a[end].opens; {
		end++
	}
	return end
}

// doubtSwaps doubts two rows that have kept their names and exchanged the rest: what is said of one may be about either.
func doubtSwaps(a, b []unit, matches []Match, columns map[[2]*table]map[int]columnMatch, doubtful []bool) {
	type change struct {
		table   *table
		was, is string
	}
	rest := func(u unit) string { return strings.TrimPrefix(u.Text, u.Names[0]) }
	changed, reordered := map[change]int{}, map[*table]bool{}
	for tables, all := range columns {
		for _, c := range all {
			reordered[tables[0]] = reordered[tables[0]] || c.moved
		}
	}
	for _, m := range matches {
		if x, y := a[m.A.Start], b[m.B.Start]; x.table != nil && x.Names != nil && y.Names != nil && len(y.Labels) == 0 && rest(x) != rest(y) {
			changed[change{x.table, rest(x), rest(y)}] = m.A.Start
		}
	}
	for c, i := range changed {
		if _, swapped := changed[change{c.table, c.is, c.was}]; swapped && !reordered[c.table] {
			doubtful[i] = true
		}
	}
}

// doubtStrays doubts a few words that now stand under another heading: they may as well have been written there anew.
func doubtStrays(a, b []unit, matches []Match, doubtful []bool) {
	headings := map[string]bool{}
	for _, u := range b {
		headings[u.under] = true
	}
	for _, m := range matches {
		x, y := a[m.A.Start], b[m.B.Start]
		if x.prose && !x.opens && x.under != y.under && headings[x.under] && len(y.Labels) == 0 && len(passagesOf(x.Item)) == 0 {
			doubtful[m.A.Start] = true
		}
	}
}

// doubtGone doubts an item that has gone, if it may have moved and changed, or may be one that is in doubt.
func (p *pairing) doubtGone() {
	come, unsure := map[string]bool{}, map[string]bool{}
	for j, m := range p.ofB {
		come[p.b[j].Kind] = come[p.b[j].Kind] || m == nil
		unsure[p.b[j].Gist] = unsure[p.b[j].Gist] || m != nil && p.doubtful[m.A.Start]
	}
	for i, it := range p.a {
		p.doubtful[i] = p.doubtful[i] || p.ofA[i] == nil && !p.hadLabel(i) && (come[it.Kind] || unsure[it.Gist])
	}
}
