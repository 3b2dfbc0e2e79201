//go:build !unix

package server

import "net"

// writerWithoutWait leaves all writing to the connection's queue.
func writerWithoutWait(net.Conn) func([]byte) int { return func([]byte) int { return 0 } }
