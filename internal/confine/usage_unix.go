//go:build unix && !linux

package confine

import (
	"syscall"
	"time"
)

// threadClock has to count the whole process here.
func threadClock() func() (used time.Duration, known bool) {
	return func() (time.Duration, bool) {
		var usage syscall.Rusage
		err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err == nil
	}
}
