// Package tcp makes the connections between a cluster's nodes recover quickly from a lost packet, and keeps
// connections from taking all of a process's descriptors.
package tcp

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"
)

// leastTimeout replaces TCP's 200 ms. It is added to the measured round trip, so it suits distant nodes too.
const leastTimeout = 20 * time.Millisecond

// Hurry shortens a connection's retransmission timer, as far as the system allows. Do so at both ends, since it also
// bounds how long each delays its acknowledgements.
func Hurry(conn net.Conn) {
	withSocket(conn, func(raw syscall.RawConn) { hurry(raw, leastTimeout) })
}

// GiveUpAfter breaks a connection once something sent on it has gone unacknowledged for d, where the system allows.
func GiveUpAfter(conn net.Conn, d time.Duration) {
	withSocket(conn, func(raw syscall.RawConn) { giveUpAfter(raw, d) })
}

func withSocket(conn net.Conn, f func(syscall.RawConn)) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			f(raw)
		}
	}
}
