package textdiff

import (
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestAPatchIsRightAcrossATableThatHasNoRowsLeft(t *testing.T) {
	end := delta.Op{Insert: marker, Attributes: delta.Attributes{{Type: "end", Value: "true"}, {Type: "in", Value: `"table:t"`}}}
	apart := delta.Delta{{Insert: "\nIt rained on the hills all day."}, end, {Insert: "\nWe stayed in by the fire."}}
	joined := delta.Delta{{Insert: "\nIt rained on the hills all day. We stayed in by the fire!"}}
	for _, texts := range [][2]delta.Delta{{apart, joined}, {joined, apart}} {
		if got := delta.Compose(texts[0], Diff(texts[0], texts[1]).Patch); !got.Equal(texts[1]) {
			t.Errorf("%v becomes %v", texts[0], got)
		}
	}
}
