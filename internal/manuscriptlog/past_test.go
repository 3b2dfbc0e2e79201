package manuscriptlog

import "testing"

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
