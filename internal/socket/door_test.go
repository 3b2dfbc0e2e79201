package socket

import (
	"crypto/tls"
	"hash/maphash"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/overload"
	"github.com/stetsync/stet/internal/release"
)

// newEndpoint returns one whose door turns only when the test says so.
func newEndpoint() *Endpoint {
	unread := prometheus.NewCounter(prometheus.CounterOpts{})
	return New(Config{Host: &host.Host{Env: host.Real(nil)}, Metrics: Metrics{Flooded: unread, Waited: func(overload.Outcome) {}}})
}

func (e *Endpoint) shutDoor() { e.cfg.Host.Door.Turn(e.cfg.Host.Env.Now(), 0, 0) }

func (e *Endpoint) awaitCallers(n int) {
	for e.cfg.Host.Door.Waiting() != n {
		time.Sleep(time.Millisecond)
	}
}

func TestAHealthCheckGetsPastLaptopsThatWaitForAHandshake(t *testing.T) {
	e := newEndpoint()
	addr := serveTLS(t, e, nil, auth.NewSecret())
	laptops := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"http/1.1", "stet"}}
	e.shutDoor()
	done := make(chan error, 1000)
	dialled := 0
	for ; e.cfg.Host.Door.Waiting() == 0; dialled++ { // until they have used up the side door
		go func() {
			conn, err := tls.Dial("tcp", addr, laptops)
			if done <- err; err == nil {
				conn.Close()
			}
		}()
		for len(done)+e.cfg.Host.Door.Waiting() <= dialled {
			time.Sleep(time.Millisecond)
		}
	}
	if got := visit(addr, perProgram/2); got != perProgram/2 || e.cfg.Host.Door.Waiting() != 1 {
		t.Errorf("%d health checks were answered, and %d callers wait", got, e.cfg.Host.Door.Waiting())
	}
	e.cfg.Host.Door.Turn(0, 0, 1)
	for range dialled {
		if err := <-done; err != nil {
			t.Error(err)
		}
	}
}

func TestHellosOfEveryKindCannotWidenTheSideDoor(t *testing.T) {
	s := sideDoor{seed: maphash.MakeSeed(), all: rate.NewLimiter(allPrograms, allPrograms)}
	admitted, now := 0, time.Now()
	for suite := range uint16(10_000) {
		if s.admits(&tls.ClientHelloInfo{CipherSuites: []uint16{suite}}, now) {
			admitted++
		}
	}
	if admitted != allPrograms || len(s.programs) > maxPrograms {
		t.Errorf("it admitted %d, and remembers %d", admitted, len(s.programs))
	}
	chrome := func(random uint16) uint64 {
		return programOf(&tls.ClientHelloInfo{CipherSuites: []uint16{random, tls.TLS_AES_128_GCM_SHA256}}, s.seed)
	}
	if chrome(0x1a1a) != chrome(0xfafa) {
		t.Error("a browser's random suite makes another program of it")
	}
}

func TestAnUpgradeThatGetsNoPlaceIsToldWhenToComeBack(t *testing.T) {
	e := newEndpoint()
	site := httptest.NewUnstartedServer(http.HandlerFunc(e.ServeSync))
	site.Listener, site.Config.ConnContext = Listener(site.Listener), ConnContext
	site.Start()
	defer site.Close()
	e.shutDoor()
	go func() {
		e.awaitCallers(1)
		e.cfg.Host.Door.Turn(e.cfg.Host.Env.Now()+overload.WaitAtMost, 0, 0)
	}()
	request, _ := http.NewRequest("GET", site.URL, nil)
	request.Header.Set("Sec-WebSocket-Protocol", release.Sync.Names()[0])
	response, err := site.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") == "" {
		t.Errorf("the answer is %s, with %v", response.Status, response.Header)
	}
}

func TestALaptopResumesItsSessionOnAnyServerOfItsCluster(t *testing.T) {
	secret := auth.NewSecret()
	for _, c := range []struct {
		name    string
		version uint16
		secret  auth.Secret
		resumes bool
	}{
		{"the same cluster", tls.VersionTLS13, secret, true},
		{"another cluster", tls.VersionTLS13, auth.NewSecret(), false},
		{"TLS 1.2", tls.VersionTLS12, secret, false},
	} {
		config := &tls.Config{InsecureSkipVerify: true, MaxVersion: c.version, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		client, resumed := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}, false
		for _, s := range []auth.Secret{secret, c.secret} {
			response, err := client.Get("https://" + serveTLS(t, newEndpoint(), nil, s))
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			resumed = response.TLS.DidResume
		}
		if resumed != c.resumes {
			t.Errorf("%s: resumed is %v", c.name, resumed)
		}
	}
}

func TestATicketOutlivesAChangeOfKeyButNotForEver(t *testing.T) {
	keys := &tickets{key: auth.NewSecret().TicketKey}
	hello, issued := &tls.ClientHelloInfo{SupportedVersions: []uint16{tls.VersionTLS13}}, time.Unix(1e9, 0)
	session := sessionOfAHandshake(t)
	ticket, err := keys.configFor(hello, issued).EncryptTicket(tls.ConnectionState{}, session)
	if err != nil {
		t.Fatal(err)
	}
	for age, opens := range map[time.Duration]bool{-time.Hour: true, 24 * time.Hour: true, 36 * time.Hour: false} {
		if got, _ := keys.configFor(hello, issued.Add(age)).DecryptTicket(ticket, tls.ConnectionState{}); (got != nil) != opens {
			t.Errorf("after %v, the ticket holds %v", age, got)
		}
	}
}

func sessionOfAHandshake(t *testing.T) (session *tls.SessionState) {
	near, far := net.Pipe()
	defer near.Close()
	defer far.Close()
	go tls.Client(near, &tls.Config{InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)}).Read(make([]byte, 1))
	keep := func(_ tls.ConnectionState, s *tls.SessionState) ([]byte, error) { session = s; return []byte{1}, nil }
	if err := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{examplePair()}, WrapSession: keep}).Handshake(); err != nil {
		t.Fatal(err)
	}
	return session
}
