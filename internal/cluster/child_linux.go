package cluster

import (
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Adopt makes a command die with the thread that starts it, and keeps the terminal's signals from it.
func Adopt(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// slackenTimers lets the timers of this thread, and of the processes that it starts, be a little late. While a store
// syncs, Go's runtime otherwise looks in every 70 µs, which is a fifth of all that the store costs.
func slackenTimers() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(250*time.Microsecond), 0, 0, 0) // only speed depends on it
}
