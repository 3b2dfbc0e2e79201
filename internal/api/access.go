package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/hooks"
	"github.com/stetsync/stet/internal/provider"
	"github.com/stetsync/stet/internal/store"
)

const (
	topicRevoked = "revoked"
	pollEvery    = 2 * time.Second // an announcement may be lost
	defaultShare = 30 * 24 * time.Hour
	maxLineage   = 8
)

// Access verifies tokens against the secret and the revocations, which it follows in the first store.
type Access struct {
	// The publisher's own systems, or nil. Set them before the first use.
	Provider *provider.Provider
	Hook     *hooks.Access

	secret  auth.Secret
	store   store.Store
	changed chan struct{}

	mu      sync.RWMutex
	revoked auth.Revocations
	end     store.Pos // of the log, as far as it is read
}

// LoadAccess reads the revocations. A server must not start without them.
func LoadAccess(ctx context.Context, secret auth.Secret, first store.Store) (*Access, error) {
	a := &Access{secret: secret, store: first, changed: make(chan struct{}, 1)}
	_, err := a.refresh(ctx)
	return a, err
}

// Verify is for server.Config.
func (a *Access) Verify(token string, now time.Time) (auth.Claims, error) {
	verify := a.secret.Verify
	if a.Provider != nil && provider.MayHaveSigned(token) {
		verify = a.Provider.Verify
	}
	claims, err := verify(token, now)
	a.mu.RLock()
	defer a.mu.RUnlock()
	if err == nil && a.revoked.Cover(claims) {
		return auth.Claims{}, auth.ErrRevoked
	}
	return claims, err
}

// refresh reads what is new in the log, and returns where that ends.
func (a *Access) refresh(ctx context.Context) (end store.Pos, err error) {
	a.mu.RLock()
	known := a.end
	a.mu.RUnlock()
	records, err := a.store.Read(ctx, backup.Revocations, known.Number)
	rewound := err == nil && known.Number > 0 && (len(records) == 0 || records[0].Sum != known.Sum)
	if rewound { // what was revoked stays revoked here, and the log is followed afresh
		records, err = a.store.Read(ctx, backup.Revocations, 0)
	}
	if err != nil {
		return end, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if rewound {
		a.end = store.Pos{}
	}
	before := len(a.revoked.All)
	defer func() { a.forgetAnswers(a.revoked.All[before:]) }()
	for _, r := range records {
		if r.Number > a.end.Number {
			if err := a.revoked.Add(r.Data); err != nil {
				return end, fmt.Errorf("revocation %d: %w", r.Number, err)
			}
			a.end = r.Pos
			signal(a.changed)
		}
	}
	return a.end, nil
}

// forgetAnswers has the hook asked afresh about subjects that have been revoked. They may have a new token at once.
func (a *Access) forgetAnswers(revocations []auth.Revocation) {
	if a.Hook == nil || len(revocations) == 0 {
		return
	}
	subjects := map[string]bool{}
	for _, r := range revocations {
		subjects[r.Subject] = true
	}
	a.Hook.Forget(subjects)
}

// signal wakes whoever waits on c, which has room for one value. It never blocks.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// watch follows the log, and calls recheck after each change.
func (a *Access) watch(ctx context.Context, recheck func(), log *slog.Logger) {
	news := make(chan struct{}, 1)
	defer a.store.Listen(topicRevoked, func([]byte) { signal(news) })()
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.changed:
			recheck()
			continue
		case <-news:
		case <-time.After(pollEvery):
		}
		reading, cancel := context.WithTimeout(ctx, 5*pollEvery)
		if _, err := a.refresh(reading); err != nil && ctx.Err() == nil {
			log.Warn("cannot read the revocations", "error", err)
		}
		cancel()
	}
}

func (a *Access) revoke(ctx context.Context, r auth.Revocation) error {
	data, _ := json.Marshal(r)
	for {
		end, err := a.refresh(ctx)
		if err == nil {
			_, err = a.store.Append(ctx, backup.Revocations, end, data)
		}
		if err == nil {
			a.store.Announce(topicRevoked, nil)
			_, err = a.refresh(ctx)
		}
		if !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

func (a *API) revoke(r *request) error {
	var body auth.Revocation
	if err := r.decode(&body); err != nil {
		return err
	} else if (body.ID == "") == (body.Subject == "") {
		return fail(http.StatusBadRequest, "give either a token's id or a subject")
	}
	body.Time = time.Now().UTC().Truncate(time.Second)
	if err := a.access.revoke(r.ctx, body); err != nil {
		return err
	}
	return r.reply(http.StatusCreated, body)
}

// Revocations lists what has been revoked.
type Revocations struct {
	All []auth.Revocation `json:"revocations"`
}

func (a *API) revocations(r *request) error {
	if _, err := a.access.refresh(r.ctx); err != nil {
		return err
	}
	a.access.mu.RLock()
	all := append([]auth.Revocation{}, a.access.revoked.All...)
	a.access.mu.RUnlock()
	return r.reply(http.StatusOK, Revocations{all})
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
		Subject: "guest of " + lineage[0].Subject, ID: rand.Text(), IssuedAt: now, Origins: lineage,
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
