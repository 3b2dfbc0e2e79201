package main

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadinessHasThePauseBetweenRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		problem := errors.New("catching up")
		probe := storeReadiness(func() error { return problem })
		want := func(query string, status int) {
			t.Helper()
			w := httptest.NewRecorder()
			if probe(w, httptest.NewRequest("GET", "/readyz"+query, nil)); w.Code != status {
				t.Errorf("%q gives %d, not %d", query, w.Code, status)
			}
		}
		want("?after=10s", http.StatusServiceUnavailable)
		time.Sleep(time.Minute)
		problem = nil
		want("?after=10s", http.StatusServiceUnavailable)
		want("", http.StatusOK)
		time.Sleep(10 * time.Second)
		want("?after=10s", http.StatusOK)
		want("?after=soon", http.StatusBadRequest)
	})
}
