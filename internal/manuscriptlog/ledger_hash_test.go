package manuscriptlog

import (
	"fmt"
	"testing"

	"github.com/stetsync/stet/text"
)

// If the hash of these entries changes, laptops' states can no longer be adopted after a restore.
func TestALedgersHashNeverChanges(t *testing.T) {
	l := NewLedger()
	var hasher Hasher
	seen := map[LedgerHash]bool{}
	apply := func(e Entry) {
		hasher.Note(&e)
		if err := l.Apply(&e); err != nil {
			t.Fatal(err)
		}
		hash := hasher.Hash(l)
		if decoded, err := DecodeLedger(l.Encode()); err != nil || decoded.Hash() != hash || seen[hash] {
			t.Fatalf("entry %d gives a stale hash, or one that the stored ledger does not (%v)", l.Index, err)
		}
		seen[hash] = true
	}
	apply(Entry{Kind: Term, Number: 7})
	for i := range 3 * membersPerBlock {
		cut, replica := l.Newest().Cut, uint64(100+i)
		apply(Entry{Kind: Grant, ID: 1<<40 + uint64(i), Number: 1, Name: fmt.Sprint("laptop", i), Time: 5, Cut: cut})
		member := len(l.Members) - 1
		apply(Entry{Kind: Confirm, Member: member, Replica: replica, Cut: cut})
		stamp := text.Stamp{Cut: cut, Era: 1, Replica: replica, Tick: 1}
		apply(Entry{Kind: Edits, Member: member, Replica: replica, Edits: []text.Edit{{Stamp: stamp, Text: "word"}}})
		switch i % 50 {
		case 10:
			apply(Entry{Kind: Cut, Time: 6})
			apply(Entry{Kind: Seal, Number: l.Checkpoint, Size: 9, Weight: 10})
		case 20:
			apply(Entry{Kind: Leave, Member: member, Replica: replica})
		case 30:
			apply(Entry{Kind: Retire, Member: member / 2})
			apply(Entry{Kind: BackupBegin, Cut: cut})
		case 40:
			apply(Entry{Kind: Restore, ID: uint64(i), Number: l.Index})
		}
	}
	if got, want := fmt.Sprintf("%.8x", l.Hash()), "11f34d873a754e5c"; got != want {
		t.Errorf("the hash is %s, not %s", got, want)
	}
}
