package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/provider"
)

// This file is the API's part in access that the publisher's own systems decide.

// keysWithin is how long a request waits for the provider's keys.
const keysWithin = 5 * time.Second

// awaitVerify is Verify for a caller that can wait for the provider's keys.
func (a *Access) awaitVerify(ctx context.Context, token string) (auth.Claims, error) {
	var fetched <-chan struct{}
	if a.Provider != nil {
		fetched = a.Provider.Fetched()
	}
	claims, err := a.Verify(token, time.Now())
	if !errors.Is(err, auth.ErrUnknownKey) {
		return claims, err
	}
	select {
	case <-fetched:
	case <-time.After(keysWithin):
	case <-ctx.Done():
	}
	return a.Verify(token, time.Now())
}

// askHook adds to a request's claims what the backend says of its manuscript and of that one's comments.
func (a *API) askHook(r *request) error {
	r.claims.Hook.Answers = map[string]auth.Level{}
	for _, name := range []string{r.name, r.name + comments} {
		if a.access.Hook == nil || !r.claims.AsksHook(name) {
			continue
		}
		level, _, err := a.access.Hook.Level(r.claims.Hook.Subject, name)
		if err != nil {
			return fail(http.StatusServiceUnavailable, "%v; try again", err)
		}
		r.claims.Hook.Answers[name] = level
	}
	return nil
}

// listing returns claims whose grants are what a request's list of manuscripts may show.
func (a *API) listing(r *request) (auth.Claims, error) {
	if outdated, err := a.isOutdated(r.ctx, r.claims.Book); err != nil || outdated {
		return auth.Claims{}, err
	}
	hook := r.claims.Hook
	if a.access.Hook == nil || hook.Most == nil {
		return r.claims, nil
	}
	listed := auth.Claims{Grants: map[string]auth.Level{}}
	var err error
	if hook.IsUnbounded() {
		listed.Grants, err = a.access.Hook.Grants(hook.Subject)
	} else { // a link, which names its manuscripts
		for name := range hook.Most {
			answer, _, failed := a.access.Hook.Level(hook.Subject, name)
			listed.Grants[name], err = r.claims.LevelGiven(name, answer), cmp.Or(err, failed)
		}
	}
	if err != nil {
		return auth.Claims{}, fail(http.StatusServiceUnavailable, "%v; try again", err)
	}
	return listed, nil
}

// SignIn tells the editor how to sign in with the provider. None of it is secret.
type SignIn struct {
	provider.Config
	provider.Endpoints
}

// serveSignIn needs no token.
func (a *API) serveSignIn(w http.ResponseWriter, req *http.Request) {
	r, p := &request{Request: req, w: w}, a.access.Provider
	markAnswer(w)
	switch {
	case p == nil || p.ClientID == "":
		w.WriteHeader(http.StatusNoContent)
	case p.Endpoints().Token == "":
		r.reply(http.StatusServiceUnavailable, Error{Message: "the identity provider cannot be reached; try again"})
	default:
		r.reply(http.StatusOK, SignIn{p.Config, p.Endpoints()})
	}
}
