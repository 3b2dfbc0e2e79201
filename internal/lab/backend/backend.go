// Package backend plays a publisher's backend for tests and load runs. It answers the access hook and receives webhooks.
package backend

import (
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/hooks"
)

// A Backend is an http.Handler for both hooks.
type Backend struct {
	Delay time.Duration // before each answer
	Down  atomic.Bool   // it answers 503

	secret *standardwebhooks.Webhook
	others auth.Level

	mu     sync.Mutex
	grants map[string]map[string]auth.Level // by subject
	latest map[string]hooks.Message         // by manuscript
	counts Counts
}

// Counts are of the requests that a Backend has had.
type Counts struct {
	Questions   int `json:"questions"`
	Webhooks    int `json:"webhooks"`
	Manuscripts int `json:"manuscripts"` // that those told of
	Refused     int `json:"refused"`     // while it was down
	Forged      int `json:"forged"`
}

// New returns a backend that gives a level on everything to those of whom Allow has said nothing.
func New(secret *standardwebhooks.Webhook, others auth.Level) *Backend {
	return &Backend{secret: secret, others: others, grants: map[string]map[string]auth.Level{}, latest: map[string]hooks.Message{}}
}

// Allow replaces what a subject may do.
func (b *Backend) Allow(subject string, grants map[string]auth.Level) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.grants[subject] = grants
}

// Latest returns the webhook with the highest revision of a manuscript, or the zero Message.
func (b *Backend) Latest(manuscript string) hooks.Message {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.latest[manuscript]
}

// Counts returns them as they are now.
func (b *Backend) Counts() Counts {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.counts.Manuscripts = len(b.latest)
	return b.counts
}

func (b *Backend) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		json.NewEncoder(w).Encode(b.Counts())
		return
	}
	var m hooks.Message
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	genuine := b.secret.Verify(body, r.Header) == nil && json.Unmarshal(body, &m) == nil
	time.Sleep(b.Delay)
	status, answer := b.handle(m, genuine)
	w.WriteHeader(status)
	if answer != nil {
		json.NewEncoder(w).Encode(answer)
	}
}

func (b *Backend) handle(m hooks.Message, genuine bool) (status int, answer map[string]any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	grants, known := b.grants[m.Data.Subject]
	if !known {
		grants = map[string]auth.Level{"*": b.others}
	}
	switch {
	case !genuine:
		b.counts.Forged++
		return http.StatusUnauthorized, nil
	case b.Down.Load():
		b.counts.Refused++
		return http.StatusServiceUnavailable, nil
	case m.Type == hooks.AccessCheck:
		b.counts.Questions++
		return http.StatusOK, map[string]any{"level": auth.Claims{Grants: grants}.Level(m.Data.Manuscript)}
	case m.Type == hooks.AccessList:
		b.counts.Questions++
		return http.StatusOK, map[string]any{"grants": grants}
	}
	b.counts.Webhooks++
	if m.Data.Revision > b.latest[m.Data.Manuscript].Data.Revision {
		b.latest[m.Data.Manuscript] = m
	}
	return http.StatusNoContent, nil
}
