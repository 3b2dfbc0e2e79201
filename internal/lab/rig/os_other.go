//go:build unix && !linux

package rig

import (
	"errors"
	"net"
)

// Elsewhere the rig can start and signal processes, but has no network.

func hungUp(net.Conn) bool { return false }

func socketInode(_, _ *net.TCPAddr) (uint32, error) { return 0, errors.ErrUnsupported }
