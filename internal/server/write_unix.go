//go:build unix

package server

import (
	"net"
	"syscall"
)

// writerWithoutWait returns a function that writes as much as the socket takes at once, and says how much that was.
func writerWithoutWait(conn net.Conn) func([]byte) int {
	var raw syscall.RawConn
	if socket, ok := conn.(syscall.Conn); ok {
		raw, _ = socket.SyscallConn()
	}
	var data []byte
	var n int
	write := func(fd uintptr) { n, _ = syscall.Write(int(fd), data) }
	return func(b []byte) int {
		if data, n = b, 0; raw != nil {
			raw.Control(write)
		}
		data = nil
		return max(n, 0)
	}
}
