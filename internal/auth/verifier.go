package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/stetsync/stet/threads"
)

// A Key is what one person signs with.
type Key struct {
	Private     ed25519.PrivateKey
	Certificate string
}

// Public returns the half that is certified, in base64url.
func (k Key) Public() string {
	return base64.RawURLEncoding.EncodeToString(k.Private.Public().(ed25519.PublicKey))
}

// Sign returns the signature of a message, which begins with the certificate.
func (k Key) Sign(message string) string {
	return k.Certificate + "." + base64.RawURLEncoding.EncodeToString(ed25519.Sign(k.Private, []byte(message)))
}

// KeyFor returns the key with which the service signs for the holder of a token, who has no laptop. Every server makes the
// same key and certificate from the same token, so guests are told apart by their tokens, and the certificate compresses away.
func (s Secret) KeyFor(token string, holder Claims) Key {
	key := Key{Private: ed25519.NewKeyFromSeed(s.derive("key for " + token))}
	key.Certificate = s.Certify(holder, key.Public(), holder.IssuedAt)
	return key
}

// Countersigner returns what signs a message for whoever has made some signature, which the verifier must have accepted. The service
// uses a key of its own, with a certificate that says the same as theirs, and so is revoked with it.
func (s Secret) Countersigner(v *Verifier) func(signature, message string) string {
	keys := map[string]Key{}
	return func(signature, message string) string {
		written := signature[:strings.LastIndexByte(signature, '.')]
		key, known := keys[written]
		if !known {
			c := *v.Certificate(written)
			key.Private = ed25519.NewKeyFromSeed(s.derive("key in place of " + c.Key))
			c.Key = key.Public()
			key.Certificate = s.signCertificate(c)
			keys[written] = key
		}
		return key.Sign(message)
	}
}

// A Verifier checks signatures. It reads each certificate once, since a manuscript's comments repeat a few.
type Verifier struct {
	ServiceKey ed25519.PublicKey
	IsRevoked  func(Claims) bool

	certificates map[string]*Certificate
}

// Certificate reads one. It returns nil unless the service has signed it, and has not revoked its token.
func (v *Verifier) Certificate(written string) *Certificate {
	if c, known := v.certificates[written]; known {
		return c
	}
	c := new(Certificate)
	_, err := jwt.ParseWithClaims(written, c, func(*jwt.Token) (any, error) { return v.ServiceKey, nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}))
	if err != nil || c.IssuedAt == nil || v.IsRevoked(c.Holder()) {
		c = nil
	}
	if v.certificates == nil {
		v.certificates = map[string]*Certificate{}
	}
	v.certificates[written] = c
	return c
}

// Signer returns the certificate of whoever has signed a message, or nil if the service does not vouch for them.
func (v *Verifier) Signer(message, signature string) *Certificate {
	at := strings.LastIndexByte(signature, '.')
	if c := v.Certificate(signature[:max(at, 0)]); c != nil && c.HasSigned(message, signature[at+1:]) {
		return c
	}
	return nil
}

// Cover is Revocations.Cover for a reader.
func (w Withdrawn) Cover(c Claims) bool {
	return slices.ContainsFunc(c.Lineage(), func(o Origin) bool {
		until, listed := w.Subjects[digestOf(o.Subject)]
		return slices.Contains(w.IDs, digestOf(o.ID)) || listed && o.IssuedAt <= until
	})
}

// Peek returns what a token says of its holder and its grants, unchecked. It is for the laptop that holds it.
func Peek(token string) Claims {
	var j jwtClaims
	jwt.NewParser().ParseUnverified(token, &j)
	return Claims{Subject: j.Subject, Name: j.Name, Grants: j.Grants}
}

// VouchTo returns what checks the signatures on comments, for the reader with a certificate.
func (v *Verifier) VouchTo(reader Certificate) threads.Vouch {
	return func(message, signature string) *threads.Signer {
		c := v.Signer(message, signature)
		if c == nil {
			return nil
		}
		return &threads.Signer{Subject: c.Subject, Name: c.Name, Own: c.IsSamePerson(reader)}
	}
}
