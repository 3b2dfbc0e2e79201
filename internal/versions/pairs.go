package versions

import (
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/align"
)

// A pair is some whole paragraphs of one reading, and what stands in their place in another. Either may be empty. A comparison
// shows the pairs that differ, and a restore takes one side of each. So it changes just what was shown.
type pair struct {
	at            int // in the first reading
	first, second delta.Delta
}

func (p pair) side(i int) delta.Delta { return [2]delta.Delta{p.first, p.second}[i] }

func (p pair) differs() bool { return !p.first.Equal(p.second) }

// pairParagraphs divides two readings into pairs, in order. Paragraphs are together if the one has kept some words of the other.
// It also returns where the words that have stayed in order are read.
func pairParagraphs(a, b *arranged, kept []piece) ([]pair, []align.Match) {
	d := divider{texts: [2]*arranged{a, b}}
	for _, g := range d.groupsOf(kept) {
		d.pairRest(g.from)
		d.emit(g.to)
	}
	d.pairRest([2]int{len(a.blocks), len(b.blocks)})
	a.divide(d.pairs, 0)
	b.divide(d.pairs, 1)
	return d.pairs, d.stay
}

// A divider makes pairs from the top down.
type divider struct {
	texts [2]*arranged
	moved [2]map[int]bool // the blocks that have words which have gone elsewhere, or come from there
	stay  []align.Match
	pairs []pair
	next  [2]int // block of each text
	at    int    // where that of the first is
}

// emit makes a pair of the next blocks, if there are any.
func (d *divider) emit(to [2]int) {
	if to == d.next {
		return
	}
	p := pair{d.at, joined(d.texts[0].blocks[d.next[0]:to[0]]), joined(d.texts[1].blocks[d.next[1]:to[1]])}
	if len(d.pairs) > 0 {
		p.cedeMarker(&d.pairs[len(d.pairs)-1])
	}
	d.pairs, d.at, d.next = append(d.pairs, p), p.to(), to
}

func step(at [2]int, n int) [2]int { return [2]int{at[0] + n, at[1] + n} }

// pairRest pairs the next blocks, which share no words. Those of a table go by their ids.
func (d *divider) pairRest(to [2]int) {
	var keys [2][]int32
	numbers, from := map[string]int32{}, d.next
	for side, t := range d.texts {
		for i := from[side]; i < to[side]; i++ {
			key := t.seating.seats[i].last()
			if key == "" {
				keys[side] = append(keys[side], int32(-1-side))
				continue
			} else if isEnd(t.blocks[i]) {
				key += "."
			}
			if numbers[key] == 0 {
				numbers[key] = int32(len(numbers) + 1)
			}
			keys[side] = append(keys[side], numbers[key])
		}
	}
	if len(numbers) > 0 {
		for _, m := range align.All(keys[0], keys[1]) {
			d.pairUnseated([2]int{from[0] + m.A, from[1] + m.B})
			for range m.N {
				d.emit(step(d.next, 1))
			}
		}
	}
	d.pairUnseated(to)
}

// pairUnseated pairs the next blocks, which neither words nor ids pair. Equal ones at either end stay, such as blank ones. A row, a cell
// and what has moved are each a pair of their own. Other paragraphs are paired from the top, if mayReplace allows it, and any that remain
// are a pair of their own.
func (d *divider) pairUnseated(end [2]int) {
	areEqual := func(at [2]int) bool { return d.texts[0].blocks[at[0]].Equal(d.texts[1].blocks[at[1]]) }
	areLeft := func(to [2]int) bool { return d.next[0] < to[0] && d.next[1] < to[1] }
	for areLeft(end) && areEqual(d.next) {
		d.emit(step(d.next, 1))
	}
	to := end
	for areLeft(to) && areEqual(step(to, -1)) {
		to = step(to, -1)
	}
	rests := [2][]rest{d.restsOf(0, to[0]), d.restsOf(1, to[1])}
	for d.next != to {
		var heads [2]rest
		for side := range rests {
			if len(rests[side]) > 0 && rests[side][0].end == d.next[side] {
				rests[side] = rests[side][1:]
			}
			if heads[side] = (rest{order: math.MaxInt}); len(rests[side]) > 0 {
				heads[side] = rests[side][0]
			}
		}
		both, side := d.next, 0
		for heads[0].isPlain() && heads[1].isPlain() && both[0] < heads[0].end && both[1] < heads[1].end && d.mayReplace(both) {
			both = step(both, 1)
		}
		if both == d.next {
			if x, y := heads[0], heads[1]; y.order < x.order || y.order == x.order && x.isPlain() && !y.isPlain() {
				side = 1
			}
			both[side] = heads[side].end
		}
		d.emit(both)
	}
	d.emit(end)
}

