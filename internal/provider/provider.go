// Package provider verifies tokens from the publisher's OpenID Connect provider.
//
// A relay verifies tokens on the goroutine that reads many laptops, so Verify never waits for the network. The keys
// are fetched in the background: now and then, and when a token names one that is not known.
package provider

import (
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/tcp"
)

// SubjectPrefix comes before the provider's subjects, so that nobody there can pass for one of the cluster's own.
const SubjectPrefix = "oidc:"

const (
	keysLast    = 5 * time.Minute // from when they were asked for, since the provider may have withdrawn one just after
	fetchEvery  = time.Minute     // so an outage of the provider goes unnoticed for nearly four
	fetchPause  = 2 * time.Second // between fetches, whatever keys tokens name
	clockSkew   = time.Minute
	fetchWithin = 10 * time.Second
	maxKeySet   = 1 << 20 // bytes
)

// None of these is symmetric, or a public key would serve as a secret.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// Config names the provider, and says how the editor signs in with it.
type Config struct {
	Issuer   string            `json:"issuer"`
	Audience string            `json:"audience"`  // tokens must be meant for it
	ClientID string            `json:"client_id"` // the editor's; empty if it does not sign in
	Scope    string            `json:"scope"`
	Params   map[string]string `json:"params,omitempty"` // more for the editor's authorization request
}

// Endpoints are those that the editor uses.
type Endpoints struct {
	Authorization string `json:"authorization_endpoint"`
	Token         string `json:"token_endpoint"`
	EndSession    string `json:"end_session_endpoint,omitempty"`
}

// A Provider verifies one issuer's tokens.
type Provider struct {
	Config
	client *http.Client
	log    *slog.Logger
	wanted chan struct{} // a token has named an unknown key
	latest atomic.Pointer[fetched]
}

// What the provider has published. It does not change.
type fetched struct {
	endpoints Endpoints
	keys      []jose.JSONWebKey
	asked, at time.Time     // when the request for the keys began and ended
	replaced  chan struct{} // closed when there is a newer one
}

// Start follows a provider until ctx ends. One that is down does not keep a server from starting.
func Start(ctx context.Context, cfg Config, log *slog.Logger) (*Provider, error) {
	if err := checkURL(cfg.Issuer); err != nil {
		return nil, err
	}
	if cfg.Audience == "" {
		return nil, errors.New("a provider needs an audience, or tokens for any of its applications would work here")
	}
	p := &Provider{Config: cfg, log: log, wanted: make(chan struct{}, 1)}
	p.client = &http.Client{Transport: tcp.HTTPTransport(), Timeout: fetchWithin, CheckRedirect: func(r *http.Request, _ []*http.Request) error {
		return p.checkEndpoint(r.URL.String())
	}}
	p.latest.Store(&fetched{replaced: make(chan struct{})})
	go p.follow(ctx)
	return p, nil
}

