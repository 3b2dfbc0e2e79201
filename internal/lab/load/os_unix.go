//go:build unix

package load

import (
	"syscall"
	"time"
)

// used returns the CPU seconds that this process has used, and the bytes that it has sent to disks.
func used() (cpu, written float64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it cannot fail for oneself
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds(), 512 * float64(u.Oublock)
}

func fileLimit() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, 1<<20))
}
