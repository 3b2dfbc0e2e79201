//go:build linux

package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A replay is Peritext over RGA, never compacted, written from "A history" in docs/formats.md and replay/README.md. It takes every edit that anybody made,
// each with the index at which it was logged, and reads as any subset of them.
type replay struct {
	root     char
	chars    map[Stamp]*char
	numbered [][]*char         // what each cut numbers
	kept     map[Stamp][]*char // by each Keep
	claims   int
	marks    []*mark
	order    []*char // nil if stale
}

// A birth says which readers hold an edit: those at or past its index, and those that have it unsent.
type birth struct {
	stamp Stamp
	index uint64
}

const never = ^uint64(0)

type char struct {
	stamp    Stamp
	r        rune
	born     birth
	deaths   []birth
	children []*char
	place    int
	move     *move // if it is a slot

	hides, keeps []*claim
	hiding
}

type mark struct {
	Edit
	stretch
}

func newReplay() *replay {
	return &replay{chars: map[Stamp]*char{}, kept: map[Stamp][]*char{}, numbered: [][]*char{nil}}
}

// find returns the character that is offset past a name, or the root for the edge.
func (p *replay) find(e *Edit, n Name, offset uint64) *char {
	switch {
	case n == Name{}:
		return &p.root
	case n.Number == 0:
		n.Stamp.Tick += offset
		return p.chars[n.Stamp]
	case n.Stamp != Stamp{}: // its place in a Keep
		if kept := p.kept[n.Stamp]; n.Number+offset <= uint64(len(kept)) {
			return kept[n.Number+offset-1]
		}
	case e.Stamp.Cut < uint64(len(p.numbered)) && n.Number+offset <= uint64(len(p.numbered[e.Stamp.Cut])):
		return p.numbered[e.Stamp.Cut][n.Number+offset-1]
	}
	return nil
}

// add reports whether all that the edit names exists, and is what it says.
func (p *replay) add(e Edit, index uint64) bool {
	born, at, end := birth{e.Stamp, index}, p.find(&e, e.At, 0), p.find(&e, e.End, 0)
	if at == nil || end == nil {
		return false
	}
	typed := e.typed()
	if e.Op == opMove {
		typed = "\x00"
	}
	for i, r := range []rune(typed) {
		c := &char{stamp: e.Stamp, r: r, born: born}
		c.stamp.Tick += uint64(i)
		p.chars[c.stamp], at.children, at, p.order = c, append(at.children, c), c, nil
	}
	var spanned []*char
	for _, s := range e.Spans {
		for i := range s.Len {
			spanned = append(spanned, p.find(&e, s.From, i))
		}
	}
	if slices.Contains(spanned, nil) {
		return false
	}
	switch e.Op {
	case opDelete:
		for _, c := range spanned {
			if c.move == nil {
				c.deaths = append(c.deaths, born)
			}
		}
	case opMark:
		i, _ := slices.BinarySearchFunc(p.marks, e.Stamp, func(m *mark, s Stamp) int { return m.Stamp.compare(s) })
		p.marks = slices.Insert(p.marks, i, &mark{e, stretch{born, at, end, e.Through}})
	case opMove:
		return p.addRanges(&e, at)
	case opHide, opKeep:
		p.claims++
		return p.lay(&claim{Edit: &e, born: born, nth: p.claims, window: uint64(len(p.numbered) - 1)}, spanned)
	}
	return true
}

func always(birth) bool { return true }

// upTo holds the log as far as an index.
func upTo(index uint64) func(birth) bool { return func(b birth) bool { return b.index <= index } }

// cut numbers, in stored order, all that is neither deleted nor closed.
func (p *replay) cut(index uint64, early bool) {
	var hidden, numbered []*char
	for _, c := range p.inOrder() {
		if len(c.deaths) == 0 && c.hidden(always) {
			hidden = append(hidden, c)
		}
	}
	age(hidden, index, early)
	for _, c := range p.inOrder() {
		if len(c.deaths) == 0 && c.closed == 0 {
			numbered = append(numbered, c)
		}
	}
	p.numbered = append(p.numbered, numbered)
}

