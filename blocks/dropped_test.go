package blocks

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// A server reads old verdicts in its own process, whatever the size of the text.
func TestBlocksWithoutAVerdictCostNoMemoryEach(t *testing.T) {
	gone := delta.Op{Insert: "x"}
	gone.Attributes = delta.Attributes{{Type: Dropped, Name: "a:" + fingerprint(delta.Delta{gone}), Value: "true"}}
	empty := strings.Repeat(Marker, 100_000)
	text := delta.Delta{{Insert: empty}, gone, {Insert: empty}}
	allocations := testing.AllocsPerRun(1, func() {
		shown, restore := WithoutDropped(text)
		if shown.Text() != empty+empty || !restore.Equal(delta.Delta{{Retain: len(empty)}, gone}) || len(ClearLapsed(text)) > 0 {
			t.Error("the verdict is misread")
		}
	})
	if allocations > 100 {
		t.Errorf("%v allocations", allocations)
	}
}
