package provider

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/stetsync/stet/internal/auth"
)

func TestKeysLapseWhileTheProviderFails(t *testing.T) {
	key := newKey()
	i, started := startIssuer(t, key)
	var down atomic.Bool
	failing := http.NewServeMux()
	failing.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			i.mux.ServeHTTP(w, r)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		p := &Provider{Config: started.Config, log: started.log, client: &http.Client{Transport: memoryTransport{failing}}}
		p.latest.Store(&fetched{replaced: make(chan struct{})})
		go p.follow(ctx)
		token := i.sign(jwt.SigningMethodES256, key, nil, nil)
		after := func(d time.Duration, want error) {
			time.Sleep(d)
			synctest.Wait()
			if _, err := p.Verify(token, time.Now()); !errors.Is(err, want) {
				t.Errorf("after %v more: %v, want %v", d, err, want)
			}
		}
		after(time.Minute, nil)
		down.Store(true)
		after(3*time.Minute, nil)
		after(time.Minute, auth.ErrUnknownKey)
		down.Store(false)
		after(2*fetchPause, nil)
		stop()
		time.Sleep(fetchPause)
	})
}
