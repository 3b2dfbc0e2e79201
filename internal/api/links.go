package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/store"
)

const (
	defaultShare = 30 * 24 * time.Hour
	maxLineage   = 8

	// Every server and laptop keeps each revocation, and no withdrawal is refused. So within defaultShare, the guests of one
	// link make only so many links, and so does a subject without admin. A first sharer is slowed beyond so many withdrawals.
	maxPassedOn = 1000
	maxShared   = 10_000
	maxUnshared = 200
)

// Sharing asks for a token to give away.
type Sharing struct {
	Level   auth.Level `json:"level"`
	Seconds int64      `json:"seconds,omitempty"`
	Guest   string     `json:"guest,omitempty"` // whom it is for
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
	lineage, has := r.claims.Lineage(), r.claims.Level(r.name)
	if has >= auth.Comment && has < auth.Write && body.Level == auth.Write && strings.HasSuffix(r.name, comments) {
		body.Level = has // which is how a commenter writes there
	}
	switch {
	case body.Level < auth.Read || body.Level > auth.Write || body.Seconds < 0:
		return fail(http.StatusBadRequest, "level must be read, comment, suggest or write, and seconds must be positive")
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
	var err error
	if c.Name, err = r.claims.GuestName(cmp.Or(body.Guest, "Visitor "+c.ID[:4])); err != nil {
		return fail(http.StatusBadRequest, "%v", err)
	}
	if c.Book = r.claims.Book; c.Book.IsZero() {
		l, err := a.ledger(r.ctx, r.name)
		if err != nil {
			return err
		}
		c.Book = auth.BookOf(r.name, l)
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
	if r.claims.IsGuest() {
		err = a.countLink(r.ctx, catalog.PassedOnLog(c.Origins[1].ID), c, maxPassedOn, "this link's guests have made %d links within 30 days; pass on your own, or ask whoever shared it")
	}
	if err == nil && has < auth.Admin { // all of a sharer's guests have one subject
		err = a.countLink(r.ctx, catalog.SharedLog(r.claims.Subject), c, maxShared, "this subject has made %d links within 30 days; pass on one of those, or use a token with admin access")
	}
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, Shared{a.access.secret.Mint(c), c.ID, body.Level, c.Expires})
}

// countLink counts one that has been made in a log, or refuses it if that has the most.
func (a *API) countLink(ctx context.Context, log store.Log, made auth.Claims, most int, refusal string) error {
	for {
		var links struct {
			Since time.Time `json:"since"`
			Count int       `json:"count"`
			Last  string    `json:"last"` // or two servers' records could be taken for one append
		}
		last, err := a.store.Last(ctx, log)
		if err == nil && last.Number > 0 {
			err = json.Unmarshal(last.Data, &links)
		}
		switch {
		case err != nil:
			return err
		case made.IssuedAt.Sub(links.Since) >= defaultShare:
			links.Since, links.Count = made.IssuedAt, 0
		case links.Count >= most:
			return fail(http.StatusTooManyRequests, refusal, links.Count)
		}
		links.Count, links.Last = links.Count+1, made.ID
		data, _ := json.Marshal(links)
		end, err := a.store.Append(ctx, log, last.Pos, data)
		if err == nil && end.Number%64 == 0 {
			return a.store.Trim(ctx, log, end.Number, end)
		} else if !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

// isOutdated reports whether a token is a link whose book has been deleted.
func (a *API) isOutdated(ctx context.Context, book auth.Book) (bool, error) {
	if book.IsZero() {
		return false, nil
	}
	for _, op := range []link.Op{link.Glance, link.Stat} { // a glance needs no commit, but may show a deletion that is never saved
		if report, err := a.server.Call(ctx, book.Name, op, 0); err != nil || book.Is(report.Ledger) {
			return false, err
		}
	}
	return true, nil
}

// A Guest gives their name.
type Guest struct {
	Name string `json:"name"`
}

// A Link is a token that has been shared.
type Link struct {
	Token string `json:"token"`
}

// nameGuest returns the caller's link under another name. It has the same id, so the two are withdrawn together.
func (a *API) nameGuest(r *request) (err error) {
	var body Guest
	if err := r.decode(&body); err != nil {
		return err
	}
	c := r.claims
	if !c.IsGuest() {
		return fail(http.StatusForbidden, "only the holder of a shared link chooses their own name")
	} else if c.Name, err = c.GuestName(body.Name); err != nil {
		return fail(http.StatusBadRequest, "%v", err)
	}
	c.Nonce = rand.Text()
	return r.reply(http.StatusOK, Link{a.access.secret.Mint(c)})
}

// unshare revokes a link, for somebody who has made it or one that it was made from.
func (a *API) unshare(r *request) error {
	var body Link
	if err := r.decode(&body); err != nil {
		return err
	}
	link, err := a.access.secret.Verify(body.Token, time.Now())
	// Guests share a subject, so a guest must have the very token. Others may have had theirs renewed.
	isCallers := func(o auth.Origin) bool {
		return o.Subject == r.claims.Subject && (!r.claims.IsGuest() || o.ID == r.claims.ID)
	}
	switch {
	case errors.Is(err, auth.ErrExpired):
	case err != nil || !link.IsGuest():
		return fail(http.StatusBadRequest, "that is not the token of a shared link")
	case !slices.ContainsFunc(link.Origins, isCallers):
		return fail(http.StatusForbidden, "only whoever has shared a link can withdraw it; an operator can use `stet revoke`")
	default:
		if err := a.revokeLink(r, link); err != nil {
			return err
		}
		if err := a.access.awaitAllServers(r.ctx); err != nil { // a repeated call may overtake the first
			return err
		}
	}
	r.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *API) revokeLink(r *request, link auth.Claims) error {
	if a.access.isRevoked(link) {
		return nil
	}
	withdrawal := auth.Revocation{ID: link.ID, Time: time.Now().UTC().Truncate(time.Second), Sharer: link.Origins[0].Subject}
	if r.claims.IsGuest() {
		withdrawal.Via = r.claims.Lineage()[1].ID
		return a.access.record(r.ctx, withdrawal, &r.claims)
	}
	recent := 0
	for _, earlier := range a.access.all() {
		if earlier.Sharer == withdrawal.Sharer && earlier.Via == "" && withdrawal.Time.Sub(earlier.Time) < defaultShare {
			recent++
		}
	}
	if recent >= maxUnshared {
		if err := a.unsharing.Wait(r.ctx); err != nil {
			return err
		}
	}
	return a.access.record(r.ctx, withdrawal, &r.claims)
}
