package tcp

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const optRTOMin = 45 // TCP_RTO_MIN_US, since Linux 6.15

func hurry(c syscall.RawConn, least time.Duration) {
	c.Control(func(fd uintptr) {
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, optRTOMin, int(least.Microseconds()))
	})
}

func giveUpAfter(c syscall.RawConn, d time.Duration) {
	c.Control(func(fd uintptr) {
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(d.Milliseconds()))
	})
}

func descriptorLimit() uint64 {
	limit := unix.Rlimit{Cur: unix.RLIM_INFINITY}
	unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return limit.Cur
}

// closeWithCopies shuts the socket down last, so that a waiting Accept gets net.ErrClosed.
func closeWithCopies(l *net.TCPListener) error {
	if copied, err := l.File(); err == nil {
		defer copied.Close()
		defer func() { unix.Shutdown(int(copied.Fd()), unix.SHUT_RD) }()
	}
	return l.Close()
}
