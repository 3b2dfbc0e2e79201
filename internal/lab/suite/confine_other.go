//go:build !linux

package main

import "os/exec"

// Here jobs are not confined, but their costs still limit how many run at once.

func confine(*exec.Cmd, confines) error { return nil }
func canMakeNetworks() bool             { return false }
func enterIfChild()                     {}
func lock(string) (func() error, error) { return func() error { return nil }, nil }
