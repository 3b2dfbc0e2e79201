package replica

import (
	"slices"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func typingAt(pos int, words string) deed {
	return patching(delta.Delta{{Retain: pos}, {Insert: words}})
}

func TestWordsInADeletedRowOrColumnKeepTheirCell(t *testing.T) {
	t.Parallel()
	start := slices.Concat(delta.Delta{{Insert: "\nT"}}, rowOf("1", "ABC"), rowOf("2", "abc"), delta.Delta{tableMarker("", true), {Insert: "\nE"}})
	firstRow, secondRow, middleColumn := [2]int{2, 10}, [2]int{12, 10}, [][2]int{{15, 3}, {5, 3}}
	for name, c := range map[string]struct {
		ann, bob deed
		want     string
	}{
		"the last row":        {hidingEach(secondRow), typingAt(20, "!"), "TA|B|C|/||!|/E"},
		"the first row":       {hidingEach(firstRow), typingAt(6, "!"), "T|!||/a|b|c|/E"},
		"two of its cells":    {hidingEach(secondRow), inTurn(typingAt(20, "!"), typingAt(14, "?")), "TA|B|C|/?||!|/E"},
		"a column":            {hidingEach(middleColumn...), typingAt(17, "!"), "TA||C|/a|!|c|/E"},
		"another column":      {hidingEach(middleColumn...), typingAt(20, "!"), "TA|C|/a|c!|/E"},
		"a row and a column":  {hidingEach(secondRow, middleColumn[1]), typingAt(20, "!"), "TA|C|/|!|/E"},
		"both of them":        {hidingEach(secondRow, middleColumn[1]), typingAt(17, "!"), "TA||C|/|!||/E"},
		"words that are away": {hidingEach(secondRow), movingText(19, 1, 2), "TcA|B|C|/E"},
		"words that arrive":   {hidingEach(secondRow), movingText(1, 1, 20), "A|B|C|/||T|/E"},
		"the whole table":     {hidingEach([2]int{2, 21}), typingAt(20, "!"), "T!E"},
	} {
		t.Run(name, func(t *testing.T) { crossing(t, start, c.ann, c.bob, asTree, c.want) })
	}
}

func TestWordsInARowThatAVerdictDropsKeepTheirCell(t *testing.T) {
	t.Parallel()
	verdict := func(doc *text.Doc, by text.Author) ([]text.Edit, error) { return doc.Hide(by, 12, 10, asVerdict) }
	for _, kind := range []string{"deletion", "insertion"} {
		start := slices.Concat(delta.Delta{{Insert: "\nT"}}, rowOf("1", "ABC"), rowOf("2", "abc"), delta.Delta{tableMarker("", true), {Insert: "\nE"}})
		for _, marker := range []int{12, 14, 15, 17, 18, 20, 21} {
			suggested := delta.Attributes{{Type: "in.2." + kind, Value: delta.Quote(`json:{"author":"Ann"}`)}}
			start = delta.Compose(start, delta.Delta{{Retain: marker}, {Retain: 1, Attributes: suggested}})
		}
		crossing(t, start, verdict, typingAt(20, "!"), asTree, "TA|B|C|/||!|/E")
	}
}

// A note from a file has no end marker.
func TestWordsInADeletedParagraphStayOutOfTheNoteAbove(t *testing.T) {
	t.Parallel()
	start := delta.Delta{{Insert: "\nA"}, noteReference, noteMarker, {Insert: "Note\nD\nE\nF"}}
	crossing(t, start, hidingEach([2]int{8, 2}), typingAt(10, "!"), outlined, "¶A1(1¶Note)¶!¶E¶F")
	crossing(t, start, hidingEach([2]int{8, 4}), typingAt(12, "!"), outlined, "¶A1(1¶Note)¶!¶F")
	crossing(t, start, hidingEach([2]int{8, 2}), typingAt(8, "!"), outlined, "¶A1(1¶Note!)¶E¶F")
}
