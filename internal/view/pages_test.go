package view

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestAPageShowsAllOfAnEditOrNone(t *testing.T) {
	t.Parallel()
	for name, key := range map[string]delta.Op{"a letter": {Insert: "s"}, "Delete": {Delete: 1}} {
		ann, ben := twoTabs(t, "\nFee: none.\nThe fee is 100.\nEnd.")
		ben.edit(Change{Patch: at(6, delta.Op{Insert: "250"}, delta.Op{Delete: 4}, delta.Op{Retain: 2}, delta.Op{Delete: 15})}, Manner{})
		ben.settle()
		ann.serve(0)
		ann.edit(Change{Patch: at(ann.find(" is"), key)}, Manner{})
		for range 3 {
			ann.receive()
			if shown := ann.shown.Text(); strings.Contains(shown, "250") == strings.Contains(shown, "100") {
				t.Errorf("after %s the page reads %q", name, shown)
			}
			ann.serve(len(ann.requests))
		}
	}
}

func TestAPasteInAnotherPageMovesWhatWasCut(t *testing.T) {
	t.Parallel()
	first, _ := twoTabs(t, "\nIt rained. We left.")
	l := first.laptop
	l.world.sync(l)
	ben := l.world.join()
	_, err := NewWriter(ben).Insert(4, "never ", Manner{})
	l.world.must(err)
	first.edit(Change{Patch: at(1, delta.Op{Delete: 11})}, Manner{Cut: true})
	first.settle()
	second := l.open()
	second.edit(Change{Patch: at(9, delta.Op{Insert: "It rained. "})}, Manner{Paste: true})
	second.settle()
	first.settle()
	first.edit(Change{Patch: at(1, delta.Op{Insert: "It rained. "})}, Manner{Paste: true})
	first.settle()
	l.world.sync(l, ben)
	first.settle()
	first.reads(t, "\nIt rained. We left.It never rained. ")
}

func TestAPasteLeavesAMarkerThatTheCutHasLeft(t *testing.T) {
	t.Parallel()
	ann, _ := twoTabs(t, "\nOne\nNote\nTwo three\nEnd")
	ann.edit(Change{Patch: at(4, delta.Op{Delete: 5}, delta.Op{Retain: 1}, delta.Op{Delete: 4})}, Manner{Cut: true})
	ann.edit(Change{Patch: at(14, delta.Op{Insert: "NoteTwo "})}, Manner{Paste: true})
	ann.settle()
	ann.reads(t, "\nOne\nthree\nEndNoteTwo ")
}

func TestACutAndItsPasteInAnotherPageAreUndoneInEitherOrder(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		cutter, paster := twoTabs(t, "\nOne. Two.")
		cutter.edit(Change{Patch: at(1, delta.Op{Delete: 5})}, Manner{Cut: true})
		cutter.settle()
		paster.settle()
		paster.edit(Change{Patch: at(5, delta.Op{Insert: "One. "})}, Manner{Paste: true})
		paster.settle()
		for i := range 2 {
			b := []*tab{cutter, paster}[i^first]
			b.ask((*Page).Undo)
			b.settle()
		}
		cutter.settle()
		cutter.reads(t, "\nOne. Two.")
	}
}
