package manuscriptlog

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/text"
)

// One laptop hides two passages, a cut apart, and then only confirms each cut. There is no backup.
func TestTheLedgerShowsThatACutWouldDropClosedText(t *testing.T) {
	l, doc, by := NewLedger(), text.New(), text.Author{Replica: 7}
	l.Members = []Member{{Granted: NoCut}}
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	log := func(edits []text.Edit, err error) {
		t.Helper()
		check(nil, err)
		check(nil, doc.ApplyAll(edits))
		check(nil, l.Apply(&Entry{Kind: Edits, Replica: by.Replica, Edits: edits}))
	}
	log(doc.Insert(by, 0, strings.Repeat("word ", 100)))
	for step := range uint64(text.Grace + 1) {
		if step < 2 {
			log(doc.Hide(by, 10, 40, text.Claim{Size: 40}))
		}
		cut := &Entry{Kind: Cut, Policy: text.Pinned, Time: (step + 1) * GraceStep}
		check(nil, l.Apply(cut))
		check(doc.CompactBy(cut.cutRule(l.Older())))
		l.Members[0].Held = doc.Cut()
	}

	before := doc.Stats().Tombstones
	check(doc.CompactEarly(l.Held()))
	if after := doc.Stats().Tombstones; after < before && !l.KeepsReleasedPin(text.Pinned) {
		t.Errorf("a cut leaves %d of %d tombstones, but the ledger shows nothing to gain", after, before)
	}
}
