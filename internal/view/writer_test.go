package view

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A person is a laptop with one writer.
type person struct {
	*laptop
	*Writer
}

// twoPeople returns two laptops that have some text, which neither can undo.
func twoPeople(t *testing.T, start string) (w *world, ann, ben person) {
	w = newWorld(t)
	a, b := w.join(), w.join()
	ann, ben = person{a, NewWriter(a)}, person{b, NewWriter(b)}
	ann.did(ann.Insert(0, start, Manner{Irreversible: true}))
	w.cuts(1, a, b)
	return w, ann, ben
}

func (p person) did(_ []text.Edit, err error) { p.world.must(err) }

func (p person) reads(want string) {
	p.world.t.Helper()
	if got := p.laptop.doc.Delta().String(); got != want && p.laptop.doc.Text() != want {
		p.world.t.Fatalf("the text is %s, not %q", got, want)
	}
}

func TestUndoTakesBackOnlyOnesOwn(t *testing.T) {
	t.Parallel()
	w, ann, ben := twoPeople(t, "one two")
	ann.did(ann.Mark(4, 3, someMarks[0], Manner{Irreversible: true}))
	ann.did(ann.Delete(4, 3, Manner{}))
	ann.did(ann.Insert(4, "a", Manner{}))
	ann.did(ann.Insert(5, "b", Manner{Group: true}))
	w.sync(ann.laptop, ben.laptop)
	ben.did(ben.Edit(Change{Patch: delta.Delta{{Delete: 4}, {Retain: 1}, {Insert: "X"}}}, Manner{}))
	w.cuts(5, ann.laptop, ben.laptop)
	ann.reads("aXb")
	ann.did(ann.Undo())
	ann.reads("X")
	ann.did(ann.Undo())
	ann.reads(`[{"insert":"two","attributes":{"bold":true}},{"insert":"X"}]`)
	if ann.CanUndo() {
		t.Error("there is more to undo")
	}
	ann.did(ann.Redo())
	ann.did(ann.Redo())
	ann.reads("aXb")

	for range 2 * maxSteps {
		ann.did(ann.Insert(0, "a", Manner{}))
	}
	if len(ann.Writer.undo) != maxSteps || ann.CanRedo() {
		t.Errorf("%d steps to undo, %d to redo", len(ann.Writer.undo), len(ann.redo))
	}
}

func TestUndoLeavesAMarkThatACoEditorHasSetSince(t *testing.T) {
	t.Parallel()
	w, ann, ben := twoPeople(t, "abc")
	ann.did(ann.Mark(0, 3, someMarks[2], Manner{}))
	w.sync(ann.laptop, ben.laptop)
	ben.did(ben.Mark(1, 1, someMarks[3], Manner{}))
	w.sync(ann.laptop, ben.laptop)
	ann.did(ann.Undo())
	ann.reads(`[{"insert":"a"},{"insert":"b","attributes":{"link":"b"}},{"insert":"c"}]`)
}

func TestUndoPassesOverAStepOfWhichNothingIsLeft(t *testing.T) {
	t.Parallel()
	w, ann, ben := twoPeople(t, "abc")
	ann.did(ann.Insert(0, "1", Manner{}))
	ann.did(ann.Insert(4, "2", Manner{}))
	w.sync(ann.laptop, ben.laptop)
	ben.did(ben.Delete(4, 1, Manner{}))
	w.cuts(text.Grace+2, ann.laptop, ben.laptop) // until then Ben could bring it back
	ann.did(ann.Undo())
	ann.reads("abc")
}

func TestAParagraphComesBackAfterWhatWasAddedToTheOneBefore(t *testing.T) {
	t.Parallel()
	for _, cuts := range []int{0, 1, 8} {
		w, ann, ben := twoPeople(t, "\nOne.\nTwo.\nThree.")
		ann.did(ann.Delete(5, 5, Manner{}))
		w.sync(ann.laptop, ben.laptop)
		ben.did(ben.Edit(Change{Patch: at(4, delta.Op{Insert: " and more!"}, delta.Op{Delete: 1})}, Manner{}))
		w.cuts(cuts, ann.laptop, ben.laptop)
		ann.did(ann.Undo())
		ann.reads("\nOne and more!\nTwo.\nThree.")
	}
}

