package text

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

var nestedFlag = flag.Int("nested", 10_000, "comments that nest on a shelf; the full size is 100000")

// A shelvedBook is a replica with all the pins, and a shelf that takes the same cuts.
type shelvedBook struct {
	*testing.T
	*Doc
	shelf  *Shelf
	effort Effort
	window []Edit
}

var shelfAuthor = Author{Replica: 1}

func newShelvedBook(t *testing.T, length int, effort Effort) *shelvedBook {
	b := &shelvedBook{T: t, Doc: New(), shelf: sure(Shelve(New(), effort)), effort: effort}
	b.wrote(b.Insert(shelfAuthor, 0, strings.Repeat("so it is. ", length/10)))
	b.takeCut()
	return b
}

func (b *shelvedBook) wrote(edits []Edit, err error) {
	b.window = append(b.window, logAll(b.Doc, sure(edits, err))...)
}

func (b *shelvedBook) takeCut(keep ...uint32) {
	b.Helper()
	rule := CutRule{Keep: keep, Shelved: true}
	next, invalid, err := b.shelf.Next(b.window, rule, b.effort)
	if err != nil || invalid != nil {
		b.Fatal(invalid, err)
	}
	sure(b.CompactBy(rule))
	if b.shelf, b.window = next, nil; !bytes.Equal(sure(next.Thaw(keep, b.effort)).Snapshot(), b.Snapshot()) {
		b.Fatalf("the shelf differs at cut %d", b.Cut())
	}
}

// reviseThroughout changes something in every block.
func (b *shelvedBook) reviseThroughout() {
	for at := int(b.Cut()); at+5 < b.Len(); at += 100 {
		b.wrote(b.Delete(shelfAuthor, at, 3))
		b.wrote(b.Insert(shelfAuthor, at, "new"))
	}
}

// changedCells draws which cells differ between the first layers of two shelves.
func changedCells(a, b *Shelf, layers int) (picture string) {
	for i, cells := range a.Cells()[:layers] {
		for j, cell := range cells {
			picture += map[bool]string{true: ".", false: "X"}[cell == b.Cells()[i][j]]
		}
		picture += " "
	}
	return picture
}

// spoiled returns a shelf in which reading any cell fails, but for those that are spared.
func spoiled(s *Shelf, spared func(layer, block int) bool) *Shelf {
	s = sure(OpenShelf(s.Bytes()))
	for i, l := range s.layers {
		for j := range l.cells {
			if !spared(i, j) && len(l.cells[j].bytes) > 0 {
				l.cells[j].marks++
			}
		}
	}
	return s
}

func TestACutTouchesOnlyWhatChanged(t *testing.T) {
	t.Parallel()
	b := newShelvedBook(t, 26_000, smallEffort)
	var laptops []*Doc
	for range 3 {
		laptops = append(laptops, b.Clone())
		b.reviseThroughout()
		b.takeCut(b.Pins()...)
	}
	held := []uint32{1, 2, 3}

	before := b.shelf
	for range 3 {
		b.wrote(b.Insert(shelfAuthor, 7000, "typing"))
		onlyThere := spoiled(b.shelf, func(layer, block int) bool { return layer >= 3 && block == 1 })
		if _, _, err := onlyThere.Next(b.window, CutRule{Keep: append(held, b.Cut())}, b.effort); err != nil || onlyThere.Verify(b.effort) == nil {
			t.Errorf("an ordinary cut read an old layer, or another block: %v", err)
		}
		b.takeCut(append(held, b.Cut())...)
	}
	if !slices.EqualFunc(before.Pieces()[2:], b.shelf.Pieces()[2:5], bytes.Equal) {
		t.Error("ordinary cuts changed an old layer")
	}
	b.takeCut(held...)
	if got := changedCells(before, b.shelf, 3); got != "..... ..... .X... " || len(b.shelf.Layers()) != 3 {
		t.Errorf("joining the writer's released layers changed %s", got)
	}

	before = b.shelf
	b.wrote(laptops[1].Insert(Author{Replica: 2}, 18_000, "late"))
	onlyThere := spoiled(b.shelf, func(layer, block int) bool { return layer >= 1 && block == 3 })
	if _, _, err := onlyThere.Next(b.window, CutRule{Keep: held}, b.effort); err != nil {
		t.Errorf("a return read the formats of an older layer, or of another block: %v", err)
	}
	b.takeCut(held...)
	if got := changedCells(before, b.shelf, 3); got != "..... ...X. ...X. " {
		t.Errorf("a return changed %s", got)
	}
}

