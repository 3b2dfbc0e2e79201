package view

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// where returns the position and length of some words, which must be ASCII like all before them.
func (p person) where(words string) (pos, n int) {
	pos = strings.Index(p.laptop.doc.Text(), words)
	if pos < 0 {
		p.world.t.Fatalf("%q is not in %q", words, p.laptop.doc.Text())
	}
	return pos, len(words)
}

func (p person) replace(words, with string, m Manner) {
	pos, n := p.where(words)
	p.did(p.Edit(Change{Patch: new(delta.Builder).Retain(pos, nil).Insert(with, nil).Delete(n).Delta()}, m))
}

func (p person) typeAfter(words, more string, m Manner) {
	pos, n := p.where(words)
	p.did(p.Edit(Change{Patch: at(pos+n, delta.Op{Insert: more})}, m))
}

func (p person) mark(words string, a delta.Attribute, m Manner) {
	pos, n := p.where(words)
	p.did(p.Mark(pos, n, a, m))
}

func (p person) undo() { p.did(p.Undo()) }

var (
	bold      = delta.Attribute{Type: "bold", Value: "true"}
	struck    = delta.Attribute{Type: "deletion", Name: "d", Value: "true"}
	notStruck = delta.Attribute{Type: "deletion", Name: "d"}
	added     = delta.Attribute{Type: "insertion", Name: "i", Value: "true"}
	notAdded  = delta.Attribute{Type: "insertion", Name: "i"}
	verdict   = Manner{Verdict: true}
	cut       = Manner{Cut: true}
	paste     = Manner{Paste: true}
)

