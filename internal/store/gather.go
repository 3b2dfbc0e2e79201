package store

import (
	"net"
	"runtime"
	"sync"
)

// gatherBytes is the most that a gatherConn holds back. A writer with more waits its turn.
const gatherBytes = 64 << 10

// A gatherConn sends together what is written together. A server's partitions commit at the same moment, and a write
// costs both ends more than all the other work on a small request.
type gatherConn struct {
	net.Conn

	writing sync.Mutex // taken before mu
	spare   []byte

	mu      sync.Mutex
	waiting []byte
}

func (c *gatherConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	if len(c.waiting)+len(b) > gatherBytes {
		c.mu.Unlock()
		return c.flush(b)
	}
	if len(c.waiting) == 0 {
		go func() {
			runtime.Gosched() // the other writers that are ready go first
			c.flush(nil)
		}()
	}
	c.waiting = append(c.waiting, b...)
	c.mu.Unlock()
	return len(b), nil
}

// flush writes what waits, and then more. A failure closes the connection, so that its reader hears of it.
func (c *gatherConn) flush(more []byte) (n int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	c.spare, c.waiting = c.waiting, c.spare[:0]
	c.mu.Unlock()
	if len(c.spare) > 0 {
		_, err = c.Conn.Write(c.spare)
	}
	if err == nil && len(more) > 0 {
		n, err = c.Conn.Write(more)
	}
	if err != nil {
		c.Close()
	}
	if cap(c.spare) > gatherBytes/4 {
		c.spare = nil // a node may have thousands of clients
	}
	return n, err
}
