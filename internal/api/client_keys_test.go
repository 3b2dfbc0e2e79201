package api_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/client"
)

func TestAGoProgramsRepeatHasTheSameKeyUntilItGoesOn(t *testing.T) {
	s := startWith(t, "It rained.")
	var loses atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && loses.Load() {
			s.Handler(0).ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(http.StatusBadGateway)
		} else if r.Method == http.MethodPut {
			s.Handler(0).ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	laptop := s.Laptop(client.Options{Servers: []string{proxy.URL}})
	publish := func(words string, isLost bool) {
		loses.Store(isLost)
		file := client.File{Format: "markdown", Data: []byte(words), Version: "*"}
		if _, err := laptop.Import(s.Ctx, "book", file, client.ImportOptions{Force: true}); (err != nil) != isLost {
			t.Fatal(err)
		}
	}
	publish("It snowed.", true)
	typeAtTheEnd(s, " Bob's.")
	publish("It snowed.", true)
	expectBook(t, s, "It snowed. Bob's.")
	publish("It hailed.", false)
	publish("It snowed.", false)
	expectBook(t, s, "It snowed.")
}
