package api

import (
	"context"
	"crypto/rand"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/hooks"
	"github.com/stetsync/stet/internal/provider"
	"github.com/stetsync/stet/internal/store"
)

const (
	defaultShare = 30 * 24 * time.Hour
	maxLineage   = 8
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

// Sharing asks for a token to give away.
type Sharing struct {
	Level   auth.Level `json:"level"`
	Seconds int64      `json:"seconds,omitempty"`
}

// Shared is that token.
type Shared struct {
	Token   string     `json:"token"`
	ID      string     `json:"id"`
	Level   auth.Level `json:"level"`
	Expires time.Time  `json:"expires"`
}

// share mints a guest's token for one manuscript and its comments. It allows no more than the caller's token, and
// names that one as an origin, so that revoking a token also revokes every link that was made from it.
func (a *API) share(r *request) error {
	var body Sharing
	if err := r.decode(&body); err != nil {
		return err
	}
	lineage := r.claims.Lineage()
	switch has := r.claims.Level(r.name); {
	case body.Level < auth.Read || body.Level > auth.Write || body.Seconds < 0:
		return fail(http.StatusBadRequest, "level must be read, comment or write, and seconds must be positive")
	case body.Level > has:
		return fail(http.StatusForbidden, "the token has only %v access to %q, so share it at that level", has, r.name)
	case strings.HasSuffix(r.name, "*"):
		return fail(http.StatusBadRequest, "a name that ends in * cannot be shared, since a token would take it for a prefix")
	case len(lineage) > maxLineage:
		return fail(http.StatusForbidden, "this link has been passed on too often; ask its first owner for one")
	}
	now, lasts := time.Now(), defaultShare
	if body.Seconds > 0 {
		lasts = time.Duration(min(body.Seconds, 1<<32)) * time.Second
	}
	c := auth.Claims{
		Subject: auth.GuestOf + lineage[0].Subject, ID: rand.Text(), IssuedAt: now, Origins: lineage,
		Expires: time.Unix(min(now.Add(lasts).Unix(), r.claims.Expires.Unix()), 0).UTC(),
		Grants:  map[string]auth.Level{r.name: body.Level},
	}
	// The sharer does not choose the name, or anybody could make themselves a link as the chief editor.
	c.Name = r.claims.Name
	if len(r.claims.Origins) == 0 {
		c.Name = "guest of " + r.claims.DisplayName()
	}
	if level := min(body.Level, r.claims.Level(r.name+comments)); level > auth.None {
		c.Grants[r.name+comments] = level
	}
	if r.claims.Hook.Most != nil {
		c.Hook, c.Grants = auth.Hook{Subject: r.claims.Hook.Subject, Most: c.Grants}, nil
	}
	if r.claims.Hook.IsUnbounded() { // a provider's token lasts minutes; what ends this link is the backend's word
		c.Expires = now.Add(min(lasts, defaultShare)).UTC().Truncate(time.Second)
	}
	return r.reply(http.StatusOK, Shared{a.access.secret.Mint(c), c.ID, body.Level, c.Expires})
}
