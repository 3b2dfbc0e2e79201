package socket

import (
	"crypto/tls"
	"fmt"
	"hash/maphash"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/stetsync/stet/internal/auth"
)

// serveThrough starts a site behind a gate, or behind the real one if that is nil, and returns its address. Its side door is shut.
func serveThrough(t *testing.T, g *gate) string {
	e := newEndpoint()
	e.sideDoor.seed, e.sideDoor.all = maphash.MakeSeed(), rate.NewLimiter(0, 0)
	return serveTLS(t, e, g, auth.NewSecret())
}

func serveTLS(t *testing.T, e *Endpoint, g *gate, secret auth.Secret) string {
	site, pair := httptest.NewUnstartedServer(http.NotFoundHandler()), examplePair()
	if site.Config.ConnState = ConnState; g == nil {
		site.Listener = e.TLSListener(site.Listener, pair, secret.TicketKey)
	} else {
		site.Listener = e.listen(site.Listener, g, &tickets{pair: pair, key: secret.TicketKey})
	}
	site.Start()
	t.Cleanup(site.Close)
	return site.Listener.Addr().String()
}

func examplePair() tls.Certificate {
	example := httptest.NewTLSServer(nil)
	example.Close()
	return example.TLS.Certificates[0]
}

var trusting = &tls.Config{InsecureSkipVerify: true}

// visit counts how many of n requests get an answer, each on a connection of its own.
func visit(addr string, n int) (got int) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: trusting, DisableKeepAlives: true}}
	for range n {
		if response, err := client.Get("https://" + addr); err == nil {
			got++
			response.Body.Close()
		}
	}
	return got
}

func TestHandshakesBeyondTheLimitAreRefusedAndNotQueued(t *testing.T) {
	for g, want := range map[*gate]int{newGate(0, 3): 2, nil: 5} { // a source leaves some of the bucket for others
		if got := visit(serveThrough(t, g), 5); got != want {
			t.Errorf("%d of 5 connected, not %d", got, want)
		}
	}
}

func TestReplayedHellosLeaveHandshakesForTheirOwnAddress(t *testing.T) {
	g := newGate(0, 100)
	g.repeats = rate.NewLimiter(0, 3)
	addr := serveThrough(t, g)
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, trusting).Handshake()
	hello := make([]byte, 4096)
	n, _ := far.Read(hello)
	for range 200 {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		conn.Write(hello[:n])
		conn.Read(make([]byte, 1))
		conn.Close()
	}
	if got := visit(addr, 20); got != 20 {
		t.Errorf("%d of 20 connected", got)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if got := g.weights[netip.MustParsePrefix("127.0.0.1/32")]; got > 4*unfinished+20 {
		t.Errorf("4 unfinished handshakes and 20 finished ones weigh %v", got)
	}
}

// A dialer says so many hellos a second, all different, from the addresses that a format gives with a number below sources.
type dialer struct {
	format        string
	sources, rate int
}

// compete plays 20 s at a gate for 300 a second. It returns how many of the honest got in during the last 10.
func compete(honest, flood dialer) (g *gate, got int) {
	g = newGate(300, 300)
	for ms, n := 0, 0; ms < 20_000; ms++ {
		g.now = func() time.Time { return time.UnixMilli(int64(ms)) }
		for who, d := range []dialer{flood, honest} {
			for i := ms * d.rate / 1000; i < (ms+1)*d.rate/1000; i++ {
				n++
				h := g.caller(netip.MustParseAddr(fmt.Sprintf(d.format, 1+i%d.sources)))
				fmt.Fprint(&h.digest, n)
				if g.admit(h) && who == 1 {
					if g.finished(h); ms >= 10_000 {
						got++
					}
				}
			}
		}
	}
	return g, got
}

func TestAFloodOfHellosKeepsNobodyElseOut(t *testing.T) {
	few, office := dialer{"192.0.2.%d", 1, 10}, dialer{"192.0.2.%d", 1, 1000}
	for _, c := range []struct {
		name          string
		honest, flood dialer
		least         int
	}{
		{"one address", few, dialer{"203.0.113.%d", 1, 3000}, 100},
		{"the next address", few, dialer{"::ffff:192.0.2.1%d", 1, 3000}, 100},
		{"twenty networks", few, dialer{"203.0.%d.1", 20, 3000}, 100},
		{"all of a /64", dialer{"2001:db8:0:1::%d", 1, 10}, dialer{"2001:db8::%x", 60_000, 3000}, 100},
		{"all of a /48", few, dialer{"2001:db8:0:%x::1", 60_000, 3000}, 100},
		{"an office alone", office, dialer{}, 2900},
		{"an office and a flood", office, dialer{"203.0.113.%d", 1, 3000}, 2400},
	} {
		g, got := compete(c.honest, c.flood)
		if got < c.least || got > 3300 {
			t.Errorf("%s: %d of the honest got in", c.name, got)
		}
		if n := len(g.weights) + len(g.seen) + len(g.older); n > 10_000 {
			t.Errorf("%s: it remembers %d things", c.name, n)
		}
		if g.forget(time.Unix(120, 0)); len(g.weights) > 0 {
			t.Errorf("%s: it still remembers %d sources", c.name, len(g.weights))
		}
	}
}
