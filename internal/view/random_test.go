package view

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

var histories = flag.Int("histories", 200, "how many random histories each test plays")

var someMarks = []delta.Attribute{
	{Type: "bold", Value: "true"}, {Type: "bold"}, {Type: "link", Value: `"a"`}, {Type: "link", Value: `"b"`},
	{Type: "comment", Name: "c", Value: "true"}, {Type: "comment", Name: "c"}, {Type: "block", Value: `"heading"`},
	{Type: "deletion", Name: "d", Value: "true"}, {Type: "deletion", Name: "d"},
}

// A scribbler makes random changes. No two letters that it types are the same.
type scribbler struct {
	*rand.Rand
	typed rune
}

func (s *scribbler) letters() string {
	var b strings.Builder
	for n := 1 + s.IntN(4); n > 0; n-- {
		if s.typed++; s.IntN(6) == 0 {
			b.WriteByte('\n')
		} else {
			b.WriteRune(0x4e00 + s.typed)
		}
	}
	return b.String()
}

func (s *scribbler) change(doc delta.Delta) Change {
	size := doc.Len()
	from := s.IntN(size + 1)
	n := min(size-from, 1+s.IntN(6))
	mark := delta.Attributes{someMarks[s.IntN(len(someMarks))]}
	patch := new(delta.Builder).Retain(from, nil)
	switch s.IntN(7) {
	case 0:
		patch.Delete(n)
	case 1:
		patch.Retain(n, mark)
	case 2:
		patch.Insert(s.letters(), delta.Attributes(nil).Apply(mark)).Delete(n)
	case 3:
		if to := s.IntN(size + 1); n > 0 && (to < from || to > from+n) {
			return moving(doc, from, n, to)
		}
	default:
		patch.Insert(s.letters(), nil)
	}
	return Change{Patch: patch.Delta()}
}

// cutOrPaste cuts if the clipboard is empty, and otherwise pastes, over some text or not.
func (s *scribbler) cutOrPaste(doc delta.Delta, clipboard *delta.Delta) (Change, Manner) {
	from := s.IntN(doc.Len() + 1)
	n := min(doc.Len()-from, s.IntN(6))
	if len(*clipboard) == 0 {
		*clipboard = doc.Slice(from, from+n)
		return Change{Patch: at(from, delta.Op{Delete: n})}, Manner{Cut: true}
	}
	patch := append(at(from, *clipboard...), delta.Op{Delete: n / 3})
	if s.IntN(3) > 0 {
		*clipboard = nil
	}
	return Change{Patch: patch}, Manner{Paste: true}
}

func eachHistory(t *testing.T, play func(*testing.T, *scribbler)) {
	t.Parallel()
	for seed := range *histories {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, &scribbler{Rand: rand.New(rand.NewPCG(uint64(seed), 1))}) }) {
			return
		}
	}
}

// handOver replaces a laptop's views with stored ones, as when another tab takes over the engine.
func handOver(l *laptop, tabs []*tab) {
	next := NewText(l, &l.generations)
	for _, b := range tabs {
		if b.laptop != l {
			continue
		}
		var stored Stored
		data, err := json.Marshal(b.page.Store())
		l.world.must(errors.Join(err, json.Unmarshal(data, &stored)))
		*b.page = *next.Restore(stored)
		next.pages[len(next.pages)-1] = b.page
	}
	l.text = next
	for _, b := range tabs {
		if b.laptop == l {
			for _, request := range b.requests {
				request()
			}
			b.requests, b.update = nil, nil
			b.page.Shows(b.shown)
		}
	}
}

func TestPagesEndWithTheTextWhateverCrosses(t *testing.T) {
	eachHistory(t, func(t *testing.T, s *scribbler) {
		w := newWorld(t)
		ann, ben := w.join(), w.join()
		tabs := []*tab{ann.open(), ann.open(), ben.open()}
		for range 200 {
			b := tabs[s.IntN(len(tabs))]
			switch l := b.laptop; s.IntN(20) {
			case 0:
				b.edit(s.cutOrPaste(b.shown, &b.clipboard))
			case 1, 2, 3, 4:
				b.edit(s.change(b.shown), Manner{Group: s.IntN(2) == 0, Irreversible: s.IntN(10) == 0, Verdict: s.IntN(10) == 0})
			case 5:
				b.selectAt(s.IntN(b.shown.Len() + 1))
			case 6:
				b.ask([]func(*Page) error{(*Page).Undo, (*Page).Undo, (*Page).Redo}[s.IntN(3)])
			case 7, 8, 9, 10:
				b.serve(s.IntN(5))
			case 11, 12, 13:
				b.receive()
			case 14, 15:
				l.push()
			case 16, 17:
				l.pull(s.IntN(4) == 0)
			case 18:
				w.cut()
			default:
				l.refuses = []error{nil, nil, errors.New("refused")}[s.IntN(3)]
				if s.IntN(4) == 0 {
					handOver(l, tabs)
				}
			}
			if l := b.laptop; !slices.Equal(l.text.ids.IDs(0, l.text.ids.length), l.doc.IDs(0, l.doc.Len())) {
				t.Fatalf("the patches give the IDs %v, and the text has %v", l.text.ids.spans, l.doc.IDs(0, l.doc.Len()))
			}
		}
		for range 2 {
			for _, b := range tabs {
				b.settle()
			}
			w.sync(ann, ben)
		}
		for i, b := range tabs {
			if want := w.doc.Delta(); !b.shown.Equal(want) || !b.page.IsCurrent() {
				t.Fatalf("tab %d shows\n%v, and the text is\n%v", i, b.shown, want)
			}
		}
	})
}

