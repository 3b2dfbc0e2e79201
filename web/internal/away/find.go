package away

import (
	"slices"
	"strings"
	"unicode"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// These decide only what is pointed out and offered, never what the text says.
const (
	leastMatch   = 12   // characters that must be alike for inserted text to count as a moved copy
	mostSearches = 1000 // for moved copies, in one merge; each reads all that the other side inserted
)

// A Side is one way from the text that two writers shared to the merged text.
type Side struct {
	Mine bool
	Made delta.Delta  // what this side did to the shared text
	Text delta.Source // the result
	Then delta.Delta  // what the merge did to that: the other side's edits
}

// hiddenInMerged tells which characters of the merged text verdicts hide. The side's own text has at most some length.
// It looks only if the other side has given a verdict.
func (s Side) hiddenInMerged(length int) []bool {
	hidden := make([]bool, length+s.Then.Len())
	if blocks.HasDropped(s.Then) {
		markHidden(hidden, delta.Compose(s.Text.Slice(0, length), s.Then))
	}
	return hidden
}

func markHidden(hidden []bool, text delta.Delta) {
	_, restore := blocks.WithoutDropped(text)
	at := 0
	for _, op := range restore {
		for range op.Len() {
			hidden[at] = op.Insert != ""
			at++
		}
	}
}

// FindStrays adds the edits of each side that the other has left without their surroundings.
// The report must have been told of the merge already.
func (r *Report) FindStrays(shared delta.Delta, sides ...Side) {
	plain := []rune(shared.Text())
	settled := make([]bool, len(plain))
	markHidden(settled, shared)
	merges, found := make([]*merge, len(sides)), make([][]strayEdit, len(sides))
	for i, side := range sides {
		merges[i] = newMerge(plain, settled, side)
	}
	// Only one edit to a passage is offered. Those with typing go first, as their words would be left behind.
	for _, typed := range []bool{true, false} {
		for i, m := range merges {
			found[i] = append(found[i], m.find(typed)...)
		}
	}
	for i, side := range sides {
		slices.SortStableFunc(found[i], func(a, b strayEdit) int { return a.From - b.From })
		r.addStrays(merges[i], found[i], side.Mine)
	}
}

// find returns the strays among the edits with typing, or among those without.
func (m *merge) find(typed bool) (found []strayEdit) {
	for _, e := range m.edits {
		if (len(e.typed) > 0) != typed {
			continue
		}
		if stray, ok := m.judge(e); ok {
			found = append(found, stray)
			for i := e.From; i < e.To && stray.Target != nil; i++ {
				m.settled[i] = true
			}
		}
	}
	return found
}

func (r *Report) addStrays(m *merge, found []strayEdit, mine bool) {
	for _, group := range groupBy(found, m.belongTogether) {
		if len(r.Strays) == mostStrays {
			r.MoreStrays = true
			return
		}
		r.Revision++
		stray := Stray{ID: r.Revision, Mine: mine}
		m.completeWords(group)
		var spots []spot
		for _, e := range group {
			stray.Edits = append(stray.Edits, e.Edit)
			spots = append(spots, spot{e.Range, e.parts(e.typed)})
		}
		stray.Was = quote(plainText(m.shared), spots)
		r.Strays = append(r.Strays, stray)
	}
}

// An edit is one replacement or change of format by the side in question.
type edit struct {
	Range          // of the shared text, that it replaced or formatted
	typed   []rune // in its place
	typedAt int    // in that side's own text
	format  delta.Attributes
	judged  bool // what was typed has a verdict in that side's own text
}

type strayEdit struct {
	edit
	Edit
}

// fate is what became of a character of the shared text.
type fate uint8

const (
	kept     fate = iota
	replaced      // by the side in question
	gone          // the other side deleted it
)

// An insertion is text that the other side added and that shows, at a position in the merged text.
type insertion struct {
	at   int
	text []rune
}

type merge struct {
	shared     []rune
	then       delta.Delta
	edits      []edit
	fates      []fate
	insertions []insertion
	searches   int
	stamped    map[int]bool // by position in the side's own text: the merge gave it a verdict

	// No edit to these characters of the shared text is carried. Either a verdict hid them, so that only the sweep deletes
	// them, or an edit to them is offered already: if both sides moved them, carrying both would leave no copy.
	settled []bool
}

func newMerge(shared []rune, settled []bool, side Side) *merge {
	m := &merge{shared: shared, settled: settled, then: side.Then, fates: make([]fate, len(shared))}
	deleted := make([]bool, len(shared)+side.Made.Len()) // by position in the side's own text
	isHidden := side.hiddenInMerged(len(deleted))
	own, merged := 0, 0
	m.stamped = map[int]bool{}
	for _, op := range side.Then {
		if op.Insert != "" && !isHidden[merged] {
			m.insertions = append(m.insertions, insertion{merged, []rune(op.Insert)})
		}
		for i := range op.Delete {
			deleted[own+i] = true
		}
		if blocks.HasDropped(delta.Delta{op}) {
			for i := range op.Retain {
				m.stamped[own+i] = true
			}
		}
		own += op.Retain + op.Delete
		merged += op.Len() - op.Delete
	}

	at, own := 0, 0
	for _, op := range append(slices.Clip(side.Made), delta.Op{Retain: len(shared)}) {
		n := min(op.Retain+op.Delete, len(shared)-at)
		m.addEdit(op, Range{at, at + n}, own)
		for i := range n {
			if op.Delete > 0 {
				m.fates[at+i] = replaced
			} else if deleted[own+i] {
				m.fates[at+i] = gone
			}
		}
		at += n
		own += op.Len() - op.Delete
	}
	return m
}

func (m *merge) addEdit(op delta.Op, r Range, own int) {
	if op.Retain > 0 {
		if len(op.Attributes) > 0 {
			m.edits = append(m.edits, edit{Range: r, typedAt: own, format: op.Attributes})
		}
		return
	}
	if n := len(m.edits); n == 0 || m.edits[n-1].To != r.From || m.edits[n-1].format != nil {
		m.edits = append(m.edits, edit{Range: r, typedAt: own})
	}
	last := &m.edits[len(m.edits)-1]
	last.To = r.To
	last.typed = append(last.typed, []rune(op.Insert)...)
	last.judged = last.judged || blocks.HasDropped(delta.Delta{op})
}

// judge decides whether an edit is worth pointing out. Typing is, if its surroundings are gone or what it replaced has
// been moved. A deletion or a format is only if the text has been moved, as the copy lacks it.
func (m *merge) judge(e edit) (strayEdit, bool) {
	left, right := m.goneAround(e.Range)
	stranded := isStranded(e, left, right)
	if e.format != nil && slices.Contains(m.fates[e.From:e.To], kept) {
		return strayEdit{}, false
	}
	stray := strayEdit{e, Edit{Format: e.format, Typed: len(e.typed) > 0, Unjudged: !e.judged && m.stamped[e.typedAt]}}
	old := m.shared[e.From:e.To]
	if (stranded || len(old) >= leastMatch) && !slices.Contains(m.settled[e.From:e.To], true) {
		stray.Target = m.findCopy(left, old, right)
	}
	if stray.Target == nil && !(stranded && stray.Typed) {
		return strayEdit{}, false
	}
	stray.Old, stray.OldSum = shorten(old), checksum(string(old))
	stray.Left = Range{e.typedAt, e.typedAt + len(e.typed)}.after(m.then)
	return stray, !stray.Typed || !stray.Left.empty()
}

// goneAround returns the shared text on each side of a range, as far as it is no longer there.
func (m *merge) goneAround(r Range) (left, right []rune) {
	from, to := r.From, r.To
	for from > max(0, r.From-context) && m.fates[from-1] != kept {
		from--
	}
	for to < min(len(m.shared), r.To+context) && m.fates[to] != kept {
		to++
	}
	return m.shared[from:r.From], m.shared[r.To:to]
}

// isStranded reports whether an edit has lost its neighbours on both sides, or a word next to it in its own block.
// A new block needs no neighbours in its own, so for that only the first holds.
func isStranded(e edit, left, right []rune) bool {
	if len(left) > 0 && len(right) > 0 {
		return true
	}
	if len(e.typed) > 0 && e.typed[0] == '\n' {
		return false
	}
	before, after := string(left), string(right)
	if i := strings.LastIndex(before, "\n"); i >= 0 {
		before = before[i:]
	}
	if i := strings.Index(after, "\n"); i >= 0 {
		after = after[:i+1]
	}
	return hasWord(before) || hasWord(after)
}

// hasWord reports whether text has letters up to a space, or goes on for long in a script that has no spaces.
func hasWord(s string) bool {
	hasEnd := strings.ContainsFunc(s, unicode.IsSpace) || len([]rune(s)) >= leastMatch
	return hasEnd && strings.TrimSpace(s) != ""
}

// findCopy looks for old in what the other side inserted, and returns the one place where the most of its surroundings
// match too. If two places match equally well it returns neither.
func (m *merge) findCopy(left, old, right []rune) *Range {
	if len(m.insertions) == 0 || m.searches == mostSearches {
		return nil
	}
	m.searches++
	var best *Range
	bestScore := leastMatch - 1
	for _, in := range m.insertions {
		for i := 0; i+len(old) <= len(in.text); i++ {
			if commonPrefix(old, in.text[i:]) < len(old) {
				continue
			}
			score := commonSuffix(left, in.text[:i]) + len(old) + commonPrefix(right, in.text[i+len(old):])
			if score > bestScore {
				best, bestScore = &Range{in.at + i, in.at + i + len(old)}, score
			} else if score == bestScore {
				best = nil
			}
		}
	}
	return best
}

// belongTogether reports whether two strays are close enough to be carried as one.
func (m *merge) belongTogether(a, b strayEdit) bool {
	between := m.shared[a.To:b.From]
	if len(between) > 2*context || slices.Contains(between, '\n') || slices.Contains(m.fates[a.To:b.From], kept) {
		return false
	}
	if a.Target == nil || b.Target == nil {
		return a.Target == b.Target
	}
	return a.Target.To <= b.Target.From && b.Target.From-a.Target.To <= 2*context
}

// completeWords sets each edit's Before and After to the lost letters of the words that it typed into.
// A space goes between two edits that would otherwise run together.
func (m *merge) completeWords(group []strayEdit) {
	isLost := func(i int) bool { return m.fates[i] == gone && hasCase(m.shared[i]) }
	done, inWord := 0, false
	for i := range group {
		e := &group[i]
		if !e.Typed {
			continue
		}
		first, last := e.typed[0], e.typed[len(e.typed)-1]
		from, to := e.From, e.To
		for hasCase(first) && from > done && isLost(from-1) {
			from--
		}
		for hasCase(last) && to < len(m.shared) && isLost(to) && (i+1 == len(group) || to < group[i+1].From) {
			to++
		}
		e.Before, e.After = string(m.shared[from:e.From]), string(m.shared[e.To:to])
		if inWord && from > done && hasCase(first) {
			e.Before = " " + e.Before
		}
		done, inWord = to, !unicode.IsSpace(last)
	}
}

// hasCase reports whether a character is a letter, in a script that puts spaces between its words.
func hasCase(r rune) bool { return unicode.IsLower(r) || unicode.IsUpper(r) }

func commonPrefix(a, b []rune) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

func commonSuffix(a, b []rune) (n int) {
	for n < len(a) && n < len(b) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}

// groupBy splits a list wherever two neighbours do not belong together.
func groupBy[T any](list []T, together func(a, b T) bool) (groups [][]T) {
	start := 0
	for i := range list {
		if i+1 == len(list) || !together(list[i], list[i+1]) {
			groups = append(groups, list[start:i+1])
			start = i + 1
		}
	}
	return groups
}
