//go:build !linux

package socket

import "net"

func keepLittleUnsent(net.Conn) {}

func hasHungUp(net.Conn) bool { return false }
