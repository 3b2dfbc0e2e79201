package manuscriptlog

import (
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func TestCutsSpareWordingWhileAPinOfAnEarlierReleaseIsHeld(t *testing.T) {
	l := NewLedger()
	apply := func(e Entry) {
		err := l.Apply(&e)
		if err == nil {
			l, err = DecodeLedger(l.Encode())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	var got []Wording
	cut := func() {
		got = append(got, l.NextWording())
		apply(Entry{Kind: Cut, Wording: got[len(got)-1]})
	}
	apply(Entry{Kind: Cut})
	apply(Entry{Kind: Grant, ID: 1 << 40, Cut: 1})
	cut()
	cut()
	apply(Entry{Kind: Grant, ID: 1 << 40, Cut: 3})
	cut()
	cut()
	if want := []Wording{AwaitsOldKeeps, AwaitsOldKeeps, BeginsErasing, GoesOnErasing}; !slices.Equal(got, want) {
		t.Errorf("the cuts are %v, not %v", got, want)
	}
}

func TestATrailHasNoWordingThatTheTextLacks(t *testing.T) {
	described := func(at int, words string) text.Marked {
		return text.Marked{At: at, Len: 1, Attribute: delta.Attribute{Type: "atom.alt", Value: delta.Quote(words)}}
	}
	e := Entry{Edits: []text.Edit{{Kind: text.Keep, Spans: []text.Span{{From: text.Name{Number: 1}, Len: 2}}, Text: "ab"}}}
	keep := &e.Edits[0]
	keep.SetWording([]text.Marked{described(0, "shown"), described(1, "a secret of some length")})
	e.blank(false)
	e.blank(false)
	if strings.Contains(keep.Value, "shown") || strings.Contains(keep.Value, "secret") {
		t.Errorf("the trail has %s", keep.Value)
	}
	labels{blanked(`"shown"`): `"shown"`}.restore(&e)
	if wording := keep.Wording(); len(wording) != 2 || wording[0] != described(0, "shown") {
		t.Errorf("it is restored as %s", keep.Value)
	}
}
