package textdiff

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// A Block is a marker and the text up to the next. A text's first may have no marker.
type Block struct {
	Start, End int
	Text       delta.Delta
}

func (b Block) words() string { return strings.TrimPrefix(b.Text.Text(), marker) }

// wordsOf returns the text of the blocks that have any, each on a line.
func wordsOf(all []Block) string {
	var lines []string
	for _, b := range all {
		if words := b.words(); words != "" {
			lines = append(lines, words)
		}
	}
	return strings.Join(lines, marker)
}

func splitBlocks(text delta.Delta) (all []Block) {
	at := 0
	add := func(s string, marks delta.Attributes) {
		if s == marker || len(all) == 0 {
			all = append(all, Block{Start: at})
		}
		at += utf8.RuneCountInString(s)
		last := &all[len(all)-1]
		last.Text = append(last.Text, delta.Op{Insert: s, Attributes: marks})
		last.End = at
	}
	for _, op := range text {
		for i, words := range strings.Split(op.Insert, marker) {
			if i > 0 {
				add(marker, op.Attributes)
			}
			if words != "" {
				add(words, op.Attributes)
			}
		}
	}
	return all
}

// A unit is what can move as a whole: a table, or a block outside of one.
type unit struct {
	blocks   []Block
	text     string
	isTable  bool
	repeated bool // another unit of its text reads the same
	paired   bool // with a unit of the other text
	apart    bool // it takes no part in the comparison of words
}

func (u unit) start() int { return u.blocks[0].Start }
func (u unit) end() int   { return u.blocks[len(u.blocks)-1].End }

func (u unit) isHeading() bool {
	return !u.isTable && u.blocks[0].Text[0].Attributes.Get("block", "") == `"heading"`
}

// numbering matches what changes in a heading or a caption when another is added before it.
var numbering = regexp.MustCompile(`\d|\b[IVXL]+\b|^(?i:chapter|part|book|act|scene) `)

func (u unit) isNumbered() bool { return numbering.MatchString(u.text) }

// note returns the id of the footnote that a unit is in, or "".
func (u unit) note() string {
	marks := u.blocks[0].Text[0].Attributes
	_, rest, found := strings.Cut(pathOf(marks), "footnote:")
	if !found {
		return ""
	}
	container, _, _ := strings.Cut(rest, "/")
	return marks.Get("in."+container+".id", "")
}

// textInNote tells one "Ibid." from another.
func (u unit) textInNote() []string {
	if id := u.note(); id != "" {
		return []string{id + marker + u.text}
	}
	return nil
}

// isLike reports whether two units may be paired at all.
func (u unit) isLike(v unit) bool {
	return u.isTable == v.isTable && (u.isTable || u.blocks[0].isEnd() == v.blocks[0].isEnd())
}

func unitsOf(all []Block, outer int) (units []unit) {
	times := map[string]int{}
	for len(all) > 0 {
		table, n := all[0].container(outer, tableLevel), 1
		for table != "" && n < len(all) && all[n].container(outer, tableLevel) == table {
			n++
		}
		u := unit{blocks: all[:n], text: wordsOf(all[:n]), isTable: table != ""}
		units, all = append(units, u), all[n:]
		times[u.text]++
	}
	for i, u := range units {
		units[i].repeated = times[u.text] > 1
	}
	return units
}

// A pair is the indexes of one thing in two lists.
type pair struct{ a, b int }

