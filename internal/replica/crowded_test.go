package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

const crowd = 850 // nested marks, which with their long names take 170 MB as a Delta

var longName = strings.Repeat("n", 200)

// nest puts marks on a laptop's text, each within the one before.
func (s *scene) nest(a *actor, mark func(i int) delta.Attribute) {
	for i := range crowd {
		_, err := a.Mark(i+1, 2*(crowd-i), mark(i))
		s.ok(err)
	}
}

func numberedComment(i int) delta.Attribute {
	return delta.Attribute{Type: "comment", Name: fmt.Sprint(longName, i), Value: "true"}
}

// returnToACrowdedBook returns the text once Bob has brought his edits, exactly or by the fallback, and what he was told.
func returnToACrowdedBook(t *testing.T, retired bool, before, offline func(*scene)) (_ *text.Doc, told string) {
	s := newScene(t)
	settle := func(a *actor) {
		for s.ok(s.sync(a)); !a.Status().Settled; s.ok(s.sync(a)) {
			if why := a.Status().Refusal; why != nil {
				t.Fatal(why)
			}
		}
	}
	s.bob.options.OnNotice = func(n Notice) { told += n.Reason }
	settle(s.bob)
	settle(s.ann)
	var lines strings.Builder
	for lines.Len() < 2*crowd+20 {
		fmt.Fprint(&lines, "\nSome words at ", lines.Len())
	}
	_, err := s.ann.Insert(0, lines.String())
	s.ok(err)
	before(s)
	settle(s.ann)
	settle(s.bob)
	s.bob.link.Close()
	offline(s)
	if retired {
		s.service.Retire(s.bob.ID())
	}
	_, err = s.ann.Insert(3, "Ann's ")
	s.ok(err)
	settle(s.ann)
	s.ok(s.service.Cut())
	s.bob.link = s.service.Connect(true)
	s.bob.Reset()
	settle(s.bob)
	settle(s.ann)
	return s.ann.Doc(), told
}

func TestAFallbackInACrowdedBookIsAsTheExactMerge(t *testing.T) {
	if testing.Short() {
		t.Skip("it nests hundreds of marks")
	}
	t.Parallel()
	offline := func(s *scene) {
		_, err := s.bob.Insert(crowd, "Bob's words")
		s.ok(err)
		_, err = s.bob.Delete(crowd+100, 3)
		s.ok(err)
		_, err = s.bob.Mark(crowd-200, 400, delta.Attribute{Type: "comment", Name: "zBob", Value: "true"})
		s.ok(err)
		_, err = s.bob.Mark(crowd+2, 30, delta.Attribute{Type: "italic", Value: "true"})
		s.ok(err)
	}
	otherMark := func(i int) delta.Attribute {
		return delta.Attribute{Type: fmt.Sprint("t", i), Value: delta.Quote(longName)}
	}
	for name, mark := range map[string]func(int) delta.Attribute{"comments": numberedComment, "other marks": otherMark} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			before := func(s *scene) { s.nest(s.ann, mark) }
			exact, _ := returnToACrowdedBook(t, false, before, offline)
			got, told := returnToACrowdedBook(t, true, before, offline)
			if told == "" || got.Text() != exact.Text() || !slices.Equal(got.Marks(), exact.Marks()) {
				t.Errorf("it differs, and Bob is told %q", told)
			}
		})
	}
}

func TestAFallbackBringsAllItsOwnLongComments(t *testing.T) {
	if testing.Short() {
		t.Skip("it nests hundreds of marks")
	}
	t.Parallel()
	const own = 40
	got, _ := returnToACrowdedBook(t, true, func(s *scene) { s.nest(s.ann, numberedComment) }, func(s *scene) {
		for i := range own {
			_, err := s.bob.Mark(100, 2*crowd-100, delta.Attribute{Type: "comment", Name: fmt.Sprint("Bob", i), Value: "true"})
			s.ok(err)
		}
	})
	if bobs := slices.DeleteFunc(got.Marks(), func(m text.Marked) bool { return !strings.HasPrefix(m.Name, "Bob") }); len(bobs) != own {
		t.Errorf("%d of Bob's comments have arrived", len(bobs))
	}
}

func TestAFallbackSaysThatItHasLeftLongMarksOn(t *testing.T) {
	if testing.Short() {
		t.Skip("it nests hundreds of marks")
	}
	t.Parallel()
	got, told := returnToACrowdedBook(t, true, func(s *scene) { s.nest(s.ann, numberedComment) }, func(s *scene) {
		_, err := s.bob.Edit(delta.Delta{{Retain: crowd}, {Insert: "Bob's words"}}) // under no comment
		s.ok(err)
	})
	if !strings.Contains(got.Text(), "Bob's words") || !strings.Contains(told, "marks overlap") {
		t.Errorf("Bob is told %q", told)
	}
}
