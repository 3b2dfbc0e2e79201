//go:build !linux

package tcp

import (
	"math"
	"syscall"
	"time"
)

func hurry(syscall.RawConn, time.Duration) {}

func giveUpAfter(syscall.RawConn, time.Duration) {}

func descriptorLimit() uint64 { return math.MaxUint64 }
