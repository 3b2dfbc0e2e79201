package blocks

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
)

// alikeBook has blocks whose words do not say which is which.
func alikeBook(r *rand.Rand) *Node {
	paragraph := func() *Node { return New("paragraph", Text(fmt.Sprintf("Clause %d: the tenant pays.", r.IntN(3)))) }
	some := func(typ string, n int, child func() *Node) *Node {
		parent := New(typ)
		for range n {
			parent.Content = append(parent.Content, child())
		}
		return parent
	}
	return some("doc", 6, func() *Node {
		switch r.IntN(4) {
		case 0:
			return some("bulletList", 3, func() *Node { return some("listItem", 1+r.IntN(2), paragraph) })
		case 1:
			return some("table", 3, func() *Node {
				return some("tableRow", 2, func() *Node { return some("tableCell", 1+r.IntN(2), paragraph) })
			})
		}
		return paragraph()
	})
}

// alter removes, reorders or renumbers something.
func alter(r *rand.Rand, doc *Node) {
	all := slices.Collect(doc.All())
	n := all[r.IntN(len(all))]
	if r.IntN(3) == 0 {
		n = doc
	}
	switch {
	case n.Type == "text":
		n.Text = fmt.Sprintf("Clause %d: the tenant pays.", r.IntN(3))
	case len(n.Content) < 2:
	case n.Type == "table" && r.IntN(3) == 0:
		for _, row := range n.Content {
			slices.Reverse(row.Content)
		}
	case n.Type != "tableRow" && r.IntN(2) == 0:
		i := r.IntN(len(n.Content))
		n.Content = slices.Delete(n.Content, i, i+1)
	default:
		r.Shuffle(len(n.Content), func(i, j int) { n.Content[i], n.Content[j] = n.Content[j], n.Content[i] })
	}
}

// sources returns, for each character after a patch, its position before, or -1.
func sources(length int, patch delta.Delta, moves []textdiff.Stretch) (from []int) {
	at := 0
	for _, op := range patch {
		for i := range op.Len() - op.Delete {
			if from = append(from, -1); op.Retain > 0 {
				from[len(from)-1] = at + i
			}
		}
		at += op.Retain + op.Delete
	}
	for ; at < length; at++ {
		from = append(from, at)
	}
	for _, m := range moves {
		for i := range m.Length {
			from[m.To+i] = m.From + i
		}
	}
	return from
}

func TestEachBlockOfAnAlteredTreeKeepsItsOwnCharacters(t *testing.T) {
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 0))
		text, _ := Write(alikeBook(r))
		doc := Read(text)
		origins, wasAt := Trace(doc), map[*Node]int{}
		before, _ := write(doc)
		for _, b := range before.blocks {
			wasAt[b.node] = b.at
		}
		for range 1 + r.IntN(6) {
			alter(r, doc)
		}
		want, _ := marshal(doc)
		patch, moves, err := DiffAltered(text, doc, origins())
		if got, _ := marshal(Read(delta.Compose(text, patch))); err != nil || got != want {
			t.Errorf("seed %d: %v\n got %s\nwant %s", seed, err, got, want)
			continue
		}
		from := sources(text.Len(), patch, moves)
		after, _ := write(doc)
		for _, b := range after.blocks {
			const within = len("\nClause 1: the t")
			if from[b.at+within] != wasAt[b.node]+within {
				t.Errorf("seed %d: the block from %d has words from %d", seed, wasAt[b.node], from[b.at+within]-within)
				break
			}
		}
	}
}

func TestAlteringOneNodesMarksAltersNoOther(t *testing.T) {
	link := delta.Attributes{{Type: "link", Value: `"https://shop.example"`}}
	doc := Read(new(delta.Builder).Insert("\nUK shop\u2028EU shop\nUS shop", link).Delta())
	doc.Content[0].Content[0].Marks[0].Attrs["href"] = "https://uk.example"
	for n := range doc.All() {
		if n.Text != "UK shop" && len(n.Marks) > 0 && n.Marks[0].Attrs["href"] != "https://shop.example" {
			t.Errorf("the %s %q links to %v", n.Type, n.Text, n.Marks[0].Attrs["href"])
		}
	}
}