// In each story Ben is offline from when he has the start. Ann is online, and a pause takes up to three cuts.
func TestOfflineEditsFollowTheirText(t *testing.T) {
	t.Parallel()
	for _, s := range []struct {
		name, start string
		first       func(ann person)
		ann         func(ann person, pause func())
		ben         func(ben person)
		want        string
	}{{
		name: "a deletion is undone", start: "\nOne.\nOn Tuesday.",
		ann:  func(ann person, pause func()) { ann.replace("\nOn Tuesday.", "", Manner{}); pause(); ann.undo() },
		ben:  func(ben person) { ben.replace("Tuesday", "Friday", Manner{}) },
		want: "\nOne.\nOn Friday.",
	}, {
		name: "a replacement is undone", start: "Marian and Marian",
		ann: func(ann person, pause func()) {
			ann.replace("Marian", "Mary", Manner{})
			ann.replace("Marian", "Mary", Manner{Group: true})
			pause()
			ann.undo()
		},
		ben:  func(ben person) { ben.replace("Marian", "Miriam", Manner{}) },
		want: "Miriam and Marian",
	}, {
		name: "a move", start: "The cat sat. It rained. ",
		ann:  func(ann person, _ func()) { ann.did(ann.Move(0, 13, 24, Manner{})) },
		ben:  func(ben person) { ben.replace("cat", "dog", Manner{}) },
		want: "It rained. The dog sat. ",
	}, {
		name: "a move is undone", start: "\nOne.\nTwo.\nEnd.",
		ann:  func(ann person, pause func()) { ann.did(ann.Move(5, 5, 15, Manner{})); pause(); ann.undo() },
		ben:  func(ben person) { ben.typeAfter("Tw", "A", Manner{}); ben.typeAfter("o.", "B", Manner{}) },
		want: "\nOne.\nTwAo.B\nEnd.",
	}, {
		name: "cut and paste", start: "\na cat.\nb",
		ann: func(ann person, pause func()) {
			ann.replace("\na cat.", "", cut)
			pause()
			ann.typeAfter("b", "\na cat.", paste)
		},
		ben:  func(ben person) { ben.replace("cat", "dog", Manner{}) },
		want: "\nb\na dog.",
	}, {
		name: "a paste without the marker, and a second one", start: "\na cat.\nb",
		ann: func(ann person, pause func()) {
			ann.replace("\na cat.", "", cut)
			ann.typeAfter("b", "a cat.", paste)
			pause()
			ann.typeAfter("\n", "a cat.", paste)
		},
		ben:  func(ben person) { ben.replace("cat", "dog", Manner{}) },
		want: "\na cat.ba dog.",
	}, {
		name: "a paste is undone and made elsewhere", start: "\na cat.\nb\nc",
		ann: func(ann person, pause func()) {
			ann.replace("\na cat.", "", cut)
			ann.typeAfter("b", "\na cat.", paste)
			ann.undo()
			pause()
			ann.typeAfter("\nc", "\na cat.", paste)
		},
		ben:  func(ben person) { ben.replace("cat", "dog", Manner{}) },
		want: "\nb\nc\na dog.",
	}, {
		name: "a mark over the place of a cut", start: "a cat b",
		ann: func(ann person, pause func()) {
			ann.replace("cat ", "", cut)
			ann.mark("a b", bold, Manner{})
			pause()
			ann.typeAfter("b", "cat ", paste)
		},
		ben:  func(ben person) { ben.typeAfter("cat", "s", Manner{}) },
		want: `[{"insert":"a b","attributes":{"bold":true}},{"insert":"cats "}]`,
	}, {
		name: "a deleted space comes back on its own side", start: "a cat b",
		ann: func(ann person, pause func()) {
			ann.replace("cat", "", Manner{})
			ann.did(ann.Delete(2, 1, Manner{}))
			pause()
			ann.undo()
			ann.undo()
		},
		ben:  func(ben person) { ben.typeAfter("ca", "r", Manner{}) },
		want: "a cart b",
	}, {
		name: "both delete, and one undoes", start: "\na\nb",
		ann:  func(ann person, pause func()) { ann.replace("\na", "", Manner{}); pause(); ann.undo() },
		ben:  func(ben person) { ben.replace("\na", "", Manner{}) },
		want: "\nb",
	}, {
		name: "a suggestion is accepted while its author undoes it", start: "is not so",
		ann:  func(ann person, pause func()) { ann.replace("not ", "", verdict); pause() },
		ben:  func(ben person) { ben.mark("not ", struck, Manner{}); ben.undo() },
		want: "is not so",
	}, {
		name: "a verdict is undone", start: "fee is 100 pounds",
		first: func(ann person) { ann.mark("fee is 100 pounds", struck, Manner{}) },
		ann:   func(ann person, pause func()) { ann.replace("fee is 100 pounds", "", verdict); pause(); ann.undo() },
		ben:   func(ben person) { ben.replace(" pounds", "", Manner{}); ben.mark("100", bold, Manner{}) },
		want:  `[{"insert":"fee is ","attributes":{"deletion":["d"]}},{"insert":"100","attributes":{"bold":true,"deletion":["d"]}}]`,
	}, {
		name: "opposite verdicts", start: "a catdog",
		first: func(ann person) { ann.mark("cat", struck, Manner{}); ann.mark("dog", added, Manner{}) },
		ann: func(ann person, pause func()) {
			ann.replace("cat", "", verdict)
			ann.mark("dog", notAdded, verdict)
			pause()
			pause()
		},
		ben:  func(ben person) { ben.mark("cat", notStruck, verdict); ben.replace("dog", "", verdict) },
		want: `[{"insert":"a catdog"}]`,
	}, {
		name: "an import drops what is rejected", start: "is not at all so",
		first: func(ann person) { ann.mark("not ", struck, Manner{}) },
		ann:   func(ann person, pause func()) { ann.replace("not at all ", "", Manner{Import: true}); pause() },
		ben:   func(ben person) { ben.mark("not ", notStruck, verdict) },
		want:  `[{"insert":"is not so"}]`,
	}, {
		name: "an acceptance does not undo a deletion by hand", start: "a big red cat",
		first: func(ann person) { ann.mark("big red ", added, Manner{}) },
		ann:   func(ann person, pause func()) { ann.replace("red ", "", Manner{}); pause() },
		ben:   func(ben person) { ben.mark("big red ", notAdded, verdict) },
		want:  `[{"insert":"a big cat"}]`,
	}, {
		name: "typing in a suggestion keeps it", start: "a big cat",
		first: func(ann person) { ann.mark("big cat", added, Manner{}) },
		ann:   func(ann person, pause func()) { ann.replace("big cat", "", verdict); pause() },
		ben:   func(ben person) { ben.typeAfter("big ", "red", Manner{}); ben.typeAfter("red", " ", Manner{}) },
		want:  "a big red cat",
	}} {
		for _, cuts := range []int{0, 1, 3} {
			t.Run(fmt.Sprintf("%s, %d cuts", s.name, cuts), func(t *testing.T) {
				w, ann, ben := twoPeople(t, s.start)
				if s.first != nil {
					s.first(ann)
					w.sync(ann.laptop, ben.laptop)
				}
				s.ben(ben)
				s.ann(ann, func() { w.cuts(cuts, ann.laptop) })
				w.cuts(5*cuts, ann.laptop)
				w.sync(ann.laptop, ben.laptop)
				ann.reads(s.want)
				ben.reads(s.want)
			})
		}
	}
}

