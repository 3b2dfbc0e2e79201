package edits

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/suggest"
	"github.com/stetsync/stet/internal/textdiff"
	"github.com/stetsync/stet/text"
)

// write inserts some words at a position. They are suggested if there is a signature. It reports whether they can stand there.
func write(patch *delta.Builder, doc *text.Doc, to int, words string, format delta.Attributes, signature string) bool {
	insert := func(s string, marks delta.Attributes) {
		if signature != "" {
			marks = marks.Apply(delta.Attributes{suggest.Insertion(signature, s == blocks.Marker)})
		}
		patch.Insert(s, marks)
	}
	if strings.ContainsRune(words, '\ufffc') { // it would be an inline node of no type
		return false
	}
	var style delta.Attributes
	start, end := doc.LineAround(to)
	if start < to && doc.TextAt(start, 1) == blocks.Marker {
		style = styleAt(doc, start)
	}
	lines := strings.Split(words, blocks.Marker)
	if style.Get("end", "") != "" && (len(lines) > 1 || end == start+1) { // words after a cell's end would make a new cell
		return false
	}
	insert(lines[0], format)
	plain := plainly(style)
	for i, line := range lines[1:] {
		if i+2 == len(lines) && to < end { // the rest of the block stays what it is
			insert(blocks.Marker, style)
		} else {
			insert(blocks.Marker, plain)
		}
		insert(line, format)
	}
	return true
}

func styleAt(doc *text.Doc, marker int) delta.Attributes {
	return keep(suggest.Untracked(marksAt(doc, marker)), func(a delta.Attribute) bool { return textdiff.IsStructure(a.Type) })
}

// plainly returns the style of a paragraph in the same list or cell.
func plainly(style delta.Attributes) delta.Attributes {
	return keep(style, func(a delta.Attribute) bool { return textdiff.Family(a.Type) == "in" })
}

// formatFor returns that of a range's first character. An empty range takes what typing there would.
func formatFor(doc *text.Doc, from, to int) delta.Attributes {
	after := formatAt(doc, from)
	if from < to {
		return after
	}
	before := formatAt(doc, from-1)
	format := before
	if from == 0 || doc.TextAt(from-1, 1) == blocks.Marker {
		format = after
	}
	ends := map[string]bool{} // the families that do not grow, and are on one side only
	for _, a := range format {
		if family := textdiff.Family(a.Type); family == "link" || family == "recovered" {
			ends[family] = ends[family] || before.Get(a.Type, "") != after.Get(a.Type, "")
		}
	}
	return keep(format, func(a delta.Attribute) bool {
		return !ends[textdiff.Family(a.Type)] && (a.Name == "" || before.Get(a.Type, a.Name) == after.Get(a.Type, a.Name))
	})
}

// formatAt returns the marks that say how a character looks. A marker has none.
func formatAt(doc *text.Doc, pos int) delta.Attributes {
	if pos < 0 || pos >= doc.Len() || doc.TextAt(pos, 1) == blocks.Marker {
		return nil
	}
	return keep(suggest.Untracked(marksAt(doc, pos)), func(a delta.Attribute) bool { return !textdiff.IsStructure(a.Type) })
}

func marksAt(doc *text.Doc, pos int) delta.Attributes { return doc.Range(pos, 1)[0].Attributes }

func keep(marks delta.Attributes, test func(delta.Attribute) bool) delta.Attributes {
	return slices.DeleteFunc(slices.Clone(marks), func(a delta.Attribute) bool { return !test(a) })
}
