package text_test

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/text"
)

// One writer keeps its pin, and types and deletes 1.1 billion letters under it. The tombstones join into one run, so the
// weight is next to nothing after each cut, and an owner would accept every edit. It takes about 20 s.
func TestWhatIsAcceptedCanBeLoadedAgain(t *testing.T) {
	slow.Test(t)
	d := text.New()
	if err := d.Apply(text.Edit{Stamp: text.Stamp{Era: 1, Replica: 1, Tick: 1}, Text: "Call me Ishmael."}); err != nil {
		t.Fatal(err)
	}
	letters := strings.Repeat("a", text.MaxText)
	next := text.Stamp{Era: 1, Replica: 2, Tick: 1}
	for range 66 {
		first := next
		var edits []text.Edit
		for at := (text.Name{}); len(edits) < 512; {
			e := text.Edit{Stamp: next, At: at, Text: letters}
			edits = append(edits, e)
			at = text.Name{Stamp: e.LastStamp()}
			next.Tick += e.Ticks()
		}
		typed := text.Span{From: text.Name{Stamp: first}, Len: next.Tick - first.Tick}
		edits = append(edits, text.Edit{Stamp: next, Kind: text.Delete, Spans: []text.Span{typed}})
		next.Tick++
		if d.Weight()+text.Weight(edits) >= 64<<20 {
			return // the manuscript is full, so an owner would take no more
		}
		for _, e := range edits {
			d.Apply(e)
		}
		if _, err := d.Compact([]uint32{0}); err != nil {
			t.Fatal(err)
		}
		if _, err := text.Load(d.Snapshot()); err != nil {
			t.Fatalf("after %d letters, the text %q weighs %d, and its snapshot cannot be loaded: %v", next.Tick, d.Text(), d.Weight(), err)
		}
	}
}
