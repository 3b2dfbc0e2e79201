package crossing

import (
	"math/rand/v2"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/text"
)

func numbered(n uint32) text.Name { return text.Name{Number: n} }

func typing(after uint32, words string) text.Edit {
	return text.Edit{Kind: text.Insert, At: numbered(after), Text: words}
}

func marking(kind string, from, to uint32) text.Edit {
	return text.Edit{Kind: text.Mark, At: numbered(from), End: numbered(to), Key: text.Key{Type: kind}, Value: "true"}
}

func hiding(from, n uint32) text.Edit {
	return text.Edit{Kind: text.Hide, Spans: []text.Span{{From: numbered(from), Len: n}}}
}

func TestWhichEditsCrossByTheirNames(t *testing.T) {
	node, move := marking(blocks.InlineContent, 100, 101), text.Edit{Kind: text.Move, At: numbered(900), Ranges: []text.Range{{At: numbered(100), End: numbered(200)}}}
	byAlias := node
	byAlias.At = text.Name{Number: 1, Stamp: text.Stamp{Era: 1, Replica: 7, Tick: 1}}
	for name, c := range map[string]struct {
		a, b               text.Edit
		sameCut, otherCuts bool
	}{
		"two typists in one place":       {typing(100, "a"), typing(100, "b"), false, false},
		"typing and a backspace":         {typing(100, "a"), hiding(100, 1), false, false},
		"typing in bold":                 {typing(102, "a"), marking("bold", 100, 105), false, false},
		"two formats of one word":        {marking("link", 100, 105), marking("link", 100, 105), true, false},
		"one inline node":                {node, node, true, true},
		"two inline nodes":               {node, marking(blocks.InlineContent, 500, 501), false, true},
		"a node that has two names":      {byAlias, marking(blocks.InlineContent, 500, 501), true, true},
		"typing in what is moved":        {typing(150, "a"), move, true, false},
		"typing far from a move":         {typing(500, "a"), move, false, false},
		"a backspace far from a move":    {hiding(500, 1), move, false, true},
		"a new paragraph after bold":     {typing(104, "\n"), marking("bold", 100, 105), true, true},
		"a new paragraph far from bold":  {typing(500, "\n"), marking("bold", 100, 105), false, true},
		"a new paragraph and a new path": {typing(500, "\n"), marking("in", 100, 101), true, true},
		"two merged cells":               {marking("in.a.rowspan", 500, 501), marking("in.b.rowspan", 100, 101), true, true},
	} {
		for cut, want := range []bool{c.sameCut, c.otherCuts} {
			c.b.Stamp.Cut = uint32(cut)
			a, b := ByNames([]text.Edit{c.a}), ByNames([]text.Edit{c.b})
			if a.Crosses(&b) != want || b.Crosses(&a) != want {
				t.Errorf("%s, under cuts 0 and %d: whether they cross is not %v", name, cut, want)
			}
		}
	}
}

func TestRecentKnowsWhatOthersHaveLoggedAfterAnyIndex(t *testing.T) {
	type entry struct {
		laptop uint64
		kinds  Kinds
	}
	random, log := rand.New(rand.NewPCG(1, 1)), []entry{}
	var recent Recent
	for range 200 {
		e := entry{1 + random.Uint64N(3), 1 << random.IntN(Count)}
		log = append(log, e)
		recent.Note(e.laptop, uint64(len(log)), e.kinds)
		reader, after, want := 1+random.Uint64N(3), random.IntN(len(log)+1), Kinds(0)
		for _, e := range log[after:] {
			want |= e.kinds.when(e.laptop != reader)
		}
		if got := recent.Unread(reader, uint64(after)); got != want {
			t.Fatalf("after %d of %d entries, laptop %d has %b unread, not %b", after, len(log), reader, got, want)
		}
	}
	if taken := RecentAfter(5); taken.Unread(1, 4) != Any || taken.Unread(1, 5) != 0 {
		t.Error("a new owner knows too much, or too little")
	}
}
