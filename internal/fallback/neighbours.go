package fallback

import (
	"sort"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// Two people often change one paragraph far apart. An edit is then still made exactly if its neighbours, the words on
// either side of it, are unchanged and occur just once, so that there is no doubt about its place:
//
//	base      The corrupt minister spoke at length, and nobody listened.
//	laptop                                         [ and nobody listened to him.]
//	current   The minister spoke at length,[ and nobody listened.]
//
// Either all of a paragraph's edits are placed so, or none is. None is if one of them deletes: words that read the same may
// be a co-editor's new ones. So this rule adds all that was typed and takes nothing away, and can lose no word.

// neighbourSpaces is how far an edit's neighbours reach on each side: to the third space, so past two whole words, or else
// to the paragraph's edge.
const neighbourSpaces = 3

// A span is some of a paragraph's edits with their neighbours.
type span struct {
	from, to int // offsets in the paragraph
	edits    []step
}

// placeByNeighbours makes a passage within one paragraph that others have changed too, and reports whether it could.
func (m *merger) placeByNeighbours(p passage) bool {
	if p.to != p.from+1 || m.inCurrent[p.from] != unmatched || p.deletes() {
		return false
	}
	par := m.base[p.from].content
	var found []placedChange
	done := m.narrowed
	for _, s := range spansOf(p, []rune(par.Text())) {
		change := s.change()
		at, ok := m.find(&m.gaps[m.gapAt[p.from]], par.Slice(s.from, s.to), change, s.to == par.Len())
		if !ok || at < done {
			return false
		}
		found = append(found, placedChange{at: at, change: change})
		done = at + s.to - s.from
	}
	for _, c := range found {
		m.out.place(c.at, c.change)
	}
	m.narrowed = done
	return true
}

// spansOf groups a passage's edits. Those whose neighbours overlap share a span.
func spansOf(p passage, text []rune) (spans []span) {
	for _, s := range p.steps {
		if !s.changes() {
			continue
		}
		if s.paragraph != p.from { // it inserts at the end
			s.offset = len(text)
		}
		from, to := s.offset, s.offset+s.Retain+s.Delete
		for spaces := 0; from > 0 && spaces < neighbourSpaces; from-- {
			if text[from-1] == ' ' {
				spaces++
			}
		}
		for spaces := 0; to < len(text) && spaces < neighbourSpaces; to++ {
			if text[to] == ' ' {
				spaces++
			}
		}
		if len(spans) == 0 || spans[len(spans)-1].to < from {
			spans = append(spans, span{from: from})
		}
		last := &spans[len(spans)-1]
		last.to = max(last.to, to)
		last.edits = append(last.edits, s)
	}
	return spans
}

// change returns the span's edits as a patch that starts where the span does.
func (s span) change() delta.Delta {
	var patch delta.Builder
	done := s.from
	for _, edit := range s.edits {
		patch.Retain(edit.offset-done, nil).Push(edit.Op)
		done = edit.offset + edit.Retain + edit.Delete
	}
	return patch.Delta()
}

// find returns where the current text has some words of the base. They must occur once in the gap on both sides, have
// the same format there, and lack the change.
func (m *merger) find(g *gap, words, change delta.Delta, endParagraph bool) (at int, ok bool) {
	if g.baseText == "" {
		g.baseText = join(m.base[g.from.a:g.to.a]).Text() + "\n"
		g.currentText = join(m.out.current[g.from.b:g.to.b]).Text() + "\n"
	}
	before, after := words.Text(), delta.Compose(words, change).Text()
	if endParagraph {
		before += "\n"
		after += "\n"
	}
	i := onlyIndex(g.currentText, before)
	if i < 0 || onlyIndex(g.baseText, before) < 0 || after != before && strings.Contains(g.currentText, after) {
		return 0, false
	}
	at = m.out.starts[g.from.b] + utf8.RuneCountInString(g.currentText[:i])
	c := sort.SearchInts(m.out.starts, at+1) - 1
	offset := at - m.out.starts[c]
	return at, m.out.current[c].content.Slice(offset, offset+words.Len()).Equal(words)
}

// onlyIndex returns where s has part, or -1 unless it has it just once.
func onlyIndex(s, part string) int {
	i := strings.Index(s, part)
	if i < 0 || strings.Contains(s[i+1:], part) {
		return -1
	}
	return i
}
