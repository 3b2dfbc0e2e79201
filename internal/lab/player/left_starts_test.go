package player

import (
	"fmt"
	"strings"
	"testing"
)

// checkFirstWordsFollow has Ann cut and paste the words of a paragraph, while Ben puts "Oh " before them.
func checkFirstWordsFollow(t *testing.T, his func(ben *hand)) {
	b := newTable(0, "¶One¶Two three¶End")
	his(b.ben)
	b.ann.moveWordsOf(1, 0, func() {})
	if got := b.merge(); !strings.Contains(got, "¶Oh Two three") {
		t.Errorf("his words have stayed behind: %s", got)
	}
}

func TestFirstWordsThatFollowANewBreakGoWithTheirParagraph(t *testing.T) {
	checkFirstWordsFollow(t, func(ben *hand) { ben.perform(gesture{verb: "enter", at: 5, with: "New¶Oh "}) })
}

func TestFirstWordsGoWithAParagraphThatBothHaveMoved(t *testing.T) {
	checkFirstWordsFollow(t, func(ben *hand) {
		ben.perform(gesture{verb: "type", at: 5, with: "Oh "})
		ben.moveWordsOf(1, 0, func() {})
	})
}

// So it is for whatever a writer types in a paragraph, if they also press Enter at its start. Their undos then leave no trace.
func linesFollowTheirWordsPastANewBreak(seed uint64) (*table, bool) {
	const plain = "¶AaBbCc{block=heading:¶}DdEeFf¶GgHhIi¶JjKkLl"
	t, twin := newTable(seed, plain), newTable(seed, plain)
	nth, removal := t.IntN(3), t.IntN(3)
	own := "ABCDEFGHI"[3*nth:][:3]
	t.part()
	first := gesture{verb: "enter", at: 7*nth + 1, with: []string{"¶", "¶Yy", "Xx¶Yy", "Xx¶¶Yy"}[t.IntN(4)]}
	if nth == 1 {
		first.with = strings.ReplaceAll(first.with, "¶", "{block=heading:¶}")
	}
	t.ben.perform(first)
	twin.ben.perform(first)
	for range t.IntN(3) {
		if d, ok := t.ben.choose("type type replace backspace retype", strings.Replace("ABCDEFGHIJKLX", own, "", 1)); ok {
			t.ben.perform(d)
			twin.ben.perform(d)
		}
	}
	at := strings.IndexAny(t.ben.Doc().Text(), own)
	if at < 0 { // a move saves the words from that
		return t, true
	}
	twin.ben.moveWordsOf(strings.Count(t.ben.Doc().Text()[:at], "\n")-1, 0, func() {})
	t.ann.moveWordsOf(nth, removal/2*2, func() {
		if t.IntN(4) == 0 {
			t.ann.sync()
			t.maybeCut()
		}
	})
	if t.IntN(2) == 0 {
		t.ben.sync()
	}
	t.merge()
	if !t.same(fmt.Sprint(t.ann.paragraphs(own, true)), fmt.Sprint(twin.ben.paragraphs(own, true))) {
		return t, false
	}
	for range 3 {
		t.ben.undo()
	}
	t.merge()
	return t, t.same(fmt.Sprint(t.ann.paragraphs("", false)), fmt.Sprint(newTable(seed, plain).ann.paragraphs("", false)))
}

func TestLawsOfLinesPastANewBreak(t *testing.T) {
	t.Parallel()
	checkLaw(t, linesFollowTheirWordsPastANewBreak)
}