func TestUndoingASuggestionThatWasAcceptedBringsItsTextBack(t *testing.T) {
	t.Parallel()
	for cuts := range 4 {
		w, ann, ben := twoPeople(t, "is not so")
		ann.mark("not ", struck, Manner{})
		w.sync(ann.laptop, ben.laptop)
		ben.replace("not ", "", verdict)
		w.cuts(cuts, ann.laptop, ben.laptop)
		ann.undo()
		ann.reads(`[{"insert":"is not so"}]`)
	}
}

func TestAnUndoLeavesOutWhatACoEditorHasErased(t *testing.T) {
	t.Parallel()
	for _, cuts := range []int{0, 2, 8} {
		w, ann, ben := twoPeople(t, "The fee is 100 now.")
		ben.did(ben.Delete(13, 1, Manner{}))
		ann.replace("is 100 now", "", Manner{})
		w.cuts(cuts, ann.laptop, ben.laptop)
		ann.undo()
		ann.reads("The fee is 10 now.")
	}
}

func TestAWriterTypesOnInAParagraphThatIsCutAndPasted(t *testing.T) {
	t.Parallel()
	for _, meanwhile := range []string{"", "x", "xy"} {
		ann, ben := twoTabs(t, "\nOne.\nTwo <>.\nThree.")
		ben.selectAt(ben.find(">"))
		ben.settle()
		ann.edit(Change{Patch: at(5, delta.Op{Delete: 8})}, cut)
		ann.settle()
		ben.settle()
		for _, key := range meanwhile {
			ben.key(string(key))
			ben.settle()
		}
		ann.settle()
		ann.edit(Change{Patch: at(ann.shown.Len(), delta.Op{Insert: "\nTwo <>."})}, paste)
		ann.settle()
		ben.settle()
		ben.key("z")
		ben.settle()
		ben.reads(t, "\nOne.\nThree.\nTwo <"+meanwhile+"z>.")
	}
}

func TestAVerdictLeavesWhatWasKeptOnItsWay(t *testing.T) {
	t.Parallel()
	for name, keep := range map[string]delta.Delta{
		"by a verdict": at(2, delta.Op{Retain: 4, Attributes: delta.Attributes{notAdded}}),
		"by typing":    at(4, delta.Op{Insert: "~"}),
	} {
		ann, ben := twoTabs(t, "a good day")
		ann.edit(Change{Patch: at(2, delta.Op{Retain: 4, Attributes: delta.Attributes{added}})}, Manner{})
		ann.settle()
		ben.settle()
		ben.edit(Change{Patch: keep}, Manner{})
		ben.settle()
		ann.edit(Change{Patch: at(2, delta.Op{Delete: 4})}, verdict)
		if ann.settle(); strings.ReplaceAll(ann.shown.Text(), "~", "") != "a good day" {
			t.Errorf("what was kept %s reads %q", name, ann.shown.Text())
		}
	}
}

func TestAVerdictKeepsWhatWasDroppedOnItsWay(t *testing.T) {
	t.Parallel()
	for _, cuts := range []int{0, 1} {
		w, ann, ben := twoPeople(t, "a good day")
		ben.mark("good ", added, Manner{})
		w.sync(ann.laptop, ben.laptop)
		page := ann.laptop.open()
		ben.replace("good ", "", verdict)
		w.cuts(cuts, ann.laptop, ben.laptop)
		page.edit(Change{Patch: at(2, delta.Op{Retain: 5, Attributes: delta.Attributes{notAdded}})}, verdict)
		page.settle()
		w.sync(ann.laptop, ben.laptop)
		ben.reads(`[{"insert":"a good day"}]`)
		page.reads(t, "a good day")
	}
}

func TestAVerdictLeavesWhatWasDroppedAndKeptAgainOnItsWay(t *testing.T) {
	t.Parallel()
	w, ann, ben := twoPeople(t, "a good day")
	ben.mark("good ", added, Manner{})
	w.sync(ann.laptop, ben.laptop)
	page := ann.laptop.open()
	ben.replace("good ", "", verdict)
	ben.undo()
	ben.mark("good ", notAdded, verdict)
	w.sync(ann.laptop, ben.laptop)
	page.edit(Change{Patch: at(2, delta.Op{Delete: 5})}, verdict)
	page.settle()
	page.reads(t, "a good day")
}