func TestBlocksComeAndGoWithTheText(t *testing.T) {
	t.Parallel()
	b := newShelvedBook(t, 100, smallEffort)
	b.wrote(b.Insert(shelfAuthor, 50, strings.Repeat("more ", 6000)))
	b.takeCut(1)
	grown := len(b.shelf.blocks)
	b.wrote(b.Delete(shelfAuthor, 60, 30_000))
	if b.takeCut(1); grown < 4 || len(b.shelf.blocks) != 1 {
		t.Errorf("it had %d blocks when long, and has %d when short", grown, len(b.shelf.blocks))
	}
}

func TestLightPinsShareALayerAndLeaveNothing(t *testing.T) {
	t.Parallel()
	b := newShelvedBook(t, 2000, Effort{})
	alone := len(b.shelf.Bytes())
	for i := range 100 {
		b.wrote(b.Delete(shelfAuthor, 10*i, 1))
		b.wrote(b.Insert(shelfAuthor, 10*i, "s"))
		b.takeCut(b.Pins()...)
	}
	if each := (len(b.shelf.Bytes()) - alone) / 100; len(b.shelf.Layers()) != 2 || each > 8 {
		t.Errorf("100 pins take %d layers, and %d bytes each", len(b.shelf.Layers()), each)
	}
	if b.takeCut(); len(b.shelf.Bytes()) != alone {
		t.Errorf("with no pins it takes %d bytes, and took %d", len(b.shelf.Bytes()), alone)
	}
}

func TestCoresChangeNoByte(t *testing.T) {
	t.Parallel()
	d, many := revisedSample(3000), smallEffort
	many.Cores = 4
	if !bytes.Equal(sure(Shelve(d, smallEffort)).Bytes(), sure(Shelve(d, many)).Bytes()) {
		t.Error("the shelves differ")
	}
}

func TestWhatAShelfMentionsAndErases(t *testing.T) {
	t.Parallel()
	b := newShelvedBook(t, 100, Effort{})
	b.wrote(b.Insert(shelfAuthor, 10, "SECRET"))
	b.wrote(b.Mark(shelfAuthor, 5, 1, delta.Attribute{Type: "comment", Name: "note-one", Value: "true"}))
	b.wrote(b.Mark(shelfAuthor, 10, 6, delta.Attribute{Type: "comment", Name: "note-two", Value: "true"}))
	b.wrote(b.Mark(shelfAuthor, 11, 1, delta.Attribute{Type: "comment", Name: "no7", Value: "true"}))
	b.wrote(b.Mark(shelfAuthor, 13, 1, delta.Attribute{Type: "comment", Name: "no8", Value: "true"}))
	b.wrote(b.Mark(shelfAuthor, 30, 6, delta.Attribute{Type: "link", Value: `"old address"`}))
	b.takeCut()
	b.wrote(b.Mark(shelfAuthor, 30, 6, delta.Attribute{Type: "link", Value: `"new address"`}))
	b.wrote(b.Delete(shelfAuthor, 10, 6))
	for _, keep := range [][]uint32{{2}, nil} {
		b.takeCut(keep...)
		pinned := keep != nil
		for word, want := range map[string]bool{"note-one": true, "new address": true, "note-two": pinned, "no8": pinned, "old address": pinned, "nowhere": false} {
			if got := sure(Mentions(b.shelf.Bytes(), word)); got != want {
				t.Errorf("with pins %v, %q is mentioned: %v", keep, word, got)
			}
		}
		if sure(MentionsFrom(b.shelf.Bytes(), "old address", 2)) != pinned || sure(MentionsFrom(b.shelf.Bytes(), "old address", b.Cut())) {
			t.Errorf("with pins %v, the old address is not mentioned for just its pin", keep)
		}
		for _, l := range b.shelf.layers {
			for _, v := range slices.Concat(l.volumes[:]...) {
				if v.expand() != nil || bytes.Contains(v.raw, []byte("SECRET")) {
					t.Errorf("with pins %v, the deleted text is still there", keep)
				}
			}
		}
	}
}

func TestAShelfTakesTheTextOfAReplica(t *testing.T) {
	t.Parallel()
	filler, replica := New(), New()
	for d, letters := range map[*Doc]string{filler: "????????", replica: "aé世🙂efgh"} {
		logAll(d, sure(d.Insert(shelfAuthor, 0, letters)))
		logAll(d, sure(d.Hide(shelfAuthor, 4, 2, Claim{})))
		sure(d.CompactBy(CutRule{Keep: d.Pins(), Shelved: true}))
	}
	effort := Effort{sizes: &shelfSizes{block: 2, perMarkInForce: 1, volume: 100, inherited: 20_000}}
	s := sure(Shelve(filler, effort))
	if got := sure(s.WithTextOf(replica, effort)).Digest(); got != replica.Digest() {
		t.Error("with all of the replica's text, the digest is not the replica's")
	}
	logAll(replica, sure(replica.Delete(shelfAuthor, 1, 1)))
	logAll(replica, sure(replica.Insert(shelfAuthor, 2, "new")))
	if got := sure(sure(s.WithTextOf(replica, effort)).Thaw(s.Pins(), effort)).Text(); got != "a?世🙂gh" {
		t.Errorf("it reads %q", got)
	}
	if _, err := s.WithTextOf(New(), effort); err == nil {
		t.Error("it took the text of another cut")
	}
}

