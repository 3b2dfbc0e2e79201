package manuscriptlog

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stetsync/stet/internal/wire"
)

// adoption returns the entry that adopts a ledger, with no text.
func adoption(l *Ledger) Entry {
	w := append(wire.Writer(snapshotMagic), 3)
	w.Bytes(l.Encode())
	return Entry{Kind: Adopt, Snapshot: w.Sum()}
}

// The sum was taken by running this test in the tree of release 1.1.
func TestOldEntriesLeadToTheLedgersThatTheyAlwaysDid(t *testing.T) {
	random, sum := rand.New(rand.NewPCG(3, 0)), sha256.New()
	l, lost := NewLedger(), NewLedger()
	for step := range uint64(5000) {
		e := Entry{Kind: Term, Number: 2*step + 1}
		switch n := random.IntN(40); {
		case step == 0:
		case n < 6:
			e = Entry{Kind: Cut, Time: step}
		case n < 8:
			e = Entry{Kind: Grant, ID: 1<<33 + step%3, Number: step, Cut: l.Newest().Cut}
		case n == 8 && len(l.Members) > 0:
			e = Entry{Kind: Retire, Member: random.IntN(len(l.Members))}
		case n == 9:
			lost = l.Clone()
			for range random.IntN(5) {
				_ = lost.Apply(&Entry{Kind: Term, Number: random.Uint64N(1<<35) | 1})
			}
			e = Entry{Kind: Restore, ID: step, Number: l.Index}
		case n == 10:
			e = adoption(lost)
		case n == 11:
			e = Entry{Kind: []Kind{Erase, Revive, EndRecovery}[random.IntN(3)]}
		}
		if err := l.Apply(&e); err != nil {
			t.Fatal(err)
		}
		hash := l.Hash()
		sum.Write(hash[:])
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "5845ed5ea7ffe5b3" {
		t.Errorf("the ledgers' hashes add up to %s", got)
	}
}
