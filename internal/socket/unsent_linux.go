package socket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// keepLittleUnsent makes a write wait for only a little of what is before it. Otherwise the kernel takes megabytes, and
// wakes the writer once a third of them have gone, so that a slow reader cannot be told from one that has stopped.
func keepLittleUnsent(conn net.Conn) {
	if eager, ok := conn.(*eagerConn); ok {
		conn = eager.Conn
	}
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 64<<10) })
		}
	}
}
