//go:build linux

package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A replay is Peritext over RGA, never compacted, written from docs/design.md. It takes every edit that anybody made,
// each with the index at which it was logged, and reads as any subset of them.
type replay struct {
	root     char
	chars    map[Stamp]*char
	numbered [][]*char // each cut's visible text
	marks    []mark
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
}

type mark struct {
	Edit
	born     birth
	from, to *char
}

func newReplay() *replay { return &replay{chars: map[Stamp]*char{}, numbered: [][]*char{nil}} }

// find returns the character that is offset past a name, or the root for the edge.
func (p *replay) find(e *Edit, n Name, offset uint64) *char {
	switch {
	case n == Name{}:
		return &p.root
	case n.Number == 0:
		n.Stamp.Tick += offset
		return p.chars[n.Stamp]
	case e.Stamp.Cut < uint64(len(p.numbered)) && n.Number+offset <= uint64(len(p.numbered[e.Stamp.Cut])):
		return p.numbered[e.Stamp.Cut][n.Number+offset-1]
	}
	return nil
}

// add reports whether all that the edit names exists.
func (p *replay) add(e Edit, index uint64) bool {
	born, at, end := birth{e.Stamp, index}, p.find(&e, e.At, 0), p.find(&e, e.End, 0)
	if at == nil || end == nil {
		return false
	}
	for _, r := range e.Text {
		c := &char{stamp: e.Stamp, r: r, born: born}
		p.chars[c.stamp], at.children, at, p.order = c, append(at.children, c), c, nil
		e.Stamp.Tick++
	}
	for _, s := range e.Spans {
		for i := range s.Len {
			c := p.find(&e, s.From, i)
			if c == nil {
				return false
			}
			c.deaths = append(c.deaths, born)
		}
	}
	if e.Op == opMark {
		i, _ := slices.BinarySearchFunc(p.marks, e.Stamp, func(m mark, s Stamp) int { return m.Stamp.compare(s) })
		p.marks = slices.Insert(p.marks, i, mark{e, born, at, end})
	}
	return true
}

func (p *replay) cut() {
	p.numbered = append(p.numbered, p.visible(func(birth) bool { return true }))
}

func (p *replay) visible(holds func(birth) bool) (text []*char) {
	if p.order == nil {
		for stack := []*char{&p.root}; len(stack) > 0; { // the highest sibling is popped first
			c := stack[len(stack)-1]
			slices.SortFunc(c.children, func(a, b *char) int { return a.stamp.compare(b.stamp) })
			c.place = len(p.order)
			stack, p.order = append(stack[:len(stack)-1], c.children...), append(p.order, c)
		}
		p.root.place = len(p.order) // as a mark's end
	}
	for _, c := range p.order[1:] {
		if holds(c.born) && !slices.ContainsFunc(c.deaths, holds) {
			text = append(text, c)
		}
	}
	return text
}

// read returns each visible character with its formatting.
func (p *replay) read(index uint64, unsent []Stamp) []string {
	own := map[Stamp]bool{}
	for _, s := range unsent {
		own[s] = true
	}
	return p.glyphs(func(b birth) bool { return b.index <= index || len(own) > 0 && own[b.stamp] })
}

func (p *replay) glyphs(holds func(birth) bool) (glyphs []string) {
	text := p.visible(holds)
	values := make([]map[Key]string, len(text))
	for i := range values {
		values[i] = map[Key]string{}
	}
	for _, m := range p.marks { // by rising stamp, so the highest wins
		if holds(m.born) {
			i, _ := slices.BinarySearchFunc(text, m.from.place, func(c *char, place int) int { return c.place - place })
			for ; i < len(text) && (text[i].place < m.to.place || m.Through && text[i] == m.to); i++ {
				values[i][m.Key] = m.Value
			}
		}
	}
	for i, c := range text {
		set := map[string]bool{}
		for key, value := range values[i] {
			if value != "" && key.Name != "" {
				set[key.Type+":"+key.Name] = true
			} else if value != "" {
				set[key.Type+"="+value] = true
			}
		}
		glyphs = append(glyphs, string(c.r)+spell(set))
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
