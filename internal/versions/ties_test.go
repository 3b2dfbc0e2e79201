package versions

import (
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert"
)

func TestRestoringAPartOfAThingRestoresAllOfIt(t *testing.T) {
	text := func(s string) delta.Delta { return delta.Delta{{Insert: s}} }
	edited := func(markdown string, edit func(doc *blocks.Node)) [2]delta.Delta {
		file, _ := convert.Markdown.Parse([]byte(markdown))
		edit(file.Tree)
		after, _ := blocks.Write(file.Tree)
		return [2]delta.Delta{file.Text, after}
	}
	const table = "|Name|Fee|Due|\n|-|-|-|\n|Alice|100|May|\n|Alice|200|June|"
	for name, texts := range map[string][2]delta.Delta{
		"a first line": {text("First words here.\nSecond ones stay."), text("Second ones stay.")},
		"a row":        edited(table, func(doc *blocks.Node) { doc.Content[0].Content = slices.Delete(doc.Content[0].Content, 1, 2) }),
		"a column": edited(table, func(doc *blocks.Node) {
			for _, row := range doc.Content[0].Content {
				row.Content = slices.Delete(row.Content, 1, 2)
			}
		}),
		"a footnote": edited("It stands. A claim[^1] falls.\n\n[^1]: The note.", func(doc *blocks.Node) {
			doc.Content = []*blocks.Node{blocks.New("paragraph", blocks.Text("It stands."))}
		}),
	} {
		ending := func(d delta.Delta, s string) delta.Delta {
			return joined([]delta.Delta{d, text("\nSame.\nThe " + s + ".")})
		}
		version, present := ending(texts[0], "end"), ending(texts[1], "finish")
		changes := Compare(version, present, Orders{})
		if changes = changes[:len(changes)-1]; name == "a first line" {
			changes = changes[:1] // the other is only the next line's marker
		}
		for _, c := range changes {
			for _, choice := range []Choice{{Changes: []string{c.ID}}, {From: &c.From, To: &c.To}} {
				back, err := ChangeBack(version, present, Orders{}, nil, choice)
				if got := delta.Compose(present, back.Patch); err != nil || !got.Equal(ending(texts[0], "finish")) {
					t.Errorf("%s: restoring %v gives %q, %v", name, c.Parts, got.Text(), err)
				}
			}
		}
	}
}

func TestTheWordsOfADeletedParagraphComeBackInOne(t *testing.T) {
	const was = "\nChapter One\nIt was a dark night.\nThe end."
	present := delta.Delta{{Insert: "\nChapter One\nThe end."}}
	for _, words := range []string{"It was a dark night.", "a dark"} {
		from := strings.Index(was, words)
		back, _ := ChangeBack(delta.Delta{{Insert: was}}, present, Orders{}, nil, Choice{From: &from, To: new(from + len(words))})
		if got := delta.Compose(present, back.Patch).Text(); got != "\nChapter One\n"+words+"\nThe end." {
			t.Errorf("it reads %q", got)
		}
	}
}
