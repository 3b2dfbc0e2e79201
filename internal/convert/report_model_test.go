package convert

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// This is a model of a report whose parts look alike: tables with the same headings and few values, numbered rows and
// sections, and paragraphs that recur. Every line has an identity, so the model knows what each revision meant.

// A line is a heading, a paragraph or a table's row.
type line struct {
	id, section, table int // the table is 0 for none
	place              float64
	heading            bool
	words              []string // of a row, its cells
	numberAt           int      // the word that says its place in a series, or -1
}

type report map[int]line

func (r report) lines() []line {
	return slices.SortedFunc(maps.Values(r), func(a, b line) int { return cmp.Compare(a.place, b.place) })
}

func (r report) where(wanted func(line) bool) []line {
	return slices.DeleteFunc(r.lines(), func(l line) bool { return !wanted(l) })
}

func (r report) setWord(id, at int, word string) {
	l := r[id]
	l.words = slices.Clone(l.words)
	l.words[at] = word
	r[id] = l
}

func (r report) renumber() {
	counts := map[int]int{}
	for _, l := range r.lines() {
		if l.numberAt >= 0 {
			counts[l.table]++
			r.setWord(l.id, l.numberAt, strconv.Itoa(counts[l.table]))
		}
	}
}

// A blockID is a line's, and a cell's place in that.
type blockID struct{ line, cell int }

// text returns the report as an editor stores it, and its blocks.
func (r report) text() (_ delta.Delta, ids []blockID) {
	var out delta.Builder
	marker := func(path string, ends bool) {
		marks := delta.Attributes{{Type: "in", Value: delta.Quote(path)}}
		if ends {
			marks = marks.Apply(delta.Attributes{{Type: "end", Value: "true"}})
		}
		out.Insert(blocks.Marker, marks)
	}
	all := r.lines()
	for i, l := range all {
		if l.table == 0 {
			var marks delta.Attributes
			if l.heading {
				marks = delta.Attributes{{Type: "block", Value: `"heading"`}}
			}
			out.Insert(blocks.Marker, marks).Insert(strings.Join(l.words, " "), nil)
			ids = append(ids, blockID{l.id, 0})
			continue
		}
		table := fmt.Sprint("table:t", l.table)
		row := fmt.Sprint(table, "/tableRow:r", l.id)
		for c, word := range l.words {
			marker(fmt.Sprint(row, "/tableCell:c", c), false)
			out.Insert(word, nil)
			marker(fmt.Sprint(row, "/tableCell:c", c), true)
			ids = append(ids, blockID{l.id, c})
		}
		if marker(row, true); i+1 == len(all) || all[i+1].table != l.table {
			marker(table, true)
		}
	}
	return out.Delta(), ids
}

func (r report) String() string {
	var all []string
	for _, l := range r.lines() {
		all = append(all, strings.Join(l.words, map[bool]string{true: " ", false: "|"}[l.table == 0]))
	}
	return strings.Join(all, " / ")
}

// A reporter makes reports and revises them.
type reporter struct {
	*rand.Rand
	ids              int
	numberedSections bool
}

func (g *reporter) word() string {
	word := make([]byte, 4)
	for i := range word {
		word[i] = "bcdfghjklmnpqrstvwxz"[g.IntN(20)]
	}
	return string(word)
}

func (g *reporter) line(section, table int, words ...string) line {
	g.ids++
	return line{id: g.ids, section: section, table: table, words: words, numberAt: -1}
}

func (g *reporter) paragraph(section int) line {
	if twins := []string{"He nodded.", "To be written by May."}; g.IntN(3) == 0 {
		return g.line(section, 0, strings.Fields(twins[g.IntN(2)])...)
	}
	words := make([]string, 2+g.IntN(12))
	for i := range words {
		if words[i] = g.word(); i%3 == 2 {
			words[i] = []string{"the", "and", "of"}[g.IntN(3)]
		}
	}
	return g.line(section, 0, words...)
}

func (g *reporter) stage() string { return []string{"due", "paid", "held"}[g.IntN(3)] }

func (g *reporter) row(section, table int, name string, numbered bool) line {
	l := g.line(section, table, name, g.stage(), g.stage())
	if numbered {
		l.numberAt = 0
	}
	return l
}

