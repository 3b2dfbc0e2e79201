package fallback

import (
	"slices"

	"github.com/stetsync/stet/delta"
)

// A comparison is of the base with another version, whose edits are not known.
type comparison struct {
	base, mine             []paragraph
	baseStarts, mineStarts []int
	sources                []int // see trace
}

func newComparison(base, mine []paragraph, sources []int) comparison {
	return comparison{base, mine, startsOf(base), startsOf(mine), sources}
}

// compare returns the passages that turn the base into another version. It pairs the paragraphs that surely have the same
// words. What lies between two pairs counts as typed. So does a paragraph that was typed again just as it was.
func (m *merger) compare(mine []paragraph, sources []int) (passages []passage) {
	c := newComparison(m.base, mine, sources)
	a, b := m.table.unformatted(m.base), m.table.unformatted(mine)
	eachStretch(withTwinsInPlace(matchSurely(a, b), a, b), len(mine), func(from, to pair) {
		if from != to {
			for _, next := range c.oldBreaks(from, to) {
				passages = append(passages, c.replacing(from, next))
				from = next
			}
			passages = append(passages, c.replacing(from, to))
		}
		if to.a == len(m.base) {
			return
		}
		own, isIntact := c.sourcesOf(to.b, to.b+1), m.inCurrent[to.a] != unmatched
		switch {
		case isIntact && !c.mayBeInPlace(to) || !isIntact && slices.Contains(own[1:], typedSince):
			passages = append(passages, c.replacing(to, pair{to.a + 1, to.b + 1}))
		case m.base[to.a].id != mine[to.b].id:
			p := passage{from: to.a, to: to.a + 1, result: mine[to.b : to.b+1]}
			p.steps = c.steps(p, func(i int) int { return c.baseStarts[to.a] + i })
			passages = append(passages, p)
		}
	})
	return passages
}

func (c comparison) sourcesOf(from, to int) []int {
	return c.sources[c.mineStarts[from]:c.mineStarts[to]]
}

// oldBreaks returns the places inside a stretch at which both versions start a paragraph with the very same line break.
// They divide it, so that a conflict over one paragraph leaves its neighbours out.
func (c comparison) oldBreaks(from, to pair) (breaks []pair) {
	for b := from.b; b < to.b; b++ {
		a, found := slices.BinarySearch(c.baseStarts[from.a:to.a], c.sources[c.mineStarts[b]])
		if at := (pair{from.a + a, b}); found && at != from {
			breaks = append(breaks, at)
		}
	}
	return breaks
}

// mayBeInPlace reports whether nothing tells two paragraphs with the same words apart.
func (c comparison) mayBeInPlace(p pair) bool {
	for i, source := range c.sourcesOf(p.b, p.b+1) {
		if source != untraced && source != c.baseStarts[p.a]+i {
			return false
		}
	}
	return true
}

// replacing returns a passage that replaces whole paragraphs, which is how a conflict takes it. Its spare steps have the same result.
func (c comparison) replacing(from, to pair) passage {
	p := passage{from: from.a, to: to.a, result: c.mine[from.b:to.b]}
	for i := range p.result {
		p.result[i].typedIn = true
	}
	sources := c.sourcesOf(from.b, to.b)
	for _, op := range join(p.result) {
		p.steps = append(p.steps, step{Op: op, paragraph: from.a})
	}
	for i := from.a; i < to.a; i++ {
		p.steps = append(p.steps, step{Op: delta.Op{Delete: c.base[i].content.Len()}, paragraph: i})
	}
	p.spare = c.steps(p, func(i int) int { return sources[i] })
	return p
}

// steps returns those that make a passage's result, given the source of each of its characters. The ones from the passage's
// own base stay, with the result's format. The others are typed, and the rest of the base is deleted.
func (c comparison) steps(p passage, sourceOf func(int) int) (steps []step) {
	start, end := c.baseStarts[p.from], c.baseStarts[p.to]
	stays := func(i int) bool { return start <= sourceOf(i) && sourceOf(i) < end }
	index, at := p.from, start
	old := join(c.base[p.from:p.to])
	passed := 0 // of old[0]
	length := 0 // of old[0], once it is begun
	// advance passes over the base up to an offset, and makes an op of each stretch with one format.
	advance := func(to int, op func(n int, format delta.Attributes) delta.Op) {
		for at < to {
			if passed == 0 {
				length = old[0].Len()
			}
			n := min(to-at, length-passed)
			steps = append(steps, step{op(n, old[0].Attributes), index, at - c.baseStarts[index]})
			if passed += n; passed == length {
				old, passed = old[1:], 0
			}
			if at += n; at == c.baseStarts[index+1] {
				index++
			}
		}
	}
	remove := func(n int, _ delta.Attributes) delta.Op { return delta.Op{Delete: n} }

	i := 0
	for _, wanted := range join(p.result) {
		for rest := []rune(wanted.Insert); len(rest) > 0; {
			n := 1
			for n < len(rest) && stays(i+n) == stays(i) && (!stays(i) || sourceOf(i+n) == sourceOf(i)+n) {
				n++
			}
			if stays(i) {
				advance(sourceOf(i), remove)
				advance(at+n, func(n int, format delta.Attributes) delta.Op {
					return delta.Op{Retain: n, Attributes: format.Diff(wanted.Attributes)}
				})
			} else {
				steps = append(steps, step{delta.Op{Insert: string(rest[:n]), Attributes: wanted.Attributes}, index, at - c.baseStarts[index]})
			}
			rest, i = rest[n:], i+n
		}
	}
	advance(end, remove)
	return steps
}