// mayReplace reports whether two blocks can be one change. Restoring that takes the second one's words away, so they must share a cell,
// a list's item or a word, unless one is blank. Otherwise the second may be a co-editor's new paragraph, in the place of a deleted one.
func (d *divider) mayReplace(at [2]int) bool {
	if x, y := d.texts[0].seating.seats[at[0]].last(), d.texts[1].seating.seats[at[1]].last(); x != "" || y != "" {
		return x == y
	}
	a, b := d.texts[0].blocks[at[0]], d.texts[1].blocks[at[1]]
	had := bagOf([]rune(a.Text()))
	return isBlank(a) || isBlank(b) || itemOf(a) != "" && itemOf(a) == itemOf(b) ||
		slices.ContainsFunc(wordsOf([]rune(b.Text())), func(word string) bool { return had.counts[word] > 0 })
}

// isBlank reports whether a block is a line with nothing on it. A rule is not.
func isBlank(block delta.Delta) bool {
	holdsText := slices.Contains([]string{"", `"heading"`, `"codeBlock"`}, block[0].Attributes.Get("block", ""))
	return holdsText && !isEnd(block) && strings.TrimSpace(block.Text()) == ""
}

// itemOf returns the type and id of the list's item that a block is directly in, or "".
func itemOf(block delta.Delta) string {
	path := pathOf(block[0].Attributes)
	if last := path[len(path)-1]; strings.HasPrefix(last, "listItem:") || strings.HasPrefix(last, "taskItem:") {
		return last
	}
	return ""
}

// A rest is some neighbouring blocks that only one reading has there, for one reason.
type rest struct {
	end   int
	part  string // the row or cell that it is, of a table that stays
	moved bool
	order int // among the other reading's: a row goes after the cells that end the row before, and before those that start the next
}

func (r rest) isPlain() bool { return r.part == "" && !r.moved }

// restsOf divides the next blocks of one text.
func (d *divider) restsOf(side, to int) (rests []rest) {
	t, from := d.texts[side], d.next[side]
	var before, after seat
	if from > 0 {
		before = t.seating.seats[from-1]
	}
	if to < len(t.blocks) {
		after = t.seating.seats[to]
	}
	hasWords := false // the last
	for i := from; i < to; i++ {
		s, worded := t.seating.seats[i], hasAWord([]rune(t.blocks[i].Text()))
		r := rest{end: i + 1, moved: d.moved[side][i], order: s.shares(after) - s.shares(before)}
		if n := max(s.shares(before), s.shares(after)); n%levels != tableLevel && n < len(s) {
			r.part = s[n]
		}
		last := len(rests) - 1
		if last < 0 || rests[last].part != r.part || r.part == "" && worded && hasWords && rests[last].moved != r.moved {
			rests, hasWords = append(rests, r), worded
		} else {
			rests[last].end, rests[last].moved, hasWords = r.end, rests[last].moved || r.moved, hasWords || worded
		}
	}
	return rests
}

// cedeMarker is for a pair that has a reading's first line, if that has no marker. The other side's goes with the lines before it.
func (p *pair) cedeMarker(before *pair) {
	isOpened := func(text delta.Delta) bool { return text[0].Insert[0] == '\n' }
	if len(p.first) == 0 || len(p.second) == 0 || isOpened(p.first) == isOpened(p.second) {
		return
	}
	from, to := &p.second, &before.second
	if isOpened(p.first) {
		from, to = &p.first, &before.first
		p.at++
	}
	text := newCursor(*from)
	*to = joined([]delta.Delta{*to, text.take(1)})
	*from = text.rest()
}

