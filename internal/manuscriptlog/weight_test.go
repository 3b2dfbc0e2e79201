package manuscriptlog

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stetsync/stet/text"
)

func TestTheLeastWeightIsNeverAboveTheTextsBytes(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	r, s, by := rand.New(rand.NewPCG(1, 2)), NewState(), text.Author{Replica: 7}
	var stored StoredLog
	log := func(e Entry) {
		segment := Segment{After: s.Ledger.Index, Last: s.Ledger.Index}
		segment.Add(&e)
		stored = stored.With(segment)
		check(s.Apply(&e))
	}
	edit := func(edits []text.Edit, err error) {
		check(err)
		log(Entry{Kind: Edits, Replica: by.Replica, Edits: edits})
	}
	log(Entry{Kind: Term, Number: 2})
	log(Entry{Kind: Grant, ID: 1 << 60})
	for range 2000 {
		at := r.IntN(s.Doc.Len() + 1)
		n, isExact := min(1+r.IntN(30), s.Doc.Len()-at), false
		switch step := r.IntN(6); {
		case step < 3 || n == 0:
			edit(s.Doc.Insert(by, at, strings.Repeat([]string{"a", "é", "書", "😀"}[r.IntN(4)], 1+r.IntN(20))))
		case step == 3:
			edit(s.Doc.Delete(by, at, n))
		case step == 4:
			edit(s.Doc.Hide(by, at, n, text.Claim{Size: uint32(n)}))
		case s.Ledger.Sealed == s.Ledger.Checkpoint:
			log(Entry{Kind: Cut})
		default:
			next, seal, _, err := stored.Compact(s.Ledger.Checkpoint)
			check(err)
			stored, isExact = next, s.Ledger.Window.Deleted == 0
			log(seal)
		}
		l, err := stored.LedgerAt(stored.Last())
		check(err)
		if least, bytes := int(l.LeastWeight(nil)), len(s.Doc.Text()); least > bytes || isExact && least != bytes || l.Hash() != s.Ledger.Hash() {
			t.Fatalf("at entry %d the text has %d bytes, and the stored ledger says at least %d", l.Index, bytes, least)
		}
	}
}
