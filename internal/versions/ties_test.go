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
	marked := func(s, mark string) delta.Delta {
		return delta.Delta{{Insert: s, Attributes: delta.Attributes{{Type: mark, Value: "true"}}}}
	}
	edited := func(markdown string, edit func(doc *blocks.Node)) [2]delta.Delta {
		file, _ := convert.Markdown.Parse([]byte(markdown))
		edit(file.Tree)
		after, _ := blocks.Write(file.Tree)
		return [2]delta.Delta{file.Text, after}
	}
	const sample, table = "\nAlpha. Two blue owls sat. Beta.\nMiddle one stays.\nDelta is last.", "|Name|Fee|Due|\n|-|-|-|\n|Alice|100|May|\n|Alice|200|June|"
	for name, texts := range map[string][2]delta.Delta{
		"a suggested move": {text(sample), slices.Concat(text("\nAlpha."), marked(" Two blue owls sat.", "deletion"),
			text(" Beta.\nMiddle one stays.\nDelta is last."), marked(" Two blue owls sat.", "insertion"))},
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
		for _, c := range changes[:len(changes)-1] {
			for _, choice := range []Choice{{Changes: []string{c.ID}}, {From: &c.From, To: &c.To}} {
				back, err := ChangeBack(version, present, Orders{}, nil, choice)
				if got := delta.Compose(present, back.Patch); err != nil || !got.Equal(ending(texts[0], "finish")) {
					t.Errorf("%s: restoring %v gives %q, %v", name, c.Parts, got.Text(), err)
				}
			}
		}
	}
}

func TestRestoringOneChangeKeepsAQuotedTableWhole(t *testing.T) {
	file, _ := convert.Markdown.Parse([]byte("|Year|Sold|\n|-|-|\n|2020|15|\n|2021|30|"))
	quoted, _ := blocks.Write(blocks.New("doc", blocks.New("blockquote", file.Tree.Content[0])))
	for _, texts := range [][2]delta.Delta{{file.Text, quoted}, {quoted, file.Text}} {
		version, present := texts[0], texts[1]
		for _, c := range Compare(version, present, Orders{}) {
			back, err := ChangeBack(version, present, Orders{}, nil, Choice{Changes: []string{c.ID}})
			if got := delta.Compose(present, back.Patch); err != nil || !got.Equal(version) {
				t.Fatalf("the table is torn: restoring %v gives %v, %v", c.Parts, got, err)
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
