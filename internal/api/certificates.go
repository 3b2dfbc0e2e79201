package api

import (
	"crypto/ed25519"
	"encoding/base64"
	"net/http"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/threads"
)

// A KeyToCertify is the public half of the key with which a laptop signs its comments.
type KeyToCertify struct {
	Key string `json:"key"` // Ed25519, in base64url
}

// Certified is the service's word that the key is the caller's.
type Certified struct {
	Certificate string `json:"certificate"`
	ServiceKey  string `json:"service_key"` // checks this certificate and everybody else's

	Revoked auth.Withdrawn `json:"revoked"` // the certificates of those tokens count for nothing
}

func (a *API) certify(r *request) error {
	var body KeyToCertify
	if err := r.decode(&body); err != nil {
		return err
	}
	if key, err := base64.RawURLEncoding.DecodeString(body.Key); err != nil || len(key) != ed25519.PublicKeySize {
		return fail(http.StatusBadRequest, "key must be an Ed25519 public key, in base64url without padding")
	}
	secret := a.access.secret
	a.access.mu.RLock()
	revoked := a.access.revoked.Withdrawn()
	a.access.mu.RUnlock()
	return r.reply(http.StatusOK, Certified{
		Certificate: secret.Certify(r.claims, body.Key, time.Now()),
		ServiceKey:  base64.RawURLEncoding.EncodeToString(secret.CertifierKey()),
		Revoked:     revoked,
	})
}

func (a *Access) verifier() *auth.Verifier {
	return &auth.Verifier{ServiceKey: a.secret.CertifierKey(), IsRevoked: a.isRevoked}
}

// vouchTo returns what checks the signatures on comments, for the holder of a token.
func (a *Access) vouchTo(token string, holder auth.Claims) threads.Vouch {
	reader := auth.Certificate{Key: a.secret.KeyFor(token, holder).Public()}
	reader.Subject = holder.Subject
	return a.verifier().VouchTo(reader)
}
