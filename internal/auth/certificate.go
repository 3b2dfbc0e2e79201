package auth

import (
	"crypto/ed25519"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// The service never reads a comment, and a laptop may write one offline. So a laptop signs its comments itself, with a
// key that the service has certified beforehand as that person's. Readers check both signatures, offline too.
// web/src/signatures.ts is the laptop's end.

func (s Secret) certifyingKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(s.derive("certificates"))
}

// CertifierKey returns the public key with which readers check certificates.
func (s Secret) CertifierKey() ed25519.PublicKey {
	return s.certifyingKey().Public().(ed25519.PublicKey)
}

// Certify returns a JWT which says that a key, in base64url, belongs to the holder of a token. It allows nothing, and
// never expires, since what was signed with the key must stay verifiable.
func (s Secret) Certify(holder Claims, key string, now time.Time) string {
	claims := jwt.MapClaims{"sub": holder.Subject, "name": holder.DisplayName(), "key": key, "iat": now.Unix()}
	return must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(s.certifyingKey()))
}
