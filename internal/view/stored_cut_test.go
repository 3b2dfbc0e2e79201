package view

import (
	"errors"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func TestAStoredCutIsMovedOnlyByAPasteOfItsOwnWords(t *testing.T) {
	t.Parallel()
	for i, pasted := range []delta.Op{{Insert: "two"}, {Insert: "too"}, {Insert: "two", Attributes: someMarks[:1]}} {
		ann, ben := twoTabs(t, "\ntwo one ")
		l, cut := ann.laptop, idAt(ann.laptop.doc, 1)
		ann.edit(Change{Patch: at(1, delta.Op{Delete: 3})}, Manner{Cut: true})
		ann.settle()
		ann.page.Close()
		ben.page.Close()
		l.generations.RestoreCut(l.doc, l.generations.StoreCut(l.doc))

		next := l.open()
		next.edit(Change{Patch: at(6, pasted)}, Manner{Paste: true})
		want := next.shown
		next.settle()
		if isMoved := idAt(l.doc, 6) == cut; !l.doc.Delta().Equal(want) || isMoved != (i == 0) {
			t.Errorf("pasting %v gives %v, and is a move: %v", pasted, l.doc.Delta(), isMoved)
		}
	}
}

// A loneLaptop logs each edit at once.
type loneLaptop struct {
	doc     *text.Doc
	replica uint64
}

func (l loneLaptop) Doc() *text.Doc { return l.doc }

func (l loneLaptop) Act(_ bool, edit func(text.Author) ([]text.Edit, error)) ([]text.Edit, error) {
	edits, err := edit(text.Author{Replica: l.replica})
	return edits, errors.Join(err, l.doc.ApplyAll(edits))
}

func TestThePasteOfAStoredCutBringsBackErasedWording(t *testing.T) {
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	image := delta.Op{Insert: "\uFFFC", Attributes: delta.Attributes{{Type: "atom.src", Value: `"a.png"`}}}
	doc := text.New()
	var before, after Generations
	first := NewText(loneLaptop{doc, 1}, &before).NewPage()
	check(nil, first.Edit(Change{Patch: delta.Delta{{Insert: "\ntwo"}, image, {Insert: " one "}}}, Manner{}))
	check(nil, first.Edit(Change{Patch: at(1, delta.Op{Delete: 4})}, Manner{Cut: true}))
	check(doc.CompactBy(text.CutRule{Erasure: text.BeginsErasing}))

	loaded, err := text.Load(doc.Snapshot())
	check(nil, err)
	after.RestoreCut(loaded, before.StoreCut(doc))
	next := NewText(loneLaptop{loaded, 2}, &after).NewPage()
	check(nil, next.Edit(Change{Patch: at(6, delta.Op{Insert: "two"}, image)}, Manner{Paste: true}))
	if want := (delta.Delta{{Insert: "\n one two"}, image}); !loaded.Delta().Equal(want) {
		t.Errorf("the text reads %v", loaded.Delta())
	}
}

func TestThePasteOfAStoredCutMovesItsMarkersWithTheStylesThatItGivesThem(t *testing.T) {
	marker := func(typ, value string) delta.Op {
		return delta.Op{Insert: "\n", Attributes: delta.Attributes{{Type: typ, Value: value}}}
	}
	picture, one, end := marker("block.src", `"a.png"`), delta.Op{Insert: "one"}, delta.Op{Insert: "\nend"}
	for _, pasted := range []delta.Op{marker("block", `"heading"`), {Insert: "\n"}} {
		doc := text.New()
		var before, after Generations
		first := NewText(loneLaptop{doc, 1}, &before).NewPage()
		written := first.Edit(Change{Patch: delta.Delta{marker("block", `"heading"`), one, picture, end}}, Manner{})
		cut := first.Edit(Change{Patch: delta.Delta{{Delete: 5}}}, Manner{Cut: true})
		_, compacted := doc.CompactBy(text.CutRule{Erasure: text.BeginsErasing})
		loaded, err := text.Load(doc.Snapshot())
		if err := errors.Join(written, cut, compacted, err); err != nil {
			t.Fatal(err)
		}
		after.RestoreCut(loaded, before.StoreCut(doc))
		next, newest := NewText(loneLaptop{loaded, 2}, &after).NewPage(), loaded.NewestID()
		err = next.Edit(Change{Patch: at(4, pasted, one, picture)}, Manner{Paste: true})
		want := new(delta.Builder)
		for _, op := range []delta.Op{end, pasted, one, picture} {
			want.Push(op)
		}
		if err != nil || !loaded.Delta().Equal(want.Delta()) || idAt(loaded, 4) > newest || idAt(loaded, 8) > newest {
			t.Errorf("the text reads %v, with the IDs %v after %d: %v", loaded.Delta(), loaded.IDs(0, loaded.Len()), newest, err)
		}
	}
}
