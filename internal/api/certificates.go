package api

import (
	"crypto/ed25519"
	"encoding/base64"
	"net/http"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/convert/document"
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

// signatures returns what checks the signatures of one manuscript's comments, which repeat a few certificates.
func (a *Access) signatures() document.Vouch {
	certificates := map[string]*auth.Certificate{} // nil for those that do not count
	return func(by, message, signature string) bool {
		at := strings.LastIndexByte(signature, '.')
		if at < 0 {
			return false
		}
		written := signature[:at]
		if _, known := certificates[written]; !known {
			certificates[written] = nil
			if c, ok := a.secret.ReadCertificate(written); ok && !a.isRevoked(c.Holder()) {
				certificates[written] = &c
			}
		}
		c := certificates[written]
		return c != nil && c.Name == by && c.HasSigned(message, signature[at+1:])
	}
}
