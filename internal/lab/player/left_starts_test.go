package player

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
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
	knownbug.Open(t, "YK1", "his words have stayed behind")
	checkFirstWordsFollow(t, func(ben *hand) { ben.perform(gesture{verb: "enter", at: 5, with: "New¶Oh "}) })
}

func TestFirstWordsGoWithAParagraphThatBothHaveMoved(t *testing.T) {
	knownbug.Open(t, "YK1", "his words have stayed behind")
	checkFirstWordsFollow(t, func(ben *hand) {
		ben.perform(gesture{verb: "type", at: 5, with: "Oh "})
		ben.moveWordsOf(1, 0, func() {})
	})
}
