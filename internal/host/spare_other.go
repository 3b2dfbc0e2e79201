//go:build !linux

package host

import "math"

// SpareCores is not known on this system.
func SpareCores() float64 { return math.Inf(1) }
