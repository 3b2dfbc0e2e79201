package provider

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"github.com/stetsync/stet/internal/auth"
)

// These tests forge tokens, which no real provider would help with. web/test/sign-in.test.ts uses a real one.

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newKey() *ecdsa.PrivateKey { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

type issuer struct {
	url       string
	mux       *http.ServeMux
	published atomic.Pointer[jose.JSONWebKey]
	fetches   atomic.Int32
}

func startIssuer(t *testing.T, key *ecdsa.PrivateKey) (*issuer, *Provider) {
	i, mux := new(issuer), http.NewServeMux()
	i.published.Store(&jose.JSONWebKey{Key: key.Public(), KeyID: "first"})
	mux.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string]string{"issuer": i.url, "jwks_uri": i.url + "/keys"})
	})
	mux.HandleFunc("/keys", func(w http.ResponseWriter, _ *http.Request) {
		i.fetches.Add(1)
		symmetric, unknown := jose.JSONWebKey{Key: []byte("published by mistake"), KeyID: "first"}, map[string]string{"kty": "new"}
		json.NewEncoder(w).Encode(map[string]any{"keys": []any{symmetric, unknown, i.published.Load()}})
	})
	web := httptest.NewServer(mux)
	t.Cleanup(web.Close)
	i.url, i.mux = web.URL, mux
	p := must(Start(t.Context(), Config{Issuer: i.url, Audience: "stet"}, slog.New(slog.DiscardHandler)))
	if fetched := p.Fetched(); p.latest.Load().at.IsZero() {
		<-fetched
	}
	return i, p
}

func (i *issuer) sign(method jwt.SigningMethod, key any, header map[string]any, changes jwt.MapClaims) string {
	claims := jwt.MapClaims{"iss": i.url, "aud": "stet", "sub": "ops", "iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, v any) bool { return v == nil })
	token := jwt.NewWithClaims(method, claims)
	token.Header["kid"] = "first"
	maps.Copy(token.Header, header)
	return must(token.SignedString(key))
}

func TestForgedAndMisdirectedTokensAreRefused(t *testing.T) {
	key, other := newKey(), newKey()
	i, p := startIssuer(t, key)
	genuine := func(changes jwt.MapClaims) string { return i.sign(jwt.SigningMethodES256, key, nil, changes) }
	ownKey := map[string]any{"jwk": jose.JSONWebKey{Key: other.Public()}, "jku": "http://127.0.0.1:1/keys"}
	for what, token := range map[string]string{
		"unsigned":                     i.sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil, nil),
		"the public key as a secret":   i.sign(jwt.SigningMethodHS256, must(x509.MarshalPKIXPublicKey(key.Public())), nil, nil),
		"a published symmetric key":    i.sign(jwt.SigningMethodHS256, []byte("published by mistake"), nil, nil),
		"another key":                  i.sign(jwt.SigningMethodES256, other, nil, nil),
		"a key in its own header":      i.sign(jwt.SigningMethodES256, other, ownKey, nil),
		"a certificate of the service": auth.NewSecret().Certify(auth.Claims{Subject: "ops"}, "key", time.Now()),
		"another audience":             genuine(jwt.MapClaims{"aud": "mail"}),
		"no audience":                  genuine(jwt.MapClaims{"aud": nil}),
		"another issuer":               genuine(jwt.MapClaims{"iss": i.url + "/tenant"}),
		"no subject":                   genuine(jwt.MapClaims{"sub": nil}),
		"no time of issue":             genuine(jwt.MapClaims{"iat": nil}),
		"no expiry":                    genuine(jwt.MapClaims{"exp": nil}),
		"expired":                      genuine(jwt.MapClaims{"exp": time.Now().Unix() - 1}),
		"not yet valid":                genuine(jwt.MapClaims{"nbf": time.Now().Add(time.Hour).Unix()}),
	} {
		if _, err := p.Verify(token, time.Now()); !errors.Is(err, auth.ErrInvalid) && !errors.Is(err, auth.ErrExpired) {
			t.Errorf("%s: got %v", what, err)
		}
	}

	// The claims of the cluster's own links mean nothing in a provider's token.
	c := must(p.Verify(genuine(jwt.MapClaims{"hook": "ann", "from": []any{map[string]any{"sub": "ann"}}}), time.Now()))
	if c.Subject != "oidc:ops" || c.Hook.Subject != c.Subject || c.Origins != nil || c.Level("book") != auth.None {
		t.Errorf("got %+v", c)
	}
	c = must(p.Verify(genuine(jwt.MapClaims{"grants": map[string]string{"book": "read"}}), time.Now()))
	if c.Level("book") != auth.Read || c.AsksHook("other") {
		t.Errorf("got %+v", c)
	}
}

