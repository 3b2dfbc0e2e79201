package api

import (
	"context"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/hooks"
	"github.com/stetsync/stet/internal/provider"
	"github.com/stetsync/stet/internal/store"
)

// Access verifies tokens against the secret and the revocations, which it follows in the store (see revocations.go).
type Access struct {
	// The publisher's own systems, or nil. Set them before the first use.
	Provider *provider.Provider
	Hook     *hooks.Access

	secret auth.Secret
	store  store.Store
	wanted chan struct{} // asks follow to read the log now
	seen   auth.Sightings
	alone  bool // there are no other servers

	mu       sync.RWMutex
	revoked  auth.Revocations
	end      store.Pos                // of the log, as far as it is read
	lost     map[auth.Revocation]bool // those that the log has had and lacks now, as repeatOf returns them
	earlier  map[auth.Revocation]bool // likewise, all that it had before it last went back
	nextRead chan struct{}            // closed once a read that has yet to begin has been acted on
	running  map[*request]bool
}

// LoadAccess reads the revocations. A server must not start without them.
func LoadAccess(ctx context.Context, secret auth.Secret, first store.Store) (*Access, error) {
	a := &Access{secret: secret, store: first, wanted: make(chan struct{}, 1), nextRead: make(chan struct{}), running: map[*request]bool{}}
	_, err := a.refresh(ctx)
	return a, err
}

// Verify is for server.Config. It goes by the revocations that have been read so far.
func (a *Access) Verify(token string, now time.Time) (auth.Claims, error) {
	verify := a.secret.Verify
	if a.Provider != nil && provider.MayHaveSigned(token) {
		verify = a.Provider.Verify
	}
	claims, err := verify(token, now)
	if err != nil {
		return auth.Claims{}, err
	}
	tooEarly := a.seen.Note(claims, now)
	if a.isRevoked(claims) {
		return auth.Claims{}, auth.ErrRevoked
	} else if tooEarly != nil {
		return auth.Claims{}, tooEarly
	}
	return claims, nil
}

// signal wakes whoever waits on c, which has room for one value. It never blocks.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
