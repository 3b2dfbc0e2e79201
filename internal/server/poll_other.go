//go:build !linux

package server

import "net"

func pollConn(net.Conn) rawConn { return nil }
