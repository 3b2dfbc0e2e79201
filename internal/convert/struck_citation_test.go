package convert

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
)

func TestStrikingOneOfTwoCitationsLeavesTheNote(t *testing.T) {
	text := parse(t, Markdown, "Tides[^1] and winds[^1].\n\n[^1]: Log, page 12.\n")
	for which := range 2 {
		file := must(Word.Parse(Word.Render(&document.Document{Text: text, Version: text.Digest()})))
		id := document.References(file.Tree)[which]
		for cited := range file.Tree.All() {
			for n := range cited.All() {
				if cited.Attrs.String("id") == id && (n.Text != "" || n.Type == "footnoteReference") {
					n.Marks = append(n.Marks, blocks.Mark{Type: "deletion", Attrs: blocks.Attrs{"author": "Cy"}})
				}
			}
		}
		file.Text = must(blocks.Write(file.Tree))
		got := render(Markdown, delta.Compose(text, must(Word.Patch(text, nil, file))))
		if strings.Count(got, "<del") != 1 || !strings.HasSuffix(got, "[^1]: Log, page 12.\n") {
			t.Errorf("striking citation %d gives %q", which, got)
		}
	}
}
