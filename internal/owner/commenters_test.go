package owner

import (
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

func TestACommenterChangesOnlyItsOwnAnchorsAndNoTitle(t *testing.T) {
	own := text.Key{Type: text.AnchorType, Name: text.AnchorName("bo", 7)}
	title := text.Key{Type: text.DetailType}
	for _, key := range []text.Key{own, title, {Type: text.AnchorType, Name: text.AnchorName("ann", 7)}, {Type: text.AnchorType, Name: "7"}} {
		for _, value := range []string{"true", ""} {
			e := &manuscriptlog.Entry{Kind: manuscriptlog.Edits, Edits: []text.Edit{{Kind: text.Mark, Key: key, Value: value}}}
			if got := mayComeFromCommenter(e, "bo"); got != (key == own) {
				t.Errorf("Bo may set %v to %q: %v", key, value, got)
			}
		}
	}
	if !protocol.TakesAway([]text.Edit{{Kind: text.Mark, Key: title, Value: `"x"`}}) {
		t.Error("a commenter may give the comments a title")
	}
}
