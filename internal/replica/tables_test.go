package replica

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func TestCellsAtTheStartOfATableFollowItsMove(t *testing.T) {
	t.Parallel()
	book := slices.Concat(delta.Delta{{Insert: "\nx"}}, rowOf("1", "ABC"), delta.Delta{tableMarker("", true), {Insert: "\ny"}})
	moveTable := movingText(2, 11, 15)
	crossing(t, book, moveTable, movingText(8, 3, 2), asTree, "xyC|A|B|/")
	crossing(t, book, moveTable, patching(append(delta.Delta{{Retain: 2}}, rowOf("2", "abc")...)), asTree, "xya|b|c|/A|B|C|/")
}

// repathing replaces a part of every path.
func repathing(old, now string) deed {
	return func(doc *text.Doc, by text.Author) ([]text.Edit, error) {
		var patch delta.Builder
		for _, op := range doc.Delta() {
			var set delta.Attributes
			if path := op.Attributes.Get("in", ""); strings.Contains(path, old) {
				set = delta.Attributes{{Type: "in", Value: strings.Replace(path, old, now, 1)}}
			}
			patch.Retain(op.Len(), set)
		}
		return doc.Edit(by, patch.Delta())
	}
}

func TestANewRowFollowsItsTableIntoAQuotation(t *testing.T) {
	t.Parallel()
	table := slices.Concat(rowOf("1", "A"), rowOf("3", "A"), delta.Delta{tableMarker("", true)})
	addRow := patching(append(delta.Delta{{Retain: 4}}, rowOf("2", "a")...))
	crossing(t, table, repathing("table:", "blockquote:q/table:"), addRow, outlined, "((((¶A))((¶a))((¶A))))")
}

func TestANewParagraphStaysWithTheTextBeforeIt(t *testing.T) {
	t.Parallel()
	cell := tableMarker("/tableRow:1/tableCell:a", false)
	book := slices.Concat(delta.Delta{cell, {Insert: "AB"}}, rowOf("1", "A")[2:], delta.Delta{tableMarker("", true), {Insert: "\nxy"}})
	splitCell := patching(delta.Delta{{Retain: 2}, cell})
	crossing(t, book, movingText(1, 2, 8), splitCell, outlined, "(((¶)))¶xA¶By")
	cutAndPaste := func(doc *text.Doc, by text.Author) ([]text.Edit, error) {
		passage := doc.Passage(1, 2)
		cut, _ := doc.Hide(by, 1, 2, text.Claim{})
		paste, err := doc.Paste(by, passage, by.Replica, 6)
		return append(cut, paste...), err
	}
	crossing(t, book, cutAndPaste, splitCell, outlined, "(((¶)))¶xA¶By")
	crossing(t, book, movingText(7, 2, 2), patching(delta.Delta{{Retain: 8}, {Insert: "\n"}}), outlined, "(((¶Ax¶yB)))¶")
	crossing(t, book, repathing("tableCell", "tableHeader"), splitCell, outlined, "(((¶A¶B)))¶xy")

	table := append(rowOf("1", "ABC"), tableMarker("", true))
	merge := func(doc *text.Doc, by text.Author) ([]text.Edit, error) {
		moved, _ := doc.Move(by, 6, 2, 2)
		rest, err := doc.Edit(by, delta.Delta{{Retain: 2}, {Retain: 1, Attributes: cell.Attributes}, {Retain: 5}, {Delete: 1}})
		return append(moved, rest...), err
	}
	crossing(t, table, merge, patching(delta.Delta{{Retain: 8}, table[6], {Insert: "D"}}), outlined, "(((¶A¶C¶D)(¶B)))")
}

func TestACellSpansTheRowsThatBothWritersLeaveBesideIt(t *testing.T) {
	t.Parallel()
	spanning := func(n string) delta.Op {
		return delta.Op{Retain: 1, Attributes: delta.Attributes{{Type: "in.a.rowspan", Value: n}}}
	}
	table := slices.Concat(rowOf("1", "AB"), rowOf("2", "B"), rowOf("3", "B"), rowOf("4", "AB"), delta.Delta{tableMarker("", true)})
	table = delta.Compose(table, delta.Delta{spanning("3")})
	adding := func(at int, row string) deed {
		return patching(append(delta.Delta{spanning("4"), {Retain: at - 1}}, rowOf(row, "b")...))
	}
	deleting := func(at int) deed { return patching(delta.Delta{spanning("2"), {Retain: at - 1}, {Delete: 4}}) }
	crossing(t, table, adding(7, "5"), adding(11, "6"), asTree, "A|B|/b|/B|/b|/B|/A|B|/")
	crossing(t, table, deleting(7), deleting(11), asTree, "A|B|/A|B|/")
	crossing(t, table, adding(7, "5"), deleting(11), asTree, "A|B|/b|/B|/A|B|/")
	split := patching(slices.Concat(delta.Delta{spanning(""), {Retain: 6}}, cellsOf("2", "a"), delta.Delta{{Retain: 4}}, cellsOf("3", "a")))
	crossing(t, table, adding(15, "5"), split, asTree, "A|B|/a|B|/a|B|/|b|/A|B|/")
}

func TestANewParagraphStaysInItsCellIfItWasSavedUnheard(t *testing.T) {
	t.Parallel()
	table := append(rowOf("1", "A"), tableMarker("", true))
	add := patching(delta.Delta{{Retain: 2}, table[0], {Insert: "B"}})
	meeting{cuts: 6, isAnnFirst: true, isUnheard: true}.play(t, table, repathing("tableCell", "tableHeader"), add, outlined, "(((¶A¶B)))")
}

func TestNoMendCarriesBodyTextIntoATable(t *testing.T) {
	t.Parallel()
	cell := tableMarker("/tableRow:1/tableCell:a", false)
	book := slices.Concat(delta.Delta{cell, {Insert: "AB"}}, rowOf("1", "A")[2:], delta.Delta{tableMarker("", true), {Insert: "\nxy"}})
	letters := func(d delta.Delta) string { return strings.ReplaceAll(d.Text(), "\n", "") }
	crossing(t, book, movingText(1, 2, 8), patching(delta.Delta{{Retain: 2}, cell}), letters, "xABy")
}

func TestAHeaderRowAndAQuotationBothHold(t *testing.T) {
	t.Parallel()
	hasBoth := func(d delta.Delta) string {
		path := d[0].Attributes.Get("in", "")
		return strconv.FormatBool(strings.Contains(path, "blockquote") && strings.Contains(path, "tableHeader"))
	}
	table := append(rowOf("1", "A"), tableMarker("", true))
	crossing(t, table, repathing("tableCell", "tableHeader"), repathing("table:t", "blockquote:q/table:t"), hasBoth, "true")
}

func TestANewParagraphPartsNoNewFirstRowFromItsTable(t *testing.T) {
	t.Parallel()
	book := slices.Concat(delta.Delta{{Insert: "\nx"}}, rowOf("1", "A"), delta.Delta{tableMarker("", true)})
	addRow, addParagraph := patching(append(delta.Delta{{Retain: 2}}, rowOf("2", "a")...)), patching(delta.Delta{{Retain: 2}, {Insert: "\ny"}})
	// The laptops' ids decide which of the two comes first.
	crossing(t, book, addRow, addParagraph, outlined, "¶x¶y(((¶a))((¶A)))")
	crossing(t, book, addParagraph, addRow, outlined, "¶x¶y(((¶a))((¶A)))")
}
