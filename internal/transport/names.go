package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

// Names may be slow or stale. While one name server is down, each look-up takes seconds, which is longer than any caller waits
// for a connection. So a look-up has its own time and outlives its caller, and the last answer stands in for one that is slow.
// If that is out of date, the connection fails or reaches the wrong node, and is made again.
const (
	lookUpWithin = time.Minute            // the resolver has shorter limits of its own
	freshWithin  = 100 * time.Millisecond // from the start of a look-up, its callers prefer it to the last answer
)

// An addressBook has the last answer for each name that a process has dialed. Those are only its cluster's.
type addressBook struct {
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu      sync.Mutex
	entries map[string]*entry
}

type entry struct {
	addrs   []netip.Addr // empty if there has been no answer, or the name is gone
	err     error
	began   time.Time     // the last look-up
	pending chan struct{} // is closed when that ends; nil afterwards
}

var names = addressBook{lookUp: net.DefaultResolver.LookupNetIP}

// find returns at least one address, or an error.
func (b *addressBook) find(host string) ([]netip.Addr, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.entries[host]
	if e == nil {
		if e = new(entry); b.entries == nil {
			b.entries = map[string]*entry{}
		}
		b.entries[host] = e
	}
	if e.pending == nil {
		e.began, e.pending = time.Now(), make(chan struct{})
		go b.refresh(host, e)
	}
	var settle <-chan time.Time
	if len(e.addrs) > 0 {
		settle = time.After(freshWithin - time.Since(e.began))
	}
	pending := e.pending
	b.mu.Unlock()
	select {
	case <-pending:
	case <-settle:
	}
	b.mu.Lock()
	if len(e.addrs) == 0 {
		return nil, cmp.Or[error](e.err, &net.DNSError{Err: "no address", Name: host, IsNotFound: true})
	}
	return e.addrs, nil
}

func (b *addressBook) refresh(host string, e *entry) {
	ctx, cancel := context.WithTimeout(context.Background(), lookUpWithin)
	defer cancel()
	addrs, err := b.lookUp(ctx, "ip", host)
	b.mu.Lock()
	defer b.mu.Unlock()
	if failure, isDNS := errors.AsType[*net.DNSError](err); err == nil || isDNS && failure.IsNotFound {
		e.addrs = addrs
	}
	close(e.pending)
	e.err, e.pending = err, nil
}

// connect tries each of a name's addresses in turn.
func (b *addressBook) connect(addr string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if _, notNumeric := netip.ParseAddr(host); err != nil || host == "" || notNumeric == nil {
		return net.DialTimeout("tcp", addr, connectWithin)
	}
	addrs, err := b.find(host)
	for _, ip := range addrs {
		conn, failure := net.DialTimeout("tcp", net.JoinHostPort(ip.Unmap().String(), port), connectWithin)
		if failure == nil {
			return conn, nil
		}
		err = cmp.Or(err, failure)
	}
	return nil, err
}
