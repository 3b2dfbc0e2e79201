package tcp

import (
	"net"
	"syscall"
	"time"
)

// Listen is net.Listen for TCP, but its connections leave the process descriptors for its files and its own calls.
func Listen(addr string) (net.Listener, error) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	return sparingListener{l}, nil
}

// mostSpared is how many descriptors are kept from connections. Under a low limit, half of them are.
const mostSpared = 4096

type sparingListener struct{ net.Listener }

// Close frees the port at once, though a child process that is being started has a copy of every descriptor.
func (l sparingListener) Close() error { return closeWithCopies(l.Listener.(*net.TCPListener)) }

// Accept turns away a connection that has taken a spared descriptor. The system gives out the lowest that is free, so
// a high number means that all below it are in use.
func (l sparingListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		limit, spared := descriptorLimit(), false
		withSocket(conn, func(raw syscall.RawConn) {
			raw.Control(func(fd uintptr) { spared = uint64(fd) >= limit-min(limit/2, mostSpared) })
		})
		if !spared {
			return conn, nil
		}
		conn.Close()
		time.Sleep(time.Millisecond)
	}
}