// checkURL refuses an address at which keys or tokens could be changed or read on their way.
func checkURL(address string) error {
	u, err := url.Parse(address)
	if err != nil {
		return err
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	local := ip.IsLoopback() || u.Hostname() == "localhost"
	if u.Scheme == "https" && u.Host != "" || u.Scheme == "http" && local {
		return nil
	}
	return fmt.Errorf("the provider's address %q must be https, unless it is on this machine", address)
}

// checkEndpoint also keeps a provider elsewhere from pointing at this machine's own plain ports.
func (p *Provider) checkEndpoint(address string) error {
	issuer, _ := url.Parse(p.Issuer)
	if u, err := url.Parse(address); err == nil && u.Scheme != "https" && issuer.Scheme == "https" {
		return fmt.Errorf("the provider's address %q must be https", address)
	}
	return checkURL(address)
}

func (p *Provider) follow(ctx context.Context) {
	for failing := false; ctx.Err() == nil; {
		next, err := p.fetch(ctx)
		if err != nil {
			if !failing && ctx.Err() == nil {
				p.log.Warn("cannot fetch the identity provider's keys; still trying", "error", err)
			}
			failing = true
			time.Sleep(fetchPause)
			continue
		}
		failing = false
		close(p.latest.Swap(next).replaced)
		time.Sleep(fetchPause)
		select {
		case <-ctx.Done():
		case <-p.wanted:
		case <-time.After(fetchEvery):
		}
	}
}

func (p *Provider) fetch(ctx context.Context) (*fetched, error) {
	discovered, err := oidc.NewProvider(oidc.ClientContext(ctx, p.client), p.Issuer)
	if err != nil {
		return nil, err
	}
	var published struct {
		Endpoints
		Keys string `json:"jwks_uri"`
	}
	if err := discovered.Claims(&published); err != nil {
		return nil, err
	}
	for _, address := range []string{published.Keys, published.Authorization, published.Token, published.EndSession} {
		if err := p.checkEndpoint(address); address != "" && err != nil {
			return nil, err
		}
	}
	asked := time.Now()
	keys, err := p.fetchKeys(ctx, published.Keys)
	return &fetched{published.Endpoints, keys, asked, time.Now(), make(chan struct{})}, err
}

// fetchKeys returns the public keys for signatures. It passes over those of kinds that it does not know.
func (p *Provider) fetchKeys(ctx context.Context, address string) ([]jose.JSONWebKey, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Cache-Control", "no-cache")
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var set struct{ Keys []json.RawMessage }
	err = json.NewDecoder(io.LimitReader(response.Body, maxKeySet)).Decode(&set)
	if err != nil || response.StatusCode != http.StatusOK || set.Keys == nil {
		return nil, fmt.Errorf("%s has no set of keys (status %d)", address, response.StatusCode)
	}
	var keys []jose.JSONWebKey
	for _, raw := range set.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(raw) == nil && key.IsPublic() && cmp.Or(key.Use, "sig") == "sig" {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// Endpoints returns empty ones until the provider has been reached.
func (p *Provider) Endpoints() Endpoints { return p.latest.Load().endpoints }

// Fetched returns a channel that is closed when the keys have next been fetched.
func (p *Provider) Fetched() <-chan struct{} { return p.latest.Load().replaced }

// MayHaveSigned reports whether a token is of the kind that a provider signs. The cluster's own never are.
func MayHaveSigned(token string) bool {
	_, err := jose.ParseSignedCompact(token, algorithms)
	return err == nil
}

// Verify returns a token's claims, or auth.ErrInvalid, auth.ErrExpired or auth.ErrUnknownKey.
func (p *Provider) Verify(token string, now time.Time) (auth.Claims, error) {
	signed, err := jose.ParseSignedCompact(token, algorithms)
	if err != nil {
		return auth.Claims{}, fmt.Errorf("%w: %v", auth.ErrInvalid, err)
	}
	header, latest := signed.Signatures[0].Header, p.latest.Load()
	if time.Since(latest.asked) >= keysLast {
		return auth.Claims{}, auth.ErrUnknownKey
	}
	keys := latest.keysFor(header)
	if len(keys) == 0 {
		select {
		case p.wanted <- struct{}{}:
		default:
		}
		// A provider may backdate its tokens. So a key counts as unpublished only by keys that have just been fetched.
		if time.Since(latest.at) > fetchPause || mayBeNewer(signed, latest.at) {
			return auth.Claims{}, auth.ErrUnknownKey
		}
	}
	verifier := oidc.NewVerifier(p.Issuer, &oidc.StaticKeySet{PublicKeys: keys}, &oidc.Config{
		ClientID: p.Audience, SupportedSigningAlgs: []string{header.Algorithm}, Now: func() time.Time { return now },
	})
	verified, err := verifier.Verify(context.Background(), token)
	if _, expired := errors.AsType[*oidc.TokenExpiredError](err); expired {
		return auth.Claims{}, auth.ErrExpired
	} else if err != nil {
		return auth.Claims{}, fmt.Errorf("%w: %v", auth.ErrInvalid, err)
	}
	return claimsOf(verified)
}

// mayBeNewer reports whether a token claims to be so new that keys from the given time may lack its own. A false claim
// only has a forgery told to try again.
func mayBeNewer(token *jose.JSONWebSignature, fetched time.Time) bool {
	var claims struct {
		IssuedAt float64 `json:"iat"`
	}
	json.Unmarshal(token.UnsafePayloadWithoutVerification(), &claims)
	return claims.IssuedAt > float64(fetched.Add(-clockSkew).Unix())
}

// keysFor chooses among the published keys. A key or an address in the token's own header counts for nothing.
func (f *fetched) keysFor(header jose.Header) (keys []crypto.PublicKey) {
	for _, key := range f.keys {
		if slices.Contains([]string{"", key.KeyID}, header.KeyID) && slices.Contains([]string{"", header.Algorithm}, key.Algorithm) {
			keys = append(keys, key.Key)
		}
	}
	return keys
}

func claimsOf(token *oidc.IDToken) (auth.Claims, error) {
	var more struct {
		ID       string                `json:"jti"`
		Name     string                `json:"name"`
		Username string                `json:"preferred_username"`
		Email    string                `json:"email"`
		Grants   map[string]auth.Level `json:"grants"`
	}
	if err := token.Claims(&more); err != nil {
		return auth.Claims{}, fmt.Errorf("%w: %v", auth.ErrInvalid, err)
	}
	if token.Subject == "" || token.IssuedAt.IsZero() {
		return auth.Claims{}, fmt.Errorf("%w: it needs the claims sub and iat", auth.ErrInvalid)
	}
	c := auth.Claims{
		Subject: SubjectPrefix + token.Subject, Name: cmp.Or(more.Name, more.Username, more.Email, token.Subject),
		ID: more.ID, IssuedAt: token.IssuedAt, Expires: token.Expiry, Grants: more.Grants,
	}
	if c.Grants == nil {
		c.Hook = auth.LeaveToHook(c.Subject)
	}
	return c, nil
}
