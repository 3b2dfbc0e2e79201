package text

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// crowded returns "abc" under five comments and in bold, in a document that shows two comments.
func crowded(t *testing.T) (d *Doc, edit func(delta.Delta)) {
	d = New()
	d.LimitMarks(2)
	edit = func(patch delta.Delta) {
		t.Helper()
		if _, err := d.Edit(Author{Replica: 1}, patch); err != nil {
			t.Fatal(err)
		}
	}
	format := delta.Attributes{{Type: "bold", Value: "true"}}
	for i := range 5 {
		format = append(format, delta.Attribute{Type: "comment", Name: fmt.Sprint(i), Value: "true"})
	}
	edit(delta.Delta{{Insert: "abc", Attributes: format}})
	return d, edit
}

func expectReading(t *testing.T, got delta.Delta, want string) {
	t.Helper()
	if got.String() != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestALimitHidesMarksAndSaysSo(t *testing.T) {
	d, edit := crowded(t)
	expectReading(t, d.Delta(), `[{"insert":"abc","attributes":{"bold":true,"comment":["0","1"]}}]`)
	if !d.MarksHidden() || New().MarksHidden() || len(d.Marks()) != 6 {
		t.Errorf("it says %v, and lists %v", d.MarksHidden(), d.Marks())
	}
	edit(delta.Delta{{Retain: 3, Attributes: delta.Attributes{{Type: "comment", Name: "0"}}}})
	expectReading(t, d.Delta(), `[{"insert":"abc","attributes":{"bold":true,"comment":["1","2"]}}]`)
}

func TestTypingKeepsTheMarksThatAreHidden(t *testing.T) {
	d, edit := crowded(t)
	withoutBold := d.Delta()[0].Attributes[1:]
	edit(delta.Delta{{Retain: 1}, {Insert: "X", Attributes: withoutBold}})
	expectReading(t, d.Exact().Slice(1, 2), `[{"insert":"X","attributes":{"comment":["0","1","2","3","4"]}}]`)
	edit(delta.Delta{{Retain: 3}, {Insert: "plain"}})
	expectReading(t, d.Exact().Slice(3, 8), `[{"insert":"plain"}]`)
}

func TestUndoingFromAnExactReaderBringsBackEveryMark(t *testing.T) {
	d, edit := crowded(t)
	want, deletion, before := d.Exact().Delta().String(), delta.Delta{{Delete: 3}}, d.Exact()
	inverse := delta.Invert(deletion, before)
	edit(deletion)
	edit(inverse)
	if expectReading(t, d.Exact().Delta(), want); before.GaveUp() {
		t.Error("the reader gave up")
	}
}

func TestUndoingAFormatUnderManyMarksReadsOnlyItsKeys(t *testing.T) {
	d, edit := crowded(t)
	for i := range 2 * UsualMarkLimit {
		edit(delta.Delta{{Retain: 2, Attributes: delta.Attributes{{Type: "comment", Name: fmt.Sprint("more", i), Value: "true"}}}})
	}
	want, before := d.Exact().Delta().String(), d.Exact()
	format := delta.Delta{{Retain: 3, Attributes: delta.Attributes{{Type: "bold"}, {Type: "comment", Name: "more99"}, {Type: "italic", Value: "true"}}}}
	inverse := delta.Invert(format, before)
	edit(format)
	edit(inverse)
	if expectReading(t, d.Exact().Delta(), want); before.reader.listed > UsualMarkLimit {
		t.Errorf("it listed %d marks", before.reader.listed)
	}
}

func TestNestedMarksWeighMoreThanMarksSideBySide(t *testing.T) {
	const n = 1000
	weigh := func(length func(i int) int) int {
		d := New()
		patches := []delta.Delta{{{Insert: strings.Repeat("x", 2*n)}}}
		for i := range n {
			comment := delta.Attributes{{Type: "comment", Name: fmt.Sprint(i), Value: "true"}}
			patches = append(patches, delta.Delta{{Retain: i + 1}, {Retain: length(i), Attributes: comment}})
		}
		for _, patch := range patches {
			edits, err := d.Edit(Author{Replica: 1}, patch)
			for i := 0; i < len(edits) && err == nil; i++ {
				err = d.Apply(edits[i])
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		return d.Weight()
	}
	apart, nested := weigh(func(int) int { return 1 }), weigh(func(i int) int { return 2*(n-i) - 1 })
	if nested < 10*apart {
		t.Errorf("they weigh %d side by side, and only %d nested", apart, nested)
	}
}

func TestAnExactReaderGivesUp(t *testing.T) {
	defer func(was int) { maxListed = was }(maxListed)
	maxListed = 5
	d, edit := crowded(t)
	edit(delta.Delta{{Retain: 1, Attributes: delta.Attributes{{Type: "bold"}}}, {Retain: 1}, {Retain: 1, Attributes: delta.Attributes{{Type: "bold"}}}})
	if reader := d.Exact(); reader.Delta().Text() != "abc" || !reader.GaveUp() {
		t.Error("it went on")
	}
}

func TestCommentsHaveTheirOwnRoomWhichCanBeHalved(t *testing.T) {
	d := New()
	marks := delta.Attributes{{Type: "bold", Value: "true"}}
	for i := range 6 {
		marks = append(marks, delta.Attribute{Type: "comment", Name: fmt.Sprint(i), Value: "true"})
	}
	marks = append(marks, delta.Attribute{Type: "deletion", Name: "ann", Value: "true"})
	if _, err := d.Edit(Author{Replica: 1}, delta.Delta{{Insert: "x", Attributes: marks}}); err != nil {
		t.Fatal(err)
	}
	d.LimitMarks(4)
	for _, comments := range []int{4, 2, 1, 0} {
		want := append(marks[:1+comments:1+comments], marks[7])
		if got := d.Delta()[0].Attributes; !got.Equal(want) || !d.MarksHidden() {
			t.Errorf("it shows %v, not %v", got, want)
		}
		if d.HalveComments() != (comments > 0) {
			t.Errorf("with %d comments, HalveComments says the wrong thing", comments)
		}
	}
}

func TestADocumentTakesTheUsualLimitOnlyOnceItIsCrowded(t *testing.T) {
	defer func(was int) { maxListed = was }(maxListed)
	maxListed = 1000
	d := New()
	d.LimitMarksIfCrowded()
	var comments delta.Attributes
	for i := range 100 {
		comments = append(comments, delta.Attribute{Type: "comment", Name: fmt.Sprint(100 + i), Value: "true"})
	}
	_, err := d.Edit(Author{Replica: 1}, delta.Delta{{Insert: strings.Repeat("x", 40), Attributes: comments}})
	if err != nil || len(d.Delta()[0].Attributes) != 100 || d.MarksHidden() {
		t.Fatalf("it hides marks that it can afford, or %v", err)
	}
	for i := range 20 {
		d.Mark(Author{Replica: 1}, 2*i, 1, delta.Attribute{Type: "bold", Value: "true"})
	}
	d.Delta()
	if shown, all := len(d.Delta()[1].Attributes), len(d.Unlimited()[39].Attributes); shown != UsualMarkLimit || all != 100 || !d.MarksHidden() {
		t.Errorf("it shows %d of %d marks", shown, all)
	}
}
