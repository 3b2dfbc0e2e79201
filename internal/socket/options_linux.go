package socket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// keepLittleUnsent makes a write wait for only a little of what is before it. Otherwise the kernel takes megabytes, and
// wakes the writer once a third of them have gone, so that a slow reader cannot be told from one that has stopped.
func keepLittleUnsent(conn net.Conn, bytes int) {
	withDescriptor(conn, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// hasHungUp reports whether a connection is known to be closed at either end. It reads nothing.
func hasHungUp(conn net.Conn) bool {
	closed := true
	withDescriptor(conn, func(fd int) {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		closed = err == nil && n > 0
	})
	return closed
}

// withDescriptor calls f unless the connection is closed. One that is not a socket has the descriptor -1.
func withDescriptor(conn net.Conn, f func(fd int)) {
	if eager, ok := conn.(*eagerConn); ok {
		conn = eager.Conn
	}
	if socket, ok := conn.(syscall.Conn); !ok {
		f(-1)
	} else if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}