// matchUnits pairs the units of two texts, in the order of a. As little has moved as must for the rest to be in order, and
// it sets that apart.
func matchUnits(a, b []unit) []match {
	doubtful := map[int]bool{}
	pairs := pairNeighbours(a, b, keepTablesInPlace(a, b, pairByText(a, b), doubtful), doubtful)
	stays := heaviestChain(pairs, len(b), func(p pair) int64 { return int64(lengthOf(a[p.a].blocks)) })
	var all []match
	var staying []pair
	add := func(m match) {
		all = append(all, m)
		a[m.a].paired, b[m.b].paired = true, true
		a[m.a].apart, b[m.b].apart = m.moved, m.moved
	}
	for i, p := range pairs {
		add(match{p, !stays[i], doubtful[p.a]})
		if stays[i] {
			staying = append(staying, p)
		}
	}

	// A table that has changed too much to be known by its text is known by its place.
	leftInA := func(i int) bool { return a[i].isTable && !a[i].paired }
	leftInB := func(j int) bool { return b[j].isTable && !b[j].paired }
	items := func(tables []unit) (items []item) {
		for _, t := range tables {
			items = append(items, item{id: pathOf(t.blocks[len(t.blocks)-1].Text[0].Attributes), text: t.text})
		}
		return items
	}
	eachGap(staying, len(a), len(b), leftInA, leftInB, func(inA, inB []int) {
		for _, p := range matchByPlace(items(pick(a, inA)), items(pick(b, inB))) {
			add(match{pair: pair{inA[p.a], inB[p.b]}})
		}
	})
	// The words of one that is left may have become paragraphs, or come from some, but they do not go to another table.
	eachGap(nil, len(a), len(b), leftInA, leftInB, func(inA, inB []int) {
		for _, i := range inA {
			a[i].apart = true
		}
		for _, j := range inB {
			b[j].apart = true
		}
	})
	slices.SortFunc(all, func(x, y match) int { return x.a - y.a })
	return all
}

// pairByText pairs the units whose text occurs once on each side, or in one footnote. Of the others it pairs those that share most of their
// words, unless some of the rest have gone to another: that is a move of words.
func pairByText(a, b []unit) (pairs []pair) {
	textsA, textsB := textsOf(a), textsOf(b)
	wholeText := func(u unit) []string { return []string{u.text} }
	for _, key := range []func(unit) []string{wholeText, unit.textInNote} {
		inA, inB := soleHolders(a, key), soleHolders(b, key)
		for k, i := range inA {
			if j, ok := inB[k]; ok && i != several && j != several && textsA[i] != "" && a[i].isLike(b[j]) {
				pairs = append(pairs, pair{i, j})
				textsA[i], textsB[j] = "", ""
			}
		}
	}

	inA, inB := soleHolders(textsA, strings.Fields), soleHolders(textsB, strings.Fields)
	for i, text := range textsA {
		votes, best := map[int]int{}, several
		for word := range strings.FieldsSeq(text) {
			if j, ok := inB[word]; ok && j != several && inA[word] == i {
				if votes[j]++; votes[j] > votes[best] {
					best = j
				}
			}
		}
		if (len(votes) == 1 || len(votes) > 1 && a[i].isTable) && a[i].isLike(b[best]) && alike(text, textsB[best]) {
			pairs = append(pairs, pair{i, best})
			textsB[best] = ""
		}
	}
	return withinNotes(a, b, pairs)
}

// withinNotes drops the pairs that go from a footnote which both sides have to another footnote.
func withinNotes(a, b []unit, pairs []pair) []pair {
	kept := map[string]bool{}
	for _, u := range b {
		kept[u.note()] = true
	}
	return slices.DeleteFunc(pairs, func(p pair) bool {
		from, to := a[p.a].note(), b[p.b].note()
		return from != to && from != "" && to != "" && kept[from]
	})
}

