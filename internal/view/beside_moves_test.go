package view

import (
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestAReplacementStaysOutOfWordsThatMoveAway(t *testing.T) {
	t.Parallel()
	_, ann, _ := twoPeople(t, "AAAA|xxxxBBB CCC|")
	page := ann.laptop.open()
	page.edit(Change{Patch: delta.Delta{{Insert: "BBB CCC"}, {Delete: 4}, {Retain: 1}, {Insert: "new"}, {Delete: 11}}, Moves: []Move{{9, 0, 7}}}, Manner{})
	page.settle()
	if got := ann.laptop.doc.Delta().Text(); got != "BBB CCC|new|" {
		t.Errorf("it reads %q", got)
	}
}

func TestARedoneMoveLeavesANewParagraphAtItsOldPlace(t *testing.T) {
	t.Parallel()
	_, ann, _ := twoPeople(t, "\nab\ncd e\nf")
	page := ann.laptop.open()
	page.edit(Change{Patch: delta.Delta{{Retain: 1}, {Insert: "e\nf"}, {Retain: 6}, {Insert: "\nX"}, {Delete: 3}}, Moves: []Move{{7, 1, 3}}}, Manner{})
	page.settle()
	for _, step := range []func(*Page) error{(*Page).Undo, (*Page).Redo} {
		page.ask(step)
		page.settle()
	}
	if got := ann.laptop.doc.Delta().Text(); got != "\ne\nfab\ncd \nX" {
		t.Errorf("it reads %q", got)
	}
}
