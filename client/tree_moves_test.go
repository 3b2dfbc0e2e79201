package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
)

func paragraphs(texts ...string) (all []*blocks.Node) {
	for _, words := range texts {
		all = append(all, blocks.New("paragraph", blocks.Text(words)))
	}
	return all
}

func TestAnOfflineCorrectionGoesWithTheNodeThatEditTreeMoves(t *testing.T) {
	row := func(drug, dose string) *blocks.Node {
		return blocks.New("tableRow", blocks.New("tableCell", paragraphs(drug)...), blocks.New("tableCell", paragraphs(dose)...))
	}
	for name, c := range map[string]struct {
		book   []*blocks.Node
		change func(doc *blocks.Node)
		want   string // after the first 5 has become a 2
	}{
		"sorted rows": {
			[]*blocks.Node{blocks.New("table", row("Warfarin", "5 mg"), row("Aspirin", "300 mg"), row("Codeine", "30 mg"))},
			func(doc *blocks.Node) {
				slices.SortFunc(doc.Content[0].Content, func(a, b *blocks.Node) int { return strings.Compare(a.PlainText(), b.PlainText()) })
			},
			"Aspirin 300 mg Codeine 30 mg Warfarin 2 mg",
		},
		"like clauses that are reordered and lettered anew": {
			paragraphs("a) pay 5 pounds.", "b) pay 5 pounds.", "c) pay 5 pounds."),
			func(doc *blocks.Node) {
				doc.Content = append(doc.Content[1:], doc.Content[0])
				for i, clause := range doc.Content {
					clause.Content[0].Text = fmt.Sprintf("%c) pay 5 pounds.", 'a'+i)
				}
			},
			"a) pay 5 pounds. b) pay 5 pounds. c) pay 2 pounds.",
		},
		"a paragraph that is put in a cell": {
			append(paragraphs("Take 5 mg.", "Or else:"), blocks.New("table", row("Aspirin", "300 mg"))),
			func(doc *blocks.Node) {
				cell := doc.Content[2].Content[0].Content[1]
				cell.Content, doc.Content = append(cell.Content, doc.Content[0]), doc.Content[1:]
			},
			"Or else: Aspirin 300 mg Take 2 mg.",
		},
		"a split whose second half is a new node": {
			paragraphs("This is the first of two. Take 5 mg with water.", "The end."),
			func(doc *blocks.Node) {
				doc.Content[0].Content[0].Text = "This is the first of two."
				doc.Content = slices.Insert(doc.Content, 1, paragraphs("Take 5 mg with water.")...)
			},
			"This is the first of two. Take 2 mg with water. The end.",
		},
		"text nodes that are added to a distant paragraph": {
			paragraphs("Packs of 30", "Take 5 mg a day.", "Keep it dry.", "It thins the blood."),
			func(doc *blocks.Node) {
				last := doc.Content[3]
				last.Content = append(last.Content, blocks.Text(" "), doc.Content[1].Content[0])
				doc.Content = slices.Delete(doc.Content, 1, 2)
			},
			"Packs of 30 Keep it dry. It thins the blood. Take 2 mg a day.",
		},
		"a paragraph that is copied, and then given other content": {
			paragraphs("Take 5 mg a day.", "Drink water."),
			func(doc *blocks.Node) {
				doc.Content = slices.Insert(doc.Content, 1, paragraphs("Take 5 mg a day.")...)
				doc.Content[0].Content = []*blocks.Node{blocks.Text("Take care!")}
			},
			"Take care! Take 2 mg a day. Drink water.",
		},
		"a paragraph that is copied, and then given other words": {
			paragraphs("Take 5 mg a day.", "Drink water."),
			func(doc *blocks.Node) {
				doc.Content = slices.Insert(doc.Content, 1, paragraphs("Take 5 mg a day.")...)
				doc.Content[0].Content[0].Text = "Read the leaflet."
			},
			"Read the leaflet. Take 2 mg a day. Drink water.",
		},
		"a tree that is built anew": {
			paragraphs("Take 5 mg with water.", "Then lie down.", "Then get up again."),
			func(doc *blocks.Node) {
				doc.Content = paragraphs("Then lie down.", "Then get up again.", "Take 5 mg with water.")
			},
			"Then lie down. Then get up again. Take 2 mg with water.",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, ann := writtenNovel(t)
			check(t, ann.EditTree(func(doc *blocks.Node) error { doc.Content = c.book; return nil }), ann.WaitSaved(s.Ctx))
			ben := s.join("ben")
			check(t, ben.WaitSynced(s.Ctx))
			ben.laptop.SetOffline(true)
			at := strings.Index(ben.Text(), "5")
			check(t, ben.Insert(at+1, "2"), ben.Delete(at, 1))
			check(t, ann.EditTree(func(doc *blocks.Node) error { c.change(doc); return nil }), ann.WaitSaved(s.Ctx))
			ben.laptop.SetOffline(false)
			check(t, ben.WaitSaved(s.Ctx), ben.WaitSynced(s.Ctx))
			if got := strings.Join(strings.Fields(ben.Text()), " "); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestEditTreeShufflesAThousandParagraphs(t *testing.T) {
	t.Parallel()
	s, ann := writtenNovel(t)
	var lines []string
	for i := range 1000 {
		lines = append(lines, fmt.Sprint("Entry number ", i))
	}
	check(t, ann.EditTree(func(doc *blocks.Node) error { doc.Content = paragraphs(lines...); return nil }))
	check(t, ann.EditTree(func(doc *blocks.Node) error {
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(lines), func(i, j int) {
			doc.Content[i], doc.Content[j], lines[i], lines[j] = doc.Content[j], doc.Content[i], lines[j], lines[i]
		})
		return nil
	}), ann.WaitSaved(s.Ctx))
	ben := s.join("ben")
	check(t, ben.WaitSynced(s.Ctx))
	if ben.Text() != "\n"+strings.Join(lines, "\n") {
		t.Error("a co-editor has them in another order")
	}
}
