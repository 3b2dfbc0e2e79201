package fallback

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

var (
	setMark    = delta.Attributes{{Type: MarkType, Value: "true"}}
	removeMark = delta.Attributes{{Type: MarkType}}
)

// A paragraph is a line break, which carries its block's type, and the text up to the next line break.
type paragraph struct {
	content     delta.Delta
	id          rune // the same for equal paragraphs
	unmarkedID  rune // the same for paragraphs that are equal but for the recovered mark
	placeholder bool // it is the empty stretch before the line break that a text starts with
	typedIn     bool // it is the laptop's, which has typed some of its words
}

// edgeWords returns the paragraph's first word and its last, or "" if it has none.
func (p paragraph) edgeWords() (first, last string) {
	words := strings.Fields(p.content.Text())
	if len(words) == 0 {
		return "", ""
	}
	return words[0], words[len(words)-1]
}

func equal(a, b []paragraph) bool {
	return slices.EqualFunc(a, b, func(x, y paragraph) bool { return x.id == y.id })
}

// copiesIn counts paragraphs by their ids.
func copiesIn(paragraphs []paragraph) map[rune]int {
	copies := map[rune]int{}
	for _, par := range paragraphs {
		copies[par.id]++
	}
	return copies
}

func join(paragraphs []paragraph) (doc delta.Delta) {
	for _, par := range paragraphs {
		doc = append(doc, par.content...)
	}
	return doc
}

// startsOf returns where each paragraph starts, and then where the last one ends.
func startsOf(paragraphs []paragraph) []int {
	starts := []int{0}
	for i, par := range paragraphs {
		starts = append(starts, starts[i]+par.content.Len())
	}
	return starts
}

// A interner gives equal strings equal numbers, across all the versions of one merge.
type interner struct{ numbers map[string]rune }

func (n *interner) number(key []byte) rune {
	if n.numbers == nil {
		n.numbers = map[string]rune{}
	}
	number, known := n.numbers[string(key)]
	if !known {
		number = rune(len(n.numbers) + 1)
		n.numbers[string(key)] = number
	}
	return number
}

func (n *interner) formatNumber(format delta.Attributes) rune {
	return n.number(delta.Delta{{Retain: 1, Attributes: format}}.AppendJSON(nil))
}

// split divides a document into paragraphs. Text before the first line break has no line break of its own, so one is
// put first in every document. Any paragraph can then follow any other without running into it.
func (n *interner) split(doc delta.Delta) []paragraph {
	return n.paragraphs(slices.Concat(delta.Delta{{Insert: "\n"}}, doc), true)
}

// paragraphs divides a text that starts with a line break, or is empty. If it is first, that is the one which split adds.
func (n *interner) paragraphs(doc delta.Delta, first bool) (paragraphs []paragraph) {
	if len(doc) == 0 {
		return nil
	}
	var content delta.Delta
	var key, unmarkedKey keyWriter
	endParagraph := func() {
		paragraphs = append(paragraphs, paragraph{content: content, id: n.number(key.bytes), unmarkedID: n.number(unmarkedKey.bytes)})
		content = nil
		key = keyWriter{}
		unmarkedKey = keyWriter{}
	}
	for _, op := range doc {
		format := n.formatNumber(op.Attributes)
		unmarkedFormat := n.formatNumber(op.Attributes.Apply(removeMark))
		for rest := op.Insert; rest != ""; {
			if rest[0] == '\n' && content != nil {
				endParagraph()
			}
			piece := firstLine(rest)
			rest = rest[len(piece):]
			content = append(content, delta.Op{Insert: piece, Attributes: op.Attributes})
			key.write(piece, format)
			unmarkedKey.write(piece, unmarkedFormat)
		}
	}
	endParagraph()
	paragraphs[0].placeholder = first && paragraphs[0].content.Len() == 1
	return paragraphs
}

// firstLine returns s up to its next line break, not counting one that it starts with.
func firstLine(s string) string {
	if next := strings.IndexByte(s[1:], '\n'); next >= 0 {
		return s[:1+next]
	}
	return s
}

// unformatted returns stand-ins for some paragraphs, which are equal if their words are.
func (n *interner) unformatted(paragraphs []paragraph) (plain []paragraph) {
	for _, par := range paragraphs {
		par.id = n.number([]byte(par.content.Text()))
		plain = append(plain, par)
	}
	return plain
}

// A keyWriter spells out formatted text in bytes that do not depend on how the text was divided into ops.
type keyWriter struct {
	bytes  []byte
	format rune
}

func (w *keyWriter) write(text string, format rune) {
	if format != w.format {
		const neverInUTF8 = 0xff
		w.bytes = binary.AppendUvarint(append(w.bytes, neverInUTF8), uint64(format))
		w.format = format
	}
	w.bytes = append(w.bytes, text...)
}

// A multiset counts paragraphs, whether or not they are marked as recovered.
type multiset map[rune]int

func multisetOf(paragraphs []paragraph) multiset {
	s := multiset{}
	for _, par := range paragraphs {
		if !par.placeholder {
			s[par.unmarkedID]++
		}
	}
	return s
}

// take removes one copy of a paragraph, and reports whether there was one.
func (s multiset) take(par paragraph) bool {
	if par.placeholder || s[par.unmarkedID] == 0 {
		return false
	}
	s[par.unmarkedID]--
	return true
}
