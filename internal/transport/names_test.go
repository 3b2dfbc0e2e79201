package transport

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestNamesMayBeSlowOrStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answer string
		var takes time.Duration
		var failure error
		book := addressBook{lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
			answer, failure := answer, failure
			if time.Sleep(takes); failure != nil {
				return nil, failure
			}
			return []netip.Addr{netip.MustParseAddr(answer)}, nil
		}}
		expect := func(when, want string, within time.Duration) {
			t.Helper()
			began, got := time.Now(), ""
			if addrs, err := book.find("store0"); err == nil {
				got = addrs[0].String()
			}
			if took := time.Since(began); got != want || took > within {
				t.Errorf("%s, it found %q in %v, and not %q", when, got, took, want)
			}
			time.Sleep(takes)
			synctest.Wait()
		}
		answer, takes = "127.0.0.1", 5*time.Second
		expect("with no earlier answer", "127.0.0.1", takes)
		answer = "127.0.0.2"
		expect("while the name server is slow", "127.0.0.1", freshWithin)
		expect("once it has answered", "127.0.0.2", freshWithin)
		answer, takes = "127.0.0.3", time.Millisecond
		expect("while it is quick", "127.0.0.3", takes)
		failure = &net.DNSError{IsTimeout: true}
		expect("while it fails", "127.0.0.3", takes)
		failure = &net.DNSError{IsNotFound: true}
		expect("once the name is gone", "", takes)
	})
}

func TestALookUpIsNoPartOfTheTimeToConnect(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	book := addressBook{lookUp: func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		time.Sleep(connectWithin + freshWithin)
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, ctx.Err()
	}}
	_, port, _ := net.SplitHostPort(l.Addr().String())
	conn, err := book.connect("store0:" + port)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
