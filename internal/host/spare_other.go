//go:build !linux

package host

import "math"

// Cores are not known on this system.
func Cores() (used, idle float64) { return 0, math.Inf(1) }
