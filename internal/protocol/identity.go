package protocol

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
)

// MaxManuscriptName bounds a manuscript's name, in bytes.
const MaxManuscriptName = 200

// CheckName reports what is wrong with a manuscript's name.
func CheckName(name string) error {
	control := func(c rune) bool { return c < ' ' }
	if name == "" || len(name) > MaxManuscriptName || !utf8.ValidString(name) || strings.ContainsFunc(name, control) {
		return fmt.Errorf("a manuscript's name must be 1 to %d bytes of UTF-8, without control characters", MaxManuscriptName)
	}
	return nil
}

// A Key is a laptop's secret for one manuscript. Its id derives from it, so nobody else can act as that laptop.
type Key [16]byte

// ID returns the id by which the ledger knows the key's laptop.
func (k Key) ID() uint64 {
	sum := sha256.Sum256(k[:])
	return binary.LittleEndian.Uint64(sum[:])
}

// ReplicaID ties a writer's replica id to its laptop. It has 53 bits, so that JSON can carry it, and is never 0.
func ReplicaID(laptop, nonce uint64) uint64 {
	var w wire.Writer
	w.Fixed(laptop)
	w.Fixed(nonce)
	sum := sha256.Sum256(w)
	return binary.LittleEndian.Uint64(sum[:])>>11 | 1
}

// A MAC is the service's word that a manuscript's log has reached a position. One comes with every delivery, so it is
// short: it can be guessed only by making offers, one at a time, during a recovery.
type MAC [6]byte

// An Attestation is a position with its MAC. A laptop keeps the latest. After a restore it shows that the laptop has
// really read as far as it says, so that nobody can keep honest laptops' states out by claiming to be further.
type Attestation struct {
	manuscriptlog.Position
	MAC MAC
}

// Covers reports whether the attested position is p, or follows it in the same term.
func (a Attestation) Covers(p manuscriptlog.Position) bool {
	return a.Term == p.Term && a.Index >= p.Index
}

// Write appends the attestation to w.
func (a Attestation) Write(w *wire.Writer) {
	a.Position.Write(w)
	w.Raw(a.MAC[:])
}

// ReadAttestation reads what Write wrote.
func ReadAttestation(r *wire.Reader) Attestation {
	return Attestation{manuscriptlog.ReadPosition(r), readMAC(r)}
}

func readMAC(r *wire.Reader) (m MAC) {
	copy(m[:], r.Raw(len(m)))
	return m
}

// An Attester makes and checks the MACs of one manuscript. It is not for concurrent use.
//
// A position is exactly one block of AES, and a block cipher is a sound MAC for messages of one block.
type Attester struct {
	cipher cipher.Block
	block  [aes.BlockSize]byte
}

// NewAttester derives a manuscript's key from the cluster's, which a backup carries through a restore.
func NewAttester(clusterKey []byte, manuscript string) *Attester {
	derive := hmac.New(sha256.New, clusterKey)
	derive.Write([]byte(manuscript))
	block, _ := aes.NewCipher(derive.Sum(nil)[:16]) // it fails only for a key of the wrong length
	return &Attester{cipher: block}
}

// MAC returns a position's MAC.
func (a *Attester) MAC(p manuscriptlog.Position) (m MAC) {
	binary.LittleEndian.PutUint64(a.block[:], p.Index)
	binary.LittleEndian.PutUint64(a.block[8:], p.Term)
	a.cipher.Encrypt(a.block[:], a.block[:])
	copy(m[:], a.block[:])
	return m
}

// Verify reports whether an attestation is the service's.
func (a *Attester) Verify(given Attestation) bool {
	want := a.MAC(given.Position)
	return subtle.ConstantTimeCompare(want[:], given.MAC[:]) == 1
}