func TestAShelfRefusesWhatItCannotDo(t *testing.T) {
	t.Parallel()
	b := newShelvedBook(t, 100, Effort{})
	if _, err := b.shelf.Thaw([]uint32{0}, b.effort); !errors.Is(err, ErrReleased) {
		t.Errorf("thawing a released pin: %v", err)
	}
	if _, _, err := b.shelf.Next(nil, CutRule{Keep: []uint32{0}}, b.effort); err == nil {
		t.Error("a cut kept a released pin")
	}
	old := []Edit{{Stamp: Stamp{0, 1, 2, 1}, Text: "released"}, {Stamp: Stamp{1 << 31, 1, 2, 1}, Text: "to come"}}
	if _, invalid, err := b.shelf.Next(old, CutRule{}, b.effort); err != nil || len(invalid) != 2 {
		t.Errorf("of two edits under cuts that it lacks, %v are invalid: %v", invalid, err)
	}
	b.wrote(b.Hide(shelfAuthor, 0, 2, Claim{}))
	if _, err := Shelve(b.Doc, b.effort); err == nil {
		t.Error("a document was shelved within a window")
	}
}

// Anything that took a step for each mark in force at each change would take minutes here.
func TestNestedMarksOnAShelf(t *testing.T) {
	t.Parallel()
	n := uint32(*nestedFlag)
	b := newShelvedBook(t, 4*int(n), Effort{})
	log := func(cut uint32, edit func(i uint32) Edit) {
		sure(0, b.Batch(func() error {
			for i := range n {
				e := edit(i)
				e.Stamp = Stamp{cut, 1, 2 + uint64(b.Cut()), i + 1}
				b.wrote([]Edit{e}, nil)
			}
			return nil
		}))
	}
	comment := func(i uint32) Edit {
		return Edit{Kind: Mark, At: number(1 + 2*i), End: number(4*n - 2*i), Key: Key{"comment", fmt.Sprint(i), 1}, Value: "true"}
	}
	log(1, comment)
	if _, _, err := b.shelf.Next(b.window, CutRule{}, Effort{Memory: 1 << 20}); err != ErrTooManyFormats {
		t.Errorf("cutting in too little memory: %v", err)
	}
	b.takeCut(1)
	if got, want := b.shelf.Weights(0), b.Weights(); got.Depth != want.Depth || got.Overlap != want.Overlap {
		t.Errorf("the shelf weighs %+v, and a replica %+v", got, want)
	}
	if _, err := b.shelf.Thaw(nil, Effort{Memory: 1 << 20}); err != ErrTooManyFormats {
		t.Errorf("thawing in too little memory: %v", err)
	}
	log(2, func(i uint32) Edit { return Edit{At: number(1 + 4*i), Text: "x"} })
	b.takeCut(1, 2)
	log(1, func(i uint32) Edit {
		e := comment(i)
		e.At, e.Value = number(2+2*i), ""
		e.Through = true
		return e
	})
	b.takeCut(2)
}

func FuzzNamesOnAShelf(f *testing.F) {
	f.Add("c1 c2 c02 c0 c00 c10 c9 7 8 007 id1700000000123 id1700000000999 id1799999999999 id1800000000000 é3 é4 4x")
	f.Fuzz(func(t *testing.T, names string) {
		b := newShelvedBook(t, 100, Effort{})
		for i, name := range strings.Fields(names) {
			if edits, err := b.Mark(shelfAuthor, i%100, 1, delta.Attribute{Type: "comment", Name: name, Value: "true"}); err == nil {
				b.wrote(edits, nil)
			}
		}
		b.takeCut(1)
		for _, m := range b.Marks() {
			if !sure(Mentions(b.shelf.Bytes(), m.Name)) {
				t.Errorf("%q is not mentioned", m.Name)
			}
		}
	})
}

// A cell counts the cuts that pass. So it must be rewritten if a Hide has put the grace back to just where it was.
func TestASecondHideRenewsTheGraceOnAShelf(t *testing.T) {
	t.Parallel()
	b := newShelvedBook(t, 100, Effort{})
	for i := range uint32(8) {
		if i != 2 && i != 3 && i != 4 { // it closes meanwhile
			b.wrote([]Edit{{Kind: Hide, Stamp: Stamp{1, 1, 2, i + 1}, Spans: []Span{{number(5), 2}}, Claim: Claim{Size: 2}}}, nil)
		}
		b.takeCut(1)
	}
}