func (g *reporter) table(section int) []line {
	g.ids++
	table, numbered := g.ids, g.IntN(2) == 0
	rows := []line{g.line(section, table, "Who", "Fee", "Tax")}
	for _, name := range []string{"Anna", "Boris", "Carl", "Dora"}[:2+g.IntN(3)] {
		rows = append(rows, g.row(section, table, name, numbered))
	}
	return rows
}

func (g *reporter) section() []line {
	id := g.ids + 1
	all := []line{g.line(id, 0, "Part", g.word())}
	if all[0].heading = true; g.numberedSections {
		all[0].numberAt = 1
	}
	for range g.IntN(3) {
		all = append(all, g.paragraph(id))
	}
	if g.IntN(3) > 0 {
		all = append(all, g.table(id)...)
	}
	for range 1 + g.IntN(3) {
		all = append(all, g.paragraph(id))
	}
	return all
}

func (g *reporter) report() report {
	r := report{}
	g.numberedSections = g.IntN(2) == 0
	for range 6 + g.IntN(5) {
		for _, l := range g.section() {
			l.place = float64(len(r))
			r[l.id] = l
		}
	}
	r.renumber()
	return r
}

// put gives some lines places straight after another.
func (g *reporter) put(r report, after line, lines ...line) {
	next := float64(int(after.place) + 1)
	for _, l := range r {
		if l.place > after.place {
			next = min(next, l.place)
		}
	}
	start := after.place + (next-after.place)*(0.1+0.8*g.Float64())
	for i, l := range lines {
		l.place = start + float64(i)*1e-7
		r[l.id] = l
	}
}

// revise makes some revisions, each in sections of its own, and says which.
func (g *reporter) revise(base report, times int) (r report, did []string) {
	r = maps.Clone(base)
	headings := base.where(func(l line) bool { return l.heading })
	g.Shuffle(len(headings), func(i, j int) { headings[i], headings[j] = headings[j], headings[i] })
	for i := range times {
		next := maps.Clone(r)
		name := g.revision(next, headings[2*i].section, headings[2*i+1].section)
		// Exchanging twins revises nothing. Nor can any text show that a paragraph was deleted and written again.
		rewrites := slices.ContainsFunc(base.where(func(l line) bool { return next[l.id].id == 0 && l.table == 0 && !l.heading }), func(gone line) bool {
			return len(next.where(func(l line) bool { return slices.Equal(l.words, gone.words) })) == 1 &&
				len(base.where(func(l line) bool { return slices.Equal(l.words, gone.words) })) == 1
		})
		if next.renumber(); next.String() != r.String() && !rewrites {
			r, did = next, append(did, name)
		}
	}
	return r, did
}

func (g *reporter) revision(r report, section, other int) string {
	in := func(section int, wanted func(line) bool) []line {
		return r.where(func(l line) bool { return l.section == section && wanted(l) })
	}
	one := func(all []line) line { return all[g.IntN(len(all))] }
	every, prose := func(line) bool { return true }, func(l line) bool { return l.table == 0 }
	all, rows := in(section, every), in(section, func(l line) bool { return l.table != 0 })
	paragraphs := in(section, func(l line) bool { return l.table == 0 && !l.heading })
	p := one(paragraphs)
	editCell := func() {
		if row := one(rows[1:]); g.IntN(2) == 0 {
			r.setWord(row.id, 1+g.IntN(2), g.word())
		} else {
			r.setWord(row.id, 1+g.IntN(2), g.stage())
		}
	}
	kinds := 16
	if len(rows) == 0 {
		kinds = 9
	}
	switch g.IntN(kinds) {
	case 0, 1, 2:
		r.setWord(p.id, g.IntN(len(p.words)), g.word())
		return "edit a paragraph"
	case 3:
		g.put(r, one(in(section, prose)), g.paragraph(section))
		return "add a paragraph"
	case 4:
		if len(paragraphs) > 1 && (p.id != all[len(all)-1].id || all[len(all)-2].table == 0) {
			delete(r, p.id)
		}
		return "delete a paragraph"
	case 5:
		if to := one(in([]int{section, other}[g.IntN(2)], prose)); p.id != all[len(all)-1].id {
			p.section = to.section
			g.put(r, to, p)
		}
		return "move a paragraph"
	case 6:
		g.put(r, all[len(all)-1], g.section()...)
		return "add a section"
	case 7:
		for _, l := range all {
			delete(r, l.id)
		}
		return "delete a section"
	case 8:
		before := in(other, every)
		g.put(r, before[len(before)-1], all...)
		return "move a section"
	case 9, 10, 11:
		editCell()
		return "edit a cell"
	case 12:
		g.put(r, one(rows), g.row(section, rows[0].table, g.word(), rows[1].numberAt == 0))
		return "add a row"
	case 13:
		delete(r, one(rows[1:]).id)
		return "delete a row"
	case 14:
		g.put(r, one(rows), one(rows[1:]))
		return "move a row"
	}
	// The copy comes before or after the table, with a caption between, and one of them is then changed.
	g.ids++
	table, caption := g.ids, g.line(section, 0, "And", g.word())
	var copied []line
	for _, row := range rows {
		l := g.line(section, table, row.words...)
		l.numberAt = row.numberAt
		copied = append(copied, l)
	}
	if at := slices.IndexFunc(all, func(l line) bool { return l.table != 0 }); g.IntN(2) == 0 {
		g.put(r, all[at-1], append(slices.Clone(copied), caption)...)
	} else {
		g.put(r, rows[len(rows)-1], append([]line{caption}, copied...)...)
	}
	if g.IntN(2) == 0 {
		rows = copied
	}
	editCell()
	return "copy a table"
}

