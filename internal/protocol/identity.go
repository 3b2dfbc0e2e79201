package protocol

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/url"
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

// NameInPath returns a manuscript's name as a segment of a path in the HTTP API. A router takes "/" for the end of a path even
// if it is escaped, so a tab follows it, which no name has.
func NameInPath(name string) string {
	if name == "/" {
		name += "\t"
	}
	return strings.ReplaceAll(url.PathEscape(name), ".", "%2E")
}

// A Key is a laptop's secret for one manuscript. Its id derives from it, so nobody else can act as that laptop.
type Key [16]byte

// ID returns the id by which the ledger knows the key's laptop.
func (k Key) ID() uint64 {
	sum := sha256.Sum256(k[:])
	return binary.LittleEndian.Uint64(sum[:])
}

// Desk returns what the laptop's remarks name it by. It comes from the half that a laptop keeps when it takes a new key.
func (k Key) Desk() string {
	sum := sha256.Sum256(k[:8])
	return base64.RawURLEncoding.EncodeToString(sum[:9])
}

// ReplicaID ties a writer's replica id to its laptop. It has 53 bits, so that JSON can carry it, and is never 0.
func ReplicaID(laptop, nonce uint64) uint64 {
	var w wire.Writer
	w.Fixed(laptop)
	w.Fixed(nonce)
	sum := sha256.Sum256(w)
	return binary.LittleEndian.Uint64(sum[:])>>11 | 1
}

// A MAC is the service's word that a manuscript's log has reached a position, with a certain ledger. One comes with every
// delivery, so it is short: it can be guessed only by asking the service, one guess at a time.
type MAC [6]byte

// An Attestation is a position with its MAC. A laptop keeps the latest. After a restore it shows that the laptop has
// really read as far as it says, and that the ledger which it offers is the one that the service had there.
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

// An Attester makes and checks the MACs of one manuscript. It is safe for concurrent use.
type Attester struct {
	positions cipher.Block // the key of release 1.0
	ledgerKey [16]byte
}

// NewAttester derives a manuscript's keys from the cluster's, which a backup carries through a restore.
func NewAttester(clusterKey []byte, manuscript string) *Attester {
	derive := hmac.New(sha256.New, clusterKey)
	derive.Write([]byte(manuscript))
	keys := derive.Sum(nil)
	block, _ := aes.NewCipher(keys[:16]) // it fails only for a key of the wrong length
	return &Attester{positions: block, ledgerKey: [16]byte(keys[16:])}
}

// LedgerMAC returns the MAC of a position and of the ledger there. All that it hashes has one length, so the key can
// simply go first.
func (a *Attester) LedgerMAC(p manuscriptlog.Position, ledger manuscriptlog.LedgerHash) MAC {
	var message [len(a.ledgerKey) + 16 + len(ledger)]byte
	b := append(message[:0], a.ledgerKey[:]...)
	b = binary.LittleEndian.AppendUint64(b, p.Index)
	b = binary.LittleEndian.AppendUint64(b, p.Term)
	sum := sha256.Sum256(append(b, ledger[:]...))
	return MAC(sum[:])
}

// VerifyLedger reports whether an attestation is the service's, for a ledger with the given hash.
func (a *Attester) VerifyLedger(given Attestation, ledger manuscriptlog.LedgerHash) bool {
	return given.MAC.equal(a.LedgerMAC(given.Position, ledger))
}

// MAC returns the MAC that release 1.0 gave a position: one block of AES. It says nothing of the ledger. None is issued
// any more, so they are of no use once there is a backup from after the upgrade.
func (a *Attester) MAC(p manuscriptlog.Position) MAC {
	var block [aes.BlockSize]byte
	binary.LittleEndian.PutUint64(block[:], p.Index)
	binary.LittleEndian.PutUint64(block[8:], p.Term)
	a.positions.Encrypt(block[:], block[:])
	return MAC(block[:])
}

// VerifyPosition reports whether an attestation is one that release 1.0 has made.
func (a *Attester) VerifyPosition(given Attestation) bool {
	return given.MAC.equal(a.MAC(given.Position))
}

func (m MAC) equal(other MAC) bool { return subtle.ConstantTimeCompare(m[:], other[:]) == 1 }
