package confine

import (
	"time"

	"golang.org/x/sys/unix"
)

// threadClock returns a function with which any goroutine can read the processor time of the calling thread.
func threadClock() func() (used time.Duration, known bool) {
	const perThread, scheduled = 4, 2
	id := int32(^unix.Gettid()<<3 | perThread | scheduled) // as pthread_getcpuclockid makes it
	return func() (time.Duration, bool) {
		var used unix.Timespec
		err := unix.ClockGettime(id, &used)
		return time.Duration(used.Nano()), err == nil
	}
}
