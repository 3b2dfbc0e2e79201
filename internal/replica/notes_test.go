package replica

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

func TestAFootnoteStaysInOnePiece(t *testing.T) {
	t.Parallel()
	in := delta.Attribute{Type: "in", Value: `"footnote:f"`}
	block := delta.Op{Insert: "\n", Attributes: delta.Attributes{in, {Type: "in.f.id", Value: `"1"`}}}
	end := delta.Op{Insert: "\n", Attributes: delta.Attributes{{Type: "end", Value: "true"}, in}}
	start := delta.Delta{{Insert: "\nOne\nTwo"}, block, {Insert: "Note\nEnd"}}
	add := patching(delta.Delta{{Retain: 13}, block, {Insert: "Also"}, end})
	read := func(d delta.Delta) string {
		var all []string
		for _, node := range blocks.Read(d).Content {
			all = append(all, wordsIn(node))
		}
		return strings.Join(all, "/")
	}
	crossing(t, start, movingText(8, 5, 4), add, read, "One/NoteAlso/Two/End")
	crossing(t, start, movingText(8, 5, 17), add, read, "One/Two/End/NoteAlso")
	crossing(t, start, add, add, read, "One/Two/NoteAlsoAlso/End")
}
