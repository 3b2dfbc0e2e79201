package fallback

import (
	"slices"

	"github.com/stetsync/stet/delta"
)

// A merger brings the passages of one change into the current text.
type merger struct {
	table      interner
	base       []paragraph
	baseStarts []int
	inCurrent  []int // for each paragraph of the base, its index in the current text, or unmatched
	gaps       []gap
	gapAt      []int // for each paragraph of the base and for its end, the gap that it is in, or else the one before it

	isFirstTime bool // the current text cannot have had any of the change
	onlyPropose bool
	marksAdded  bool
	othersAdded bool // some current paragraph is not one of the base's

	out      *patcher
	narrowed int // the offset in the current text up to which edits have been placed by their neighbours
	skipped  []Skipped
}

// A gap is what lies between two paragraphs that others have left alone. It is empty if they have changed nothing there.
type gap struct {
	from, to pair     // indexes in the base and in the current text
	gained   multiset // the paragraphs that others have added there; they may be the laptop's own, from a copy of its disk

	baseText, currentText string // made when first needed
}

func newMerger(base, current delta.Delta) *merger {
	m := new(merger)
	m.base = m.table.split(base)
	m.baseStarts = startsOf(m.base)
	m.out = newPatcher(m.table.split(current))
	m.inCurrent = matchSurely(m.base, m.out.current)
	eachStretch(m.inCurrent, len(m.out.current), func(from, to pair) {
		g := gap{from: from, to: to, gained: multisetOf(m.out.current[from.b:to.b])}
		for _, par := range m.base[from.a:to.a] {
			g.gained.take(par)
		}
		m.gapAt = append(m.gapAt, slices.Repeat([]int{len(m.gaps)}, to.a-from.a+1)...)
		m.gaps = append(m.gaps, g)
		m.othersAdded = m.othersAdded || from.b < to.b
	})
	return m
}

func (m *merger) merge(passages []passage) (delta.Delta, []Skipped) {
	for _, p := range passages {
		made := m.madeBy(p)
		missing := m.withoutGained(p, made)
		isNew := len(missing) == len(made) && !m.onlyPropose && !(m.marksAdded && m.adds(p))
		switch {
		case isNew && m.isIntact(p) && p.spare != nil:
			m.out.place(m.out.starts[m.startOf(p)], opsOf(p.spare))
		case isNew && m.isIntact(p):
			m.out.place(m.out.starts[m.startOf(p)], opsOf(p.steps))
		case isNew && m.placeByNeighbours(p):
		default:
			m.conflict(p, missing)
		}
	}
	return m.out.finish(), m.skipped
}

// madeBy returns the paragraphs that a passage has and its base has not. One in which the laptop has typed words again
// counts too, unless the current text still has it.
func (m *merger) madeBy(p passage) (made []paragraph) {
	had, kept := map[rune]int{}, map[rune]int{}
	for i := p.from; i < p.to; i++ {
		had[m.base[i].id]++
		if m.inCurrent[i] != unmatched {
			kept[m.base[i].id]++
		}
	}
	for _, par := range p.result {
		had[par.id]--
		kept[par.id]--
		if (had[par.id] < 0 || par.typedIn && kept[par.id] < 0) && !par.placeholder {
			made = append(made, par)
		}
	}
	return made
}

// withoutGained returns those of a passage's paragraphs that must be added. It lists the others, if they hold any typing.
func (m *merger) withoutGained(p passage, made []paragraph) (missing []paragraph) {
	if m.isFirstTime && p.types() {
		return made
	}
	for _, par := range made {
		if m.takeGained(p, par) {
			m.listPresent(p, par)
		} else {
			missing = append(missing, par)
		}
	}
	return missing
}

func (m *merger) listPresent(p passage, par paragraph) {
	if p.types() {
		m.skipped = append(m.skipped, Skipped{Present: true, Text: par.content.Text()})
	}
}

// allPresent lists the paragraphs of a change whose result is just the current text.
func (m *merger) allPresent(passages []passage) []Skipped {
	for _, p := range passages {
		for _, par := range m.madeBy(p) {
			m.listPresent(p, par)
		}
	}
	return m.skipped
}

// takeGained reports whether the current text has gained a paragraph in or beside a passage. Each counts only once.
func (m *merger) takeGained(p passage, par paragraph) bool {
	return slices.ContainsFunc(m.gaps[m.gapAt[p.from]:m.gapAt[p.to]+1], func(g gap) bool { return g.gained.take(par) })
}

// isIntact reports whether the current text has a passage's base in one piece. For a new paragraph, that means the two
// around it.
func (m *merger) isIntact(p passage) bool {
	if p.from == p.to {
		g := m.gaps[m.gapAt[p.from]]
		return g.from == g.to
	}
	for i := p.from; i < p.to; i++ {
		if m.inCurrent[i] == unmatched || m.inCurrent[i] != m.inCurrent[p.from]+i-p.from {
			return false
		}
	}
	return true
}

// adds reports whether a passage has more paragraphs than its base.
func (m *merger) adds(p passage) bool {
	replaced := p.to - p.from
	if replaced > 0 && m.base[p.from].placeholder {
		replaced--
	}
	return len(p.result) > replaced
}

// startOf returns the index of the current paragraph at which an intact passage starts.
func (m *merger) startOf(p passage) int { return m.gaps[m.gapAt[p.from]].to.b }

// conflict settles a passage that cannot be made as it was written. The paragraphs that it made are added as recovered.
// Of its base, only those go that it deleted whole and that nobody else has changed.
func (m *merger) conflict(p passage, missing []paragraph) {
	g := m.gaps[m.gapAt[p.to]]
	before := g.to.b // after what others have made of the passage
	if g.from.a == p.to && g.from.a < g.to.a {
		before = g.from.b
	}
	for _, par := range missing {
		m.out.addRecovered(before, par)
	}

	had, has := copiesIn(m.base[p.from:p.to]), copiesIn(p.result)
	steps := slices.DeleteFunc(slices.Clone(p.steps), func(s step) bool { return s.Insert != "" })
	for len(steps) > 0 {
		index := steps[0].paragraph
		n := 1
		for n < len(steps) && steps[n].paragraph == index {
			n++
		}
		par := m.base[index]
		switch c := m.inCurrent[index]; {
		case c == unmatched && !m.othersAdded:
			// Nothing is left of it.
		case steps[0].Delete == par.content.Len() && has[par.id] >= had[par.id]:
			// The passage puts it back.
		case c != unmatched && !m.onlyPropose && has[par.id] == 0 && m.deletesWhole(steps[:n]):
			m.out.place(m.out.starts[c], delta.Delta{{Delete: par.content.Len()}})
		default:
			m.skip(steps[:n])
		}
		steps = steps[n:]
	}
}

// deletesWhole reports whether the steps over one paragraph leave at most its line break, for another's words.
func (m *merger) deletesWhole(steps []step) bool {
	par := m.base[steps[0].paragraph]
	keepsWords := slices.ContainsFunc(steps, func(s step) bool { return s.Retain > 0 && s.offset+s.Retain > 1 })
	return steps[len(steps)-1].Delete > 0 && !keepsWords && !par.placeholder
}

// skip lists the deletions and formats among the steps over one paragraph.
func (m *merger) skip(steps []step) {
	par := m.base[steps[0].paragraph]
	text := []rune(par.content.Text())
	for _, s := range steps {
		if s.changes() && !par.placeholder {
			m.skipped = append(m.skipped, Skipped{Format: s.Retain > 0, Text: string(text[s.offset:][:s.Retain+s.Delete])})
		}
	}
}