// keepTablesInPlace corrects some pairs. Tables with the same labels differ in few words, so their text says little about
// which is which. One that stands alone under the same heading as before, or between the same two blocks, is the same if it is alike.
func keepTablesInPlace(a, b []unit, pairs []pair, doubtful map[int]bool) []pair {
	toB, toA := map[int]int{-1: -1, len(a): len(b)}, map[int]int{-1: -1, len(b): len(a)}
	for _, p := range pairs {
		toB[p.a], toA[p.b] = p.b, p.a
	}
	// tablesAfter returns the tables up to the next paired block, and that block.
	tablesAfter := func(units []unit, at int, partners map[int]int) (tables []int, next int) {
		for next = at + 1; next < len(units); next++ {
			if _, paired := partners[next]; units[next].isTable {
				tables = append(tables, next)
			} else if paired {
				break
			}
		}
		return tables, next
	}
	allInA, _ := tablesAfter(a, -1, nil)
	allInB, _ := tablesAfter(b, -1, nil)
	var inPlace []pair
	placedA, placedB := map[int]bool{}, map[int]bool{}
	for _, p := range append([]pair{{-1, -1}}, pairs...) {
		if p.a >= 0 && a[p.a].isTable {
			continue
		}
		inA, nextA := tablesAfter(a, p.a, toB)
		inB, nextB := tablesAfter(b, p.b, toA)
		if p.a >= 0 && a[p.a].isHeading() {
			inA, inB = ownTables(a, p.a, inA), ownTables(b, p.b, inB)
		}
		if len(inA) != 1 || len(inB) != 1 || toB[nextA] != nextB && (p.a < 0 || !a[p.a].isHeading()) || !alike(a[inA[0]].text, b[inB[0]].text) {
			continue
		}
		i, j := inA[0], inB[0]
		otherJ, gone := toB[i]
		otherI, come := toA[j]
		if gone && otherJ == j {
			continue
		}
		renumbered := p.a >= 0 && a[p.a].isNumbered() && (gone && a[i].text == b[otherJ].text || come && a[otherI].text == b[j].text)
		if renumbered || (gone || come) && len(allInA) != len(allInB) { // so it may as well have shifted
			doubtful[i] = true
			if come {
				doubtful[otherI] = true
			}
			if p.a < 0 || a[p.a].isNumbered() {
				continue
			}
		} else if gone && come && a[i].text == b[otherJ].text && a[otherI].text == b[j].text { // or have been swapped
			doubtful[i] = true
		}
		inPlace = append(inPlace, pair{i, j})
		placedA[i], placedB[j] = true, true
	}
	return append(slices.DeleteFunc(pairs, func(p pair) bool { return placedA[p.a] || placedB[p.b] }), inPlace...)
}

// ownTables leaves out, of several tables after a heading, those that are under a later one.
func ownTables(all []unit, heading int, tables []int) []int {
	if len(tables) < 2 {
		return tables
	}
	end := sectionEnd(all, heading+1)
	return slices.DeleteFunc(tables, func(i int) bool { return i > end })
}

// pairNeighbours adds to some pairs the units whose text does not say which they are, such as a "To be written." under each
// heading, and returns all in the order of a. Such a unit goes with the one before it, or with the one after it if that
// accounts for more of those that read the same. It is doubtful if the two disagree, unless a heading settles it.
// If the rest of its section is now under another heading, and headings are numbered, it goes with that rest. That is
// doubtful too, unless a section has come or gone, which explains the new numbers.
func pairNeighbours(a, b []unit, known []pair, doubtful map[int]bool) (pairs []pair) {
	toB, toA := slices.Repeat([]int{-1}, len(a)), slices.Repeat([]int{-1}, len(b))
	for _, p := range known {
		toB[p.a], toA[p.b] = p.b, p.a
	}
	// parted reports whether the rests of two sections, from i and from j, have nothing in common, since one is now elsewhere.
	parted := func(i, j int) bool {
		endA, endB := sectionEnd(a, i), sectionEnd(b, j)
		isPaired := func(k int) bool { return k >= 0 }
		return i < endA && j < endB && !slices.ContainsFunc(toB[i:endA], func(k int) bool { return k >= j && k < endB }) &&
			(slices.ContainsFunc(toB[i:endA], isPaired) || slices.ContainsFunc(toA[j:endB], isPaired))
	}
	shifted := headingsIn(a) != headingsIn(b)
	unsettled, renumbered := map[int]bool{}, map[int]bool{}
	follow := func(step int) (found map[int]int, times map[string]int) {
		found, times = map[int]int{}, map[string]int{}
		for _, p := range known {
			if step < 0 && a[p.a].isHeading() {
				continue
			}
			i, j := p.a+step, p.b+step
			for ; min(i, j) >= 0 && i < len(a) && j < len(b) && toB[i] < 0 && toA[j] < 0; i, j = i+step, j+step {
				if !a[i].isLike(b[j]) || a[i].note() != b[j].note() || a[i].text != b[j].text && !(a[i].repeated && alike(a[i].text, b[j].text)) {
					break
				}
				found[i] = j
				times[a[i].text]++
			}
			if a[p.a].isHeading() && i > p.a+1 && parted(i, j) {
				for k := p.a + 1; k < i; k++ {
					renumbered[k] = a[p.a].isNumbered()
					unsettled[k] = !renumbered[k] || !shifted
				}
			}
		}
		return found, times
	}
	forward, timesForward := follow(+1)
	backward, timesBackward := follow(-1)
	underHeading := func(i int) bool {
		_, found := forward[i]
		return found && a[i-1].isHeading()
	}
	prefersForward := func(i int) bool {
		return !renumbered[i] && (underHeading(i) || timesForward[a[i].text] >= timesBackward[a[i].text])
	}
	take := func(found map[int]int, wanted func(i int) bool) {
		for i := range a {
			if j, ok := found[i]; ok && toB[i] < 0 && toA[j] < 0 && wanted(i) {
				toB[i], toA[j] = j, i
			}
		}
	}
	take(forward, prefersForward)
	take(backward, func(int) bool { return true })
	take(forward, func(int) bool { return true })

	wanted := map[int]bool{} // by the unit after it
	for _, j := range backward {
		wanted[j] = true
	}
	for i, j := range toB {
		if j >= 0 {
			pairs = append(pairs, pair{i, j})
		}
		after, ok1 := forward[i]
		before, ok2 := backward[i]
		if ok1 && ok2 && after != before && (unsettled[i] || !underHeading(i) && !renumbered[i]) || unsettled[i] && !ok2 && wanted[after] {
			doubtful[i] = true
		}
	}
	return pairs
}

