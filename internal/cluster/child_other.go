//go:build !linux

package cluster

import "os/exec"

// Adopt does nothing: only Linux can make a child die with a parent that is killed.
func Adopt(*exec.Cmd) {}

func slackenTimers() {}
