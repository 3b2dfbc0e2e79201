package manuscriptlog

import (
	"reflect"
	"testing"

	"github.com/stetsync/stet/text"
)

func TestALedgerForgetsOnlyItsOldestReceiptsAndCountsThem(t *testing.T) {
	t.Parallel()
	l, hasher := NewLedger(), new(Hasher)
	apply := func(e Entry) {
		t.Helper()
		var rows Segment
		rows.Add(&e)
		err := rows.Each(0, func(_ uint64, e *Entry) error { hasher.Note(e); return l.Apply(e) })
		if read, bad := DecodeLedger(l.Encode()); err != nil || bad != nil || !reflect.DeepEqual(read, l) || hasher.Hash(l) != read.Hash() {
			t.Fatalf("the ledger does not read back after entry %d: %v, %v", l.Index, err, bad)
		}
	}
	apply(Entry{Kind: Grant, ID: 9})
	for i := range uint64(MaxReceipts + 5) {
		apply(Entry{Kind: Confirm, Replica: 1, Receipts: []Receipt{{Laptop: i, Stamp: i * 3, File: i * 5, Expires: i, Harmless: i%2 == 0}}})
		if l.HasReceipt(0) != (i < MaxReceipts) {
			t.Fatalf("after %d imports, the first is remembered: %v", i+1, l.HasReceipt(0))
		}
	}
	for _, c := range []struct{ now, forgotten uint64 }{{0, 5}, {99, 100}, {1 << 40, MaxReceipts + 5}} {
		if apply(Entry{Kind: Cut, Policy: text.Pinned, Time: c.now}); l.Forgotten() != c.forgotten || l.Imports != MaxReceipts+5 {
			t.Errorf("at %d, %d of %d imports are forgotten", c.now, l.Forgotten(), l.Imports)
		}
	}
}
