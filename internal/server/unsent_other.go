//go:build !linux

package server

import "net"

func keepLittleUnsent(net.Conn) {}
