package edits

import (
	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A Section reaches from a heading's marker to the next heading that is not below it.
type Section struct {
	Title string `json:"title"`
	Level int    `json:"level"`
	From  int    `json:"from"`
	To    int    `json:"to"`
}

// Outline returns the sections in order. A heading in a list, a table or a quotation starts none.
func Outline(doc *text.Doc) []Section {
	all := []Section{}
	var open []int
	for _, m := range doc.MarksWhere(func(a delta.Attribute) bool { return a.Type == "block" && a.Value == `"heading"` }) {
		for pos := m.At; pos < m.At+m.Len; pos++ {
			level := doc.OutlineLevel(pos)
			if level == text.BodyLevel || doc.TextAt(pos, 1) != blocks.Marker {
				continue
			}
			for ; len(open) > 0 && all[open[len(open)-1]].Level >= level; open = open[:len(open)-1] {
				all[open[len(open)-1]].To = pos
			}
			_, end := doc.LineAround(pos + 1)
			open, all = append(open, len(all)), append(all, Section{doc.TextAt(pos+1, end-pos-1), level, pos, doc.Len()})
		}
	}
	return all
}

// WholeBlocks widens a range to the blocks that have any of its characters.
func WholeBlocks(doc *text.Doc, from, to int) (int, int) {
	if to = min(to, doc.Len()); from >= to {
		return to, to
	}
	from, _ = doc.LineAround(from + 1)
	_, to = doc.LineAround(to)
	return from, to
}
