package player

import (
	"fmt"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

const undoneByHand = "Hides that a client's undo or paste took back"

// A watchedLaptop tells the world of each action, since one step may take several.
type watchedLaptop struct {
	w *world
	d *device
}

func (l watchedLaptop) Doc() *text.Doc { return l.d.Doc() }

func (l watchedLaptop) Act(_ bool, edit func(text.Author) ([]text.Edit, error)) ([]text.Edit, error) {
	return l.w.act(l.d, edit), nil
}

// handStep takes a step through package view, which decides for every client what edits a writer's action amounts to.
func (w *world) handStep(d *device, s step) (err error) {
	if !d.CanEdit() {
		return nil
	}
	if d.writer == nil {
		d.writer, d.brought = view.NewWriter(watchedLaptop{w, d}), map[text.ID]rune{}
	}
	hand, doc := d.writer, d.Doc()
	was, length := doc.Delta(), doc.Len()
	var edits []text.Edit
	var want []delta.Delta
	patchAt := func(at int) *delta.Builder { return new(delta.Builder).Retain(at, nil) }
	d.inHand = true
	switch s.op {
	case "erase", "cut-out":
		at, n := d.passage(s)
		if want = []delta.Delta{was.Slice(0, at), was.Slice(at+n, length)}; s.op == "cut-out" {
			d.clipboard = was.Slice(at, at+n)
		}
		edits, err = hand.Edit(view.Change{Patch: patchAt(at).Delete(n).Delta()}, view.Manner{Cut: s.op == "cut-out"})
	case "drag":
		at, n := d.passage(s)
		want = moved(was, at, n, min(s.number(2), length))
		edits, err = hand.Move(at, n, min(s.number(2), length), view.Manner{})
	case "write-in":
		w.noteTyped(s.word(1))
		edits, err = hand.Insert(min(s.number(0), length), s.word(1), view.Manner{})
	case "put":
		patch := patchAt(min(s.number(0), length))
		for _, op := range d.clipboard {
			patch.Push(op)
		}
		d.clipboard = nil
		edits, err = hand.Edit(view.Change{Patch: patch.Delta()}, view.Manner{Paste: true})
	case "undo":
		edits, err = hand.Undo()
	case "redo":
		edits, err = hand.Redo()
	}
	d.inHand = false
	w.fail(err)

	now := doc.Text()
	removed := only(was.Text(), func(letter rune) bool { // a fallback may have doubled it
		return strings.Count(now, string(letter)) < strings.Count(was.Text(), string(letter))
	})
	hiddenAgain := ""
	if s.op == "undo" || s.op == "redo" {
		hiddenAgain = only(d.broughtAndHiddenBy(edits), func(letter rune) bool { return !strings.ContainsRune(was.Text()+now, letter) })
	}
	d.noteBrought(was.Text(), edits)
	w.mayGo(removed + hiddenAgain)
	w.mean(d, edits, removed+hiddenAgain)
	kinds := map[text.Kind]bool{}
	for _, e := range edits {
		if kinds[e.Kind] = true; e.Kind == text.Insert && s.op != "write-in" {
			w.noteTyped(e.Text) // it is a copy
		}
		w.seen.note(undoneByHand, e.Undoes != 0)
	}
	if kinds[text.Delete] && kinds[text.Hide] {
		w.lettersRepeat = true // which letters went in which way is not known
	}
	if removed != "" && (s.op == "drag" || s.op == "write-in" || s.op == "put") {
		return fmt.Errorf("%s's %s has taken %q away", d.name, s.op, removed)
	}
	if want == nil {
		return nil
	}
	return d.shows(s.op, want...)
}

// noteBrought notes the letters that a step has brought to the laptop's screen, or would have if a co-editor had not hidden them too.
func (d *device) noteBrought(was string, edits []text.Edit) {
	for _, e := range edits {
		if e.Kind != text.Keep || e.Undoes == 0 {
			continue
		}
		letters := []rune(e.Text)
		for _, span := range d.Doc().IDsOf(text.Names{Cut: e.Stamp.Cut, Spans: e.Spans}) {
			for id := span.First; id <= span.Last(); id, letters = id+1, letters[1:] {
				d.brought[id] = letters[0]
			}
		}
	}
	for pos, letter := range []rune(d.Doc().Text()) {
		if !strings.ContainsRune(was, letter) {
			d.brought[d.Doc().IDBefore(pos+1)] = letter
		}
	}
}

// broughtAndHiddenBy returns those of such letters that some edits hide. An undo takes them away even if a co-editor has hidden them
// for now, which the screen does not show.
func (d *device) broughtAndHiddenBy(edits []text.Edit) (letters string) {
	for _, e := range edits {
		if e.Kind != text.Hide || e.Generation == 0 && !e.Claim.Verdict { // the Hide with which an undo of a deletion starts
			continue
		}
		for _, span := range d.Doc().IDsOf(text.Names{Cut: e.Stamp.Cut, Spans: e.Spans}) {
			for id := span.First; id <= span.Last(); id++ {
				if letter, ok := d.brought[id]; ok {
					letters += string(letter)
				}
			}
		}
	}
	return letters
}
