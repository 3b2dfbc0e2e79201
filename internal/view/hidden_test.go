package view

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// Ben's engine has Ann's cut when his page's edit arrives. The result must be what it is if he was offline, and had not.
func TestAnEditThatCrossesACutReachesTheHiddenText(t *testing.T) {
	t.Parallel()
	const start, passage = "\nOne.\nA big red cat.\nEnd.", "\nA big red cat."
	comment, heading := delta.Attribute{Type: "comment", Name: "c", Value: "true"}, delta.Attribute{Type: "block", Value: `"heading"`}
	over := func(words string, ops ...delta.Op) Change {
		return Change{Patch: at(strings.Index(start, words), ops...)}
	}
	deleting := func(words string) Change { return over(words, delta.Op{Delete: len(words)}) }
	marking := func(words string, a delta.Attribute) Change {
		return over(words, delta.Op{Retain: len(words), Attributes: delta.Attributes{a}})
	}
	for name, c := range map[string]struct {
		Change
		want string
	}{
		"a deletion":              {deleting("big "), "A red cat."},
		"Backspace":               {deleting("g"), "A bi red cat."},
		"a deletion at the edge":  {deleting("cat.\nE"), "\nOne.nd.\nA big red "},
		"a replacement":           {over("big", delta.Op{Insert: "wee"}, delta.Op{Delete: 3}), "A wee red cat."},
		"a format":                {marking("big red", bold), passage},
		"a format around it":      {marking(start, bold), passage},
		"a style":                 {marking("\nA big", heading), passage},
		"a comment":               {marking("big", delta.Attribute{Type: "comment", Name: "d", Value: "true"}), passage},
		"a comment that is taken": {marking("red", delta.Attribute{Type: "comment", Name: "c"}), passage},
		"a drag out of it":        {moving(delta.Delta{{Insert: start}}, 8, 4, 1), "\nbig One.\nEnd.\nA red cat."},
	} {
		play := func(crosses, undoes bool, cuts int) delta.Delta {
			w, ann, ben := twoPeople(t, start)
			ann.mark("red", comment, Manner{})
			w.sync(ann.laptop, ben.laptop)
			page, copied := ben.laptop.open(), ann.laptop.doc.Range(ann.where(passage))
			if ann.replace(passage, "", cut); crosses {
				w.cuts(cuts, ann.laptop, ben.laptop)
			}
			page.edit(c.Change, Manner{})
			page.settle()
			ann.did(ann.Edit(Change{Patch: at(ann.laptop.doc.Len(), copied...)}, paste))
			w.cuts(cuts, ann.laptop, ben.laptop)
			if page.settle(); undoes {
				page.ask((*Page).Undo)
				page.settle()
			}
			if w.sync(ann.laptop, ben.laptop); !page.shown.Equal(ann.laptop.doc.Delta()) {
				t.Errorf("%s: the page shows %v", name, page.shown)
			}
			return page.shown
		}
		for cuts := range 2 {
			got, undone := play(true, false, cuts), play(true, true, cuts)
			if offline := play(false, false, cuts); !got.Equal(offline) || !strings.Contains(got.Text(), c.want) || got.Equal(undone) {
				t.Errorf("%s, %d cuts: got %v, and offline %v", name, cuts, got, offline)
			}
			if offline := play(false, true, cuts); !undone.Equal(offline) {
				t.Errorf("%s, %d cuts, undone: got %v, and offline %v", name, cuts, undone, offline)
			}
		}
	}
}

// Ben cuts a sentence, from which Ann has just deleted a word. His paste is still a move.
func TestACutThatCrossesADeletionIsPastedAsAMove(t *testing.T) {
	t.Parallel()
	w, ann, ben := twoPeople(t, "A big cat. End. ")
	page := ben.laptop.open()
	ann.replace("big ", "", Manner{})
	w.cuts(1, ann.laptop, ben.laptop)
	ann.typeAfter("cat", "s", Manner{})
	page.edit(Change{Patch: delta.Delta{{Delete: 11}}}, cut)
	page.settle()
	page.edit(Change{Patch: at(5, delta.Op{Insert: "A big cat. "})}, paste)
	page.settle()
	w.sync(ann.laptop, ben.laptop)
	ann.reads("End. A cats. ")
}

// A suggested move is such a move, so its words would otherwise stay struck.
func TestAMoveThatCrossesADeletionChangesItsMarks(t *testing.T) {
	t.Parallel()
	w, ann, ben := twoPeople(t, "A big cat")
	page := ben.laptop.open()
	ann.replace("big ", "", Manner{})
	w.sync(ann.laptop, ben.laptop)
	moved := delta.Op{Insert: "big ", Attributes: delta.Attributes{bold}}
	page.edit(Change{Patch: delta.Delta{moved, {Retain: 2}, {Delete: 4}}, Moves: []Move{{2, 0, 4}}}, Manner{})
	page.settle()
	if got := ben.laptop.doc.Delta(); !got.Equal(delta.Delta{moved, {Insert: "A cat"}}) {
		t.Errorf("it reads %v", got)
	}
	page.ask((*Page).Undo)
	page.settle()
	w.sync(ann.laptop, ben.laptop)
	ann.reads("A cat")
}
