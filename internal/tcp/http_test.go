package tcp

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestARequestThatTimesOutGivesUpItsConnection(t *testing.T) {
	var latest, dead atomic.Value
	backend := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if latest.Store(r.RemoteAddr); dead.Load() == r.RemoteAddr {
			<-r.Context().Done()
		}
	}))
	backend.EnableHTTP2, backend.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	backend.StartTLS()
	defer backend.Close()
	transport := HTTPTransport()
	transport.TLSClientConfig = &tls.Config{RootCAs: backend.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	get := func(within time.Duration) error {
		answer, err := (&http.Client{Transport: transport, Timeout: within}).Get(backend.URL)
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}
	if err := get(time.Minute); err != nil {
		t.Fatal(err)
	}
	dead.Store(latest.Load())
	if get(time.Second) == nil {
		t.Fatal("the connection was not used again")
	}
	if err := get(20 * time.Second); err != nil {
		t.Errorf("the next request: %v", err)
	}
}
