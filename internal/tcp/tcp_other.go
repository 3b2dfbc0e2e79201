//go:build !linux

package tcp

import (
	"math"
	"net"
	"syscall"
	"time"
)

func hurry(syscall.RawConn, time.Duration) {}

func giveUpAfter(syscall.RawConn, time.Duration) {}

func descriptorLimit() uint64 { return math.MaxUint64 }

func closeWithCopies(l *net.TCPListener) error { return l.Close() }
