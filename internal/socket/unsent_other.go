//go:build !linux

package socket

import "net"

func keepLittleUnsent(net.Conn) {}
