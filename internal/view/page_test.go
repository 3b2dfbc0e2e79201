package view

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// twoTabs returns two pages of one laptop, which both show some text.
func twoTabs(t testing.TB, start string) (ann, ben *tab) {
	l := newWorld(t).join()
	_, err := NewWriter(l).Insert(0, start, Manner{})
	l.world.must(err)
	return l.open(), l.open()
}

func (b *tab) find(words string) int {
	return len([]rune(b.shown.Text()[:strings.Index(b.shown.Text(), words)]))
}

func (b *tab) reads(t *testing.T, want string) {
	t.Helper()
	if got := b.shown.Text(); got != want {
		t.Fatalf("the page reads %q, not %q", got, want)
	}
}

// Every update that Ben is sent crosses one of his keys.
func TestAHeldKeyKeepsNoCoEditorsTextAway(t *testing.T) {
	t.Parallel()
	const start = "\nOne has twenty letters to erase.\nTwo is a paragraph of some length.\nThree is a good deal longer than that, though.\nFour."
	two, three := strings.Index(start, "\nTwo"), strings.Index(start, "\nThree")
	for name, first := range map[string]Change{
		"nothing else happens":      {},
		"his paragraph is moved":    moving(delta.Delta{{Insert: start}}, two, three-two, len(start)),
		"his paragraph is deleted":  {Patch: at(two, delta.Op{Delete: three - two})},
		"his paragraph is restyled": {Patch: at(two, delta.Op{Retain: three - two, Attributes: someMarks[:1]})},
	} {
		for _, key := range []string{"a letter", "Backspace"} {
			for _, words := range []string{" has twenty", " is a good"} { // out of his Backspace's reach
				t.Run(name+", he holds "+key+", and she types before"+words, func(t *testing.T) {
					ann, ben := twoTabs(t, start)
					ben.selectAt(ben.find(" length"))
					ann.edit(first, Manner{})
					ann.selectAt(ann.find(words))
					for i := range 20 {
						ann.key(fmt.Sprintf("<%d>", i))
						ann.settle()
						ben.serve(len(ben.requests))
						if key == "Backspace" {
							ben.edit(Change{Patch: at(ben.caret-1, delta.Op{Delete: 1})}, Manner{})
							ben.selectAt(ben.caret - 1)
						} else {
							ben.key("z")
						}
						ben.receive()
						if i > 0 && !strings.Contains(ben.shown.Text(), fmt.Sprintf("<%d>", i-1)) {
							t.Fatalf("after %d round trips he still shows %q", i+1, ben.shown.Text())
						}
					}
					ben.settle()
					ann.settle()
					ben.reads(t, ann.shown.Text())
				})
			}
		}
	}
}

func TestEnterDoesNotTakeWhatACoEditorHasJustAddedToTheParagraph(t *testing.T) {
	t.Parallel()
	ann, ben := twoTabs(t, "\nOne\nTwo")
	ann.selectAt(4)
	ben.selectAt(4)
	ann.key(" more")
	ann.settle()
	ben.key("\n")
	ben.key("New")
	ben.settle()
	ben.reads(t, "\nOne more\nNew\nTwo")
}

func TestAnEditThatCannotBeMadeIsTakenBackWhole(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]Change{
		"a bad mark":            {Patch: delta.Delta{{Insert: "a"}, {Delete: 1}, {Retain: 1, Attributes: delta.Attributes{{Type: "x", Value: "{"}}}}},
		"a move of what stays":  {Patch: delta.Delta{{Insert: "b"}, {Delete: 1}}, Moves: []Move{{1, 0, 1}}},
		"two moves of the same": {Patch: delta.Delta{{Delete: 1}, {Retain: 1}, {Insert: "aa"}}, Moves: []Move{{0, 1, 1}, {0, 2, 1}}},
		"a move of other text":  {Patch: delta.Delta{{Delete: 1}, {Retain: 1}, {Insert: "x"}}, Moves: []Move{{0, 1, 1}}},
	} {
		ann, _ := twoTabs(t, "abc")
		ann.shown = delta.Compose(ann.shown, c.Patch)
		made := len(ann.laptop.edits)
		if err := ann.page.Edit(c, Manner{}); err == nil || errors.Is(err, ErrOutOfStep) || len(ann.laptop.edits) > made {
			t.Errorf("%s: got %v, and %d edits", name, err, len(ann.laptop.edits)-made)
		}
		if ann.settle(); !ann.shown.Equal(delta.Delta{{Insert: "abc"}}) {
			t.Errorf("%s: the page is left with %v", name, ann.shown)
		}
	}
}

func TestAPageThatIsOutOfStepIsTold(t *testing.T) {
	t.Parallel()
	ann, ben := twoTabs(t, "abc")
	if err := ann.page.Edit(Change{Patch: at(4, delta.Op{Insert: "x"})}, Manner{}); !errors.Is(err, text.ErrRange) {
		t.Errorf("an edit beyond the end gave %v", err)
	}
	if err := ann.page.Taken(nil); !errors.Is(err, ErrOutOfStep) {
		t.Errorf("an answer to no update gave %v", err)
	}
	ben.selectAt(2)
	ben.key("x")
	ben.settle()
	ann.serve(0)
	if err := ann.page.Taken([]int{4}); !errors.Is(err, ErrOutOfStep) {
		t.Errorf("a retain beyond the end gave %v", err)
	}
}

// BenchmarkKey types in a book of 600,000 characters and 5,000 marks, which has been edited in some number of places since it was opened.
// It counts the edit, and the update that a second page takes.
func BenchmarkKey(b *testing.B) {
	for _, places := range []int{0, 2_000, 20_000} {
		b.Run(fmt.Sprint(places, " places"), func(b *testing.B) {
			ann, ben := twoTabs(b, strings.Repeat("\n"+strings.Repeat("word ", 23)+"end.", 5000))
			l := ann.laptop
			var marks delta.Builder
			for range 5000 {
				marks.Retain(110, nil).Retain(10, someMarks[:1])
			}
			ann.edit(Change{Patch: marks.Delta()}, Manner{})
			ann.settle()
			ben.settle()
			key := func(pos int) {
				l.world.must(ann.page.Edit(Change{Patch: at(pos, delta.Op{Insert: "x"})}, Manner{Group: true}))
				l.publish(ann.page)
				if ann.page.Offer() != nil || ben.page.Offer() == nil || ben.page.Taken(nil) != nil {
					b.Fatal("the wrong page has had an update")
				}
			}
			for i := range places {
				key(i * 7919 % 600_000)
			}
			for pos := 300_000; b.Loop(); pos++ {
				key(pos)
			}
		})
	}
}
