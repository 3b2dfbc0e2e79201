//go:build !linux

package ports

import (
	"io"
	"net"
)

// hold only fails if a TCP port is in use. Here, a port that stayed bound could not be listened on.
func hold(port int) (io.Closer, error) {
	l, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		return nil, err
	}
	return io.NopCloser(nil), l.Close()
}