// sectionEnd returns the index of the first heading from some unit on, or the number of units.
func sectionEnd(all []unit, from int) int {
	for from < len(all) && !all[from].isHeading() {
		from++
	}
	return from
}

func headingsIn(all []unit) (n int) {
	for _, u := range all {
		if u.isHeading() {
			n++
		}
	}
	return n
}

func textsOf(all []unit) []string {
	texts := make([]string, len(all))
	for i, u := range all {
		texts[i] = u.text
	}
	return texts
}

const several = -1

// soleHolders maps each part of some things to the index of the one that has it, or to several.
func soleHolders[T any, P comparable](all []T, parts func(T) []P) map[P]int {
	holders := map[P]int{}
	for i, thing := range all {
		for _, part := range parts(thing) {
			if holder, seen := holders[part]; !seen {
				holders[part] = i
			} else if holder != i {
				holders[part] = several
			}
		}
	}
	return holders
}

// alike reports whether over half of the words of each text are in the other.
func alike(a, b string) bool {
	if len(a) > 4*len(b) || len(b) > 4*len(a) { // so that a long text is not read once for each short one
		return false
	}
	x, y := strings.Fields(a), strings.Fields(b)
	unmatched := map[string]int{}
	for _, word := range x {
		unmatched[word]++
	}
	shared := 0
	for _, word := range y {
		if unmatched[word] > 0 {
			unmatched[word]--
			shared++
		}
	}
	return 2*shared > max(len(x), len(y))
}

// heaviestChain takes pairs that are in order in a, and chooses the heaviest set of them that is in order in b too.
func heaviestChain(pairs []pair, blocksInB int, weight func(pair) int64) (chosen []bool) {
	type chain struct {
		weight int64
		length int // of pairs, up to and with the chain's last
	}
	best := make([]chain, blocksInB+1) // a Fenwick tree, by where in b a chain ends
	heaviestBefore := func(b int) (c chain) {
		for ; b > 0; b -= b & -b {
			if best[b].weight > c.weight {
				c = best[b]
			}
		}
		return c
	}
	previous := make([]int, len(pairs))
	for i, p := range pairs {
		before := heaviestBefore(p.b)
		previous[i] = before.length
		longer := chain{before.weight + weight(p), i + 1}
		for b := p.b + 1; b <= blocksInB; b += b & -b {
			if longer.weight > best[b].weight {
				best[b] = longer
			}
		}
	}
	chosen = make([]bool, len(pairs))
	for n := heaviestBefore(blocksInB).length; n > 0; n = previous[n-1] {
		chosen[n-1] = true
	}
	return chosen
}
