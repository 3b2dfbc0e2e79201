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
	for tries := 1; ; tries++ { // net/http drops a connection whose writer reports 50 ms late, as on a busy machine
		if dead.Store(latest.Load()); get(time.Second) != nil {
			break
		} else if tries == 10 {
			t.Fatal("no connection was used again")
		}
	}
	if err := get(20 * time.Second); err != nil {
		t.Errorf("the next request: %v", err)
	}
}
