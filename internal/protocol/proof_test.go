package protocol

import (
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

func TestAProofHoldsForOneClusterAndName(t *testing.T) {
	t.Parallel()
	key, at, ledger := []byte("one"), manuscriptlog.Position{Index: 7, Term: 2}, manuscriptlog.LedgerHash{1}
	a := NewAttester(key, "novel")
	for _, mac := range []MAC{a.MAC(at), a.LedgerMAC(at, ledger)} {
		p, err := DecodeProof(Proof{BucketOf("novel"), Attestation{at, mac}, ledger}.Encode())
		if err != nil || !p.IsFrom(key, "novel") || p.IsFrom([]byte("two"), "novel") || p.IsFrom(key, "poem") {
			t.Errorf("%+v: %v", p, err)
		}
	}
}

func FuzzProof(f *testing.F) {
	f.Add(Proof{Bucket: 300}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if p, err := DecodeProof(b); err == nil {
			if again, err := DecodeProof(p.Encode()); err != nil || again != p {
				t.Fatalf("%+v became %+v: %v", p, again, err)
			}
		}
	})
}
