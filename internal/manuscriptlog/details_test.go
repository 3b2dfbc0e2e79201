package manuscriptlog

import (
	"testing"

	"github.com/stetsync/stet/text"
)

func FuzzDetailsInALedger(f *testing.F) {
	f.Add("", `"Emma"`)
	f.Add("stage", `"\ud800\u0000"`)
	f.Add("pages", "7")
	f.Fuzz(func(t *testing.T, name, value string) {
		edit := text.Edit{Stamp: text.Stamp{Era: 1, Tick: 1}, Kind: text.Mark, Key: text.Key{Type: text.DetailType, Name: name}, Value: value}
		if edit.Check() != nil {
			return
		}
		l, e := NewLedger(), Entry{Edits: []text.Edit{edit}}
		l.Details = l.Details.After(e.Edits)
		if back, err := DecodeLedger(l.Encode()); err != nil || !back.Details.Equal(l.Details) || back.Hash() != l.Hash() {
			t.Fatal("the ledger reads back changed: ", err)
		}
		if (l.Hash() == NewLedger().Hash()) != (l.Details == nil) {
			t.Error("the hash does not follow the details")
		}
		if e.blank(true); e.Edits[0].Check() != nil || e.Edits[0].Value != blanked(value) {
			t.Errorf("a trail has %v", e.Edits[0])
		}
	})
}

// Every delivery hashes the ledger.
func BenchmarkHashWithDetails(b *testing.B) {
	full := NewLedger()
	for key := range text.MaxMetadata {
		full.Details = full.Details.With(text.Detail{Name: string(rune('A' + key)), Value: string(make([]byte, text.MaxDetailValue))})
	}
	for name, l := range map[string]*Ledger{"none": NewLedger(), "most": full} {
		b.Run(name, func(b *testing.B) {
			for h := new(Hasher); b.Loop(); {
				h.Hash(l)
			}
		})
	}
}
