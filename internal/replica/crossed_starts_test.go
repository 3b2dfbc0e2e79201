package replica

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func TestWordsAtABlocksStartFollowAllOfItsWords(t *testing.T) {
	t.Parallel()
	start := delta.Delta{{Insert: "\nOne. Two.\nEnd.\n"}}
	for name, c := range map[string]struct {
		moved       int
		typed, want string
	}{
		"all of them move":        {9, "Oh ", "\n\nEnd.\nOh One. Two."},
		"some stay":               {5, "Oh ", "\nOh Two.\nEnd.\nOne. "},
		"a paragraph is typed in": {9, "New.\n", "\nNew.\n\nEnd.\nOne. Two."},
	} {
		t.Run(name, func(t *testing.T) {
			crossing(t, start, movingText(1, c.moved, start.Len()), patching(delta.Delta{{Retain: 1}, {Insert: c.typed}}), delta.Delta.Text, c.want)
		})
	}
}

// cutting hides some words as a cut does, and pasting brings them to a position of the text without them.
func cutAndPaste(at, n, to int) (cutting, pasting deed) {
	var passage text.Passage
	cutting = func(doc *text.Doc, by text.Author) ([]text.Edit, error) {
		passage, by.Cuts = doc.Passage(at, n), true
		return doc.Hide(by, at, n, text.Claim{})
	}
	return cutting, func(doc *text.Doc, by text.Author) ([]text.Edit, error) {
		return doc.Paste(by, passage, by.Replica, to)
	}
}

// styled gives each block as its type, its containers and its words.
func styled(d delta.Delta) (s string) {
	for _, op := range d {
		style := strings.Trim(op.Attributes.Get("block", "")+op.Attributes.Get("in", ""), `"`)
		s += strings.ReplaceAll(op.Insert, "\n", "¶"+style)
	}
	return s
}

func TestABlocksStyleFollowsAllOfItsWords(t *testing.T) {
	t.Parallel()
	start := delta.Delta{{Insert: "\nA\nOne.\nB\n\nC"}}
	setting := func(at int, markType, value string) deed {
		return patching(delta.Delta{{Retain: at}, {Retain: 1, Attributes: delta.Attributes{{Type: markType, Value: delta.Quote(value)}}}})
	}
	heading, toEmptyLine := inTurn(setting(2, "block", "#"), typingAt(3, "Oh ")), movingText(3, 4, 10)
	for name, c := range map[string]struct {
		ann, bob deed
		want     string
	}{
		"to an empty line":               {toEmptyLine, heading, "¶A¶#¶B¶#Oh One.¶C"},
		"and the emptied one is removed": {inTurn(toEmptyLine, hidingEach([2]int{2, 1})), heading, "¶A¶B¶#Oh One.¶C"},
		"by a cut and a paste":           {inTurn(cutAndPaste(3, 4, 6)), heading, "¶A¶#¶B¶#Oh One.¶C"},
		"less their first letter":        {inTurn(toEmptyLine, hidingEach([2]int{6, 1})), heading, "¶A¶#¶B¶#Oh ne.¶C"},
		"and the mover types on":         {inTurn(toEmptyLine, typingAt(10, "!")), heading, "¶A¶#¶B¶#Oh One.!¶C"},
		"to a block's start":             {movingText(3, 4, 11), heading, "¶A¶#¶B¶¶Oh One.C"},
		"to a block's end":               {movingText(3, 4, 9), heading, "¶A¶#¶BOh One.¶¶C"},
		"to a line with another style":   {inTurn(setting(9, "block", "`"), toEmptyLine), heading, "¶A¶#¶B¶`Oh One.¶C"},
		"only some of them":              {movingText(3, 3, 10), heading, "¶A¶#Oh .¶B¶One¶C"},
		"they are only joined":           {inTurn(hidingEach([2]int{2, 1}), movingText(10, 1, 1)), heading, "¶CAOh One.¶B¶¶"},
		"but not one that is suggested":  {toEmptyLine, inTurn(setting(2, "block", "#"), setting(2, "block.restyle", "json:{}")), "¶A¶#¶B¶One.¶C"},
		"into a list":                    {toEmptyLine, setting(2, "in", "bulletList:l"), "¶A¶bulletList:l¶B¶bulletList:lOne.¶C"},
	} {
		t.Run(name, func(t *testing.T) { crossing(t, start, c.ann, c.bob, styled, c.want) })
	}
}

func TestANewNoteFollowsItsReference(t *testing.T) {
	t.Parallel()
	start := delta.Delta{{Insert: "\nOne.\nTwo.\n\nEnd."}}
	noting := patching(delta.Delta{{Retain: 3}, noteReference, {Retain: 2}, noteMarker, {Insert: "Note"}})
	crossing(t, start, movingText(1, 4, 11), noting, outlined, "¶¶Two.¶On1e.(1¶Note)¶End.")

	// A writer has put this one at the end.
	noting = patching(delta.Delta{{Retain: 3}, noteReference, {Retain: 13}, noteMarker, {Insert: "Note"}})
	crossing(t, start, movingText(1, 4, 11), noting, outlined, "¶¶Two.¶On1e.¶End.(1¶Note)")
}