// A group is the blocks of both readings that share words.
type group struct{ from, to [2]int }

// groupsOf goes by the words that have stayed in order. If two passages have changed places, the one that a move has taken has moved.
func (d *divider) groupsOf(kept []piece) (groups []group) {
	type passage struct {
		at, blocks [2]int
		n          int
		weight     int64
	}
	var all []passage
	a, b := d.texts[0], d.texts[1]
	for _, p := range kept {
		for x, y, end := p.A, p.B, p.A+p.N; x < end; {
			i, j := indexIn(a.stored, x), indexIn(b.stored, y)
			n := min(end-x, a.stored[i+1]-x, b.stored[j+1]-y)
			if weight := int64(n); hasAWord(a.letters[x : x+n]) {
				if a.order[i].Slot == b.order[j].Slot {
					weight <<= 31
				}
				all = append(all, passage{[2]int{int(a.at[x]), int(b.at[y])}, [2]int{a.blockAt(x), b.blockAt(y)}, n, weight})
			}
			x, y = x+n, y+n
		}
	}
	slices.SortFunc(all, func(p, q passage) int { return p.at[0] - q.at[0] })
	stay := align.Chain(all, func(p passage) int { return p.at[1] }, func(p passage) int64 { return p.weight })
	d.moved = [2]map[int]bool{{}, {}}
	for _, p := range all {
		if len(stay) == 0 || stay[0] != p {
			d.moved[0][p.blocks[0]], d.moved[1][p.blocks[1]] = true, true
			continue
		}
		if last := len(groups) - 1; last < 0 || groups[last].to[0] <= p.blocks[0] && groups[last].to[1] <= p.blocks[1] {
			groups = append(groups, group{from: p.blocks})
		}
		d.stay = append(d.stay, align.Match{A: p.at[0], B: p.at[1], N: p.n})
		groups[len(groups)-1].to, stay = step(p.blocks, 1), stay[1:]
	}
	return groups
}

// paragraphsOf cuts a text before each line break, since that opens the next block.
func paragraphsOf(text delta.Delta) (paragraphs []delta.Delta) {
	for _, op := range text {
		for rest := op.Insert; rest != ""; {
			end := len(rest)
			if next := strings.IndexByte(rest[1:], '\n'); next >= 0 {
				end = next + 1
			}
			if rest[0] == '\n' || len(paragraphs) == 0 {
				paragraphs = append(paragraphs, nil)
			}
			last := &paragraphs[len(paragraphs)-1]
			*last, rest = append(*last, delta.Op{Insert: rest[:end], Attributes: op.Attributes}), rest[end:]
		}
	}
	return paragraphs
}

func joined(texts []delta.Delta) delta.Delta {
	var all delta.Builder
	for _, text := range texts {
		for _, op := range text {
			all.Push(op)
		}
	}
	return all.Delta()
}

// A cursor reads a text from its start.
type cursor struct {
	ops  delta.Delta
	read int // bytes of the first of those
}

func newCursor(text delta.Delta) *cursor { return &cursor{ops: text} }

// take returns the next n characters, or all that are left.
func (c *cursor) take(n int) (taken delta.Delta) {
	for n > 0 && len(c.ops) > 0 {
		op, from := c.ops[0], c.read
		for ; n > 0 && c.read < len(op.Insert); n-- {
			_, size := utf8.DecodeRuneInString(op.Insert[c.read:])
			c.read += size
		}
		taken = append(taken, delta.Op{Insert: op.Insert[from:c.read], Attributes: op.Attributes})
		if c.read == len(op.Insert) {
			c.ops, c.read = c.ops[1:], 0
		}
	}
	return taken
}

func (c cursor) rest() delta.Delta { return c.take(math.MaxInt) }