func TestUndoAndRedoRetraceEveryStepAcrossCuts(t *testing.T) {
	eachHistory(t, func(t *testing.T, s *scribbler) {
		w := newWorld(t)
		ann := w.join()
		writer := NewWriter(ann)
		pause := func() {
			if s.IntN(3) == 0 {
				w.cuts(s.IntN(6), ann)
			} else if s.IntN(5) == 0 {
				ann.push()
				ann.pull(true)
			}
		}
		readings := []delta.Delta{nil}
		var clipboard delta.Delta
		for range 30 {
			before := len(writer.undo)
			c, m := s.change(ann.doc.Delta()), Manner{Group: s.IntN(3) == 0}
			if s.IntN(4) == 0 {
				c, m = s.cutOrPaste(ann.doc.Delta(), &clipboard)
			}
			want := delta.Compose(ann.doc.Delta(), c.Patch).Text()
			_, err := writer.Edit(c, m)
			if got := ann.doc.Text(); got != want {
				t.Fatalf("%v gives %q, not %q", c, got, want)
			}
			w.must(err)
			if len(writer.undo) >= before {
				readings = append(readings[:len(writer.undo)], ann.doc.Delta())
			}
			readings = readings[:len(writer.undo)+1]
			pause()
		}
		for range 2 {
			for writer.CanUndo() {
				_, err := writer.Undo()
				w.must(err)
				if got, want := ann.doc.Delta(), readings[len(writer.undo)]; !got.Equal(want) {
					t.Fatalf("an undo gives\n%v, not\n%v", got, want)
				}
				pause()
			}
			for writer.CanRedo() {
				_, err := writer.Redo()
				w.must(err)
				pause()
			}
			if got, want := ann.doc.Delta(), readings[len(readings)-1]; !got.Equal(want) {
				t.Fatalf("redoing all gives\n%v, not\n%v", got, want)
			}
			if len(writer.undo) != len(readings)-1 {
				return // some step has been found to change nothing
			}
		}
	})
}

// Ben types on without looking, one key to each round trip or faster, while Ann keeps moving his paragraph and others.
func TestKeysStayTogetherInAParagraphThatIsMoved(t *testing.T) {
	eachHistory(t, func(t *testing.T, s *scribbler) {
		w := newWorld(t)
		l := w.join()
		ann, ben := l.open(), l.open()
		ann.key("\nOne.\nTwo <>.\nThree.\nFour.")
		ann.settle()
		ben.settle()
		ben.selectAt(strings.Index(ben.shown.Text(), ">"))
		typed := ""
		for range 100 {
			switch b := []*tab{ann, ben}[s.IntN(2)]; s.IntN(6) {
			case 0:
				key := string(rune('a' + len(typed)%26))
				ben.key(key)
				typed += key
			case 1:
				var starts []int
				for i, c := range ann.shown.Text() + "\n" {
					if c == '\n' {
						starts = append(starts, i)
					}
				}
				if from, to := s.IntN(4), s.IntN(5); to < from || to > from+1 {
					ann.edit(moving(ann.shown, starts[from], starts[from+1]-starts[from], starts[to]), Manner{})
				}
			case 2, 3:
				b.serve(s.IntN(5))
			default:
				b.receive()
			}
		}
		ann.settle()
		ben.settle()
		ann.settle()
		got := strings.Split(ann.shown.Text(), "\n")
		if slices.Sort(got); !slices.Equal(got, []string{"", "Four.", "One.", "Three.", "Two <" + typed + ">."}) {
			t.Fatalf("Ben typed %q, and the text is %q", typed, ann.shown.Text())
		}
	})
}