// inOrder returns all that there has ever been, in stored order.
func (p *replay) inOrder() []*char {
	if p.order == nil {
		for stack := []*char{&p.root}; len(stack) > 0; { // the highest sibling is popped first
			c := stack[len(stack)-1]
			slices.SortFunc(c.children, func(a, b *char) int { return a.stamp.compare(b.stamp) })
			c.place = len(p.order)
			stack, p.order = append(stack[:len(stack)-1], c.children...), append(p.order, c)
		}
		p.root.place = len(p.order) // as the end of a stretch
	}
	return p.order[1:]
}

// stored returns the visible characters and the slots, in stored order.
func (p *replay) stored(holds func(birth) bool) (text []*char) {
	for _, c := range p.inOrder() {
		if c.shows(holds) || c.move != nil && holds(c.born) && !c.deleted(holds) {
			text = append(text, c)
		}
	}
	return text
}

// visible returns the characters as they are read.
func (p *replay) visible(holds func(birth) bool) (text []*char) {
	stored := p.stored(holds)
	for _, i := range readingOrder(stored, holds) {
		text = append(text, stored[i])
	}
	return text
}

// between returns a replay that is quick, and reads the same, for those who hold at least some edits and at most others.
func (p *replay) between(least, most func(birth) bool) *replay {
	narrow := &replay{order: []*char{nil}}
	for _, c := range p.inOrder() {
		keptMeanwhile := func(keep *claim) bool { return !least(keep.born) && most(keep.born) }
		if !c.deleted(least) && (!c.hidden(least) || slices.ContainsFunc(c.keeps, keptMeanwhile)) && most(c.born) {
			narrow.order = append(narrow.order, c)
		}
	}
	for _, m := range p.marks {
		if i, j := m.in(narrow.inOrder()); i < j && most(m.born) {
			narrow.marks = append(narrow.marks, m)
		}
	}
	return narrow
}

// holding holds the log as far as an index, and some unsent edits.
func holding(index uint64, unsent []Stamp) func(birth) bool {
	own := map[Stamp]bool{}
	for _, s := range unsent {
		own[s] = true
	}
	return func(b birth) bool { return b.index <= index || own[b.stamp] }
}

// read returns each visible character with its formatting.
func (p *replay) read(index uint64, unsent []Stamp) []string { return p.glyphs(holding(index, unsent)) }

func (p *replay) glyphs(holds func(birth) bool) (glyphs []string) {
	text := p.stored(holds)
	values := make([]map[Key]string, len(text))
	order := readingOrder(text, holds)
	for _, i := range order {
		values[i] = map[Key]string{}
	}
	for _, m := range p.marks { // by rising stamp, so the highest wins
		if holds(m.born) && m.Key.Type != "stet:anchor" { // which no reading shows
			for i, j := m.in(text); i < j; i++ {
				if values[i] != nil {
					values[i][m.Key] = m.Value
				}
			}
		}
	}
	for _, i := range order {
		set := map[string]bool{}
		for key, value := range values[i] {
			if value != "" && key.Name != "" {
				set[key.Type+":"+key.Name] = true
			} else if value != "" {
				set[key.Type+"="+value] = true
			}
		}
		glyphs = append(glyphs, string(text[i].r)+spell(set))
	}
	return glyphs
}

// glyphsOf puts a Quill Delta in the form that read returns.
func glyphsOf(pieces []Piece) (glyphs []string) {
	for _, p := range pieces {
		set := map[string]bool{}
		for kind, value := range p.Attributes {
			names, overlaps := value.([]any)
			for _, name := range names {
				set[fmt.Sprint(kind, ":", name)] = true
			}
			if !overlaps {
				set[kind+"="+asJSON(value)] = true
			}
		}
		format := spell(set)
		for _, r := range p.Insert {
			glyphs = append(glyphs, string(r)+format)
		}
	}
	return glyphs
}

func spell(set map[string]bool) string { return strings.Join(slices.Sorted(maps.Keys(set)), ",") }
