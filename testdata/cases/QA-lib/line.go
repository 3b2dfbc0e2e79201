package main

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// A line is a laptop's network. While it is deaf, what the laptop sends arrives, and answers are held up.
type line struct{ deaf atomic.Bool }

type lineConn struct {
	net.Conn
	line   *line
	closed atomic.Bool
}

func (l *line) dial(ctx context.Context, network, address string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &lineConn{Conn: c, line: l}, nil
}

func (c *lineConn) Close() error { c.closed.Store(true); return c.Conn.Close() }

func (c *lineConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	for c.line.deaf.Load() && !c.closed.Load() {
		time.Sleep(5 * time.Millisecond)
	}
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	return n, err
}

func until(what string, done func() bool) {
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			panic("waited in vain for " + what)
		}
	}
}