func TestUnknownKeysAreFetchedButSeldom(t *testing.T) {
	first, second, began := newKey(), newKey(), time.Now()
	i, p := startIssuer(t, first)
	i.published.Store(&jose.JSONWebKey{Key: second.Public(), KeyID: "second"})
	token := i.sign(jwt.SigningMethodES256, second, map[string]any{"kid": "second"}, nil)
	for _, err := p.Verify(token, time.Now()); err != nil; _, err = p.Verify(token, time.Now()) {
		if !errors.Is(err, auth.ErrUnknownKey) {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
	}
	if n := i.fetches.Load(); n > 2+int32(time.Since(began)/fetchPause) {
		t.Errorf("the keys were fetched %d times", n)
	}
	anHourOld := jwt.MapClaims{"iat": began.Add(-time.Hour).Unix()}
	if _, err := p.Verify(i.sign(jwt.SigningMethodES256, first, nil, anHourOld), time.Now()); !errors.Is(err, auth.ErrInvalid) {
		t.Errorf("a withdrawn key: got %v", err)
	}
}

func TestANewKeyIsFetchedThoughItsTokenIsBackdated(t *testing.T) {
	second := newKey()
	i, p := startIssuer(t, newKey())
	aged := *p.latest.Load()
	aged.at = aged.at.Add(-10 * time.Second)
	p.latest.Store(&aged)
	i.published.Store(&jose.JSONWebKey{Key: second.Public(), KeyID: "second"})
	token := i.sign(jwt.SigningMethodES256, second, map[string]any{"kid": "second"}, jwt.MapClaims{"iat": time.Now().Unix() - 90})
	fetched := p.Fetched()
	if _, err := p.Verify(token, time.Now()); !errors.Is(err, auth.ErrUnknownKey) {
		t.Fatalf("before the fetch: got %v", err)
	}
	<-fetched
	must(p.Verify(token, time.Now()))
}

func TestPlainHTTPIsOnlyForThisMachine(t *testing.T) {
	if _, err := Start(t.Context(), Config{Issuer: "http://id.example.org", Audience: "stet"}, nil); err == nil {
		t.Error("a plain issuer was accepted")
	}
	p := Provider{Config: Config{Issuer: "https://id.example.org"}}
	for _, address := range []string{"http://id.example.org/keys", "http://127.0.0.1:7402/", "file:///etc/passwd"} {
		if p.checkEndpoint(address) == nil {
			t.Errorf("%s was accepted", address)
		}
	}
}

// memoryTransport calls a handler with no network between, as a synctest bubble needs.
type memoryTransport struct{ http.Handler }

func (m memoryTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	m.ServeHTTP(w, r)
	return w.Result(), nil
}

// No token names the new key, so nothing prompts a fetch.
func TestAWithdrawnKeyStopsWithinFiveMinutes(t *testing.T) {
	withdrawn := newKey()
	i, started := startIssuer(t, withdrawn)
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		p := &Provider{Config: started.Config, log: started.log, client: &http.Client{Transport: memoryTransport{i.mux}}}
		p.latest.Store(&fetched{replaced: make(chan struct{})})
		go p.follow(ctx)
		synctest.Wait()
		token := i.sign(jwt.SigningMethodES256, withdrawn, nil, nil)
		must(p.Verify(token, time.Now()))

		i.published.Store(&jose.JSONWebKey{Key: newKey().Public(), KeyID: "second"})
		time.Sleep(5 * time.Minute)
		synctest.Wait()
		if _, err := p.Verify(token, time.Now()); err == nil {
			t.Error("its token is still good")
		}
		stop()
		time.Sleep(fetchPause)
	})
}
