package player

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/view"
)

const threeLines = "¶One¶Two three¶End"

func TestAnUndoTakesOffAStyleThatHasFollowedItsWords(t *testing.T) {
	b := newTable(0, threeLines)
	b.ben.perform(gesture{verb: "mark", at: 4, n: 1, with: "block=heading"})
	b.ann.moveWordsOf(1, 1, func() {})
	b.merge()
	b.ben.undo()
	if got := b.merge(); got != "¶One¶End¶Two three" {
		t.Errorf("the style is still there: %s", got)
	}
}

func TestAnUndoneCorrectionAtAMovedStartGivesTheWordBackWhole(t *testing.T) {
	b := newTable(0, threeLines)
	b.ben.perform(gesture{verb: "type", at: 5, with: "Oh "})
	b.ben.patch(8, 3, unspell("Six"), view.Manner{})
	b.ann.moveWordsOf(1, 1, func() {
		b.ann.sync()
		b.ben.sync()
	})
	b.merge()
	b.ben.undo()
	if got := b.merge(); !strings.HasSuffix(got, "¶Oh Two three") {
		t.Errorf("the word is torn: %s", got)
	}
}

func TestAParagraphThatIsTypedInAndMovedStaysMovedWhileItsWordsAreCut(t *testing.T) {
	b := newTable(0, threeLines)
	b.ben.perform(gesture{verb: "move", at: 4, n: 10, to: 18})
	b.ben.perform(gesture{verb: "type", at: 9, with: "Oh "})
	b.ann.patch(5, 9, nil, view.Manner{Cut: true})
	b.ann.patch(4, 1, nil, view.Manner{})
	b.ben.sync()
	b.merge()
	b.ann.undo()
	b.ann.undo()
	if got := b.merge(); got != "¶One¶End¶Oh Two three" {
		t.Errorf("all read %s", got)
	}
}

func TestFirstWordsFollowAParagraphThatTheirWriterHasRearranged(t *testing.T) {
	b := newTable(0, "¶One¶Two six¶End")
	b.ben.perform(gesture{verb: "move", at: 9, n: 3, to: 5})
	b.ben.perform(gesture{verb: "type", at: 5, with: "Oh "})
	b.ann.moveWordsOf(1, 1, func() { b.merge() })
	if got := b.merge(); got != "¶One¶End¶Oh sixTwo " {
		t.Errorf("they have stayed behind: %s", got)
	}
}

func TestUndoneMovesOfOneParagraphJoinNoOthers(t *testing.T) {
	knownbug.Open(t, "YK3", "two paragraphs are joined")
	b := newTable(0, "¶One¶Two¶End")
	b.ben.perform(gesture{verb: "move", at: 4, n: 4, to: 12})
	b.ann.moveWordsOf(1, 1, func() { b.merge() })
	b.merge()
	b.ben.undo()
	if got := b.merge(); !strings.Contains(got, "¶Two") {
		t.Errorf("two paragraphs are joined: %s", got)
	}
}

func TestAnUndoneCorrectionAfterANewBreakGivesItsWordBackWhole(t *testing.T) {
	knownbug.Open(t, "YK8", "the word is torn")
	b := newTable(0, "¶One¶Two six¶End")
	b.ben.perform(gesture{verb: "enter", at: 9, with: "¶Oh "})
	b.ben.perform(gesture{verb: "replace", at: 13, n: 3, with: "ten"})
	b.ann.moveWordsOf(1, 0, func() {})
	b.merge()
	b.ben.undo()
	if got := b.merge(); !strings.Contains(got, "six") {
		t.Errorf("the word is torn: %s", got)
	}
}
