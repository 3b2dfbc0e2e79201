package hooks

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stetsync/stet/internal/store"
)

// inMemory calls a handler with no network between, as a synctest bubble needs.
type inMemory http.HandlerFunc

func (handle inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	handle(w, r)
	return w.Result(), nil
}

func TestABackendThatAsksForARestGetsItFromEveryManuscript(t *testing.T) {
	for _, c := range []struct {
		status     int
		retryAfter string
		rest       time.Duration
	}{
		{429, "90", 90 * time.Second},
		{503, "Sat, 01 Jan 2000 00:02:00 GMT", 2 * time.Minute}, // a bubble's clock starts at midnight
		{429, "999999999", longestRetry},
		{429, "soon", firstRetry},
		{410, "", longestRetry},
		{500, "", time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var calls []time.Duration
			began := time.Now()
			backend := inMemory(func(w http.ResponseWriter, _ *http.Request) {
				mu.Lock()
				defer mu.Unlock()
				if calls = append(calls, time.Since(began)); len(calls) == 1 {
					w.Header().Set("Retry-After", c.retryAfter)
					w.WriteHeader(c.status)
				}
			})
			o := startOutbox(t, new(store.Memory), &Endpoint{url: "http://backend.invalid", client: &http.Client{Transport: backend}}, 0)
			o.Changed("refused", 1, false, by("ann"))
			time.Sleep(time.Millisecond)
			o.Changed("another", 1, false, by("ann"))
			time.Sleep(time.Hour)
			mu.Lock()
			defer mu.Unlock()
			if len(calls) != 3 || slices.Min(calls[1:]) != c.rest {
				t.Errorf("%+v: the backend was called at %v", c, calls)
			}
		})
	}
}