func TestACallThatDoesNotFitChangesNothing(t *testing.T) {
	t.Parallel()
	_, ann, _ := twoPeople(t, "abc")
	failure := func(_ []text.Edit, err error) error { return err }
	for i, err := range []error{
		failure(ann.Insert(-1, "x", Manner{})),
		failure(ann.Insert(4, "x", Manner{})),
		failure(ann.Insert(0, "\xff", Manner{})),
		failure(ann.Delete(2, 2, Manner{})),
		failure(ann.Mark(0, -1, someMarks[0], Manner{})),
		failure(ann.Mark(0, 1, delta.Attribute{Type: "comment", Value: "true"}, Manner{})),
		failure(ann.Edit(Change{Patch: delta.Delta{{Insert: "x"}, {Delete: 4}}}, Manner{})),
		failure(ann.Edit(Change{Patch: delta.Delta{{Insert: "x", Delete: 1}}}, Manner{})),
		failure(ann.Edit(Change{Patch: delta.Delta{{Delete: 1}, {Retain: 1}, {Insert: "\xff"}}}, Manner{})),
	} {
		if !errors.Is(err, text.ErrRange) && !errors.Is(err, text.ErrInvalid) {
			t.Errorf("call %d gave %v", i, err)
		}
	}
	if ann.reads("abc"); ann.CanUndo() {
		t.Error("there is something to undo")
	}
}

// Ann deletes far more passages than she can undo. A cut need keep only the last two generations.
func TestAllThatCanBeUndoneComesBackAsItselfAndTheRestIsLetGo(t *testing.T) {
	t.Parallel()
	const passages = 10 * maxSteps
	w, ann, _ := twoPeople(t, strings.Repeat("ab-", passages))
	w.laptops = w.laptops[:1]
	doc := ann.laptop.doc
	ids := doc.IDs(0, doc.Len())
	for i := range passages {
		ann.did(ann.Delete(i, 2, Manner{}))
	}
	w.cuts(2, ann.laptop)
	hidden := 0
	for place := range places(doc, ids) {
		if place.Hidden {
			hidden += place.Len
		}
	}
	if hidden > 2*2*maxSteps {
		t.Errorf("%d characters are still only hidden", hidden)
	}
	made := len(ann.edits)
	for ann.CanUndo() {
		ann.did(ann.Undo())
	}
	ann.reads(strings.Repeat("-", passages-maxSteps) + strings.Repeat("ab-", maxSteps))
	rest := slices.DeleteFunc(slices.Clone(ann.edits[made:]), func(e text.Edit) bool {
		return e.Kind == text.Keep || e.Kind == text.Hide && e.Claim.Size == text.MaxTick
	})
	if slices.ContainsFunc(rest, func(e text.Edit) bool { return e.Kind != text.Mark || e.Key.Type != text.AnchorType }) {
		t.Error("an undo has typed its text again")
	} else if len(rest) > maxSteps {
		t.Errorf("%d undos have left %d unseen marks", maxSteps, len(rest))
	}
}

func TestAMarkerLandsInThePlaceOfOneThatIsMovedAway(t *testing.T) {
	t.Parallel()
	_, ann, _ := twoPeople(t, "ab\ncd")
	patch := at(1, delta.Op{Insert: "\n"}, delta.Op{Retain: 1}, delta.Op{Insert: "\nx"}, delta.Op{Delete: 1})
	ann.did(ann.Edit(Change{Patch: patch, Moves: []Move{{2, 1, 1}}}, Manner{}))
	ann.reads("a\nb\nxcd")
}
