//go:build !linux

package tcp

import (
	"syscall"
	"time"
)

func hurry(syscall.RawConn, time.Duration) {}

func giveUpAfter(syscall.RawConn, time.Duration) {}
