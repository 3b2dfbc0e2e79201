package auth

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// A laptop may write a comment offline. So it signs its comments itself, with a
// key that the service has certified beforehand as that person's. Readers check both signatures, offline too.
// web/src/signatures.ts and client/credentials.go are the laptop's end.

func (s Secret) certifyingKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(s.derive("certificates"))
}

// CertifierKey returns the public key with which readers check certificates.
func (s Secret) CertifierKey() ed25519.PublicKey {
	return s.certifyingKey().Public().(ed25519.PublicKey)
}

// A Certificate says that a key, in base64url, belongs to the holder of a token.
type Certificate struct {
	jwt.RegisteredClaims
	Name string   `json:"name"`
	Key  string   `json:"key"`
	From []Origin `json:"from,omitempty"` // the token's lineage; release 1.0 left it out
}

// Certify returns a Certificate as a JWT. It allows nothing, and never expires, since what was signed with the key must
// stay verifiable. But it is revoked with its token. A thief can backdate, so then nothing that the key has signed counts.
func (s Secret) Certify(holder Claims, key string, now time.Time) string {
	c := Certificate{jwt.RegisteredClaims{Subject: holder.Subject, IssuedAt: jwt.NewNumericDate(now)}, holder.DisplayName(), key, holder.Lineage()}
	return s.signCertificate(c)
}

func (s Secret) signCertificate(c Certificate) string {
	return must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, c).SignedString(s.certifyingKey()))
}

// Holder returns enough of the certified token's claims to tell whether it is revoked.
func (c Certificate) Holder() Claims {
	if len(c.From) == 0 {
		sharer := Origin{Subject: strings.TrimPrefix(c.Subject, GuestOf), IssuedAt: c.IssuedAt.Unix()}
		return Claims{Subject: c.Subject, IssuedAt: c.IssuedAt.Time, Origins: []Origin{sharer}}
	}
	own := c.From[len(c.From)-1]
	return Claims{Subject: own.Subject, ID: own.ID, IssuedAt: time.Unix(own.IssuedAt, 0), Origins: c.From[:len(c.From)-1]}
}

// HasSigned reports whether the certified key has made a signature, which is in base64url.
func (c Certificate) HasSigned(message, signature string) bool {
	key, _ := base64.RawURLEncoding.DecodeString(c.Key)
	raw, _ := base64.RawURLEncoding.DecodeString(signature)
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, []byte(message), raw)
}

// Withdrawn is the revocations as any reader may have them, to check certificates with. It has digests and no names.
type Withdrawn struct {
	IDs      []string         `json:"ids"`
	Subjects map[string]int64 `json:"subjects"` // tokens that were issued until then, in Unix seconds
}

// Withdrawn returns the set in that form.
func (r *Revocations) Withdrawn() Withdrawn {
	w := Withdrawn{IDs: []string{}, Subjects: map[string]int64{}}
	for _, id := range slices.Sorted(maps.Keys(r.ids)) {
		w.IDs = append(w.IDs, digestOf(id))
	}
	for subject, until := range r.subjects {
		w.Subjects[digestOf(subject)] = until
	}
	return w
}

func digestOf(s string) string {
	sum := sha256.Sum256([]byte(s))
	return base64.RawURLEncoding.EncodeToString(sum[:12])
}
