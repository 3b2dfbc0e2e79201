package server

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/time/rate"
)

func TestHandshakesBeyondTheLimitAreRefusedAndNotQueued(t *testing.T) {
	site := httptest.NewTLSServer(nil)
	pair := site.TLS.Certificates[0]
	site.Close()
	for want, config := range map[int]*tls.Config{2: limitedTLS(pair, rate.NewLimiter(0, 2)), 5: LaptopTLS(pair)} {
		site, got := httptest.NewUnstartedServer(http.NotFoundHandler()), 0
		site.TLS = config
		site.StartTLS()
		for range 5 {
			if conn, err := tls.Dial("tcp", site.Listener.Addr().String(), &tls.Config{InsecureSkipVerify: true}); err == nil {
				got++
				conn.Close()
			}
		}
		if site.Close(); got != want {
			t.Errorf("%d of 5 connected, not %d", got, want)
		}
	}
}
