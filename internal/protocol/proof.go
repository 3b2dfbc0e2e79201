package protocol

import (
	"hash/crc32"
	"math"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
)

// A Proof shows a service that a laptop's copy of a manuscript came from it. To any other service it gives neither the
// text nor the name, so a laptop can send one before it knows whom it is talking to.
type Proof struct {
	Bucket      uint16 // of the manuscript's name
	Attestation Attestation
	Ledger      manuscriptlog.LedgerHash
}

// BucketOf returns a hash that is long enough to narrow down a service's own names, and too short to give away another.
func BucketOf(name string) uint16 { return uint16(crc32.ChecksumIEEE([]byte(name))) }

// Encode returns the proof's bytes.
func (p Proof) Encode() []byte {
	var w wire.Writer
	w.Uint(uint64(p.Bucket))
	p.Attestation.Write(&w)
	w.Raw(p.Ledger[:])
	return w
}

// DecodeProof is the inverse of Encode.
func DecodeProof(b []byte) (Proof, error) {
	r := wire.Reader{Rest: b}
	p := Proof{Bucket: uint16(r.Upto(math.MaxUint16)), Attestation: ReadAttestation(&r)}
	copy(p.Ledger[:], r.Raw(len(p.Ledger)))
	r.Require(!r.More())
	return p, r.Err
}

// IsFrom reports whether the cluster with this key attested the proof, in any release, for the named manuscript.
func (p Proof) IsFrom(clusterKey []byte, name string) bool {
	a := NewAttester(clusterKey, name)
	return a.VerifyLedger(p.Attestation, p.Ledger) || a.VerifyPosition(p.Attestation)
}
