package auth

import (
	"encoding/json"
	"errors"
	"time"
)

// An Origin identifies a token from which another was shared.
type Origin struct {
	Subject  string `json:"sub,omitempty"`
	ID       string `json:"jti,omitempty"`
	IssuedAt int64  `json:"iat"`
}

// Lineage returns the token's origins, and then the token itself.
func (c Claims) Lineage() []Origin {
	return append(c.Origins[:len(c.Origins):len(c.Origins)], Origin{c.Subject, c.ID, c.IssuedAt.Unix()})
}

// A Revocation withdraws one token, or all that a subject was issued up to its time, and all that was shared from them.
type Revocation struct {
	ID      string    `json:"id,omitempty"`
	Subject string    `json:"subject,omitempty"`
	Time    time.Time `json:"time,omitzero"`
}

// ErrRevoked means that a token is genuine, but has been withdrawn.
var ErrRevoked = errors.New("the token has been revoked")

// Revocations is a set of revocations. Its zero value is empty.
type Revocations struct {
	All      []Revocation
	ids      map[string]bool
	subjects map[string]int64 // Unix seconds; tokens that were issued until then are revoked
}

// Add adds a revocation in the JSON in which it is stored.
func (r *Revocations) Add(stored []byte) error {
	var v Revocation
	if err := json.Unmarshal(stored, &v); err != nil {
		return err
	}
	if r.ids == nil {
		r.ids, r.subjects = map[string]bool{}, map[string]int64{}
	}
	r.All = append(r.All, v)
	if v.ID != "" {
		r.ids[v.ID] = true
	} else {
		r.subjects[v.Subject] = max(r.subjects[v.Subject], v.Time.Unix())
	}
	return nil
}

// Cover reports whether a token is withdrawn.
func (r *Revocations) Cover(c Claims) bool {
	for _, o := range c.Lineage() {
		if until, listed := r.subjects[o.Subject]; r.ids[o.ID] || listed && o.IssuedAt <= until {
			return true
		}
	}
	return false
}
