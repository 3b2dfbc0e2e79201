package cluster

import (
	"os/exec"
	"syscall"
)

// Adopt makes a command die with the thread that starts it, and keeps the terminal's signals from it.
func Adopt(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
