package protocol

import (
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// The unseen edits of an action must not get it refused: a commenter's typing, or a deletion in a full manuscript.
func TestUnseenEditsAreAllowedAsTheirActionIs(t *testing.T) {
	doc, by := text.New(), text.Author{Replica: 1}
	typed, _ := doc.Edit(by, delta.Delta{{Insert: "\nOne", Attributes: delta.Attributes{{Type: "bold", Value: "true"}}}})
	if !text.StartsWithFence(typed[1:]) || TakesAway(typed) || !TakesAway(typed[2:]) {
		t.Errorf("only a whole fence takes nothing away: %v", typed)
	}
	hidden, _ := doc.Hide(by, 0, 4, text.Claim{})
	if len(hidden) != 2 || !MakesRoom(&hidden[0]) || !MakesRoom(&hidden[1]) {
		t.Errorf("not all of a block's deletion makes room: %v", hidden)
	}
}
