//go:build !linux

package socket

import "net"

func pollConn(net.Conn) rawConn { return nil }
