//go:build !linux

package socket

import "net"

func keepLittleUnsent(net.Conn, int) {}

func hasHungUp(net.Conn) bool { return false }
