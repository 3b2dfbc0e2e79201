package auth

import (
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

func TestAnOldLinkOpensNoBookThatFollowsAnOldDeletion(t *testing.T) {
	for _, release := range []string{"1.3", "1.2"} {
		ledger := manuscriptlog.NewLedger()
		for _, e := range []manuscriptlog.Entry{
			{Kind: manuscriptlog.Term, Number: 2},
			{Kind: manuscriptlog.Erase, EndsLinks: release == "1.3"},
			{Kind: manuscriptlog.Seal, Number: 2},
			{Kind: manuscriptlog.Revive},
		} {
			if err := ledger.Apply(&e); err != nil {
				t.Fatal(err)
			}
		}
		if bookOfOldLink(map[string]Level{"novel": Read}).Is(ledger) {
			t.Fatalf("after a deletion by %s, the link opens the next book", release)
		}
	}
}