// mergeReports returns what two revisions of a report mean together, and whether they truly conflict. They do if both have
// changed one word, or put something in one place, or if one has done anything within what the other has deleted or moved.
// What a move passes counts as moved too, unless that has more lines: nobody can tell which of the two was dragged.
func mergeReports(base, mine, theirs report) (merged, once report, conflict bool) {
	merged = maps.Clone(base)
	var taken [2]map[int]bool // the lines that each has deleted or moved
	var arrivals [2][]float64
	for n, side := range []report{mine, theirs} {
		taken[n] = map[int]bool{}
		moved := map[int][]line{} // by the whole number that they now stand after
		for _, l := range side.lines() {
			if old, ok := base[l.id]; !ok || old.place != l.place {
				arrivals[n] = append(arrivals[n], l.place)
				if ok {
					moved[int(l.place)] = append(moved[int(l.place)], old)
				}
			}
		}
		for after, lines := range moved {
			from, to := min(lines[0].place, float64(after+1)), max(lines[len(lines)-1].place, float64(after))
			span := base.where(func(l line) bool { return from <= l.place && l.place <= to })
			if stay := slices.DeleteFunc(slices.Clone(span), func(l line) bool { return side[l.id].place != l.place }); len(stay) <= len(lines) {
				lines = span
				arrivals[n] = append(arrivals[n], from-0.5, to+0.5)
			}
			for _, l := range lines {
				taken[n][l.id] = true
			}
		}
		for id := range base {
			taken[n][id] = taken[n][id] || side[id].id == 0
		}
	}
	for n, side := range []report{mine, theirs} {
		other := []report{theirs, mine}[n]
		for id, l := range side {
			old, wasThere := base[id]
			if !wasThere {
				merged[id] = l
				continue
			}
			if l.place != old.place {
				now := merged[id]
				now.place = l.place
				merged[id] = now
			}
			for at, word := range l.words {
				if word != old.words[at] {
					conflict = conflict || taken[1-n][id] || other[id].words[at] != old.words[at]
					merged.setWord(id, at, word)
				}
			}
		}
	}
	lines := base.lines()
	for _, l := range lines {
		if conflict = conflict || taken[0][l.id] && taken[1][l.id]; mine[l.id].id == 0 || theirs[l.id].id == 0 {
			delete(merged, l.id)
		}
	}
	for n := range 2 {
		for _, place := range arrivals[n] {
			at := max(int(place), 0)
			conflict = conflict || slices.ContainsFunc(arrivals[1-n], func(other float64) bool { return int(other) == at }) ||
				at+1 < len(lines) && taken[1-n][lines[at].id] && taken[1-n][lines[at+1].id]
		}
	}
	// The same paragraph, put by both in one place or among its twins, may count once.
	once = maps.Clone(merged)
	arrived := func(side report, l line) bool { return side[l.id].place == l.place && base[l.id].place != l.place }
	all := merged.lines()
	for i, l := range all {
		for _, twin := range all[i+1:] {
			if l.table != 0 || !slices.Equal(l.words, twin.words) {
				break
			} else if arrived(mine, l) && arrived(theirs, twin) || arrived(theirs, l) && arrived(mine, twin) {
				delete(once, twin.id)
				conflict = true
			}
		}
	}
	return merged, once, conflict
}
