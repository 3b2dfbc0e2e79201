package view

import (
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestOneUndoOfALetterAndAReplacementKeepsTheOldWordInOrder(t *testing.T) {
	t.Parallel()
	const start = "\nA cat: 12500 it is"
	for pos := range len("12500") + 1 {
		w, ann, ben := twoPeople(t, start)
		ann.did(ann.Insert(8+pos, "9", Manner{}))
		ann.did(ann.Edit(Change{Patch: at(8, delta.Op{Insert: "nothing"}, delta.Op{Delete: 6})}, Manner{Group: true}))
		ann.did(ann.Undo())
		ann.reads(start)
		w.sync(ann.laptop, ben.laptop)
		ben.did(ben.Edit(Change{Patch: at(3, delta.Op{Insert: "hen"}, delta.Op{Delete: 3})}, Manner{}))
		ben.did(ben.Undo())
		ben.reads(start)
	}
}

func TestOneUndoOfTwoReplacementsOfAWordKeepsWhatLayBetween(t *testing.T) {
	t.Parallel()
	const start = "\nIt is a big old way."
	_, ann, _ := twoPeople(t, start)
	ann.did(ann.Edit(Change{Patch: at(9, delta.Op{Insert: "large"}, delta.Op{Delete: 3})}, Manner{}))
	ann.did(ann.Delete(8, len(" large old "), Manner{Group: true}))
	ann.did(ann.Edit(Change{Patch: at(7, delta.Op{Insert: "off"}, delta.Op{Delete: len("away")})}, Manner{Group: true}))
	ann.did(ann.Undo())
	ann.reads(start)
}
