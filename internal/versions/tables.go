package versions

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// tables says how those of two readings differ. Only what differs is restored with a cell: the row or the column that one
// reading lacks, and not the rows that a co-editor has added across it.
type tables struct {
	seatings  [2]seating
	stays     map[string]bool     // the tables, rows and cells that are on both sides of some pair
	spannedBy map[string][]string // for a row, the cells over it whose spans differ
}

func tablesOf(pairs []pair, seatings [2]seating) tables {
	t := tables{seatings, map[string]bool{}, map[string][]string{}}
	if len(seatings[0].has) == 0 || len(seatings[1].has) == 0 {
		return t
	}
	for _, p := range pairs {
		first := map[string]bool{}
		for _, block := range paragraphsOf(p.first) {
			for _, name := range seatOf(block) {
				first[name] = true
			}
		}
		for _, block := range paragraphsOf(p.second) {
			for _, name := range seatOf(block) {
				t.stays[name] = t.stays[name] || first[name]
			}
		}
	}
	parent := func(name string) string { return name[:strings.LastIndexByte(name, '/')] }
	for side, l := range seatings {
		for _, cell := range slices.Sorted(maps.Keys(l.spans)) {
			if row := parent(cell); l.spans[cell] != seatings[1-side].spans[cell] && t.stays[parent(row)] {
				rows := l.rows[parent(row)]
				rows = rows[slices.Index(rows, row):]
				n, _ := strconv.Atoi(l.spans[cell][0])
				for _, covered := range rows[:min(max(n, 1), len(rows))] {
					t.spannedBy[covered] = append(t.spannedBy[covered], cell)
				}
			}
		}
	}
	return t
}

// thingsOf returns those that a block of one side is part of.
func (t tables) thingsOf(s seat, side int) (names []name) {
	for k, own := range s {
		if t.stays[own] {
			if t.seatings[0].spans[own] != t.seatings[1].spans[own] {
				names = append(names, name{"spans", own})
			}
			continue
		}
		switch {
		case k%levels == tableLevel:
			return append(names, name{"table", own})
		case k%levels == rowLevel:
			names = append(names, name{"row", own})
		case t.seatings[1-side].has[own]: // which of two swapped columns has moved may differ from row to row
			names = append(names, name{"order", s[k-cellLevel]})
		default:
			names = append(names, name{"column", s.column(k)})
		}
		for _, cell := range t.spannedBy[s[k-k%levels+rowLevel]] {
			names = append(names, name{"spans", cell})
		}
		break
	}
	return names
}

// eachThing calls f with the parts of a pair that belong to one.
func (t tables) eachThing(p pair, f func(n name, side, from, to int)) {
	if p.isOnlyRehoused() {
		f(name{"containers", seatOf(p.first)[0]}, 0, 0, p.first.Len())
		f(name{"containers", seatOf(p.first)[0]}, 1, 0, p.second.Len())
	}
	shared := map[name]bool{}
	for side := range 2 {
		at := 0
		for _, block := range paragraphsOf(p.side(side)) {
			for _, n := range t.thingsOf(seatOf(block), side) {
				if len(p.side(1-side)) == 0 {
					f(n, side, at, at+block.Len())
				} else if !shared[n] {
					shared[n] = true
					f(n, 0, 0, p.first.Len())
					f(n, 1, 0, p.second.Len())
				}
			}
			at += block.Len()
		}
	}
}

// isOnlyRehoused reports whether a pair is in a table that has been put in other containers, and has the same words.
func (p pair) isOnlyRehoused() bool {
	if len(p.first) == 0 || len(p.second) == 0 || seatOf(p.first).shares(seatOf(p.second)) == 0 {
		return false
	}
	around := func(text delta.Delta) string {
		path, _, _ := strings.Cut(text[0].Attributes.Get("in", ""), "table:")
		return path
	}
	return around(p.first) != around(p.second) && p.first.Text() == p.second.Text()
}

// mendTables treats a text whose blocks come from both readings as a merge of them. Each table is put in the containers that its end
// is in. If its columns have moved, the rows that only one reading has follow the others; reordered says which
// reading's order those have.
func mendTables(text delta.Delta, readings [2]delta.Delta, reordered map[string]int) delta.Delta {
	before := [2][]*blocks.StoredTable{blocks.StoredTables(readings[0]), blocks.StoredTables(readings[1])}
	var rejoin delta.Builder
	done := 0
	for _, c := range blocks.RejoinTables(before[1], blocks.StoredTables(text)) {
		rejoin.Retain(c.At-done, nil).Retain(1, c.Set)
		done = c.At + 1
	}
	text = delta.Compose(text, rejoin.Delta())
	for _, table := range blocks.StoredTables(text) {
		if side, isReordered := reordered["/"+table.ID()]; isReordered {
			table.MoveCellsHome(before[1-side], func(at, n, to int) {
				from, middle, end := to, at, at+n
				if to > at {
					from, middle, end = at, at+n, to
				}
				text = joined([]delta.Delta{text.Slice(0, from), text.Slice(middle, end), text.Slice(from, middle), text.Slice(end, text.Len())})
			})
		}
	}
	return text
}
