package light

import (
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// Positions in this file count the characters that the laptop's cut numbers, in its section or not, in stored order.
// The laptop cannot tell which of them still show, so a few of these edits fall on text that is gone.

// Numbered returns how many such characters there are, at least.
func (m *Manuscript) Numbered() int { return m.numbered }

func numbered(pos int) text.Name { return text.Name{Number: uint32(pos + 1)} }

// Replace puts a word, with some marks, in the place of the n characters at each position. That is one action, and has
// the edits that the editor makes for it.
func (m *Manuscript) Replace(matches []int, n int, word string, marks []delta.Attribute) (edits []text.Edit) {
	for _, at := range matches {
		typed := m.write(text.Edit{Kind: text.Insert, At: numbered(at), Text: word})
		edits = append(edits, typed)
		first, last := text.Name{Stamp: typed.Stamp}, text.Name{Stamp: typed.LastStamp()}
		for _, a := range marks {
			edits = append(edits, m.write(text.Edit{Kind: text.Mark, At: first, End: last, Through: true, Key: text.Key{Type: a.Type}, Value: a.Value}))
		}
		old := []text.Span{{From: numbered(at), Len: uint32(n)}}
		edits = append(edits, m.write(text.Edit{Kind: text.Hide, Spans: old, Claim: text.Claim{Size: uint32(n)}}))
	}
	m.options.Book.add(m.holds, -n*len(matches))
	m.made++
	return edits
}

// Shift moves n characters to a position outside them. Neither may be at an end of the text. Having no text, the laptop
// leaves out the Keep that the editor would add.
func (m *Manuscript) Shift(at, n, to int) []text.Edit {
	m.made++
	passage := []text.Range{{At: numbered(at), End: numbered(at + n)}}
	return []text.Edit{m.write(text.Edit{Kind: text.Move, At: numbered(to - 1), Claim: text.Claim{Size: uint32(n)}, Ranges: passage})}
}
