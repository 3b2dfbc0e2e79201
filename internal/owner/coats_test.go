package owner

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/text"
)

func markBetween(kind string, from, to text.Name) text.Edit {
	return text.Edit{Kind: text.Mark, At: from, End: to, Key: text.Key{Type: kind}, Value: "true"}
}

// replace types a word with three marks in place of the one after a number.
func (w *writer) replace(number uint32) {
	word, end := text.Name{Stamp: text.NextStamp(0, w.replica, w.last, w.last)}, text.Name{Number: number + 6}
	w.send(
		text.Edit{Kind: text.Insert, At: text.Name{Number: number}, Text: "other"},
		text.Edit{Kind: text.Delete, Spans: []text.Span{{From: text.Name{Number: number + 1}, Len: 5}}},
		markBetween("bold", word, end), markBetween("italic", word, end), markBetween("link", word, word.Plus(4)),
	)
}

func TestReplacingWordsAllOverTheHeaviestBookMeetsNoLimit(t *testing.T) {
	w := newDesk(t, heaviestBook).join("ann")
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 * 600 {
		w.replace(1 + random.Uint32N(600_000))
		w.pass(50 * time.Millisecond)
	}
	if w.delayed > 0 || w.unsaved() > 0 {
		t.Errorf("it was delayed %d times, and %d edits wait", w.delayed, w.unsaved())
	}
}

// All of a book's weight may lie between two neighbours, so each of these may cost a whole pass.
func TestMarksThatMayCoverOnePlaceAgainAndAgainPayEachTime(t *testing.T) {
	number := func(n uint32) text.Name { return text.Name{Number: n} }
	for name, edit := range map[string]func(w *writer, i uint32){
		"two neighbours":    func(w *writer, _ uint32) { w.send(markBetween("bold", number(31), number(32))) },
		"fresh text there":  func(w *writer, _ uint32) { w.replace(1000) },
		"from further back": func(w *writer, i uint32) { w.send(markBetween("bold", number(1000-i), number(1001+i))) },
		"to the end":        func(w *writer, i uint32) { w.send(markBetween("bold", number(1+100*i), text.Name{})) },
		"long":              func(w *writer, i uint32) { w.send(markBetween("bold", number(1+100*i), number(500_000+100*i))) },
		"from unplaced text": func(w *writer, i uint32) {
			w.send(w.keystroke())
			w.send(markBetween("bold", text.Name{Number: 1 + 100*i, Stamp: w.last}, number(2+100*i)))
		},
	} {
		w := newDesk(t, heaviestBook).join("ann")
		for i := range uint32(40) { // the burst is worth about 30 passes
			edit(w, i)
			w.pass(50 * time.Millisecond)
		}
		if w.delayed == 0 {
			t.Errorf("%s: it was never delayed", name)
		}
	}
}
