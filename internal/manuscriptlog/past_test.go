package manuscriptlog

import (
	"reflect"
	"testing"

	"github.com/stetsync/stet/internal/wire"
)

func TestOnlyAStateThatHasGrownFromTheBackupLeavesThePastUnmixed(t *testing.T) {
	past := Past{terms: timeline{{1, 11}, {5, 12}, {9, 13}}, last: 12, restored: 8}
	for name, c := range map[string]struct {
		from Ledger
		want bool
	}{
		"it has grown from it":      {Ledger{Index: 20, terms: timeline{{1, 0}, {5, 12}, {15, 14}}}, true},
		"it parted before":          {Ledger{Index: 20, terms: timeline{{1, 11}, {5, 21}}}, false},
		"it parted within the term": {Ledger{Index: 20, terms: timeline{{1, 11}, {5, 12}, {8, 21}}}, false},
		"it is shorter":             {Ledger{Index: 7, terms: timeline{{1, 11}, {5, 12}}}, false},
		"it has forgotten":          {Ledger{Index: 20, terms: timeline{{1, 0}, {15, 14}}}, false},
		"it has adopted another":    {Ledger{Index: 20, Adopted: 16, terms: timeline{{1, 11}, {5, 12}}}, false},
	} {
		if got := past.leadsTo(&c.from); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// The log left branch 0 after a loss, at index 6 as far as the ledger knows, and has forgotten its terms up to index 14.
func TestThePastSaysWhichForgottenPlacesAndBasesALogHas(t *testing.T) {
	l := &Ledger{Index: 20, Branch: 7, terms: timeline{{1, 0}, {15, 16}}, ended: []branch{{shared: 6, last: 6}}}
	past := Past{terms: timeline{{1, 11}, {5, 13}, {9, 15}, {15, 16}}, last: 20}
	for name, c := range map[string]struct {
		at                Position
		without, withPast bool
	}{
		"its own":               {Position{5, 13}, true, true},
		"lost":                  {Position{5, 21}, true, false},
		"its own, after a fork": {Position{8, 13}, false, true},
		"lost, after a fork":    {Position{8, 21}, false, false},
	} {
		at := Place{Position: c.at}
		if !l.Doubts(at) || (Past{}).Descends(l, at) != c.without || past.Descends(l, at) != c.withPast {
			t.Errorf("%s: the ledger says %v, and the past %v", name, l.Descends(at), past.Descends(l, at))
		}
		if kept := InEffect(past.InEffect([]Base{{Since: at}}, l), l); (len(kept) == 1) != c.withPast {
			t.Errorf("%s: %d bases are in effect", name, len(kept))
		}
	}
}

func FuzzPast(f *testing.F) {
	var seed wire.Writer
	Past{terms: timeline{{1, 11}, {5, 13}}, last: 12, restored: 8}.Write(&seed)
	f.Add([]byte(seed))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.Reader{Rest: b}
		p := ReadPast(&r)
		if r.Done() != nil {
			return
		}
		p.Has(Position{5, 13})
		var w wire.Writer
		p.Write(&w)
		if again := ReadPast(&wire.Reader{Rest: w}); !reflect.DeepEqual(p, again) {
			t.Errorf("%+v came back as %+v", p, again)
		}
	})
}
