package text_test

import (
	"fmt"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func TestANoteShowsNowhereAndOutlastsCutsForAWhile(t *testing.T) {
	doc, by := text.New(), text.Author{Replica: 1}
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	log := func(edits []text.Edit, err error) {
		must(err)
		for _, e := range edits {
			must(doc.Apply(e))
		}
	}
	log(doc.Insert(by, 0, "a cat sat"))
	log(doc.Note(by, 2, 3, "cat", true))
	log(doc.Insert(by, 5, "s"))
	noted := delta.Delta{{Retain: 2}, {Retain: 4, Attributes: delta.Attributes{{Type: text.NoteType, Name: "cat", Value: "true"}}}}
	for cut := 1; cut <= 4097; cut++ {
		if got := doc.Notes(); !got.Equal(noted) || !doc.Delta().Equal(delta.Delta{{Insert: "a cats sat"}}) {
			t.Fatalf("before cut %d, %v has the notes %v", cut, doc.Delta(), got)
		}
		_, err := doc.Compact(nil)
		must(err)
		if cut < 3 {
			doc, err = text.Load(doc.Snapshot())
			must(err)
		}
	}
	if doc.Stats().MarkRuns > 0 {
		t.Errorf("it still has the notes %v", doc.Notes())
	}
}

// Any writer can leave notes, so many on the same text must not cost a salvage a list for each.
func TestOverlappingNotesAreReadInOnePass(t *testing.T) {
	doc, by := text.New(), text.Author{Replica: 1}
	_, err := doc.Insert(by, 0, "text")
	for i := 0; i < 500 && err == nil; i++ {
		_, err = doc.Note(by, 0, 4, fmt.Sprint(i), false)
	}
	if notes := doc.Notes(); err != nil || len(notes[0].Attributes) != 500 {
		t.Fatal(err, notes)
	}
	if n := testing.AllocsPerRun(1, func() { doc.Notes() }); n > 100 {
		t.Errorf("%v allocations", n)
	}
}
